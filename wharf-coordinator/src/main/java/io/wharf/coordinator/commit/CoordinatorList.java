package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages;
import io.wharf.rpc.NodeAddress;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Changes the logged coordinator list in two entries: a proposal, and its activation.
 *
 * <p>Invariant: a list becomes active only when some member of the old list has applied the
 * proposal or is stopped. A read barrier over the old list needs that member's report, so it cannot
 * miss the commits that a new member acknowledges.
 */
final class CoordinatorList {
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3000);

  private CoordinatorList() {}

  static void install(
      List<String> addresses,
      boolean previousListIsStopped,
      CommitLog log,
      LogFollower follower,
      CommitRouter router,
      CommitRuntime runtime) {
    Coordinators settled = new Coordinators(addresses, List.of());
    for (Snapshot known = log.getLatest();
        !known.getCoordinators().equals(settled);
        known = log.getLatest()) {
      Coordinators current = known.getCoordinators();
      Change change;
      if (!current.proposed().equals(addresses)) {
        change = new Change.ProposeCoordinators(addresses);
      } else {
        long sequence = known.getSequence();
        if (!previousListIsStopped
            && !current.active().isEmpty()
            && !current.active().contains(follower.getAddress())
            && current.active().stream()
                .map(NodeAddress::parse)
                .noneMatch(
                    peer ->
                        hasApplied(runtime, peer, sequence) || runtime.isStopped().test(peer))) {
          throw WharfException.format(
              SqlState.CANNOT_CONNECT_NOW,
              "cannot replace coordinators %s by %s: none of them answers, and they are not declared stopped",
              current.active(),
              addresses);
        }
        change = new Change.ActivateCoordinators(current);
      }
      router.commit(CommitRequest.of(known.getSequence(), "SET COORDINATORS", change));
    }
  }

  private static boolean hasApplied(CommitRuntime runtime, NodeAddress peer, long sequence) {
    CompletableFuture<Boolean> hasApplied =
        runtime
            .transport()
            .call(peer, new CommitMessages.FetchLogTail(sequence, true))
            .handle((tail, failure) -> failure == null && tail.sequence() >= sequence);
    return runtime.clock().awaitCompletion(hasApplied, TIMEOUT_NANOS) && hasApplied.join();
  }
}
