package io.wharf.coordinator.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Limits a coordinator's hedges to a fraction of its tasks, so that an overload, which makes every
 * task slow, creates little work. Half of the budget is kept for the slowest tasks. Thread-safe.
 */
final class HedgeBudget {
  private static final double TOKENS_PER_TASK = 0.05;

  /**
   * A hedge that wins returns most of its token. So up to a quarter of the tasks are hedged while
   * machines stall at random, but hardly more in an overload, in which few hedges win.
   */
  private static final double TOKENS_PER_WIN = 0.8;

  private static final double MAX_TOKENS = 128;

  @GuardedBy("this")
  private double tokens = MAX_TOKENS;

  synchronized void recordTasks(int taskCount) {
    tokens = Math.min(MAX_TOKENS, tokens + TOKENS_PER_TASK * taskCount);
  }

  synchronized void recordWin() {
    tokens = Math.min(MAX_TOKENS, tokens + TOKENS_PER_WIN);
  }

  synchronized boolean tryAcquire(boolean isUrgent) {
    boolean isAvailable = tokens >= (isUrgent ? 1 : MAX_TOKENS / 2);
    tokens -= isAvailable ? 1 : 0;
    return isAvailable;
  }
}
