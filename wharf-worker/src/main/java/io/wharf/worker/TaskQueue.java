package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a number of permits among the tasks of a node. The next task is one of the user with the
 * fewest permits, then of the statement with the fewest running tasks, and then the one with the
 * earliest deadline. Thread-safe.
 *
 * <p>Invariants: a task holds its permits only for its lease, so long or stalled tasks exclude no
 * statement. While all running tasks of a user together would need every permit, that user's
 * statements run one task each. So running tasks are bounded by the permits and by the statements
 * that the coordinators admit. No task waits for one that has yet to start, so this cannot
 * deadlock.
 */
final class TaskQueue {
  /** A user gets more permits only while holding less than this multiple of the free ones. */
  private static final int SHARE_FACTOR = 4;

  /** Under memory pressure, a user's leases take at most one in this many permits. */
  private static final int PRESSURE_PERMIT_RATIO = 5;

  private final BooleanSupplier hasMemoryPressure;
  private final int permitCount;
  private final Duration lease;

  @GuardedBy("this")
  private final Set<Ticket> waitingTickets = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Map<Ticket, Future<?>> leaseTimers = new HashMap<>();

  @GuardedBy("this")
  private final Map<String, Integer> leasedPermitsByUser = new HashMap<>();

  /** Includes the permits of tasks that have outlasted their lease. */
  @GuardedBy("this")
  private final Map<String, Integer> runningPermitsByUser = new HashMap<>();

  @GuardedBy("this")
  private final Map<UUID, Integer> runningTasksByStatement = new HashMap<>();

  @GuardedBy("this")
  private int freePermitCount;

  TaskQueue(int permitCount, Duration lease, BooleanSupplier hasMemoryPressure) {
    this.hasMemoryPressure = hasMemoryPressure;
    this.permitCount = permitCount;
    this.lease = lease;
    this.freePermitCount = permitCount;
  }

  /**
   * Queues a task that needs {@code weight} permits. The caller closes the ticket, once.
   *
   * @param deadlineNanos see {@link io.wharf.exec.morsel.CpuAccount#getDeadlineNanos}
   * @param renewsLease asked at each expiry; true while starting more tasks would not make any
   *     faster
   */
  synchronized Ticket enqueueTask(
      String userName,
      UUID statementId,
      int weight,
      long deadlineNanos,
      BooleanSupplier renewsLease) {
    Ticket ticket = new Ticket(userName, statementId, weight, deadlineNanos, renewsLease);
    waitingTickets.add(ticket);
    admitWaitingTasks();
    return ticket;
  }

  private synchronized void admitWaitingTasks() {
    for (Ticket next = findCandidate(); next != null && fitsShare(next); next = findCandidate()) {
      admitTask(next);
    }
  }

  private synchronized @Nullable Ticket findCandidate() {
    return waitingTickets.stream()
        .filter(this::isWithinBound)
        .min(
            Comparator.comparingInt(this::getUserPermits)
                .thenComparingInt(this::getSiblingCount)
                .thenComparing(
                    (left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos)))
        .orElse(null);
  }

  private synchronized boolean isWithinBound(Ticket ticket) {
    int limit =
        hasMemoryPressure.getAsBoolean()
            ? Math.ceilDiv(permitCount, PRESSURE_PERMIT_RATIO)
            : permitCount;
    return getUserPermits(ticket) < limit
        && (getSiblingCount(ticket) == 0
            || runningPermitsByUser.getOrDefault(ticket.userName, 0) < limit);
  }

  private synchronized boolean fitsShare(Ticket ticket) {
    return ticket.weight <= freePermitCount
        && getUserPermits(ticket) < (long) SHARE_FACTOR * freePermitCount;
  }

  private synchronized int getUserPermits(Ticket ticket) {
    return leasedPermitsByUser.getOrDefault(ticket.userName, 0);
  }

  private synchronized int getSiblingCount(Ticket ticket) {
    return runningTasksByStatement.getOrDefault(ticket.statementId, 0);
  }

  private synchronized void admitTask(Ticket ticket) {
    waitingTickets.remove(ticket);

    freePermitCount -= ticket.weight;
    addCount(leasedPermitsByUser, ticket.userName, ticket.weight);
    addCount(runningPermitsByUser, ticket.userName, ticket.weight);
    addCount(runningTasksByStatement, ticket.statementId, 1);
    startLease(ticket);
    ticket.admission.complete(true);
  }

  private synchronized void startLease(Ticket ticket) {
    leaseTimers.put(
        ticket,
        ForkJoinPool.commonPool()
            .schedule(() -> expireLease(ticket), lease.toNanos(), TimeUnit.NANOSECONDS));
  }

  private synchronized void expireLease(Ticket ticket) {
    if (leaseTimers.containsKey(ticket) && ticket.renewsLease.getAsBoolean()) {
      startLease(ticket);
    } else {
      endLease(ticket);
    }
  }

  private synchronized void endLease(Ticket ticket) {
    Future<?> timer = leaseTimers.remove(ticket);
    if (timer != null) {
      timer.cancel(false);
      freePermitCount += ticket.weight;
      addCount(leasedPermitsByUser, ticket.userName, -ticket.weight);
    }
    admitWaitingTasks();
  }

  private synchronized void endTask(Ticket ticket) {
    if (!waitingTickets.remove(ticket)) {
      addCount(runningPermitsByUser, ticket.userName, -ticket.weight);
      addCount(runningTasksByStatement, ticket.statementId, -1);
    }
    endLease(ticket);
  }

  private static <K> void addCount(Map<K, Integer> counts, K key, int delta) {
    counts.merge(key, delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }

  /** One task's position in the queue, and then its permits. */
  final class Ticket implements AutoCloseable {
    private final String userName;
    private final UUID statementId;
    private final int weight;
    private final long deadlineNanos;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private final BooleanSupplier renewsLease;

    private Ticket(
        String userName,
        UUID statementId,
        int weight,
        long deadlineNanos,
        BooleanSupplier renewsLease) {
      this.deadlineNanos = deadlineNanos;
      this.renewsLease = renewsLease;
      this.userName = userName;
      this.statementId = statementId;
      this.weight = weight;
    }

    /** Completes when the task may start. */
    CompletableFuture<Boolean> getAdmission() {
      return admission;
    }

    @Override
    public void close() {
      endTask(this);
    }
  }
}
