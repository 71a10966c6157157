package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.morsel.CpuAccount;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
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
 * have used about as much CPU time. One that reaches a level without a free slot stops its tasks,
 * and starts them again in its turn. The repeated work is at most the limits of the lower levels.
 * Free slots go alternately to the oldest waiter, so that none starves, and to the newest, so that
 * a backlog of heavy statements does not delay a light one.
 */
final class LongStatementSlots {
  private record QueueKey(String userName, int level) {}

  private static final class LevelQueue {
    final Set<Ticket> holders = new HashSet<>();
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
                .count()
            > slotCount;
  }

  private synchronized void updateLevel(Ticket ticket) {
    int level = ticket.account.getLevel();
    if (level != ticket.level && ticket.taskCount > 0) {
      leaveQueue(ticket);
      LevelQueue queue =
          queues.computeIfAbsent(new QueueKey(ticket.userName, level), _ -> new LevelQueue());
      if (queue.holders.size() == slotCount && ticket.admission.isDone()) {
        ticket.admission = new CompletableFuture<>();
      }
      queue.waiters.add(ticket);
      assignFreeSlot(queue);
      ticket.level = level;
    }
  }

  private synchronized void leaveQueue(Ticket ticket) {
    queues.computeIfPresent(
        new QueueKey(ticket.userName, ticket.level),
        (_, queue) -> {
          queue.holders.remove(ticket);
          queue.waiters.remove(ticket);
          assignFreeSlot(queue);
          return queue.holders.isEmpty() ? null : queue;
        });
  }

  private synchronized void assignFreeSlot(LevelQueue queue) {
    if (queue.holders.size() < slotCount && !queue.waiters.isEmpty()) {
      Ticket next = queue.admitsNewest ? queue.waiters.removeLast() : queue.waiters.removeFirst();
      queue.admitsNewest = !queue.admitsNewest;
      queue.holders.add(next);
      next.admission.complete(true);
    }
  }

  private synchronized void removeTask(Ticket ticket) {
    if (--ticket.taskCount == 0) {
      ticketsByStatement.remove(ticket.statementId);
      leaveQueue(ticket);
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
    private int taskCount;

    private Ticket(String userName, UUID statementId, CpuAccount account, long arrivalNumber) {
      this.arrivalNumber = arrivalNumber;
      this.userName = userName;
      this.statementId = statementId;
      this.account = account;
    }

    /** Completes when the statement has a slot of its current level. */
    CompletableFuture<Boolean> requestSlot() {
      if (account.getLevel() != level) {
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
