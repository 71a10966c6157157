package io.wharf.coordinator.workload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the statements that run on one coordinator, and the memory of its idle cursors.
 * Thread-safe.
 *
 * <p>A free general slot goes to the waiting user with the fewest running statements, and among
 * that user's to the oldest. No user takes the last ones: see {@link #SHARE_FACTOR}.
 *
 * <p>A query that gets no general slot may run in a short slot while it waits for one. No estimate
 * decides what is short: once the query has run for {@link #SHORT_RUN_TIME}, a new one may preempt
 * it. Short slots go to the query with the fewest preemptions, and then to the newest, so a backlog
 * of heavy queries does not delay a short one. A preempted query tries again, since it may only
 * have been slowed by load. It preempts only a query that has run four times as long for each of
 * its own preemptions, which bounds the repeated work. Writes cannot be preempted, so they may take
 * only half of the short slots.
 */
public final class AdmissionQueue {
  static final Duration SHORT_RUN_TIME = Duration.ofSeconds(1);

  private static final Duration IDLE_MEMORY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofMillis(5);

  /** A user gets more of a resource only while holding less than this multiple of what is free. */
  private static final int SHARE_FACTOR = 4;

  /**
   * A write is validated against the commits since its snapshot and against the reservations of
   * retries, so the work grows with the square of the writes in flight. Further writes therefore
   * wait before they take a snapshot. Long statements and those that wait for a reservation do not
   * count.
   */
  static final int MAX_WRITES_IN_FLIGHT = 32;

  /** What an idle cursor retains besides its rows: its plan and its tasks. */
  private static final long CURSOR_OVERHEAD_BYTES = 128 << 10;

  private enum State {
    IDLE,
    QUEUED,
    IN_SHORT_SLOT,
    IN_GENERAL_SLOT,
    CLOSED
  }

  private static final class UserQueue {
    /** The tickets that wait for a general slot, including those in a short slot. */
    final SequencedSet<Ticket> waitingTickets = new LinkedHashSet<>();

    /** The queued tickets that may take a short slot. */
    final SequencedSet<Ticket> shortCandidates =
        new TreeSet<>(
            Comparator.<Ticket>comparingInt(ticket -> ticket.preemptionCount)
                .thenComparingLong(ticket -> -ticket.arrivalNumber));

    int generalCount;
    int shortCount;
    int ticketCount;
    long idleBytes;

    /** As of the user's latest statement. */
    int maxRunningCount;

    int getRunningCount() {
      return generalCount + shortCount;
    }

    boolean isBelowLimit() {
      return getRunningCount() < maxRunningCount;
    }
  }

  private final AdmissionLimits limits;
  private final IntSupplier runnableCommitCount;
  private final LongSupplier clockNanos;
  private final AtomicLong nextAssignmentNanos;

  /** Only the users with a ticket. */
  @GuardedBy("this")
  private final Map<String, UserQueue> queuesByUser = new HashMap<>();

  /** In the order of their admission. */
  @GuardedBy("this")
  private final SequencedSet<Ticket> shortTickets = new LinkedHashSet<>();

  /** The running writes that may be younger than {@link #SHORT_RUN_TIME}. */
  @GuardedBy("this")
  private final Set<Ticket> recentWrites = new HashSet<>();

  @GuardedBy("this")
  private int generalCount;

  @GuardedBy("this")
  private long idleBytes;

  @GuardedBy("this")
  private long arrivalCount;

  public AdmissionQueue(
      AdmissionLimits limits, IntSupplier runnableCommitCount, LongSupplier clockNanos) {
    this.runnableCommitCount = runnableCommitCount;
    this.limits = limits;
    this.clockNanos = clockNanos;
    this.nextAssignmentNanos = new AtomicLong(clockNanos.getAsLong());
  }

  /**
   * Returns a ticket without a slot, which the caller closes.
   *
   * @param isQuery whether the statement has no effects, so that it can be preempted and run again
   */
  synchronized Ticket createTicket(Role role, boolean isQuery, Cancellation cancellation) {
    UserQueue user = queuesByUser.computeIfAbsent(role.name(), _ -> new UserQueue());
    user.maxRunningCount = RoleLimits.getMaxRunningCount(role);
    user.ticketCount++;
    return new Ticket(role.name(), user, isQuery, cancellation);
  }

  /** Time and the ends of commits change who may run. All waiters poll, and few need the lock. */
  private void assignSlotsIfDue() {
    long nowNanos = clockNanos.getAsLong();
    long dueNanos = nextAssignmentNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextAssignmentNanos.compareAndSet(dueNanos, nowNanos + ASSIGNMENT_INTERVAL.toNanos())) {
      assignSlots();
    }
  }

  private synchronized void assignSlots() {
    for (Ticket next = findGeneralCandidate(); next != null; next = findGeneralCandidate()) {
      changeState(next, State.IN_GENERAL_SLOT);
    }
    for (Ticket next = findShortCandidate();
        next != null
            && (shortTickets.size() < limits.getShortSlotCount() || preemptOverdueTicket(next));
        next = findShortCandidate()) {
      changeState(next, State.IN_SHORT_SLOT);
    }
  }

  private synchronized boolean mayStartWrite() {
    long nowNanos = clockNanos.getAsLong();
    recentWrites.removeIf(ticket -> nowNanos - ticket.admissionNanos >= SHORT_RUN_TIME.toNanos());
    return recentWrites.size() + runnableCommitCount.getAsInt() < MAX_WRITES_IN_FLIGHT;
  }

  private synchronized @Nullable Ticket findGeneralCandidate() {
    boolean admitsWrite = mayStartWrite();
    int freeCount = limits.maxRunningCount() - limits.getShortSlotCount() - generalCount;
    return queuesByUser.values().stream()
        .filter(user -> user.generalCount < (long) SHARE_FACTOR * freeCount)
        .flatMap(
            user ->
                user.waitingTickets.stream()
                    .filter(ticket -> ticket.isQuery || ticket.hasSlot() || admitsWrite)
                    .findFirst()
                    .stream())
        .filter(ticket -> ticket.hasSlot() || ticket.user.isBelowLimit())
        .min(
            Comparator.<Ticket>comparingInt(ticket -> ticket.user.generalCount)
                .thenComparingLong(ticket -> ticket.arrivalNumber))
        .orElse(null);
  }

  private synchronized @Nullable Ticket findShortCandidate() {
    boolean admitsWrite =
        mayStartWrite()
            && shortTickets.stream().filter(ticket -> !ticket.isQuery).count()
                < limits.getShortSlotCount() / 2;
    return queuesByUser.values().stream()
        .filter(UserQueue::isBelowLimit)
        .flatMap(
            user ->
                user.shortCandidates.stream()
                    .filter(ticket -> ticket.isQuery || admitsWrite)
                    .findFirst()
                    .stream())
        .min(
            Comparator.<Ticket>comparingInt(ticket -> ticket.preemptionCount)
                .thenComparingInt(ticket -> ticket.user.getRunningCount()))
        .orElse(null);
  }

  /**
   * A query that has sent rows cannot run again, so it pauses like an idle cursor. Without memory
   * for that it keeps its slot, or fails if its user has most of the short slots.
   */
  private synchronized boolean preemptOverdueTicket(Ticket candidate) {
    double minRunNanos = SHORT_RUN_TIME.toNanos() * Math.pow(4, candidate.preemptionCount);
    for (Ticket ticket : List.copyOf(shortTickets)) {
      if (clockNanos.getAsLong() - ticket.admissionNanos < minRunNanos) {
        break;
      }
      if (!ticket.isQuery) {
        continue;
      }
      if (ticket.retainedBytes == 0) {
        ticket.preemptionCount++;
        ticket.cancellation.setPreempted(true);
        changeState(ticket, State.QUEUED);
        return true;
      }
      if (tryChargeIdleMemory(ticket)) {
        ticket.preemptionCount++;
        changeState(ticket, State.IDLE);
        return true;
      }
      if (!ticket.user.equals(candidate.user)
          && ticket.user.shortCount > limits.getShortSlotCount() / 2) {
        ticket.cancellation.fail(createIdleMemoryError(ticket));
        changeState(ticket, State.IDLE);
        return true;
      }
    }
    return false;
  }

  /** A ticket keeps its charge until it is closed, so only its first pause can fail. */
  private synchronized boolean tryChargeIdleMemory(Ticket ticket) {
    long freeBytes = limits.getMaxIdleBytes() - idleBytes - ticket.retainedBytes;
    if (!ticket.isCharged && ticket.user.idleBytes < SHARE_FACTOR * freeBytes) {
      addUsage(ticket, -1);
      ticket.isCharged = true;
      addUsage(ticket, 1);
    }
    return ticket.isCharged;
  }

  private synchronized WharfException createIdleMemoryError(Ticket ticket) {
    return WharfException.format(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the unread rows of cursors and portals take %d of the coordinator's %d bytes, %d of them for role \"%s\", and this one needs %d: close other cursors, or retry later",
        idleBytes,
        limits.getMaxIdleBytes(),
        ticket.user.idleBytes,
        ticket.userName,
        ticket.retainedBytes);
  }

  /** Releases what the ticket's state holds, and takes what {@code next} holds. */
  private synchronized void changeState(Ticket ticket, State next) {
    UserQueue user = ticket.user;
    addUsage(ticket, -1);
    ticket.state = next;
    addUsage(ticket, 1);
    setMembership(recentWrites, ticket, !ticket.isQuery && ticket.hasSlot());
    setMembership(shortTickets, ticket, next == State.IN_SHORT_SLOT);
    setMembership(user.shortCandidates, ticket, next == State.QUEUED);
    setMembership(user.waitingTickets, ticket, next == State.QUEUED || next == State.IN_SHORT_SLOT);
    if (ticket.hasSlot()) {
      ticket.admissionNanos = clockNanos.getAsLong();
      ticket.admitted.complete(true);
    } else if (next == State.QUEUED) {
      ticket.admitted = new CompletableFuture<>();
    }
  }

  private synchronized void addUsage(Ticket ticket, int sign) {
    switch (ticket.state) {
      case IN_GENERAL_SLOT -> {
        generalCount += sign;
        ticket.user.generalCount += sign;
      }
      case IN_SHORT_SLOT -> ticket.user.shortCount += sign;
      case IDLE, QUEUED, CLOSED -> {}
    }
    if (ticket.isCharged && ticket.state != State.CLOSED) {
      idleBytes += sign * ticket.retainedBytes;
      ticket.user.idleBytes += sign * ticket.retainedBytes;
    }
  }

  private static void setMembership(Set<Ticket> tickets, Ticket ticket, boolean isMember) {
    if (isMember) {
      tickets.add(ticket);
    } else {
      tickets.remove(ticket);
    }
  }

  /**
   * One statement's position in the queue, and then its slot. The queue's lock guards its fields.
   */
  public final class Ticket implements AutoCloseable {
    private final String userName;
    private final UserQueue user;
    private final Cancellation cancellation;
    private volatile State state = State.IDLE;
    private CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    private final boolean isQuery;
    private int preemptionCount;
    private long arrivalNumber;
    private long admissionNanos;

    /** Zero until the statement has rows for its client. */
    private long retainedBytes;

    /** Whether {@code retainedBytes} count against the memory for idle cursors. */
    private boolean isCharged;

    private boolean hasExceededLimit;

    private Ticket(String userName, UserQueue user, boolean isQuery, Cancellation cancellation) {
      this.userName = userName;
      this.user = user;
      this.isQuery = isQuery;
      this.cancellation = cancellation;
    }

    boolean hasSlot() {
      State current = state;
      return current == State.IN_SHORT_SLOT || current == State.IN_GENERAL_SLOT;
    }

    boolean isClosed() {
      return state == State.CLOSED;
    }

    /** Takes a slot if one is available, and otherwise joins the queue. */
    void requestSlot() {
      synchronized (AdmissionQueue.this) {
        if (state == State.IDLE) {
          arrivalNumber = ++arrivalCount;
          changeState(this, State.QUEUED);
        }
        assignSlots();
      }
    }

    void takeSlotAboveLimit() {
      synchronized (AdmissionQueue.this) {
        hasExceededLimit = true;
        changeState(this, State.IN_GENERAL_SLOT);
      }
    }

    /**
     * Waits for the requested slot. Throws 53000 or 53400 if the queue is full, or at its timeout.
     */
    void awaitSlot() {
      CompletableFuture<Boolean> admission;
      synchronized (AdmissionQueue.this) {
        int otherCount = user.waitingTickets.size() - user.shortCount - 1;
        if (!hasSlot() && otherCount >= limits.maxQueuedCount()) {
          throw createRefusal("%d more are queued (--max-queued-statements)".formatted(otherCount));
        }
        admission = admitted;
      }
      long startNanos = clockNanos.getAsLong();
      cancellation.await(
          admission,
          () -> {
            assignSlotsIfDue();
            if (!hasSlot()
                && clockNanos.getAsLong() - startNanos > limits.queueTimeout().toNanos()) {
              throw createRefusal(
                  "this one was queued for %d s (--queue-timeout)"
                      .formatted(limits.queueTimeout().toSeconds()));
            }
          });
    }

    /** Returns whether the query's run was ended by a preemption, and lets it run again. */
    public boolean clearPreemption() {
      synchronized (AdmissionQueue.this) {
        boolean wasPreempted = cancellation.isPreempted();
        cancellation.setPreempted(false);
        return wasPreempted;
      }
    }

    /** Tells that the statement has a result, which buffers up to {@code resultBytes}. */
    public void beginResult(long resultBytes) {
      synchronized (AdmissionQueue.this) {
        cancellation.setPreempted(false);
        addUsage(this, -1);
        retainedBytes = resultBytes + CURSOR_OVERHEAD_BYTES;
        addUsage(this, 1);
      }
    }

    /**
     * Frees the slot of an idle cursor. If the memory for idle cursors is exhausted, the cursor
     * keeps a general slot that lies within the limits. In a short slot it waits for either, so
     * that a burst of cursors queues. Throws 53200 otherwise.
     */
    public void releaseSlot() {
      long deadlineNanos = System.nanoTime() + IDLE_MEMORY_TIMEOUT.toNanos();
      while (!tryReleaseSlot()) {
        if (hasExceededLimit || System.nanoTime() - deadlineNanos > 0) {
          throw createIdleMemoryError(this);
        }
        cancellation.throwIfRequested();
        LockSupport.parkNanos(ASSIGNMENT_INTERVAL.toNanos());
      }
    }

    /** Returns false if the ticket may neither free its slot nor keep it. */
    private boolean tryReleaseSlot() {
      synchronized (AdmissionQueue.this) {
        if (hasSlot() && tryChargeIdleMemory(this)) {
          changeState(this, State.IDLE);
          assignSlots();
        }
        return !hasSlot() || (state == State.IN_GENERAL_SLOT && !hasExceededLimit);
      }
    }

    @Override
    public void close() {
      synchronized (AdmissionQueue.this) {
        if (state != State.CLOSED) {
          changeState(this, State.CLOSED);
          user.ticketCount--;
          if (user.ticketCount == 0) {
            queuesByUser.remove(userName);
          }
          assignSlots();
        }
      }
    }

    private WharfException createRefusal(String reason) {
      synchronized (AdmissionQueue.this) {
        return user.isBelowLimit()
            ? WharfException.format(
                SqlState.INSUFFICIENT_RESOURCES,
                "coordinator is overloaded: %d statements are running (--max-running-statements), and %s",
                generalCount + shortTickets.size(),
                reason)
            : WharfException.format(
                SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                "too many statements for role \"%s\": %d are running (%s), and %s",
                userName,
                user.getRunningCount(),
                RoleLimits.MAX_RUNNING_STATEMENTS,
                reason);
      }
    }
  }
}
