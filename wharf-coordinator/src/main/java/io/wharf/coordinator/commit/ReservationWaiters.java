package io.wharf.coordinator.commit;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.Clock;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Wakes the threads that wait for a reservation when the log shows its end, and no others. */
final class ReservationWaiters {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Duration LONG_WAIT = Duration.ofMillis(300);
  private static final long MIN_RESUMPTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The whole cluster's interval after a long wait. Faster retries would delay other writers. */
  private static final long MAX_RESUMPTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Between those limits, a writer's interval is this fraction of its wait. */
  private static final int WAIT_TO_INTERVAL_RATIO = 100;

  /**
   * The end of one reservation. Each has its own rate of resumption, so that a writer never queues
   * behind the waiters of a MERGE that did not block it.
   */
  private record Ending(CompletableFuture<Boolean> signal, AtomicLong lastResumptionNanos) {}

  private final Clock clock;
  private final CommitLog log;
  private final Map<UUID, Ending> endings = new ConcurrentHashMap<>();
  private final AtomicInteger longWaiterCount = new AtomicInteger();

  ReservationWaiters(CommitLog log, Clock clock) {
    this.clock = clock;
    this.log = log;
  }

  void handleEntry(AppliedEntry entry) {
    if (!endings.isEmpty()) {
      Set<UUID> ended = new HashSet<>(endings.keySet());
      entry
          .snapshot()
          .getReservations()
          .forEach(reservation -> ended.remove(reservation.ownerId()));
      ended.forEach(this::signalEnd);
    }
  }

  /**
   * Returns whether the reservation ended in time. {@code cancellationCheck} throws to end the
   * wait.
   */
  boolean awaitEnd(UUID ownerId, Deadline deadline, Runnable cancellationCheck) {
    CompletableFuture<Boolean> ending = getEnding(ownerId).signal();
    if (log.getLatest().findReservation(ownerId) == null) {
      signalEnd(ownerId);
    }
    StatementProgress.publishBlocker(ownerId);
    try {
      while (!clock.awaitCompletion(ending, Math.min(deadline.getRemainingNanos(), POLL_NANOS))) {
        cancellationCheck.run();
        if (deadline.getRemainingNanos() <= 0) {
          return false;
        }
      }
      return true;
    } finally {
      StatementProgress.publishBlocker(null);
    }
  }

  /**
   * Throws 55P03 unless the reservation ends in time. Runs {@code onLongWait} once the wait has
   * become long. Writers accumulate during such waits, so they then resume at a bounded rate.
   */
  void requireEnd(
      UUID ownerId, Deadline deadline, Runnable cancellationCheck, Runnable onLongWait) {
    long startNanos = clock.getNanos();
    Ending ending = getEnding(ownerId);
    boolean expiresSoon = deadline.getRemainingNanos() <= LONG_WAIT.toNanos();
    if (awaitEnd(
        ownerId, expiresSoon ? deadline : Deadline.after(clock, LONG_WAIT), cancellationCheck)) {
      return;
    }
    if (!expiresSoon) {
      onLongWait.run();
      if (awaitEndAsLongWaiter(ownerId, deadline, cancellationCheck)) {
        awaitTurn(ending, startNanos, cancellationCheck);
        return;
      }
    }
    throw WharfException.format(
        SqlState.LOCK_NOT_AVAILABLE,
        "canceling statement due to lock timeout: its rows are reserved by statement %s",
        ownerId);
  }

  private Ending getEnding(UUID ownerId) {
    return endings.computeIfAbsent(
        ownerId, _ -> new Ending(new CompletableFuture<>(), new AtomicLong(clock.getNanos())));
  }

  private void awaitTurn(Ending ending, long waitStartNanos, Runnable cancellationCheck) {
    long nowNanos = clock.getNanos();
    int coordinatorCount = Math.max(1, log.getLatest().getCoordinators().active().size());
    long intervalNanos =
        Math.clamp(
            (nowNanos - waitStartNanos) / WAIT_TO_INTERVAL_RATIO,
            MIN_RESUMPTION_INTERVAL_NANOS,
            MAX_RESUMPTION_INTERVAL_NANOS * coordinatorCount);
    long resumptionNanos =
        ending
            .lastResumptionNanos()
            .updateAndGet(last -> nowNanos + Math.max(0, last - nowNanos) + intervalNanos);
    while (resumptionNanos - clock.getNanos() > 0) {
      cancellationCheck.run();
      clock.sleep(Math.min(POLL_NANOS, resumptionNanos - clock.getNanos()));
    }
  }

  int getLongWaiterCount() {
    return longWaiterCount.get();
  }

  private boolean awaitEndAsLongWaiter(
      UUID ownerId, Deadline deadline, Runnable cancellationCheck) {
    longWaiterCount.incrementAndGet();
    try {
      return awaitEnd(ownerId, deadline, cancellationCheck);
    } finally {
      longWaiterCount.decrementAndGet();
    }
  }

  private void signalEnd(UUID ownerId) {
    Ending ending = endings.remove(ownerId);
    if (ending != null) {
      ending.signal().complete(true);
    }
  }
}
