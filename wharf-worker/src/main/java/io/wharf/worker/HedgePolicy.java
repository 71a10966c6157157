package io.wharf.worker;

import io.wharf.tuning.FastPath;
import java.time.Duration;

/**
 * Decides when a small store request is sent again beside its unanswered first copy. There is one
 * policy for each kind of request. See journal/store-requests.md. Thread-safe.
 *
 * <p>Invariant: hedges number at most {@link #MAX_BUDGET} plus a tenth of the answered requests, so
 * a store that is slow for all requests gets little more load.
 */
final class HedgePolicy {
  private static final double QUANTILE = 0.9;

  /** The relative step of the estimate. It forgets a tenfold latency in about 230 requests. */
  private static final double STEP = 0.1;

  private static final double DELAY_FACTOR = 1.5;
  private static final long MIN_DELAY_NANOS = 1000 * FastPath.STORE_HEDGE.getDefaultThreshold();
  private static final long MAX_ESTIMATE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double BUDGET_PER_REQUEST = 0.1;
  private static final double MAX_BUDGET = 10;

  /** Converges to the {@link #QUANTILE} of the latencies, at which its steps cancel. */
  private double estimateNanos = (double) Duration.ofMillis(100).toNanos();

  private double budget = MAX_BUDGET;

  /** Returns how long the newest copy of a request may stay unanswered. */
  synchronized long getDelayNanos() {
    return FastPath.STORE_HEDGE.scaleLimit(
        Math.max(MIN_DELAY_NANOS, (long) (DELAY_FACTOR * estimateNanos)));
  }

  synchronized void recordLatency(long latencyNanos) {
    double factor = latencyNanos > estimateNanos ? 1 + STEP * QUANTILE : 1 - STEP * (1 - QUANTILE);
    estimateNanos = Math.min((double) MAX_ESTIMATE_NANOS, estimateNanos * factor);
    budget = Math.min(MAX_BUDGET, budget + BUDGET_PER_REQUEST);
  }

  synchronized boolean tryAcquireHedge() {
    if (budget < 1 || !FastPath.STORE_HEDGE.tryUse()) {
      return false;
    }
    budget--;
    return true;
  }
}
