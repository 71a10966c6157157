package io.wharf.coordinator.commit;

import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.commit.CommitMessages.CancelCommit;
import io.wharf.protocol.commit.CommitMessages.SubmitCommit;
import io.wharf.protocol.commit.CommitMessages.SubmitReply;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.SlowValidation;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.Reservation;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The submitter's side of a commit: sends it to the leader, takes over if that node fails, and
 * waits for reservations.
 *
 * <p>Invariant: once a submission is abandoned or has an unknown outcome, every later one is marked
 * as resubmitted, so a failure is reported only after it is logged.
 */
final class CommitRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitRouter.class);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);
  static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(10);

  /** A submission that fails after this long has used up the store's own retries. */
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(50);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A submission is copied several times, here and on every other coordinator. */
  private static final long MIN_LARGE_SUBMISSION_BYTES = HeapShare.HEAP_BYTES / 256;

  /** The number of waits for reservations after which a writer needs a position among them. */
  private static final int MAX_UNQUEUED_WAIT_COUNT = 3;

  /** The only unknown outcome that a slow validation causes. */
  private static final CommitOutcome.Unknown STALLED =
      new CommitOutcome.Unknown("the leader responds, but has not replied to a commit");

  private final CommitLog log;
  private final Transport transport;
  private final Clock clock;
  private final Executor executor;
  private final LogFollower follower;
  private final ReservationWaiters reservationWaiters;

  /** The last leader that responded but could not commit, with the sequence at that time. */
  private record Stall(String leader, long sequence) {}

  private final Semaphore largeSubmissions = new Semaphore(1, true);
  private final AtomicInteger activeCommitCount = new AtomicInteger();
  private final Set<UUID> releasingOwnerIds = ConcurrentHashMap.newKeySet();
  private volatile Stall lastStall = new Stall("", -1);

  CommitRouter(
      CommitLog log, CommitRuntime runtime, LogFollower follower, ReservationWaiters waiters) {
    this.log = log;
    this.transport = runtime.transport();
    this.clock = runtime.clock();
    this.executor = runtime.executor();
    this.follower = follower;
    this.reservationWaiters = waiters;
  }

  /** Returns once the commit is durable and applied to the local log. */
  CommitOutcome.Committed commit(CommitRequest request) {
    return commit(request, Duration.ZERO, () -> {}, () -> {});
  }

  /**
   * Bounds the waits for reservations by {@code lockTimeout} and {@code cancellationCheck}.
   *
   * @param enqueueAction logs a reservation for a request that has none, and is blocked repeatedly
   */
  CommitOutcome.Committed commit(
      CommitRequest request,
      Duration lockTimeout,
      Runnable cancellationCheck,
      Runnable enqueueAction) {
    activeCommitCount.incrementAndGet();
    try {
      return submitUntilDecided(request, lockTimeout, cancellationCheck, enqueueAction);
    } finally {
      activeCommitCount.decrementAndGet();
    }
  }

  /** Returns the number of this node's commits that have begun, and wait for no reservation. */
  int countRunnableCommits() {
    return activeCommitCount.get() - reservationWaiters.getLongWaiterCount();
  }

  private CommitOutcome.Committed submitUntilDecided(
      CommitRequest request,
      Duration lockTimeout,
      Runnable cancellationCheck,
      Runnable enqueueAction) {
    UUID statementId = request.summary().id();
    int waitCount = 0;
    Deadline lockDeadline = null;
    Deadline resolutionDeadline = null;
    CommitOutcome.Aborted abortRequest = null;
    String failureReason = null;
    long backoffNanos = 0;
    while (true) {
      Deadline storeDeadline = Deadline.after(clock, STORE_TIMEOUT);
      switch (submitWithMemory(
          request, resolutionDeadline != null, abortRequest, cancellationCheck)) {
        case CommitOutcome.Committed committed -> {
          return committed;
        }
        case CommitOutcome.Aborted refused -> throw refused.toException();
        case CommitOutcome.Blocked blocked -> {
          lockDeadline = lockDeadline != null ? lockDeadline : Deadline.after(clock, lockTimeout);
          try {
            if (++waitCount > MAX_UNQUEUED_WAIT_COUNT
                && log.getLatest().findReservation(statementId) == null) {
              enqueueAction.run();
            }
            awaitBlocker(statementId, blocked.ownerId(), lockDeadline, cancellationCheck);
          } catch (WharfException e) {
            if (resolutionDeadline == null) {
              throw e;
            }
            abortRequest = CommitOutcome.Aborted.from(e);
          }
        }
        case CommitOutcome.Unknown unknown -> {
          String reason = unknown.reason();
          if (storeDeadline.getRemainingNanos() <= 0
              && lastStall.leader().equals(follower.getAddress())) {
            throw createUnknownError(request, reason);
          }
          if (!unknown.equals(STALLED) || request.reads().isEmpty()) {
            failureReason = reason;
          }
          if (resolutionDeadline == null) {
            resolutionDeadline = Deadline.after(clock, RESOLUTION_TIMEOUT);
          } else if (resolutionDeadline.getRemainingNanos() <= 0) {
            if (abortRequest != null) {
              throw createUnknownError(request, reason);
            }
            // A slow validation looks like a stalled committer. A refusal needs no validation.
            abortRequest = createTimeoutRefusal(request, failureReason);
          }
          clock.sleep(backoffNanos);
          backoffNanos =
              Math.min(2 * backoffNanos + TimeUnit.MILLISECONDS.toNanos(1), MAX_BACKOFF_NANOS);
        }
      }
    }
  }

  /**
   * Ends a reservation in the background, if it is live and no release of it is in flight. Its
   * expiry repeats this call for as long as this node cannot commit.
   */
  void releaseReservation(UUID ownerId) {
    if (log.getLatest().findReservation(ownerId) != null && releasingOwnerIds.add(ownerId)) {
      executor.execute(
          () -> {
            try {
              commit(
                  CommitRequest.of(
                      log.getLatest().getSequence(), "RELEASE", new Change.Release(ownerId)));
            } catch (WharfException e) {
              LOGGER.warn("cannot release reservation {}: {}", ownerId, e.getMessage());
            } finally {
              releasingOwnerIds.remove(ownerId);
            }
          });
    }
  }

  /**
   * A statement that waits long gives up the rows that it has reserved, so that it blocks nobody.
   * It will be refused anyway, unless its blocker fails.
   */
  private void awaitBlocker(
      UUID statementId, UUID blockerId, Deadline deadline, Runnable cancellationCheck) {
    reservationWaiters.requireEnd(
        blockerId,
        deadline,
        cancellationCheck,
        () -> {
          Reservation own = log.getLatest().findReservation(statementId);
          if (own != null && !own.reads().isEmpty()) {
            releaseReservation(statementId);
          }
        });
  }

  /**
   * Returns the error that the client gets only if the log records it in place of the commit.
   *
   * @param failureReason null if a slow validation explains every unknown outcome
   */
  private static CommitOutcome.Aborted createTimeoutRefusal(
      CommitRequest request, @Nullable String failureReason) {
    return CommitOutcome.Aborted.from(
        failureReason == null
            ? SlowValidation.createRefusal(
                request.summary().id(),
                "was not validated and logged within %d s of its resubmission: %s"
                    .formatted(RESOLUTION_TIMEOUT.toSeconds(), STALLED.reason()))
            : WharfException.format(
                SqlState.IO_ERROR,
                "statement %s is not applied, because it could not be logged within %d s: %s",
                request.summary().id(),
                RESOLUTION_TIMEOUT.toSeconds(),
                failureReason));
  }

  static WharfException createUnknownError(CommitRequest request, String reason) {
    return WharfException.format(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "outcome of statement %s is unknown: %s",
        request.summary().id(),
        reason);
  }

  /**
   * Submits one request with many new files at a time. This cannot deadlock, because a submission
   * that meets a reservation returns before it waits.
   */
  private CommitOutcome submitWithMemory(
      CommitRequest request,
      boolean resubmitted,
      CommitOutcome.@Nullable Aborted abortRequest,
      Runnable cancellationCheck) {
    long addedBytes =
        request.changes().stream()
            .mapToLong(
                change ->
                    change instanceof Change.WriteRows write
                        ? HeapSizes.estimateDescriptors(write.addedFiles())
                        : 0)
            .sum();
    if (addedBytes < MIN_LARGE_SUBMISSION_BYTES) {
      return submit(request, resubmitted, abortRequest, cancellationCheck);
    }
    // Once a copy may have committed, only the log may report a cancellation.
    Completions.acquirePermits(largeSubmissions, 1, resubmitted ? () -> {} : cancellationCheck);
    try {
      return submit(request, resubmitted, abortRequest, cancellationCheck);
    } finally {
      largeSubmissions.release();
    }
  }

  private CommitOutcome submit(
      CommitRequest request,
      boolean resubmitted,
      CommitOutcome.@Nullable Aborted abortRequest,
      Runnable cancellationCheck) {
    while (true) {
      Snapshot known = log.getLatest();
      String leader = known.getCommitter();
      boolean forwards =
          follower.getPeers(known).contains(leader)
              && follower.isResponsive(leader)
              && !lastStall.equals(new Stall(leader, known.getSequence()));
      String target = forwards ? leader : follower.getAddress();
      CommitOutcome outcome;
      try {
        CompletableFuture<SubmitReply> call =
            transport.call(
                NodeAddress.parse(target),
                new SubmitCommit(
                    request,
                    known.getSequence(),
                    resubmitted,
                    !target.equals(leader),
                    abortRequest));
        SubmitReply reply =
            awaitReply(
                call,
                forwards ? leader : null,
                () -> forwardCancellation(request, target, cancellationCheck));
        if (reply != null) {
          follower.awaitSequence(reply.sequence(), target);
        }
        outcome = reply == null ? STALLED : reply.outcome();
      } catch (CompletionException | WharfException e) {
        outcome = new CommitOutcome.Unknown(String.valueOf(WharfException.from(e).getMessage()));
      }
      // A target that declines without a newer entry is this node under its former address.
      if (outcome instanceof CommitOutcome.Unknown
          || (outcome == null
              && forwards
              && log.getLatest().getSequence() == known.getSequence())) {
        // The next attempt goes to the other of the two: the leader, or this node.
        lastStall = new Stall(target, log.getLatest().getSequence());
      }
      if (outcome != null) {
        return outcome;
      }
    }
  }

  /** Only the reply tells whether the cancellation came in time. */
  private void forwardCancellation(
      CommitRequest request, String target, Runnable cancellationCheck) {
    try {
      cancellationCheck.run();
    } catch (WharfException e) {
      transport.notify(
          NodeAddress.parse(target),
          new CancelCommit(request.summary().id(), CommitOutcome.Aborted.from(e)));
    }
  }

  /**
   * Throws if {@code leader} misses its heartbeats. Returns null if it writes no entry for too
   * long.
   *
   * @param leader null if the call went to this node
   */
  private @Nullable SubmitReply awaitReply(
      CompletableFuture<SubmitReply> call, @Nullable String leader, Runnable pollAction) {
    long sequence = log.getLatest().getSequence();
    Deadline deadline = Deadline.after(clock, STALL_TIMEOUT);
    while (!clock.awaitCompletion(call, POLL_NANOS)) {
      pollAction.run();
      if (leader == null) {
        continue;
      }
      Snapshot known = log.getLatest();
      if (known.getSequence() > sequence && known.getCommitter().equals(leader)) {
        sequence = known.getSequence();
        deadline = Deadline.after(clock, STALL_TIMEOUT);
      }
      if (!follower.isResponsive(leader)) {
        throw new NodeUnreachableException(
            NodeAddress.parse(leader), "no reply to a commit", false);
      }
      if (deadline.getRemainingNanos() <= 0) {
        return null;
      }
    }
    return Completions.join(call);
  }
}
