package io.wharf.coordinator.commit;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Detects that this process is suspended for most of the time, as under a CPU quota or on a host
 * that swaps, by the lateness of a timer. One thread records ticks, and any may read the result.
 *
 * <p>No guarantee depends on the result. See journal/slow-coordinator.md.
 */
final class StallMonitor {
  static final Duration TICK_INTERVAL = Duration.ofMillis(25);
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  /** Bounds the weight of one stall, so that a node is not slow after a single long pause. */
  private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final double TIME_CONSTANT_NANOS = 1e9;
  private static final double MIN_SLOW_SHARE = 0.7;
  private static final double MAX_RECOVERED_SHARE = 0.2;

  private long lastTickNanos;

  /** The moving average of the share of time that passes in stalls. */
  private double stalledShare;

  private volatile boolean isSlow;

  StallMonitor(long startNanos) {
    lastTickNanos = startNanos;
  }

  /** Call it {@link #TICK_INTERVAL} after the previous call, from a thread that does no work. */
  void recordTick(long nowNanos) {
    long gapNanos = Math.min(nowNanos - lastTickNanos, MAX_STALL_NANOS);
    lastTickNanos = nowNanos;
    double weight = 1 - Math.exp(-gapNanos / TIME_CONSTANT_NANOS);
    stalledShare += weight * ((gapNanos >= MIN_STALL_NANOS ? 1 : 0) - stalledShare);
    isSlow = stalledShare > (isSlow ? MAX_RECOVERED_SHARE : MIN_SLOW_SHARE);
  }

  boolean isSlow() {
    return isSlow;
  }
}
