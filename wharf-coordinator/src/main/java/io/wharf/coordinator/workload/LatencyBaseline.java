package io.wharf.coordinator.workload;

import java.time.Duration;

/**
 * The usual latency of the queries with one fingerprint, as a moving geometric mean. Samples are
 * weighted by time rather than by count, so a burst barely moves it. Not thread-safe.
 */
final class LatencyBaseline {
  private static final double TIME_CONSTANT_NANOS = (double) Duration.ofMinutes(1).toNanos();
  private static final double MAX_TIME_WEIGHT = 0.125;
  private static final int TOLERATED_SLOWDOWN = 2;

  private double meanNanos = 1;
  private long sampleCount;
  private long lastSampleNanos;
  private double timelyAnswerCount;
  private long lastTimelyAnswerNanos;

  /** Counts a query that was not overdue. */
  void recordTimelyAnswer(long nowNanos) {
    timelyAnswerCount = countTimelyAnswers(nowNanos) + 1;
    lastTimelyAnswerNanos = nowNanos;
  }

  /** Returns about the number of timely answers in the last second. */
  double countTimelyAnswers(long nowNanos) {
    return timelyAnswerCount == 0
        ? 0
        : timelyAnswerCount * Math.exp((double) (lastTimelyAnswerNanos - nowNanos) / 1e9);
  }

  void addSample(long latencyNanos, long nowNanos) {
    sampleCount++;
    double timeWeight =
        Math.min(MAX_TIME_WEIGHT, (double) (nowNanos - lastSampleNanos) / TIME_CONSTANT_NANOS);
    double weight = Math.max(1 / (double) sampleCount, timeWeight);
    meanNanos *= Math.pow((double) Math.max(1, latencyNanos) / meanNanos, weight);
    lastSampleNanos = nowNanos;
  }

  /**
   * Returns the latency above which a query is delayed, and at least {@code minimum}. Before the
   * first sample, no latency is.
   */
  long getThresholdNanos(Duration minimum) {
    return sampleCount == 0
        ? Long.MAX_VALUE
        : Math.max(minimum.toNanos(), (long) (TOLERATED_SLOWDOWN * meanNanos));
  }
}
