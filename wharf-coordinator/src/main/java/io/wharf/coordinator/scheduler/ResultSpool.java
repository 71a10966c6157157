package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.spill.SpillFile;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the client's rows of one attempt to the coordinator. Thread-safe: a background thread
 * fills it, and the statement's thread reads it once it has an outcome.
 *
 * <p>Invariant: the pages in the file, followed by those of {@link Stopped} and the attempt's later
 * ones, are the attempt's output.
 */
final class ResultSpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultSpool.class);

  sealed interface Outcome {}

  /**
   * The copy ended with {@code results}, the pages from {@code firstPage} on, which are not in the
   * file. Unless they are the last ones, they exceeded the spool's limit or the disk's.
   */
  record Stopped(long firstPage, TaskOutput.Results results) implements Outcome {}

  /** The attempt has failed as {@code event} describes. */
  record Interrupted(TaskEvent event) implements Outcome {}

  final Task task;
  final Task.Result source;
  private final long limitBytes;
  private final SpillFile file;

  @GuardedBy("this")
  private final Queue<SpillFile.Block> blocks = new ArrayDeque<>();

  @GuardedBy("this")
  private boolean isClosed;

  private volatile long byteCount;
  private volatile @Nullable Outcome outcome;

  /** {@code task} has an accepted attempt. No file is created if its reply had all of its rows. */
  ResultSpool(Task task, long limitBytes, SpillFile file) {
    this.task = task;
    this.source = task.getResult();
    this.limitBytes = limitBytes;
    this.file = file;
    TaskOutput.Results first = (TaskOutput.Results) source.reply().output();
    if (first.finished()) {
      byteCount = countBytes(first);
      outcome = new Stopped(0, first);
    }
  }

  static long countBytes(TaskOutput.Results results) {
    return results.pages().stream().mapToLong(page -> page.length).sum();
  }

  /** Returns null while the copy runs. */
  @Nullable Outcome getOutcome() {
    return outcome;
  }

  /** Returns the bytes that were fetched. */
  long getByteCount() {
    return byteCount;
  }

  boolean exceedsLimit() {
    return byteCount > limitBytes;
  }

  /** Blocks until there is an outcome. Releasing {@code attempt} on its node ends it. */
  void copyPages(Attempt attempt, Transport transport, Clock clock) {
    TaskOutput.Results results = (TaskOutput.Results) source.reply().output();
    long firstPage = 0;
    try {
      while (true) {
        byteCount = getByteCount() + countBytes(results);
        if (results.finished() || exceedsLimit() || !tryAppendPages(results)) {
          outcome = new Stopped(firstPage, results);
          return;
        }
        firstPage += results.pages().size();
        switch (clock.join(StreamingCursor.fetchPages(transport, source, firstPage))) {
          case FetchResults.Pages(TaskOutput.Results next) -> results = next;
          case FetchResults.InputLost(NodeAddress producer) -> {
            outcome =
                new Interrupted(
                    new TaskEvent.Replied(
                        attempt, new TaskReply.InputLost(producer), clock.getNanos()));
            return;
          }
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      outcome = new Interrupted(new TaskEvent.Failed(attempt, WharfException.from(e)));
    }
  }

  /** Appends all pages of {@code results}, or none. */
  private synchronized boolean tryAppendPages(TaskOutput.Results results) {
    if (isClosed) {
      return false;
    }
    try {
      blocks.addAll(
          results.pages().stream().map(page -> file.appendBytes(ByteBuffer.wrap(page))).toList());
      return true;
    } catch (WharfException e) {
      LOGGER.warn(
          "statement {} streams its rows without protection from a lost worker: {}",
          source.attemptId().statementId(),
          e.getMessage());
      return false;
    }
  }

  /** Removes the next page of the file, or returns null after its last. */
  synchronized byte @Nullable [] takePage() {
    SpillFile.Block block = blocks.poll();
    return block == null ? null : file.readBytes(block);
  }

  Stopped getStop() {
    return (Stopped) requireNonNull(outcome);
  }

  synchronized void close() {
    isClosed = true;
    file.close();
  }
}
