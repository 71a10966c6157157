package io.wharf.coordinator.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.commit.PhaseTimers.Phase;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.CancelCommit;
import io.wharf.protocol.commit.CommitMessages.SubmitCommit;
import io.wharf.protocol.commit.CommitMessages.SubmitReply;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.table.commit.Committer;
import io.wharf.table.commit.Submission;
import io.wharf.table.commit.Validator;
import io.wharf.table.log.CommitLog;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of a commit: each submission is prepared on its own thread, and one thread
 * commits all that are waiting as one entry. The leader is the writer of the last entry.
 */
final class CommitQueue implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitQueue.class);
  private static final long MIN_LOGGED_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_DEBUG_LOGGED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REPLAY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Their requests leave a share of the store's connections to reads. */
  static final int MAX_REPLAY_COUNT = 3;

  private record Waiter(
      Submission submission,
      boolean takesLeadership,
      long startNanos,
      CompletableFuture<Void> done) {}

  private final CommitLog log;
  private final Validator validator;
  private final Committer committer;
  private final String address;
  private final Clock clock;
  private final PhaseTimers timers;
  private final BlockingQueue<Waiter> waiters = new LinkedBlockingQueue<>();
  private final BatchCollector<Waiter> collector;
  private final Semaphore replayPermits = new Semaphore(MAX_REPLAY_COUNT);
  private final Map<Submission, UUID> statementIdsBySubmission = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private boolean closed;

  CommitQueue(CommitLog log, Validator validator, String address, Clock clock, PhaseTimers timers) {
    this.timers = timers;
    this.clock = clock;
    this.log = log;
    this.validator = validator;
    this.address = address;
    collector = new BatchCollector<>(waiters, clock, log.getEnvironment().store().isRemote());
    committer = new Committer(validator, address);
  }

  void start(Executor executor) {
    executor.execute(this::commitBatches);
  }

  boolean isLeader() {
    return log.getLatest().getCommitter().equals(address);
  }

  SubmitReply handleSubmit(SubmitCommit submit) {
    Submission submission =
        new Submission(submit.request(), submit.resubmitted(), submit.abortRequest());
    statementIdsBySubmission.put(submission, submit.request().summary().id());
    try {
      return runSubmission(submit, submission);
    } finally {
      statementIdsBySubmission.remove(submission);
    }
  }

  Acknowledgement handleCancel(CancelCommit cancel) {
    statementIdsBySubmission.forEach(
        (submission, statementId) -> {
          if (statementId.equals(cancel.statementId())) {
            submission.cancel(cancel.cause());
          }
        });
    return Acknowledgement.INSTANCE;
  }

  private SubmitReply runSubmission(SubmitCommit submit, Submission submission) {
    // A sender that is ahead saw an entry of this node that is written but not yet applied here.
    boolean takesLeadership =
        submit.takesLeadership() || submit.leaderSequence() > log.getLatest().getSequence();
    long arrivalNanos = clock.getNanos();
    long validationNanos = 0;
    int batchCount = 0;
    while (submission.getOutcome() == null && (takesLeadership || isLeader())) {
      long startNanos = clock.getNanos();
      if (batchCount == 0 && !log.hasCommitsAfter(submit.request().snapshotSequence())) {
        catchUpFromStore(submission);
      }
      if (submission.getOutcome() == null) {
        validator.prepare(submission);
      }
      timers.recordEnd(Phase.VALIDATION, startNanos);
      validationNanos += clock.getNanos() - startNanos;
      if (submission.getOutcome() == null) {
        batchCount++;
        Waiter waiter =
            new Waiter(submission, takesLeadership, clock.getNanos(), new CompletableFuture<>());
        enqueue(waiter);
        clock.join(waiter.done());
        // After another node's entry, the sender chooses again, and may forward to that node.
        takesLeadership =
            submit.takesLeadership() && log.getLatest().getSequence() <= submit.leaderSequence();
      }
    }
    long elapsedNanos = clock.getNanos() - arrivalNanos;
    if (elapsedNanos >= MIN_DEBUG_LOGGED_NANOS) {
      (elapsedNanos >= MIN_LOGGED_NANOS ? LOGGER.atInfo() : LOGGER.atDebug())
          .addKeyValue("statement_id", submit.request().summary().id())
          .addKeyValue("command", submit.request().summary().commandTag())
          .addKeyValue("elapsed_ms", TimeUnit.NANOSECONDS.toMillis(elapsedNanos))
          .addKeyValue("validation_ms", TimeUnit.NANOSECONDS.toMillis(validationNanos))
          .addKeyValue("batch_count", batchCount)
          .log("slow submission ended");
    }
    return new SubmitReply(submission.getOutcome(), log.getLatest().getSequence());
  }

  /**
   * Each validation that reads entries from the store has a snapshot and 64 requests in flight. The
   * end of a partition delivers all that the other side had submitted, so few may run at once.
   */
  private void catchUpFromStore(Submission submission) {
    while (!replayPermits.tryAcquire()) {
      clock.sleep(REPLAY_POLL_NANOS);
    }
    try {
      validator.catchUp(submission);
    } finally {
      replayPermits.release();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  private synchronized void enqueue(Waiter waiter) {
    if (closed) {
      throw WharfException.format(SqlState.ADMIN_SHUTDOWN, "coordinator %s has stopped", address);
    }
    waiters.add(waiter);
  }

  private synchronized boolean isFinished() {
    return closed && waiters.isEmpty();
  }

  private void commitBatches() {
    while (!isFinished()) {
      List<Waiter> batch = collector.collectBatch();
      if (!batch.isEmpty()) {
        commitBatch(batch);
      }
    }
  }

  private void commitBatch(List<Waiter> batch) {
    try {
      if (isLeader() || batch.stream().anyMatch(Waiter::takesLeadership)) {
        long startNanos = clock.getNanos();
        batch.forEach(waiter -> timers.recordEnd(Phase.QUEUE, waiter.startNanos()));
        committer.commit(batch.stream().map(Waiter::submission).toList());
        timers.recordEnd(Phase.BATCH, startNanos);
        collector.recordBatch(batch.size(), clock.getNanos() - startNanos);
      }
      batch.forEach(waiter -> waiter.done().complete(null));
    } catch (RuntimeException | Error e) {
      // The senders treat a failed call as an unknown outcome.
      batch.forEach(waiter -> waiter.done().completeExceptionally(e));
    }
  }
}
