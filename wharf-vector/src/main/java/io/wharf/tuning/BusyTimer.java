package io.wharf.tuning;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.function.Supplier;

/**
 * Measures the time during which at least one activity is in progress. It measures nothing unless
 * {@link Tracing#IS_ENABLED}. Thread-safe.
 */
public final class BusyTimer {
  @GuardedBy("this")
  private int activityCount;

  @GuardedBy("this")
  private long busyNanos;

  @GuardedBy("this")
  private long changeNanos;

  /** Adds 1 when an activity begins, and -1 when it ends. */
  public void addActivities(int delta) {
    if (Tracing.IS_ENABLED) {
      long _ = advance(delta);
    }
  }

  public <T> T measure(Supplier<T> activity) {
    addActivities(1);
    try {
      return activity.get();
    } finally {
      addActivities(-1);
    }
  }

  public long getBusyNanos() {
    return advance(0);
  }

  private synchronized long advance(int delta) {
    long nowNanos = System.nanoTime();
    if (activityCount > 0) {
      busyNanos += nowNanos - changeNanos;
    }
    changeNanos = nowNanos;
    activityCount += delta;
    return busyNanos;
  }
}
