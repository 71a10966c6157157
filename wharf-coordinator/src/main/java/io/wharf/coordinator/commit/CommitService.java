package io.wharf.coordinator.commit;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.commit.PhaseTimers.Phase;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.progress.WritePhase;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.Transport;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.PredicateEvaluator;
import io.wharf.table.commit.Transaction;
import io.wharf.table.commit.Validator;
import io.wharf.table.idempotency.KeyFinder;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogPosition;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.MaintenanceObjects;
import io.wharf.table.log.TailMarker;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.StatementSummary;
import io.wharf.tuning.RoundTripCounter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's entry point to the log: fresh snapshots, commits and reservations. Calls block.
 */
public final class CommitService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitService.class);

  private static final Duration HOUSEKEEPING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STOP_MARKER_TIMEOUT = Duration.ofSeconds(1);
  private final CommitLog log;
  private final CommitRuntime runtime;
  private final LogFollower follower;
  private final CoordinatorMembership membership;
  private final ReadBarrier readBarrier;
  private final Validator validator;
  private final OpenWrites openWrites = new OpenWrites();
  private final CopyHistory copyHistory = new CopyHistory();
  private final CommitQueue queue;
  private final CommitRouter router;
  private final LeaderHandover handover;
  private final PredicateLockManager reservations;
  private final LogMaintenance maintenance;
  private final PastVersions history;
  private final PhaseTimers timers;
  private final List<PeriodicTask> tasks = new CopyOnWriteArrayList<>();

  /** Null unless a listed coordinator has another store, when neither knows which one is right. */
  private volatile @Nullable String storeConflict;

  /** Null in a simulation. */
  private volatile @Nullable TailMarker tailMarker;

  private CommitService(
      CommitLog log,
      CommitRuntime runtime,
      List<String> addresses,
      JoinOptions options,
      PredicateEvaluator evaluator) {
    this.runtime = runtime;
    this.log = log;
    timers = new PhaseTimers(runtime.clock());
    follower = new LogFollower(log, runtime, options.isProbeOnly());
    validator = new Validator(log, evaluator, follower::prefetchManifest);
    queue = new CommitQueue(log, validator, follower.getAddress(), runtime.clock(), timers);
    handover = new LeaderHandover(log, runtime, follower, queue);
    ReservationWaiters waiters = new ReservationWaiters(log, runtime.clock());
    log.addListener(waiters::handleEntry);
    router = new CommitRouter(log, runtime, follower, waiters);
    membership = new CoordinatorMembership(log, runtime, follower, router, addresses, options);
    readBarrier = new ReadBarrier(log, follower, membership, runtime.clock(), timers);
    reservations =
        new PredicateLockManager(log, runtime, follower, router, waiters, membership::isAdmitted);
    LogSummaries summaries = new LogSummaries(log, LogSummaries.DEFAULT_SEGMENT_ENTRIES);
    maintenance =
        new LogMaintenance(
            log,
            summaries,
            router,
            membership,
            new SlotReclaimer(log, runtime, follower),
            runtime.clock());
    history = new PastVersions(log, summaries);
  }

  /**
   * Reads the log to its tail, registers with {@code transport}, and joins as a new incarnation.
   * Its admission makes {@code coordinators} the logged list. Until then it serves only reads.
   *
   * @param coordinators all coordinators, including this node
   * @param storeCheck throws if one of the given coordinators has another store
   * @param derivedObjects those that must not outlive their log entries
   */
  public static CommitService start(
      ObjectStore store,
      Transport transport,
      Path localDirectory,
      List<NodeAddress> coordinators,
      JoinOptions options,
      PredicateEvaluator evaluator,
      Consumer<List<NodeAddress>> storeCheck,
      MaintenanceObjects.DerivedObjects derivedObjects) {
    Environment environment = Environment.createSystem(store, Thread::startVirtualThread);
    CommitLog log = openLog(environment);
    UpgradeCheck.requireEarlierReleaseStopped(log, transport.getTls());
    // A copy of a store lists the coordinators of the original, which must get no commit from here.
    storeCheck.accept(
        parseCoordinators(log).stream().filter(peer -> !coordinators.contains(peer)).toList());
    StoreCalls.run(() -> MaintenanceObjects.deleteBeyondTail(log, derivedObjects));
    CommitService service =
        start(
            log,
            CommitRuntime.createSystem(transport, localDirectory),
            coordinators,
            options,
            evaluator);
    service.startTask("store check", HOUSEKEEPING_INTERVAL, () -> service.checkPeers(storeCheck));
    service.tailMarker = new TailMarker(log);
    service.startTask("tail marker", HOUSEKEEPING_INTERVAL, service::markTailIfLeader);
    return service;
  }

  static CommitService start(
      Environment environment,
      CommitRuntime runtime,
      List<NodeAddress> coordinators,
      JoinOptions options,
      PredicateEvaluator evaluator) {
    return start(openLog(environment), runtime, coordinators, options, evaluator);
  }

  private static CommitService start(
      CommitLog log,
      CommitRuntime runtime,
      List<NodeAddress> coordinators,
      JoinOptions options,
      PredicateEvaluator evaluator) {
    NodeAddress address = runtime.transport().getAddress();
    if (!coordinators.contains(address)) {
      runtime.exitDetector().close();
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the coordinator list %s lacks this node's address %s",
          coordinators,
          address);
    }

    List<String> addresses =
        coordinators.stream().map(NodeAddress::toString).distinct().sorted().toList();
    CommitService service = new CommitService(log, runtime, addresses, options, evaluator);
    service.startTasks();
    try {
      service.requireAdmission();
    } catch (WharfException e) {
      LOGGER.warn("this coordinator is not admitted yet: {}", e.getMessage());
    }
    service.startTask("admission", HOUSEKEEPING_INTERVAL, service.membership::tryAdmission);
    return service;
  }

  private static CommitLog openLog(Environment environment) {
    return StoreCalls.call(() -> CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES));
  }

  private static List<NodeAddress> parseCoordinators(CommitLog log) {
    return log.getLatest().getCoordinators().active().stream().map(NodeAddress::parse).toList();
  }

  /** Returns the logged coordinator list. */
  public List<NodeAddress> listCoordinators() {
    return parseCoordinators(log);
  }

  private void checkPeers(Consumer<List<NodeAddress>> storeCheck) {
    try {
      storeCheck.accept(listCoordinators());
      storeConflict = null;
    } catch (WharfException e) {
      storeConflict = e.getMessage();
      throw e;
    }
  }

  private void requireNoStoreConflict() {
    String conflict = storeConflict;
    if (conflict != null) {
      throw new WharfException(SqlState.CANNOT_CONNECT_NOW, conflict);
    }
  }

  /** Returns a snapshot with every commit acknowledged before this call, or throws 57P03. */
  public Snapshot getFreshSnapshot() {
    requireNoStoreConflict();
    log.requireVerifiedTail();
    Snapshot snapshot = readBarrier.getFreshSnapshot();
    // The peers' reports may have replaced a probe that noticed a rollback.
    log.requireVerifiedTail();
    return snapshot;
  }

  public LogPosition getLogPosition() {
    return log.getPosition();
  }

  /** Returns the newest snapshot that this node has, which may be stale. */
  public Snapshot getLastKnownSnapshot() {
    return log.getLatest();
  }

  public PastVersions getHistory() {
    return history;
  }

  public LogMaintenance getMaintenance() {
    return maintenance;
  }

  public PhaseTimers getTimers() {
    return timers;
  }

  public KeyFinder getKeyFinder() {
    return validator.getKeyFinder();
  }

  public CopyHistory getCopyHistory() {
    return copyHistory;
  }

  public OpenWrites getOpenWrites() {
    return openWrites;
  }

  /** Begins a transaction, which holds no resources. */
  public Transaction begin(boolean pinsSnapshot) {
    return new Transaction(validator, pinsSnapshot);
  }

  /**
   * Commits {@code request}.
   *
   * @param lockTimeout the longest wait for reservations, or zero for no limit
   * @throws WharfException 08007 if the outcome is unknown; with any other SQLSTATE, such as 40001,
   *     55P03 or 72000, nothing was or will be applied
   */
  public CommitOutcome.Committed commit(CommitRequest request, Duration lockTimeout) {
    return commit(request, lockTimeout, () -> {});
  }

  /**
   * Also runs {@code cancellationCheck} while it waits for a reservation or a predicate. A {@link
   * WharfException} ends the wait.
   */
  public CommitOutcome.Committed commit(
      CommitRequest request, Duration lockTimeout, Runnable cancellationCheck) {
    StatementSummary summary = request.summary();
    if (request.changes().isEmpty() && summary.idempotencyKey() == null) {
      return new CommitOutcome.Committed(
          request.snapshotSequence(), 0, summary.commandTag(), summary.rowCount());
    }
    requireNoStoreConflict();
    requireAdmission();
    long startNanos = runtime.clock().getNanos();
    CommitOutcome.Committed committed =
        StatementProgress.callInPhase(
            WritePhase.COMMIT, () -> commitInTurn(request, lockTimeout, cancellationCheck));
    timers.recordEnd(Phase.COMMIT, startNanos);
    RoundTripCounter.getCurrent().addRoundTrips(1);
    try {
      // A node that was removed meanwhile rejoins, after which every reader has this commit.
      requireAdmission();
    } catch (WharfException e) {
      throw CommitRouter.createUnknownError(
          request, "this node was removed from the coordinator list: " + e.getMessage());
    }
    return committed;
  }

  /**
   * A writer that reservations block again and again logs one of no rows. That blocks nobody, but
   * younger reservations then no longer block the writer.
   */
  private CommitOutcome.Committed commitInTurn(
      CommitRequest request, Duration lockTimeout, Runnable cancellationCheck) {
    List<ReservationLease> leases = new ArrayList<>();
    Runnable enqueueAction =
        () ->
            leases.add(
                reservations.reserve(
                    new Reservation(
                        request.summary().id(),
                        request.snapshotSequence(),
                        request.listChangedTableIds(),
                        List.of(),
                        false),
                    Set.of(),
                    lockTimeout,
                    cancellationCheck));
    try {
      return router.commit(request, lockTimeout, cancellationCheck, enqueueAction);
    } finally {
      leases.forEach(ReservationLease::close);
    }
  }

  /**
   * Returns whether {@code result} is the commit of {@code request} itself, and not that of an
   * earlier request with its idempotency key.
   */
  public boolean isOwnCommit(CommitRequest request, CommitOutcome.Committed result) {
    try {
      return log.readCommits(result.sequence() - 1, result.sequence()).stream()
          .anyMatch(commit -> commit.summary().id().equals(request.summary().id()));
    } catch (IOException | WharfException e) {
      throw CommitRouter.createUnknownError(request, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Logs a reservation, and waits up to {@code lockTimeout} for older ones on the same keys. Take
   * the statement's snapshot afterward. A second call for one transaction extends its reservation.
   *
   * @param contendedTableIds the tables for which it waits for every older writer's reservation
   */
  public ReservationLease reserve(
      Reservation reservation,
      Set<Long> contendedTableIds,
      Duration lockTimeout,
      Runnable cancellationCheck) {
    requireAdmission();
    RoundTripCounter.getCurrent().addRoundTrips(1);
    return reservations.reserve(reservation, contendedTableIds, lockTimeout, cancellationCheck);
  }

  /** See {@link CommitRouter#countRunnableCommits}. */
  public int countRunnableCommits() {
    return router.countRunnableCommits();
  }

  /** See {@link CommitLog#addListener}. */
  public void addListener(Consumer<AppliedEntry> listener) {
    log.addListener(listener);
  }

  /** Returns the logged statements that are still in memory, oldest first. */
  public List<CommitRecord> getRecentCommits() {
    return log.getRecentCommits();
  }

  /** Returns whether this node should run maintenance. Briefly, two nodes may both think so. */
  public boolean isCommitter() {
    return isAdmitted()
        && listResponsiveCoordinators().indexOf(runtime.transport().getAddress()) == 0;
  }

  /** Returns the listed coordinators that respond, beginning with the one that runs maintenance. */
  public List<NodeAddress> listResponsiveCoordinators() {
    Snapshot known = log.getLatest();
    Predicate<String> isAlive =
        node -> known.getCoordinators().active().contains(node) && follower.isResponsive(node);
    return Stream.concat(Stream.of(known.getCommitter()), known.getCoordinators().active().stream())
        .filter(isAlive)
        .distinct()
        .map(NodeAddress::parse)
        .toList();
  }

  /**
   * Hands the committer role to a peer, and again whenever a race or a failure returns it. This
   * node's own statements still commit.
   */
  public void startDraining() {
    handover.handOverLeadership();
    startTask("leader handover", LogFollower.HEARTBEAT_INTERVAL, handover::handOverLeadership);
  }

  /** See {@link Validator#subtractRows}. */
  public TableState subtractRows(TableState included, TableState excluded) {
    return validator.subtractRows(included, excluded);
  }

  /** Logs that this incarnation has stopped, so that a successor on any host is admitted. */
  public void logStop() {
    membership.logStop();
    if (tailMarker != null) {
      runtime
          .clock()
          .awaitCompletion(
              CompletableFuture.runAsync(this::markTail, runtime.executor()),
              STOP_MARKER_TIMEOUT.toNanos());
    }
  }

  @Override
  public void close() {
    follower.stopReporting();
    tasks.forEach(PeriodicTask::close);
    queue.close();
    runtime.exitDetector().close();
  }

  private void startTask(String name, Duration delay, Runnable action) {
    tasks.add(PeriodicTask.start(name, delay, action, runtime.clock(), runtime.executor()));
  }

  private void startTasks() {
    Transport transport = runtime.transport();
    follower.registerHandlers();
    transport.register(CommitMessages.SubmitCommit.class, queue::handleSubmit);
    transport.register(CommitMessages.CancelCommit.class, queue::handleCancel);
    transport.register(CommitMessages.RenewReservations.class, reservations::handleRenewal);
    transport.register(CommitMessages.TakeLeadership.class, handover::handleTakeLeadership);
    queue.start(runtime.committerExecutor());
    startTask("coordinator heartbeat", LogFollower.HEARTBEAT_INTERVAL, follower::sendHeartbeats);
    startTask(
        "reservation renewal", PredicateLockManager.TICK_INTERVAL, reservations::renewAndExpire);
    follower.startStallMonitor();
    startTask("leader replacement", LogFollower.HEARTBEAT_INTERVAL, handover::replaceSlowLeader);
    CoordinatorEvictor evictor = new CoordinatorEvictor(log, follower, membership);
    startTask(
        "coordinator eviction",
        HOUSEKEEPING_INTERVAL,
        () -> StoreCalls.run(() -> evictor.checkPeers(isCommitter())));
    startTask("log probe", HOUSEKEEPING_INTERVAL, this::probeLog);
    startTask("store timeout", LogFollower.HEARTBEAT_INTERVAL, readBarrier::advanceTick);
    startTask("idempotency key archive", HOUSEKEEPING_INTERVAL, this::maintainKeyArchive);
    startTask("checkpoint", HOUSEKEEPING_INTERVAL, this::writeCheckpointIfDue);
    startTask("garbage collection", HOUSEKEEPING_INTERVAL, this::collectIfDue);
  }

  /** Returns whether this node is slow, and new clients should use another, which is healthy. */
  public boolean defersToPeer() {
    return follower.getOwnHealth() == CommitMessages.Health.SLOW
        && !follower.listHealthyCoordinators().isEmpty();
  }

  /** Returns false if this incarnation was removed, replaced or stopped. */
  public boolean isListed() {
    return membership.awaitsFirstAdmission(log.getLatest()) || isAdmitted();
  }

  /** Returns whether this incarnation may acknowledge the commits that it has applied. */
  public boolean isAdmitted() {
    return membership.isAdmitted(log.getLatest());
  }

  /** See {@link CoordinatorMembership#requireAdmission}. */
  public void requireAdmission() {
    membership.requireAdmission();
  }

  private void probeLog() {
    StoreCalls.run(() -> log.verifyTail());
    runtime.clock().join(readBarrier.probeStore());
  }

  private void markTailIfLeader() {
    if (log.getLatest().getCommitter().equals(follower.getAddress())) {
      markTail();
    }
  }

  private void markTail() {
    StoreCalls.run(requireNonNull(tailMarker)::advanceToLatest);
  }

  private void maintainKeyArchive() {
    try {
      if (isCommitter()) {
        maintenance.archiveKeysIfDue();
      }
    } finally {
      getKeyFinder().prefetchIndexes();
    }
  }

  private void writeCheckpointIfDue() {
    log.requireVerifiedTail();
    if (queue.isLeader()) {
      maintenance.writeCheckpointIfDue();
    }
  }

  private void collectIfDue() {
    log.requireVerifiedTail();
    if (isCommitter()) {
      maintenance.collectIfDue();
    }
  }
}
