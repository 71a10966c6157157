package io.wharf.rpc;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the workers that are alive but answer probes late, such as one that is throttled, swaps or
 * has a congested link. Probes wait for no task, so they also show a recovery without risking a
 * statement. {@link Membership} calls it under its lock. See journal/slow-workers.md.
 *
 * <p>Invariant: a worker is slow only in comparison with the median worker, and at most half of the
 * workers are. So an overload, or a stall of the coordinator, moves no work.
 */
final class SlowWorkerDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowWorkerDetector.class);

  /** A probe is late if it takes this much longer than twice the median worker's. */
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A late probe adds its milliseconds, within these bounds, to its worker's score. */
  private static final double MIN_PENALTY = 150;

  private static final double MAX_PENALTY = 500;

  /** Applied at each tick, it halves a score in 1.5 s. */
  private static final double SCORE_DECAY = 0.955;

  /** More than {@link #MAX_PENALTY}, so that a single pause has no lasting effect. */
  private static final double SLOW_SCORE = 700;

  private static final double RECOVERED_SCORE = 100;

  /** A worker that has been silent this long is avoided until it answers. */
  private static final int OVERDUE_TICKS = 3;

  private double medianProbeNanos;

  /** Returns whether {@code worker} is probed at every tick, to decide sooner. */
  static boolean needsFrequentProbes(WorkerState worker) {
    return worker.delayScore > RECOVERED_SCORE && !worker.suspected;
  }

  void recordProbe(WorkerState worker, long durationNanos) {
    worker.probeDurationNanos = durationNanos;
    if (durationNanos > MIN_LATE_NANOS + 2 * medianProbeNanos) {
      worker.delayScore += Math.clamp(durationNanos / 1e6, MIN_PENALTY, MAX_PENALTY);
    }
  }

  void advanceTick(Collection<WorkerState> allWorkers, long tick) {
    allWorkers.forEach(worker -> worker.delayScore *= SCORE_DECAY);
    List<WorkerState> workers = allWorkers.stream().filter(WorkerState::isAvailable).toList();
    medianProbeNanos = computeMedian(workers, worker -> (double) worker.probeDurationNanos);
    double medianScore = computeMedian(workers, worker -> worker.delayScore);
    for (WorkerState worker : workers) {
      double threshold = worker.hasPersistentDelay ? RECOVERED_SCORE : SLOW_SCORE;
      boolean isDelayed = worker.delayScore > threshold + 2 * medianScore;
      if (isDelayed != worker.hasPersistentDelay) {
        worker.hasPersistentDelay = isDelayed;
        LOGGER.info("worker {} {}", worker, isDelayed ? "is slow" : "is no longer slow");
      }
    }
    boolean isMinority =
        2 * workers.stream().filter(worker -> isLate(worker, tick)).count() <= workers.size();
    for (WorkerState worker : allWorkers) {
      worker.slow = isMinority && worker.isAvailable() && isLate(worker, tick);
    }
  }

  private static boolean isLate(WorkerState worker, long tick) {
    return worker.hasPersistentDelay
        || (worker.hasPendingProbe
            && Math.min(worker.missedHeartbeatCount.get(), tick - worker.probeTick)
                >= OVERDUE_TICKS);
  }

  private static double computeMedian(
      List<WorkerState> workers, ToDoubleFunction<WorkerState> measure) {
    double[] values = workers.stream().mapToDouble(measure).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
