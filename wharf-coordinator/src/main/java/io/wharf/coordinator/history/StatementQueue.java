package io.wharf.coordinator.history;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.sql.collection.Lists;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The ended statements that await their rows in the query history. A provisional row of each is in
 * a {@link HistorySpool}, from which the next process commits it after a crash. Thread-safe.
 *
 * <p>Invariant: the spool's queue has no row of a statement that {@link #startBatch} has returned.
 * No statement waits for another's write, so a slow disk delays few, and a crash then loses rows.
 */
final class StatementQueue {
  private static final int MAX_ROWS_PER_WRITE = 64;
  private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** After a slow write, none starts for this multiple of its duration. */
  private static final int BACKOFF_FACTOR = 20;

  /** The {@code recoveredRows} are provisional rows of an earlier process. */
  record Batch(List<EndedStatement> statements, List<List<Value>> recoveredRows) {}

  private final HistorySpool spool;
  private final Function<List<EndedStatement>, List<List<Value>>> rowFactory;
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<EndedStatement> unspooled = new ConcurrentLinkedQueue<>();

  /** Changes only under {@link #lock}. */
  private final Queue<EndedStatement> spooled = new ConcurrentLinkedQueue<>();

  private volatile long nextWriteNanos = System.nanoTime();

  /** {@code rowFactory} returns provisional rows, or none if the history is turned off. */
  StatementQueue(HistorySpool spool, Function<List<EndedStatement>, List<List<Value>>> rowFactory) {
    this.spool = spool;
    this.rowFactory = rowFactory;
  }

  void addStatement(EndedStatement statement) {
    unspooled.add(statement);
    if (System.nanoTime() - nextWriteNanos >= 0 && lock.tryLock()) {
      try {
        spoolStatements(pollStatements(unspooled, MAX_ROWS_PER_WRITE));
      } finally {
        lock.unlock();
      }
    }
  }

  private void spoolStatements(List<EndedStatement> statements) {
    spooled.addAll(statements);
    List<List<Value>> rows = rowFactory.apply(statements);
    long startNanos = System.nanoTime();
    spool.appendRows(rows);
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > SLOW_WRITE_NANOS) {
      nextWriteNanos = startNanos + BACKOFF_FACTOR * elapsedNanos;
    }
  }

  /**
   * Removes the statements, and turns their rows into the spool's batch. Up to {@code
   * maxRetainedBytes} of writes stay, to wait for the outcome of their transaction.
   */
  Batch startBatch(long maxRetainedBytes) {
    lock.lock();
    try {
      List<EndedStatement> ended = new ArrayList<>();
      List<EndedStatement> retained = new ArrayList<>();
      long retainedBytes = 0;
      for (EndedStatement statement :
          Lists.concatenate(
              pollStatements(spooled, spooled.size()),
              pollStatements(unspooled, unspooled.size()))) {
        if (statement.progress().getChangeState() == StatementProgress.ChangeState.UNCOMMITTED
            && retainedBytes < maxRetainedBytes) {
          retainedBytes += statement.estimateHeapBytes();
          retained.add(statement);
        } else {
          ended.add(statement);
        }
      }
      List<List<Value>> recoveredRows = spool.startBatch();
      spoolStatements(retained);
      return new Batch(ended, recoveredRows);
    } finally {
      lock.unlock();
    }
  }

  /** Returns the progress of the queued statements. */
  List<StatementProgress> listProgress() {
    lock.lock();
    try {
      return Stream.concat(spooled.stream(), unspooled.stream())
          .map(EndedStatement::progress)
          .toList();
    } finally {
      lock.unlock();
    }
  }

  private static List<EndedStatement> pollStatements(Queue<EndedStatement> queue, int maxCount) {
    List<EndedStatement> statements = new ArrayList<>();
    while (statements.size() < maxCount && !queue.isEmpty()) {
      statements.add(queue.remove());
    }
    return statements;
  }
}
