package io.wharf.coordinator.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the files that the running executions of a coordinator scan, since their lists take memory
 * on every node that no pool accounts for. Executions wait in order of arrival. A reserve lets
 * other users pass the backlog of one: it admits an execution if as much of it then remains free as
 * that user holds in all. Thread-safe.
 *
 * <p>Invariant: an execution waits only while its ticket holds nothing, and holds it only while its
 * tasks run, never while it waits for a client or a commit. So admission cannot deadlock.
 */
final class ScanAdmission {
  /** A stage with at most this many files is not counted, and never waits. */
  static final int MAX_EXEMPT_FILE_COUNT = 1024;

  /** An execution counts for at most this part of the limit, so it does not exclude all others. */
  private static final int MIN_EXECUTION_COUNT = 4;

  /** The reserve has one file for this many of the limit. */
  private static final int RESERVE_RATIO = 2;

  private final long maxFileCount;
  private final Duration timeout;

  @GuardedBy("this")
  private final Queue<Ticket> waitingTickets = new ArrayDeque<>();

  @GuardedBy("this")
  private long admittedFileCount;

  @GuardedBy("this")
  private long reserveFileCount;

  @GuardedBy("this")
  private final Map<String, Long> fileCountsByUser = new HashMap<>();

  ScanAdmission(long maxFileCount, Duration timeout) {
    this.maxFileCount = maxFileCount;
    this.timeout = timeout;
  }

  /** Returns a ticket that is counted but never waits, unless {@code mayWait}. */
  Ticket createTicket(String userName, boolean mayWait) {
    return new Ticket(userName, mayWait);
  }

  @GuardedBy("this")
  private void admitWaitingTickets() {
    while (!waitingTickets.isEmpty()
        && admittedFileCount + waitingTickets.element().fileCount <= maxFileCount) {
      admitTicket(waitingTickets.remove());
    }
    for (Iterator<Ticket> tickets = waitingTickets.iterator(); tickets.hasNext(); ) {
      Ticket ticket = tickets.next();
      long userFileCount = fileCountsByUser.getOrDefault(ticket.userName, 0L) + ticket.fileCount;
      if (userFileCount <= maxFileCount / RESERVE_RATIO - reserveFileCount - ticket.fileCount) {
        tickets.remove();
        ticket.usesReserve = true;
        admitTicket(ticket);
      }
    }
  }

  @GuardedBy("this")
  private void admitTicket(Ticket ticket) {
    addFiles(ticket, ticket.fileCount);
    ticket.admitted.complete(true);
  }

  @GuardedBy("this")
  private void addFiles(Ticket ticket, long delta) {
    if (ticket.usesReserve) {
      reserveFileCount += delta;
    } else {
      admittedFileCount += delta;
    }
    if (fileCountsByUser.merge(ticket.userName, delta, Long::sum) == 0) {
      fileCountsByUser.remove(ticket.userName);
    }
  }

  /** The share of one execution: the files of its largest stage. */
  final class Ticket implements AutoCloseable {
    private final String userName;
    private final boolean mayWait;
    private final CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    private long fileCount;
    private boolean usesReserve;

    private Ticket(String userName, boolean mayWait) {
      this.userName = userName;
      this.mayWait = mayWait;
    }

    /** Returns once a stage that scans {@code stageFileCount} files may start. */
    void admitStage(long stageFileCount, Cancellation cancellation) {
      if (stageFileCount <= MAX_EXEMPT_FILE_COUNT) {
        return;
      }
      long countedFiles = Math.min(stageFileCount, maxFileCount / MIN_EXECUTION_COUNT);
      synchronized (ScanAdmission.this) {
        if (!mayWait || admitted.isDone()) {
          addFiles(this, Math.max(0, countedFiles - fileCount));
          fileCount = Math.max(fileCount, countedFiles);
          return;
        }
        fileCount = countedFiles;
        waitingTickets.add(this);
        admitWaitingTickets();
      }
      long startNanos = System.nanoTime();
      cancellation.await(
          admitted,
          () -> {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
              throw WharfException.format(
                  SqlState.INSUFFICIENT_RESOURCES,
                  "coordinator is overloaded: a scan of %d files did not start in %d s, because running statements reach the limit of %d files",
                  stageFileCount,
                  timeout.toSeconds(),
                  maxFileCount);
            }
          });
    }

    @Override
    public void close() {
      if (fileCount == 0) {
        return;
      }
      synchronized (ScanAdmission.this) {
        if (!waitingTickets.remove(this)) {
          addFiles(this, -fileCount);
        }
        fileCount = 0;
        admitWaitingTickets();
      }
    }
  }
}
