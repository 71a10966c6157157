package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.Clock;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Coordinators;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Confirms that the local log holds every acknowledged commit (P1): either all coordinators report
 * their highest sequence, or a probe of the store, made here or by a peer, finds the next slot
 * absent. Each later confirmation is a hedge for the earlier ones.
 */
final class ReadBarrier {
  /** A barrier may wait for two rounds of reports, so it is hedged after this many average ones. */
  private static final int ROUNDS_PER_PEER_HEDGE = 6;

  private static final int AVERAGED_ROUND_COUNT = 16;
  private static final long MIN_PEER_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long MAX_PEER_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long STORE_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10_000);

  private final CommitLog log;
  private final LogFollower follower;
  private final Clock clock;
  private final RequestCoalescer peerReports = new RequestCoalescer(this::collectPeerReports);
  private final RequestCoalescer peerProbes = new RequestCoalescer(this::probeThroughPeers);

  /** On a busy node every round is slow, and a probe of the store would only add to the load. */
  private final AtomicLong averageRoundNanos = new AtomicLong();

  ReadBarrier(CommitLog log, LogFollower follower, Clock clock) {
    this.clock = clock;
    this.log = log;
    this.follower = follower;
  }

  Snapshot getFreshSnapshot() {
    Snapshot snapshot = catchUpWithLog();
    // No confirmation asks a node that has left the list. Unless a listed one also has this
    // snapshot, a
    // later read could miss a commit that this one returns.
    if (!snapshot.getCoordinators().active().contains(follower.getAddress())
        && !awaitConfirmation(
            new ArrayList<>(), peerProbes.requestRound(), BARRIER_TIMEOUT_NANOS)) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW,
          "node %s was removed from the coordinator list, and none of coordinators %s confirms version %d",
          follower.getAddress(),
          follower.getPeers(snapshot),
          snapshot.getSequence());
    }
    return snapshot;
  }

  private Snapshot catchUpWithLog() {
    Snapshot known = log.getLatest();
    List<String> peers = follower.getPeers(known);
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    boolean isListSettled = known.getCoordinators().proposed().isEmpty();
    if (isListSettled && peers.isEmpty()) {
      return known;
    }
    boolean asksPeersFirst = isListSettled && peers.stream().allMatch(follower::isResponsive);
    if (asksPeersFirst
        && awaitConfirmation(
            confirmations,
            peerReports.requestRound(),
            Math.clamp(
                ROUNDS_PER_PEER_HEDGE * averageRoundNanos.get(),
                MIN_PEER_HEDGE_NANOS,
                MAX_PEER_HEDGE_NANOS))) {
      return log.getLatest();
    }
    if (awaitConfirmation(confirmations, follower.probeStore(), STORE_HEDGE_NANOS)) {
      return log.getLatest();
    }
    confirmations.add(peerReports.requestRound());
    if (awaitConfirmation(confirmations, peerProbes.requestRound(), BARRIER_TIMEOUT_NANOS)) {
      return log.getLatest();
    }
    throw WharfException.format(
        SqlState.CANNOT_CONNECT_NOW,
        "coordinator %s cannot learn the newest snapshot from the object store or from coordinators %s%s; its last known version is %d",
        follower.getAddress(),
        peers,
        confirmations.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(confirmation -> WharfException.from(confirmation.exceptionNow()).getMessage())
            .distinct()
            .collect(Collectors.joining("; ", " (", ")")),
        log.getLatest().getSequence());
  }

  private boolean awaitConfirmation(
      List<CompletableFuture<Void>> confirmations,
      CompletableFuture<Void> added,
      long timeoutNanos) {
    confirmations.add(added);
    CompletableFuture<Void> first =
        confirmations.size() == 1 ? added : Futures.anySuccess(confirmations);
    return clock.awaitCompletion(first, timeoutNanos) && !first.isCompletedExceptionally();
  }

  /** The reports prove freshness only if the coordinator list is the same after catching up. */
  private CompletableFuture<Void> collectPeerReports() {
    Snapshot known = log.getLatest();
    long startNanos = clock.getNanos();
    return CompletableFuture.allOf(
            follower.getPeers(known).stream()
                .map(follower::catchUpWith)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              long roundNanos = Math.min(clock.getNanos() - startNanos, MAX_PEER_HEDGE_NANOS);
              averageRoundNanos.updateAndGet(
                  average -> average + (roundNanos - average) / AVERAGED_ROUND_COUNT);
              Coordinators coordinators = log.getLatest().getCoordinators();
              if (!coordinators.proposed().isEmpty()
                  || !coordinators.equals(known.getCoordinators())) {
                throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW, "the coordinator list is changing");
              }
            });
  }

  private CompletableFuture<Void> probeThroughPeers() {
    List<String> peers = follower.getPeers(log.getLatest());
    return peers.isEmpty()
        ? follower.probeStore()
        : Futures.anySuccess(peers.stream().map(peer -> follower.fetchTail(peer, true)).toList());
  }
}
