package io.wharf.coordinator.commit;

import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Incarnation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the slots of expired log entries. A paused process could take a freed slot for the tail, or
 * acknowledge a commit in it.
 *
 * <p>Invariant: a slot is freed only after each incarnation that the log has ever listed has
 * applied a watermark at or above that slot, or has stopped or provably exited. Any other process
 * reads the floor after each request to a slot: see {@link CommitLog#setFloorWaitsForNode}.
 */
final class SlotReclaimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotReclaimer.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final CommitLog log;
  private final CommitRuntime runtime;
  private final LogFollower follower;

  SlotReclaimer(CommitLog log, CommitRuntime runtime, LogFollower follower) {
    this.log = log;
    this.runtime = runtime;
    this.follower = follower;
    log.setFloorWaitsForNode(this::isAwaitedByFloor);
  }

  /** Frees all but the last {@code keptCount} stubs, unless an incarnation may still use one. */
  void freeSlots(long keptCount) {
    Snapshot known = log.getLatest();
    long sequence = known.getWarehouseWatermark().snapshotSequence() - keptCount;
    if (sequence <= 0) {
      return;
    }
    List<String> blockers =
        known.getCoordinators().listUnstopped().stream()
            .filter(incarnation -> !hasPassed(incarnation, known))
            .map(other -> "incarnation %s at %s".formatted(other.id(), other.address()))
            .toList();
    if (blockers.isEmpty()) {
      StoreCalls.run(() -> log.getLogStore().getSlots().freeSlots(sequence));
    } else {
      LOGGER.warn(
          "keeping the expired log slots, because these coordinators neither answer nor have provably exited: {}. For each that no longer runs, run \"wharf declare-stopped --store <store> <incarnation>\"",
          String.join(", ", blockers));
    }
  }

  /** The log may record this incarnation's stop before this node applies that entry. */
  private boolean isAwaitedByFloor(Snapshot snapshot) {
    return !follower.hasStoppedReporting()
        && snapshot.getCoordinators().findUnstopped(follower.getIncarnationId()) != null;
  }

  private boolean hasPassed(Incarnation incarnation, Snapshot known) {
    if (incarnation.id().equals(follower.getIncarnationId())
        || runtime.exitDetector().hasExited(incarnation.process())) {
      return true;
    }
    CompletableFuture<Void> replication = follower.replicateTo(incarnation, known.getSequence());
    return runtime.clock().awaitCompletion(replication, TIMEOUT_NANOS)
        && !replication.isCompletedExceptionally();
  }
}
