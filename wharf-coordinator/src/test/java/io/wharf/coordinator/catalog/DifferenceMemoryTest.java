package io.wharf.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DifferenceMemoryTest {
  private static final long LIMIT_BYTES = 64 << 20;

  @Test
  void largeDifferenceRunsAloneAndSmallOnesNeverWait() {
    DifferenceMemory memory = new DifferenceMemory(LIMIT_BYTES, Duration.ZERO);
    DifferenceMemory.Lease large = memory.createLease(() -> {});
    large.reserveBytes(2 * LIMIT_BYTES);
    large.reserveBytes(LIMIT_BYTES);

    memory.createLease(() -> {}).reserveBytes(100_000);
    assertThatThrownBy(() -> memory.createLease(() -> {}).reserveBytes(LIMIT_BYTES / 8))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }

  @Test
  void waitingStatementContinuesAfterARelease() {
    DifferenceMemory memory = new DifferenceMemory(LIMIT_BYTES, Duration.ofMinutes(1));
    DifferenceMemory.Lease first = memory.createLease(() -> {});
    first.reserveBytes(LIMIT_BYTES);
    int[] checkCount = {0};

    memory
        .createLease(
            () -> {
              checkCount[0]++;
              first.release();
            })
        .reserveBytes(LIMIT_BYTES);

    assertThat(checkCount[0]).isPositive();
  }
}
