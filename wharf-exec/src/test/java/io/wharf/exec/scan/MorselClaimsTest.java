package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MorselClaimsTest {
  private static final long FILE_ID = 7;
  private static final FileVersion FILE =
      new FileVersion(
          new DataFile(
              FILE_ID,
              "f",
              1000,
              1,
              0,
              List.of(),
              List.of(),
              List.of(),
              null,
              null,
              /* sortFieldIds= */ null),
          0,
          0,
          DeletionVector.EMPTY,
          true);

  private final AtomicLong nanos = new AtomicLong();
  private final MorselClaims claims =
      new MorselClaims(
          IntStream.range(0, 10)
              .mapToObj(
                  index ->
                      new TableScan.Morsel(List.of(FILE), 100 * index, 100L * index + 100, null))
              .toList(),
          nanos::get);

  @Test
  void releasesOnlyUnclaimedMorselsAndNeverReadsThem() {
    claims.tryClaim(0);
    claims.tryClaim(1);
    nanos.set(TimeUnit.SECONDS.toNanos(10));

    assertThat(claims.releaseMorsels(1)).isEqualTo(Map.of(FILE_ID, 600));
    assertThat(claims.tryClaim(6)).isFalse();
    assertThat(claims.tryClaim(4)).isTrue();
    assertThat(claims.releaseMorsels(16)).isEqualTo(Map.of(FILE_ID, 500));
    assertThat(claims.tryClaim(3)).isTrue();
  }

  @Test
  void keepsARestThatEndsSoon() {
    claims.tryClaim(0);
    nanos.set(TimeUnit.MILLISECONDS.toNanos(100));

    assertThat(claims.releaseMorsels(1)).isEmpty();
  }

  @Test
  void releasesNothingOnceSealed() {
    claims.tryClaim(0);
    nanos.set(TimeUnit.SECONDS.toNanos(10));

    assertThat(claims.seal()).isEmpty();
    assertThat(claims.releaseMorsels(1)).isEmpty();
    assertThat(claims.tryClaim(9)).isTrue();
  }
}
