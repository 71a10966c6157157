package io.wharf.coordinator.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;

/** The durations of the most recent tasks of one kind. Thread-safe. */
final class LatencyHistory {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final int SAMPLE_COUNT = 64;
  private static final int SAMPLES_PER_UPDATE = 16;
  private static final double PERCENTILE = 0.95;

  @GuardedBy("this")
  private final long[] samples = new long[SAMPLE_COUNT];

  @GuardedBy("this")
  private long recordedCount;

  private volatile long percentileNanos = UNKNOWN;

  synchronized void recordDuration(long nanos) {
    samples[(int) (recordedCount++ % SAMPLE_COUNT)] = nanos;
    if (recordedCount % SAMPLES_PER_UPDATE == 0) {
      long[] sorted = Arrays.copyOf(samples, (int) Math.min(recordedCount, SAMPLE_COUNT));
      Arrays.sort(sorted);
      percentileNanos = sorted[(int) (PERCENTILE * sorted.length)];
    }
  }

  /** Returns the 95th percentile, or {@link #UNKNOWN} while there are few samples. */
  long getPercentileNanos() {
    return percentileNanos;
  }
}
