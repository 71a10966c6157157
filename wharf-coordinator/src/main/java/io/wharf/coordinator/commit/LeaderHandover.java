package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.Health;
import io.wharf.protocol.commit.CommitMessages.SubmitCommit;
import io.wharf.protocol.commit.CommitMessages.TakeLeadership;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership off a coordinator that is slow or about to exit. The leader is the writer of
 * the last entry, so a peer takes it by logging a statement without changes.
 */
final class LeaderHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHandover.class);
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2000);

  private final CommitLog log;
  private final Transport transport;
  private final Clock clock;
  private final LogFollower follower;
  private final CommitQueue queue;

  LeaderHandover(CommitLog log, CommitRuntime runtime, LogFollower follower, CommitQueue queue) {
    this.log = log;
    this.transport = runtime.transport();
    this.clock = runtime.clock();
    this.follower = follower;
    this.queue = queue;
  }

  /** Returns this node's highest sequence. A draining node refuses. */
  long handleTakeLeadership(TakeLeadership request) {
    if (follower.getOwnHealth() == Health.DRAINING) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW, "coordinator %s is draining", follower.getAddress());
    }
    clock.join(follower.probeStore());
    // No entry of the draining node ends the attempt, so its leader sequence is the maximum.
    CommitRequest statement = CommitRequest.of(request.sequence(), "TAKE LEADERSHIP");
    return queue
        .handleSubmit(new SubmitCommit(statement, Long.MAX_VALUE, false, true, null))
        .sequence();
  }

  /** Takes the leadership from a slow leader, if this is the first healthy coordinator. */
  void replaceSlowLeader() {
    String leader = log.getLatest().getCommitter();
    if (follower.hasHealth(leader, Health.SLOW)
        && follower.listHealthyCoordinators().indexOf(follower.getAddress()) == 0) {
      LOGGER.warn("taking the leadership from coordinator {}, which is slow", leader);
      long _ = handleTakeLeadership(new TakeLeadership(log.getLatest().getSequence()));
    }
  }

  /** Does nothing if this node is not the leader, or if no peer takes over. */
  void handOverLeadership() {
    follower.markDraining();
    for (String peer : follower.getPeers(log.getLatest())) {
      if (queue.isLeader() && follower.isResponsive(peer)) {
        try {
          CompletableFuture<Long> sequence =
              transport.call(
                  NodeAddress.parse(peer), new TakeLeadership(log.getLatest().getSequence()));
          if (clock.awaitCompletion(sequence, TIMEOUT_NANOS)) {
            follower.awaitSequence(sequence.join(), peer);
          } else {
            LOGGER.debug("coordinator {} did not take over in time", peer);
          }
        } catch (CompletionException | WharfException e) {
          LOGGER.debug("coordinator {} did not take over", peer, e);
        }
      }
    }
  }
}
