package io.wharf.coordinator.commit;

import com.google.errorprone.annotations.FormatMethod;
import io.wharf.coordinator.commit.PhaseTimers.Phase;
import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.Clock;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import io.wharf.tuning.FastPath;
import io.wharf.tuning.RoundTripCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Confirms that the local log holds every acknowledged commit (P1). There are two proofs, and
 * neither uses time: a probe of the store, made here or by a peer, finds the next slot absent; or
 * all listed incarnations report their sequences. {@link CoordinatorMembership} explains why the
 * reports miss no commit.
 *
 * <p>A remote store is slower than the peers, so there the reports come first. A directory is
 * faster, so its reports count only while it answers no coordinator (P7). Each later confirmation
 * is a hedge for the earlier ones.
 *
 * <p>Invariant: every later barrier, on any coordinator, includes a snapshot that this one has
 * returned, even if its last commit was never acknowledged.
 */
final class ReadBarrier {
  private static final long REPORT_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long DIRECTORY_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long STORE_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_UNANSWERED_TICKS = 5;

  /** A sole coordinator has no other proof, so it waits longer, but only at the outage's start. */
  private static final int MAX_UNANSWERED_TICKS_WITHOUT_PEERS = 18;

  private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10_000);
  private static final int NO_PENDING_PROBE = -1;

  private final CommitLog log;
  private final LogFollower follower;
  private final CoordinatorMembership membership;
  private final Clock clock;
  private final PhaseTimers timers;
  private final RequestCoalescer peerReports = new RequestCoalescer(this::collectReports);
  private final RequestCoalescer peerProbes = new RequestCoalescer(this::probeThroughPeers);

  /** The ticks since the first probe after the last one that succeeded, here or on a peer. */
  private final AtomicInteger unansweredTickCount = new AtomicInteger(NO_PENDING_PROBE);

  ReadBarrier(
      CommitLog log,
      LogFollower follower,
      CoordinatorMembership membership,
      Clock clock,
      PhaseTimers timers) {
    this.timers = timers;
    this.membership = membership;
    this.clock = clock;
    this.log = log;
    this.follower = follower;
  }

  Snapshot getFreshSnapshot() {
    long startNanos = clock.getNanos();
    Phase phase = catchUpWithLog();
    timers.recordEnd(phase, startNanos);
    if (phase == Phase.BARRIER_STORE) {
      RoundTripCounter.getCurrent().addRoundTrips(1);
    }
    Snapshot snapshot = log.getLatest();
    if (!membership.isAdmitted(snapshot)
        && !membership.needsNoLiveWitness(snapshot.getCoordinators())) {
      requireWitness(snapshot);
    }
    return snapshot;
  }

  /**
   * Other readers may not ask this incarnation, and the writer of the last entry may not know that
   * the store has it. So their reports include {@code snapshot} only once a witness has applied it.
   */
  private void requireWitness(Snapshot snapshot) {
    Coordinators view = snapshot.getCoordinators();
    List<String> peers = follower.getPeers(snapshot);
    List<String> witnesses =
        view.listWitnesses().stream().map(Incarnation::address).filter(peers::contains).toList();
    if (awaitSuccess(
            follower.replicateToWitness(snapshot),
            BARRIER_TIMEOUT_NANOS,
            () -> witnesses.stream().anyMatch(follower::isResponsive))
        || membership.hasDeclaredStoppedWitness(view)) {
      return;
    }
    if (membership.awaitsFirstAdmission(snapshot)) {
      throw createRefusal(
          "%s",
          membership.describeMissingWitness("confirm version " + snapshot.getSequence(), snapshot));
    }
    throw createRefusal(
        "node %s was removed from the coordinator list, and none of coordinators %s confirms version %d",
        follower.getAddress(), peers, snapshot.getSequence());
  }

  /** Probes the store from this node. A success also ends the use of the peers' reports. */
  CompletableFuture<Void> probeStore() {
    return trackProbe(follower.probeStore());
  }

  /** Counts heartbeats, not time, so that a pause of this process is no outage of the store. */
  void advanceTick() {
    unansweredTickCount.updateAndGet(
        count ->
            count == NO_PENDING_PROBE
                ? count
                : Math.min(count + 1, MAX_UNANSWERED_TICKS_WITHOUT_PEERS));
  }

  private CompletableFuture<Void> trackProbe(CompletableFuture<Void> probe) {
    unansweredTickCount.compareAndSet(NO_PENDING_PROBE, 0);
    return probe.thenRun(() -> unansweredTickCount.set(NO_PENDING_PROBE));
  }

  /**
   * Returns false once all {@code probes} have failed, or none has succeeded for that many ticks.
   */
  private boolean awaitProbes(List<CompletableFuture<Void>> probes, int maxTickCount) {
    return awaitSuccess(
        Futures.anySuccess(probes),
        BARRIER_TIMEOUT_NANOS,
        () -> {
          unansweredTickCount.compareAndSet(NO_PENDING_PROBE, 0);
          return unansweredTickCount.get() < maxTickCount;
        });
  }

  private boolean isStoreResponsive() {
    return unansweredTickCount.get() < MAX_UNANSWERED_TICKS;
  }

  /** Returns {@link Phase#BARRIER_STORE} if it had to probe the store, which has answered. */
  private Phase catchUpWithLog() {
    Snapshot known = log.getLatest();
    List<String> peers = follower.getPeers(known);
    boolean arePeersResponsive = peers.stream().allMatch(follower::isResponsive);
    boolean prefersReports =
        log.getEnvironment().store().isRemote() && FastPath.REPORT_BARRIER.isEnabled();
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    if (prefersReports
        && known.getCoordinators().incarnations().stream()
            .map(Incarnation::address)
            .allMatch(follower::repliesPromptly)
        && known.getCoordinators().allowsReports()
        && awaitConfirmation(confirmations, peerReports.requestRound(), REPORT_HEDGE_NANOS)) {
      FastPath.REPORT_BARRIER.recordUse();
      return Phase.BARRIER_REPORTS;
    }
    CompletableFuture<Void> probe = probeStore();
    // A directory nearly always answers at once, which spares the peers a report.
    if (!log.getEnvironment().store().isRemote()
        && isStoreResponsive()
        && awaitSuccess(probe, DIRECTORY_HEDGE_NANOS, () -> true)) {
      return Phase.BARRIER_STORE;
    }
    // The reports are requested early, so that they are at hand if the probes fail.
    CompletableFuture<Void> reports =
        !peers.isEmpty() && arePeersResponsive ? peerReports.requestRound() : null;
    long hedgeNanos = isStoreResponsive() || peers.isEmpty() ? STORE_HEDGE_NANOS : 0;
    if (awaitConfirmation(confirmations, probe, hedgeNanos)
        || (peers.isEmpty() && awaitProbes(confirmations, MAX_UNANSWERED_TICKS_WITHOUT_PEERS))) {
      return Phase.BARRIER_STORE;
    }
    if (!peers.isEmpty()) {
      confirmations.add(trackProbe(peerProbes.requestRound()));
      if (awaitProbes(confirmations, MAX_UNANSWERED_TICKS)) {
        return Phase.BARRIER_STORE;
      }
    }
    if (reports != null) {
      confirmations.add(reports);
    }
    // A silent peer may be stalled within its write of the next slot, which MinIO then locks.
    if (log.getEnvironment().store().isRemote() && !isStoreResponsive() && !peers.isEmpty()) {
      confirmations.add(follower.probeStoreByListing());
    }
    if ((prefersReports || !peers.isEmpty())
        && awaitConfirmation(confirmations, peerReports.requestRound(), BARRIER_TIMEOUT_NANOS)) {
      return Phase.BARRIER_REPORTS;
    }
    throw createRefusal(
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

  @FormatMethod
  private static WharfException createRefusal(String format, Object... arguments) {
    return new WharfException(
        SqlState.CANNOT_CONNECT_NOW,
        format.formatted(arguments)
            + ". SET wharf.read_mode = 'last_known' allows queries, which may be stale");
  }

  private boolean awaitConfirmation(
      List<CompletableFuture<Void>> confirmations,
      CompletableFuture<Void> added,
      long timeoutNanos) {
    confirmations.add(added);
    CompletableFuture<Void> first =
        confirmations.size() == 1 ? added : Futures.anySuccess(confirmations);
    return awaitSuccess(first, timeoutNanos, () -> true);
  }

  /** Polls {@code mayWait}, and the cancellation of the caller's statement. */
  private boolean awaitSuccess(
      CompletableFuture<Void> future, long timeoutNanos, BooleanSupplier mayWait) {
    for (long remainingNanos = timeoutNanos;
        remainingNanos > 0 && !future.isDone() && mayWait.getAsBoolean();
        remainingNanos -= STORE_HEDGE_NANOS) {
      if (!clock.awaitCompletion(future, Math.min(remainingNanos, STORE_HEDGE_NANOS))) {
        CancellationScope.throwIfCanceled();
      }
    }
    return future.isDone() && !future.isCompletedExceptionally();
  }

  /** The reports prove freshness only if the membership view is the same after catching up. */
  private CompletableFuture<Void> collectReports() {
    Coordinators view = log.getLatest().getCoordinators();
    if (!view.allowsReports()) {
      return CompletableFuture.failedFuture(
          new WharfException(
              SqlState.CANNOT_CONNECT_NOW, "a listed coordinator is stopped or probe-only"));
    }
    return CompletableFuture.allOf(
            view.incarnations().stream()
                .map(follower::catchUpWith)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (log.getLatest().getCoordinators().version() != view.version()) {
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
