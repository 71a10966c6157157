package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import io.wharf.table.model.Incarnation.State;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs this incarnation's join, admission and stop. Thread-safe: a transition takes effect only on
 * the view from which it was derived.
 *
 * <p>Invariant: an incarnation is admitted only after a witness of the preceding view has applied
 * its join, or can give no further report.
 *
 * <p>So no reader misses it. Take a reader at sequence r, and the first incarnation to be admitted
 * of those that joined after r. Its witness joined by r and was still listed after r, so the reader
 * needs that witness's report, which is above r or never arrives.
 */
final class CoordinatorMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorMembership.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final String COMMAND_TAG = "SET COORDINATORS";

  private final CommitLog log;
  private final CommitRuntime runtime;
  private final LogFollower follower;
  private final CommitRouter router;
  private final Incarnation self;
  private final List<String> configuredAddresses;

  /** The witnesses at this process's start if it declares them stopped, and otherwise empty. */
  private final Set<UUID> declaredStoppedIds;

  private volatile boolean hasJoined;
  private volatile boolean hasBeenAdmitted;

  CoordinatorMembership(
      CommitLog log,
      CommitRuntime runtime,
      LogFollower follower,
      CommitRouter router,
      List<String> configuredAddresses,
      JoinOptions options) {
    this.log = log;
    this.runtime = runtime;
    this.follower = follower;
    this.router = router;
    this.configuredAddresses = configuredAddresses;
    declaredStoppedIds =
        options.arePreviousStopped()
            ? log.getLatest().getCoordinators().listWitnesses().stream()
                .map(Incarnation::id)
                .collect(Collectors.toSet())
            : Set.of();
    self =
        new Incarnation(
            follower.getIncarnationId(),
            follower.getAddress(),
            State.JOINING,
            options.isProbeOnly(),
            runtime.exitDetector().getOwnIdentity());
    log.addListener(entry -> recordProgress(entry.snapshot().getCoordinators()));
  }

  boolean isAdmitted(Snapshot snapshot) {
    return snapshot.getCoordinators().hasState(self.id(), State.ADMITTED);
  }

  /** Returns whether this incarnation has been neither admitted nor replaced since its start. */
  boolean awaitsFirstAdmission(Snapshot snapshot) {
    return !hasBeenAdmitted
        && (!hasJoined || snapshot.getCoordinators().hasState(self.id(), State.JOINING));
  }

  /**
   * Returns whether {@link JoinOptions#arePreviousStopped} covers a witness of {@code view}. It
   * says nothing about an incarnation that was admitted after this process's start.
   */
  boolean hasDeclaredStoppedWitness(Coordinators view) {
    return !hasBeenAdmitted
        && view.listWitnesses().stream()
            .map(Incarnation::id)
            .anyMatch(declaredStoppedIds::contains);
  }

  /** Tries to have this incarnation admitted, and throws 25006 or the store's error otherwise. */
  void requireAdmission() {
    tryAdmission();
    Snapshot known = log.getLatest();
    if (isAdmitted(known)) {
      return;
    }
    if (!known.getCoordinators().hasState(self.id(), State.JOINING)) {
      throw WharfException.format(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "node %s cannot commit: it was removed from the coordinator list, replaced by another process at its address, or declared stopped",
          self.address());
    }
    throw new WharfException(
        SqlState.READ_ONLY_SQL_TRANSACTION, describeMissingWitness("commit", known));
  }

  /** Returns the error message of an {@code operation} that needs a witness of {@code known}. */
  String describeMissingWitness(String operation, Snapshot known) {
    return String.format(
        "coordinator %s cannot %s: none of the previous coordinators answers or has provably exited (%s). Make sure that one of these processes no longer runs, and then run \"wharf declare-stopped --store <store> <incarnation>\"",
        self.address(),
        operation,
        known.getCoordinators().listWitnesses().stream()
            .map(witness -> "incarnation %s at %s".formatted(witness.id(), witness.address()))
            .collect(Collectors.joining(", ")));
  }

  /** Logs the transitions toward admission that are possible now. */
  void tryAdmission() {
    tryAdmission(COMMAND_TAG);
  }

  /** Like {@link #tryAdmission()}, but the entries have {@code commandTag}. */
  void tryAdmission(String commandTag) {
    while (!follower.hasStoppedReporting()) {
      Snapshot known = log.getLatest();
      Coordinators view = known.getCoordinators();
      boolean isJoining = view.hasState(self.id(), State.JOINING);
      if (!isJoining && !mayJoin(view)) {
        return;
      }
      if (needsNoLiveWitness(view)
          || (isJoining && (hasLiveWitness(known) || hasDeclaredStoppedWitness(view)))) {
        logView(
            known,
            view.admitJoiner(self, hasBeenAdmitted ? view.active() : configuredAddresses)
                .forgetRemoved(this::hasExited),
            commandTag);
      } else if (!isJoining) {
        logView(known, view.addJoiner(self).forgetRemoved(this::hasExited), commandTag);
      } else if (log.getLatest().getCoordinators().version() == view.version()) {
        return;
      }
    }
  }

  /** Has no effect if the view has changed since {@code known}. */
  void logRemoval(Snapshot known, Incarnation lost) {
    logView(known, known.getCoordinators().removeIncarnation(lost).forgetRemoved(this::hasExited));
  }

  /** Ends this incarnation's reports, and logs that unless the store fails or is slow. */
  void logStop() {
    follower.stopReporting();
    if (!awaitSuccess(CompletableFuture.runAsync(this::commitStop, runtime.executor()))) {
      LOGGER.warn("cannot log the stop of incarnation {}", self.id());
    }
  }

  private void commitStop() {
    Snapshot first = log.getLatest();
    Coordinators view = first.getCoordinators();
    if (!hasJoined) {
      // This takes the version of a join whose entry is still being written, or else follows it.
      logView(
          first,
          new Coordinators(view.version() + 1, view.active(), view.incarnations(), view.removed()));
    }
    while (true) {
      Snapshot known = log.getLatest();
      Incarnation logged = known.getCoordinators().findUnstopped(self.id());
      if (logged == null) {
        return;
      }
      logView(known, known.getCoordinators().recordStop(logged));
    }
  }

  private void recordProgress(Coordinators view) {
    if (view.hasState(self.id(), State.ADMITTED)) {
      hasBeenAdmitted = true;
    }
    if (view.findIncarnation(self.id()) != null) {
      hasJoined = true;
    }
  }

  /** A removed incarnation rejoins only at a vacant address, or two would replace each other. */
  private boolean mayJoin(Coordinators view) {
    return view.findIncarnation(self.id()) == null && (!hasJoined || isAddressVacant(view));
  }

  private boolean isAddressVacant(Coordinators view) {
    return view.active().contains(self.address())
        && view.incarnations().stream()
            .filter(other -> other.address().equals(self.address()))
            .allMatch(other -> other.state() == State.STOPPED);
  }

  /** Returns whether no round of reports can complete, with {@code view} or an earlier one. */
  boolean needsNoLiveWitness(Coordinators view) {
    return !view.allowsReports() || view.listWitnesses().stream().anyMatch(this::hasExited);
  }

  private boolean hasExited(Incarnation other) {
    return runtime.exitDetector().hasExited(other.process());
  }

  private boolean hasLiveWitness(Snapshot known) {
    return awaitSuccess(follower.replicateToWitness(known));
  }

  private boolean awaitSuccess(CompletableFuture<Void> future) {
    return runtime.clock().awaitCompletion(future, TIMEOUT_NANOS)
        && !future.isCompletedExceptionally();
  }

  private void logView(Snapshot known, Coordinators next) {
    logView(known, next, COMMAND_TAG);
  }

  private void logView(Snapshot known, Coordinators next, String commandTag) {
    try {
      router.commit(
          CommitRequest.of(known.getSequence(), commandTag, new Change.SetCoordinators(next)));
    } catch (WharfException e) {
      // The statement that waits for the admission was not submitted, so its outcome is known.
      throw e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? new WharfException(
              SqlState.IO_ERROR, "cannot log the coordinator list: " + e.getMessage(), e)
          : e;
    }
  }
}
