package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.morsel.CpuAccount;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Bounds the long statements of each user that have tasks on a worker, since each holds memory that
 * no pool accounts for. Thread-safe.
 *
 * <p>Each CPU level above the first has its own slots, so a statement waits only for those that
 * have used about as much CPU time. There is no last level, so every wait ends. One that reaches a
 * level without a free slot keeps its old one until a stopped statement needs that. It then stops
 * its tasks, and starts them again in its turn. Free slots go alternately to the oldest waiter, so
 * that none starves, and to the newest, so that a backlog of heavy statements does not delay a
 * light one.
 */
final class LongStatementSlots {
  private record QueueKey(String userName, int level) {}

  private static final class LevelQueue {
    final Set<Ticket> holders = new LinkedHashSet<>();
    final NavigableSet<Ticket> waiters =
        new TreeSet<>(Comparator.comparingLong(ticket -> ticket.arrivalNumber));
    boolean admitsNewest;
  }

  private final int slotCount;

  @GuardedBy("this")
  private final Map<UUID, Ticket> ticketsByStatement = new HashMap<>();

  @GuardedBy("this")
  private final Map<QueueKey, LevelQueue> queues = new HashMap<>();

  @GuardedBy("this")
  private long arrivalCount;

  LongStatementSlots(int slotCount) {
    this.slotCount = slotCount;
  }

  /** Returns the statement's ticket, which each of its tasks closes once. */
  synchronized Ticket addTask(String userName, UUID statementId, CpuAccount account) {
    long arrivalNumber = ++arrivalCount;
    Ticket ticket =
        ticketsByStatement.computeIfAbsent(
            statementId, _ -> new Ticket(userName, statementId, account, arrivalNumber));
    ticket.taskCount++;
    return ticket;
  }

  /**
   * Returns whether the user has more long statements than one level has slots, and some wait.
   * Demoted statements are not long, so demotion cannot sustain itself.
   */
  synchronized boolean hasBacklog(String userName) {
    List<LevelQueue> userQueues =
        queues.entrySet().stream()
            .filter(entry -> entry.getKey().userName().equals(userName))
            .map(Map.Entry::getValue)
            .toList();
    return userQueues.stream().anyMatch(queue -> !queue.waiters.isEmpty())
        && userQueues.stream()
                .flatMap(queue -> Stream.concat(queue.holders.stream(), queue.waiters.stream()))
                .filter(ticket -> ticket.account.isLong())
                .distinct()
                .count()
            > slotCount;
  }

  private synchronized void updateLevel(Ticket ticket) {
    int level = ticket.account.getUnboundedLevel();
    if (level != ticket.level && ticket.taskCount > 0) {
      getQueue(ticket, ticket.level).waiters.remove(ticket);
      ticket.level = level;
      getQueue(ticket, level).waiters.add(ticket);
      assignSlots(ticket, level);
      if (ticket.slotLevel == 0 && ticket.admission.isDone()) {
        ticket.admission = new CompletableFuture<>();
      } else if (ticket.slotLevel != level) {
        assignSlots(ticket, ticket.slotLevel);
      }
      removeEmptyQueues();
    }
  }

  private synchronized LevelQueue getQueue(Ticket ticket, int level) {
    return queues.computeIfAbsent(new QueueKey(ticket.userName, level), _ -> new LevelQueue());
  }

  private synchronized void removeEmptyQueues() {
    queues.values().removeIf(queue -> queue.holders.isEmpty() && queue.waiters.isEmpty());
  }

  /** Serves the waiters that belong to the user of {@code trigger} in {@code level}. */
  private synchronized void assignSlots(Ticket trigger, int level) {
    LevelQueue queue = getQueue(trigger, level);
    while (!queue.waiters.isEmpty()) {
      NavigableSet<Ticket> order =
          queue.admitsNewest ? queue.waiters.descendingSet() : queue.waiters;
      Optional<Ticket> stopped = order.stream().filter(waiter -> waiter.slotLevel == 0).findFirst();
      Optional<Ticket> overdue =
          queue.holders.stream().filter(holder -> holder.level > level).findFirst();
      if (queue.holders.size() < slotCount) {
        grantSlot(queue, stopped.orElse(order.first()));
      } else if (stopped.isPresent() && overdue.isPresent()) {
        Ticket evicted = overdue.orElseThrow();
        queue.holders.remove(evicted);
        evicted.slotLevel = 0;
        grantSlot(queue, stopped.orElseThrow());
        assignSlots(evicted, evicted.level);
        if (evicted.slotLevel == 0) {
          evicted.admission = new CompletableFuture<>();
        }
      } else {
        return;
      }
    }
  }

  private synchronized void grantSlot(LevelQueue queue, Ticket ticket) {
    int previousLevel = ticket.slotLevel;
    queue.admitsNewest = !queue.admitsNewest;
    queue.waiters.remove(ticket);
    queue.holders.add(ticket);
    ticket.slotLevel = ticket.level;
    ticket.admission.complete(true);
    releaseSlot(ticket, previousLevel);
  }

  private synchronized void releaseSlot(Ticket ticket, int level) {
    if (level > 0) {
      getQueue(ticket, level).holders.remove(ticket);
      assignSlots(ticket, level);
    }
  }

  private synchronized void removeTask(Ticket ticket) {
    if (--ticket.taskCount == 0) {
      ticketsByStatement.remove(ticket.statementId);
      if (ticket.level > 0) {
        getQueue(ticket, ticket.level).waiters.remove(ticket);
        releaseSlot(ticket, ticket.slotLevel);
        removeEmptyQueues();
      }
    }
  }

  /** One statement's slot, or its position in a queue. Changed only under the enclosing lock. */
  final class Ticket implements AutoCloseable {
    private final String userName;
    private final UUID statementId;
    private final CpuAccount account;
    private final long arrivalNumber;
    private volatile CompletableFuture<Boolean> admission = CompletableFuture.completedFuture(true);
    private volatile int level;

    /** The level whose slot the ticket holds, or 0 if it holds none. */
    private int slotLevel;

    private int taskCount;

    private Ticket(String userName, UUID statementId, CpuAccount account, long arrivalNumber) {
      this.arrivalNumber = arrivalNumber;
      this.userName = userName;
      this.statementId = statementId;
      this.account = account;
    }

    /** Completes when the statement has a slot of its current level. */
    CompletableFuture<Boolean> requestSlot() {
      if (account.getUnboundedLevel() != level) {
        updateLevel(this);
      }
      return admission;
    }

    @Override
    public void close() {
      removeTask(this);
    }
  }
}
