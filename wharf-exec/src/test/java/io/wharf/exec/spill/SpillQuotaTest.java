package io.wharf.exec.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import org.junit.jupiter.api.Test;

final class SpillQuotaTest {
  @Test
  void sharesTheNodesDiskAmongStatements() {
    SpillQuota node = SpillQuota.createForNode(100, () -> true);
    SpillQuota first = node.createForStatement(Long.MAX_VALUE);
    SpillQuota second = node.createForStatement(50);
    first.reserveBytes(75);
    assertRefused(first, 1, SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    assertRefused(second, 50, SqlState.DISK_FULL);
    first.releaseBytes(75);
    second.reserveBytes(50);
    assertRefused(second, 1, SqlState.CONFIGURATION_LIMIT_EXCEEDED);
  }

  @Test
  void stopsWhenOthersFillTheDisk() {
    assertRefused(
        SpillQuota.createForNode(1L << 40, () -> false).createForStatement(1L << 40),
        1 << 30,
        SqlState.DISK_FULL);
  }

  private static void assertRefused(SpillQuota quota, long bytes, SqlState expected) {
    assertThatThrownBy(() -> quota.reserveBytes(bytes))
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState()).isEqualTo(expected));
  }
}
