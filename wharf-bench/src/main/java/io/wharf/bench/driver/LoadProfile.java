package io.wharf.bench.driver;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The arrival rates of one open-loop run, per second. Offsets count from the end of the warm-up.
 *
 * @param writeMultiplier scales the rates of W1, W2 and W3; 0 means no write at all
 * @param mergeOffset empty if the run has no MERGE
 * @param afterMerge the least time for which the run continues after the MERGE is acknowledged
 */
public record LoadProfile(
    double readRate,
    List<Burst> bursts,
    double writeMultiplier,
    double ingestRate,
    Duration warmUp,
    Duration duration,
    Optional<Duration> mergeOffset,
    Duration afterMerge) {

  private static final int BURST_RECOVERY_SECONDS = 10;

  /** A period with its own dashboard rate, whose latencies are also reported separately. */
  public record Burst(int startSecond, int durationSeconds, double readRate) {
    /** Parses {@code START:SECONDS:RATE}. */
    public static Burst parse(String text) {
      if (!text.matches("\\d{1,9}:[1-9]\\d{0,8}:[1-9]\\d{0,8}")) {
        throw new IllegalArgumentException(
            "expected START:SECONDS:RATE with a positive SECONDS and RATE, got " + text);
      }
      String[] fields = text.split(":", -1);
      return new Burst(
          Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
    }
  }

  /** Returns the index of the first burst that includes {@code second}, or -1. */
  int findBurst(long second) {
    for (int index = 0; index < bursts.size(); index++) {
      long offset = second - bursts.get(index).startSecond();
      if (offset >= 0 && offset < bursts.get(index).durationSeconds()) {
        return index;
      }
    }
    return -1;
  }

  /** Returns whether {@code second} is in a burst, or in the time allowed to recover from one. */
  boolean expectsOverload(long second) {
    return LongStream.rangeClosed(second - BURST_RECOVERY_SECONDS, second)
        .anyMatch(earlierSecond -> findBurst(earlierSecond) >= 0);
  }

  double getReadRate(long second) {
    int index = findBurst(second);
    return index < 0 ? readRate : bursts.get(index).readRate();
  }

  double getPeakReadRate() {
    return bursts.stream().mapToDouble(Burst::readRate).reduce(readRate, Math::max);
  }
}
