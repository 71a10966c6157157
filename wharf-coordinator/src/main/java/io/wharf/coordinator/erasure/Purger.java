package io.wharf.coordinator.erasure;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.erasure.ResidualCopyTracker.PurgeRange;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.maintenance.Indexer;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.coordinator.maintenance.TableJobs;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.DeferredFailure;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.cache.GetOldestWrite;
import io.wharf.rpc.Membership;
import io.wharf.rpc.PeriodicTask;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.DroppedTables;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CopyRemovals;
import io.wharf.table.gc.CollectionReport;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.gc.PurgedHistory;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureBatch.State;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.ResidualCopy;
import io.wharf.worker.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes erasure batches through their states. Every step is logged and can be repeated, so any
 * coordinator can continue an interrupted purge. Thread-safe.
 */
public final class Purger {
  /**
   * An automatic purge rewrites this long before the deadline, so that history can expire as usual.
   */
  private static final Duration REWRITE_LEAD = GarbageCollector.DEFAULT_RETENTION.plusDays(2);

  /**
   * With this lead, the dropped tables of other owners expire by themselves before the deadline.
   */
  private static final Duration FOREIGN_TABLE_LEAD =
      GarbageCollector.DEFAULT_RETENTION.plusHours(12);

  /**
   * Statements that began before a purge get this long before an automatic collection fails them.
   */
  private static final Duration COLLECTION_DELAY = Duration.ofHours(1);

  /** A clock that has made a long step gets this long to be corrected before a purge follows it. */
  private static final Duration CLOCK_STEP_DELAY = Duration.ofHours(1);

  private static final int MAX_COLLECTION_ATTEMPTS = 10;
  private static final Duration PURGE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(1);

  private final CommitService commits;
  private final ObjectStore store;
  private final Compactor compactor;
  private final Indexer indexer;
  private final PurgeAuditor auditor;
  private final CacheEvictor evictor;
  private final OrphanCollector orphans;
  private final ResidualCopyTracker residualCopies;
  private final TableJobs recheckJobs = new TableJobs("residual copy check");
  private final TableJobs rewriteJobs = new TableJobs("purge");

  /** Apart from the rewrites, so that a failing batch does not delay an older one. */
  private final TableJobs completionJobs = new TableJobs("purge completion");

  /** The residual copy checks of all tables share this step, which only the first must perform. */
  private final Object residualTableRemovalLock = new Object();

  public Purger(
      CommitService commits,
      Compactor compactor,
      Indexer indexer,
      Node node,
      Membership membership,
      Monitoring monitoring) {
    this.commits = commits;
    this.compactor = compactor;
    this.indexer = indexer;
    auditor = new PurgeAuditor(commits, node.store());
    store = node.store();
    evictor = new CacheEvictor(commits, node.rpc(), membership);
    orphans = new OrphanCollector(commits, node.store(), evictor, this::commit);
    node.rpc().register(GetOldestWrite.class, _ -> commits.getOpenWrites().findOldestSequence());
    residualCopies = new ResidualCopyTracker(node.store(), node.externalFiles(), evictor);
    monitoring
        .metrics()
        .addGauge(
            "wharf.purges.overdue",
            "Erasure batches that are past their deadline and not purged",
            () -> countOverdueBatches(System.currentTimeMillis()));
  }

  /** Starts the automatic purges and evictions, which run while this node is the committer. */
  public List<PeriodicTask> startTasks() {
    return List.of(
        startTask("cache eviction", EVICTION_INTERVAL, evictor::evictOnReturnedNodes),
        startTask(
            "purge audit",
            PurgeAuditor.MIN_INTERVAL,
            () -> auditor.auditIfDue(System.currentTimeMillis())),
        startTask("orphan audit", PURGE_INTERVAL, () -> auditOrphans(System.currentTimeMillis())),
        // A round does not wait for the last one, whose tables it skips while they are running.
        startTask("purge", PURGE_INTERVAL, () -> startRound(System.currentTimeMillis())));
  }

  /** Deletes the uncommitted files that have arrived since the last purge, if an audit is due. */
  public void auditOrphans(long nowMillis) {
    orphans.auditIfDue(nowMillis);
  }

  /** Logs a long step of the clock first, so that its delay survives restarts. */
  private void startRound(long nowMillis) {
    if (needsClockEntry(nowMillis)) {
      commits.getMaintenance().logClockReading();
    }
    if (!needsClockEntry(nowMillis)) {
      Thread.startVirtualThread(() -> purgeIfDue(nowMillis));
    }
  }

  private boolean needsClockEntry(long nowMillis) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    return new LogTime.Gap(snapshot.getTimestampMillis(), nowMillis).isLong()
        && snapshot.getErasures().values().stream()
            .flatMap(List::stream)
            .anyMatch(batch -> batch.state() != State.PURGED);
  }

  /**
   * Returns the time by which the table's purges are due: {@code nowMillis}, or the start of a
   * recent long step of the clock. That step may be an error, and expired history does not return.
   * It may also be a stop, so a table waits only if all its deadlines have passed anyway.
   */
  private static long choosePurgeTime(Snapshot snapshot, long tableId, long nowMillis) {
    LogTime.Gap gap = snapshot.getTime().lastGap();
    if (!gap.isLong() || Math.abs(nowMillis - gap.endMillis()) >= CLOCK_STEP_DELAY.toMillis()) {
      return nowMillis;
    }
    TableState table = snapshot.findTable(tableId);
    boolean hasOpenDeadline =
        snapshot.getErasures(tableId).stream()
            .filter(batch -> batch.state() != State.PURGED)
            .mapToLong(batch -> batch.getDueMillis(table == null ? null : table.getDefinition()))
            .anyMatch(dueMillis -> dueMillis > Math.min(nowMillis, gap.endMillis()));
    return hasOpenDeadline ? nowMillis : Math.min(nowMillis, gap.startMillis());
  }

  /** Returns the store's time if {@code nowMillis} is ahead of it, which a stop cannot explain. */
  private long limitToStoreClock(long nowMillis) {
    long storeMillis = store.estimateClockMillis().orElse(nowMillis);
    return nowMillis - storeMillis > LogTime.MAX_SKEW.toMillis() ? storeMillis : nowMillis;
  }

  private PeriodicTask startTask(String name, Duration interval, Runnable action) {
    return PeriodicTask.start(
        name,
        interval,
        () -> {
          if (commits.isCommitter()) {
            action.run();
          }
        });
  }

  public long countOverdueBatches(long nowMillis) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    long batchCount = 0;
    long firstDroppedFileSequence =
        snapshot.getResidualCopies().computeFirstFileSequence(ResidualCopies.DROPPED_TABLES_ID);
    for (long tableId : snapshot.getErasures().keySet()) {
      TableState table = snapshot.findTable(tableId);
      long firstCopySequence = snapshot.getResidualCopies().computeFirstSequence(tableId);
      // Other dropped tables may stay until the deadline, even if this one is dropped too.
      long firstFileSequence =
          Math.min(
              firstDroppedFileSequence,
              snapshot.getResidualCopies().computeFirstFileSequence(tableId));
      for (ErasureBatch batch : snapshot.getErasures(tableId)) {
        long purgeMillis = snapshot.getPurgeMillis(tableId, batch, nowMillis);
        if ((table == null && batch.isOverdue(null, firstFileSequence, purgeMillis))
            || (!batch.isComplete(firstCopySequence)
                && purgeMillis > PurgedHistory.findDeadlineMillis(snapshot, tableId, batch))) {
          batchCount++;
        }
      }
    }
    return batchCount;
  }

  /**
   * Rewrites every file with a deleted row, and lets the next collection drop the history before
   * that.
   */
  public void purgeTable(long tableId, Cancellation cancellation) {
    purgeFiles(
        tableId,
        commits.getFreshSnapshot().getSequence(),
        limitToStoreClock(System.currentTimeMillis()),
        cancellation);
  }

  /**
   * Collects garbage, and completes the purges whose history has expired.
   *
   * @param tableId empty for the whole warehouse
   * @throws WharfException if a node does not confirm that it has emptied its caches
   */
  public CollectionReport collectGarbage(OptionalLong tableId, Duration retention, boolean dryRun) {
    return retryAfterExpiry(() -> attemptCollection(tableId, retention, dryRun));
  }

  /** A concurrent collection can expire the log entries or dropped tables that this one reads. */
  private static <T> T retryAfterExpiry(Supplier<T> collection) {
    for (int attempt = 1; ; attempt++) {
      try {
        return collection.get();
      } catch (WharfException e) {
        if (e.getSqlState() != SqlState.SNAPSHOT_TOO_OLD || attempt == MAX_COLLECTION_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private CollectionReport attemptCollection(
      OptionalLong tableId, Duration retention, boolean dryRun) {
    if (dryRun) {
      return commits.getMaintenance().collectGarbage(tableId, retention, true);
    }
    CollectionReport report =
        completePurges(tableId, retention, limitToStoreClock(System.currentTimeMillis()));
    // Log entries hold the rows of inline files, and expire only with the warehouse's history.
    if (tableId.isPresent()
        && retention.compareTo(GarbageCollector.DEFAULT_RETENTION) < 0
        && !commits.getLastKnownSnapshot().isTemporaryTable(tableId.getAsLong())) {
      commits.getMaintenance().redactTable(tableId.getAsLong());
    }
    return report;
  }

  /** A failed step keeps the batches REWRITTEN, but the other steps still remove their copies. */
  private CollectionReport completePurges(
      OptionalLong tableId, Duration retention, long nowMillis) {
    commits.getMaintenance().expirePurgedHistory(tableId, nowMillis);
    Snapshot watermarked = commits.getLastKnownSnapshot();
    DeferredFailure failure = new DeferredFailure();
    List<CollectionReport> reports = new ArrayList<>();
    failure.runStep(
        () -> reports.add(commits.getMaintenance().collectGarbage(tableId, retention, false)));
    Map<Long, Long> purgeMillisByTable = new TreeMap<>();
    watermarked.getErasures().keySet().stream()
        .filter(id -> tableId.orElse(id) == id)
        .forEach(id -> purgeMillisByTable.put(id, nowMillis));
    if (!completeRemovableBatches(watermarked, purgeMillisByTable, tableId.isPresent(), failure)) {
      // A rewrite that failed on one file has still replaced the others, whose bounds are logged.
      if (watermarked.getErasures().entrySet().stream()
          .filter(table -> tableId.orElse(table.getKey()) == table.getKey())
          .flatMap(table -> table.getValue().stream())
          .anyMatch(batch -> batch.state() == State.CLOSED)) {
        failure.runStep(commits.getMaintenance()::redactLog);
      }
      if (tableId.isEmpty() && retention.isZero()) {
        failure.runStep(auditor::deleteExpiredVersions);
      }
    }
    failure.runStep(this::removeExpiredResidualTables);
    failure.throwIfFailed();
    return reports.getFirst();
  }

  /**
   * Takes the steps after the collection, once for all tables of {@code purgeMillisByTable}, and
   * returns whether any has a removable batch. None becomes PURGED if {@code failure} has a
   * failure.
   */
  private boolean completeRemovableBatches(
      Snapshot watermarked,
      Map<Long, Long> purgeMillisByTable,
      boolean allowsDeferral,
      DeferredFailure failure) {
    List<Change> steps = new ArrayList<>();
    List<PurgeRange> ranges = new ArrayList<>();
    long dueSequence = 0;
    AbsenceCheck absenceCheck = residualCopies.createAbsenceCheck();
    for (Map.Entry<Long, Long> table : purgeMillisByTable.entrySet()) {
      long id = table.getKey();
      long nowMillis = table.getValue();
      failure.runStep(() -> recheckCopies(id, absenceCheck));
      List<ErasureBatch> batches =
          watermarked.getErasures(id).stream()
              .filter(batch -> batch.state() == State.REWRITTEN)
              .takeWhile(
                  batch -> batch.isRemovable(watermarked.getWatermark(id).snapshotSequence()))
              .takeWhile(batch -> !allowsDeferral || !isDeferred(watermarked, id, batch, nowMillis))
              .toList();
      if (!batches.isEmpty()) {
        steps.addAll(
            PurgedHistory.planResidualTables(watermarked, id, batches.getLast().purgeSequence()));
        steps.add(
            new Change.AdvancePurge(id, State.PURGED, batches.getLast().lastSequence(), 0, 0));
        ranges.add(
            new PurgeRange(
                id, batches.getFirst().purgeSequence(), batches.getLast().purgeSequence()));
        dueSequence =
            batches.stream()
                .filter(batch -> PurgedHistory.isAtDeadline(watermarked, id, batch, nowMillis))
                .mapToLong(ErasureBatch::purgeSequence)
                .reduce(dueSequence, Math::max);
      }
    }
    if (!steps.isEmpty()) {
      failure.runStep(commits.getMaintenance()::resumeCollection);
      OrphanCollector.Scope scope = describeOrphans(watermarked, ranges, dueSequence);
      AtomicLong orphanSequence = new AtomicLong();
      failure.runStep(() -> orphanSequence.set(orphans.deleteOrphans(scope)));
      failure.runStep(commits.getMaintenance()::redactLog);
      failure.runStep(
          () -> steps.addAll(0, redactLocations(residualCopies.evictRows(watermarked, ranges))));
      failure.runStep(
          () ->
              auditor.auditTables(
                  watermarked,
                  Stream.concat(
                          streamTablesWithRemovals(steps),
                          ranges.stream()
                              .flatMap(
                                  range ->
                                      PurgedHistory.listCollectedTables(
                                          watermarked, range.tableId())
                                          .stream()))
                      .collect(Collectors.toSet())));
      failure.throwIfFailed();
      Set<Long> waitingIds =
          ranges.stream()
              .filter(range -> range.lastSequence() > orphanSequence.get())
              .map(PurgeRange::tableId)
              .collect(Collectors.toSet());
      steps.removeIf(
          step ->
              step instanceof Change.AdvancePurge purge && waitingIds.contains(purge.tableId()));
      commitInParts(steps.stream().distinct().toList());
      ranges.forEach(range -> deleteExpiredRowTombstones(range.tableId()));
    }
    return !ranges.isEmpty();
  }

  /**
   * Expires and collects the dropped tables whose owner {@code ownerFilter} accepts, and returns
   * their count.
   */
  public int collectDroppedTables(Predicate<String> ownerFilter) {
    List<Change.RaiseWatermark> changes =
        PurgedHistory.planDroppedTableExpiry(commits.getFreshSnapshot(), ownerFilter);
    if (!changes.isEmpty()) {
      commitInParts(changes);
    }
    List<Long> tableIds =
        changes.stream()
            .map(change -> requireNonNull(change.tableId()))
            .filter(commits.getLastKnownSnapshot()::isExpiredTable)
            .toList();
    return retryAfterExpiry(() -> collectExpiredTables(tableIds, changes.size(), ownerFilter));
  }

  private int collectExpiredTables(
      List<Long> tableIds, int requestedCount, Predicate<String> ownerFilter) {
    Set<Long> collectedIds = new HashSet<>(tableIds);
    collectedIds.addAll(
        PurgedHistory.listDroppedAfterPurge(commits.getLastKnownSnapshot(), ownerFilter));
    commits.getMaintenance().collectExpiredTables(List.copyOf(collectedIds));
    if (!collectedIds.stream().allMatch(commits.getLastKnownSnapshot()::isTemporaryTable)) {
      commits.getMaintenance().redactLog();
    }
    removeExpiredResidualTables();
    if (tableIds.size() < requestedCount) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%d dropped tables cannot expire until a transaction with an older reservation ends",
          requestedCount - tableIds.size());
    }
    return tableIds.size();
  }

  private void commitInParts(List<? extends Change> changes) {
    CopyRemovals.splitAdditions(changes).forEach(part -> commit(part.toArray(Change[]::new)));
  }

  /** A dropped table stays listed until neither the store, the log nor a cache has its values. */
  private void removeExpiredResidualTables() {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<ResidualCopy> copies = PurgedHistory.listExpiredResidualTables(snapshot);
    if (copies.isEmpty()) {
      return;
    }
    Set<Long> tableIds =
        copies.stream()
            .map(ResidualCopy::parseDroppedTableId)
            .filter(id -> id != DroppedTables.UNRECORDED_ID)
            .collect(Collectors.toSet());
    commits.getMaintenance().resumeCollection();
    commits
        .getMaintenance()
        .collectExpiredTables(tableIds.stream().filter(snapshot::isExpiredTable).toList());
    commits.getMaintenance().redactLog();
    List<Change> changes =
        new ArrayList<>(
            residualCopies.evictRows(
                snapshot,
                snapshot.getErasures().keySet().stream()
                    .map(id -> ResidualCopyTracker.findIncompleteRange(snapshot, id))
                    .filter(Objects::nonNull)
                    .toList()));
    auditor.auditTables(snapshot, tableIds);
    changes.add(
        new Change.RemoveResidualCopies(ResidualCopies.DROPPED_TABLES_ID, Long.MAX_VALUE, copies));
    commitCopyChanges(snapshot, changes);
  }

  /**
   * Any login can purge or drop a temporary table, and the completion fails the statements of other
   * users that began before it. So it waits, except in a superuser's VACUUM of all tables.
   */
  private static boolean isDeferred(
      Snapshot snapshot, long tableId, ErasureBatch batch, long nowMillis) {
    TableState state = snapshot.findTable(tableId);
    TableDefinition table = state == null ? null : state.getDefinition();
    return snapshot.isTemporaryTable(tableId)
        && snapshot.getPurgeMillis(tableId, batch, nowMillis)
            < Math.min(batch.stateMillis(), batch.getLatestExpiryMillis(table))
                + COLLECTION_DELAY.toMillis();
  }

  /** The purge of a temporary table concerns no file of another table. */
  private static OrphanCollector.Scope describeOrphans(
      Snapshot snapshot, List<PurgeRange> ranges, long dueSequence) {
    return new OrphanCollector.Scope(
        ranges.stream()
            .filter(range -> !snapshot.isTemporaryTable(range.tableId()))
            .mapToLong(PurgeRange::lastSequence)
            .reduce(0, Math::max),
        ranges.stream().mapToLong(PurgeRange::lastSequence).reduce(0, Math::max),
        dueSequence);
  }

  private void recheckCopies(long tableId, AbsenceCheck absenceCheck) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    PurgeRange range = ResidualCopyTracker.findIncompleteRange(snapshot, tableId);
    if (range != null) {
      commitCopyChanges(snapshot, residualCopies.recheckCopies(snapshot, range, absenceCheck));
    }
  }

  /**
   * Stops waiting for the original at {@code location} or those below it, and returns their count.
   */
  public long forgetOriginals(String location) {
    Snapshot snapshot = commits.getFreshSnapshot();
    List<Change.RemoveResidualCopies> removals =
        snapshot.getResidualCopies().planDismissal(location);
    commitCopyChanges(snapshot, List.copyOf(removals));
    return removals.stream().flatMap(removal -> removal.copies().stream()).distinct().count();
  }

  private void commitCopyChanges(Snapshot snapshot, List<Change> changes) {
    if (!changes.isEmpty()) {
      List<Change> redacted = redactLocations(changes);
      auditor.auditTables(snapshot, streamTablesWithRemovals(changes).collect(Collectors.toSet()));
      CopyRemovals.splitIntoCommits(redacted).forEach(part -> commit(part.toArray(Change[]::new)));
    }
  }

  private static Stream<Long> streamTablesWithRemovals(List<Change> changes) {
    return changes.stream()
        .flatMap(
            change ->
                change instanceof Change.RemoveResidualCopies removal
                        && removal.tableId() != ResidualCopies.DROPPED_TABLES_ID
                    ? Stream.of(removal.tableId())
                    : Stream.empty());
  }

  /** Removes the locations of deleted originals from the log, and from the returned changes. */
  private List<Change> redactLocations(List<Change> changes) {
    List<Change.RemoveResidualCopies> removals = new ArrayList<>();
    List<Change> redacted = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.RemoveResidualCopies removal
          && removal.copies().stream()
              .anyMatch(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)) {
        removals.add(removal);
        redacted.add(
            new Change.RemoveResidualCopies(
                removal.tableId(),
                removal.sequence(),
                removal.copies().stream().map(ResidualCopy::toRedacted).toList()));
      } else {
        redacted.add(change);
      }
    }
    if (!removals.isEmpty()) {
      commits.getMaintenance().redactLocations(removals);
    }
    return redacted;
  }

  /** Throws 55000 if a copy remains, so that the next check backs off. */
  private void requireNoResidualCopy(long tableId, long nowMillis) {
    commits.getMaintenance().expirePurgedHistory(OptionalLong.of(tableId), nowMillis);
    synchronized (residualTableRemovalLock) {
      removeExpiredResidualTables();
    }
    recheckCopies(tableId, residualCopies.createAbsenceCheck());
    if (ResidualCopyTracker.findIncompleteRange(commits.getLastKnownSnapshot(), tableId) != null) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the purge waits for the deletion of the copies that system.residual_copies lists");
    }
  }

  /**
   * Takes the steps that the tables' deadlines require at {@code nowMillis}, for all tables
   * concurrently. A table's failure is logged, and retried with backoff. The expired dropped tables
   * share one completion, because each one's purge checks the objects of all earlier ones.
   */
  public void purgeIfDue(long nowMillis) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<CompletableFuture<Void>> jobs = new ArrayList<>();
    Map<Long, Long> purgeMillisByDroppedTable = new TreeMap<>();
    snapshot
        .getErasures()
        .forEach(
            (tableId, batches) -> {
              TableState table = snapshot.findTable(tableId);
              long purgeMillis = choosePurgeTime(snapshot, tableId, limitToStoreClock(nowMillis));
              String tableName =
                  table == null
                      ? batches.getLast().tableName()
                      : TableJobs.formatName(table.getDefinition());
              if (table != null && batches.getLast().isInLiveFiles()) {
                jobs.add(
                    rewriteJobs.startJob(
                        tableId,
                        tableName,
                        nowMillis,
                        () -> rewriteIfDue(snapshot, table.getDefinition(), purgeMillis)));
              }
              if (ResidualCopyTracker.findIncompleteRange(snapshot, tableId) != null) {
                jobs.add(
                    recheckJobs.startJob(
                        tableId,
                        tableName,
                        nowMillis,
                        () -> requireNoResidualCopy(tableId, purgeMillis)));
              }
              long oldestSequence = snapshot.getWatermark(tableId).snapshotSequence();
              if (batches.stream()
                  .filter(batch -> !isDeferred(snapshot, tableId, batch, purgeMillis))
                  .anyMatch(
                      batch ->
                          batch.isRemovable(oldestSequence)
                              || (batch.state() == State.REWRITTEN
                                  && batch.getExpiryMillis(
                                              table == null ? null : table.getDefinition())
                                          + COLLECTION_DELAY.toMillis()
                                      <= snapshot.getPurgeMillis(tableId, batch, purgeMillis)))) {
                if (snapshot.isExpiredTable(tableId) && !snapshot.isTemporaryTable(tableId)) {
                  purgeMillisByDroppedTable.put(tableId, purgeMillis);
                } else {
                  jobs.add(
                      completionJobs.startJob(
                          tableId,
                          tableName,
                          nowMillis,
                          () -> completeTablePurges(tableId, purgeMillis)));
                }
              }
            });
    if (!purgeMillisByDroppedTable.isEmpty()) {
      jobs.add(
          completionJobs.startJob(
              ResidualCopies.DROPPED_TABLES_ID,
              "dropped tables",
              nowMillis,
              () -> completeDroppedPurges(purgeMillisByDroppedTable)));
    }
    jobs.forEach(CompletableFuture::join);
  }

  private void rewriteIfDue(Snapshot snapshot, TableDefinition table, long nowMillis) {
    List<ErasureBatch> batches = snapshot.getErasures(table.id());
    ErasureBatch oldest =
        batches.stream().filter(ErasureBatch::isInLiveFiles).findFirst().orElseThrow();
    long deadlineMillis = oldest.getDeadlineMillis(table);
    long periodMillis = deadlineMillis - oldest.firstMillis();
    long leadMillis = Math.min(REWRITE_LEAD.toMillis(), periodMillis / 2);
    if (periodMillis > FOREIGN_TABLE_LEAD.toMillis()
        && !PurgedHistory.expiresAllDroppedTables(snapshot, table.id())) {
      leadMillis = Math.max(leadMillis, FOREIGN_TABLE_LEAD.toMillis());
    }
    if (snapshot.getPurgeMillis(table.id(), oldest, nowMillis) >= deadlineMillis - leadMillis) {
      purgeFiles(
          table.id(),
          batches.getLast().lastSequence(),
          oldest.getLatestExpiryMillis(table),
          new Cancellation(Duration.ZERO));
    }
  }

  /** Throws 55000 if the oldest batch stays rewritten, so that the next attempt backs off. */
  private void completeTablePurges(long tableId, long nowMillis) {
    Optional<Long> oldestBatch = findOldestRewrittenBatch(tableId);
    retryAfterExpiry(
        () ->
            completePurges(
                OptionalLong.of(tableId), GarbageCollector.DEFAULT_RETENTION, nowMillis));
    if (oldestBatch.isPresent() && oldestBatch.equals(findOldestRewrittenBatch(tableId))) {
      throw createOlderTransactionError();
    }
  }

  /** Throws 55000 if no table's oldest batch advances, so that the next attempt backs off. */
  private void completeDroppedPurges(Map<Long, Long> purgeMillisByTable) {
    Supplier<List<Long>> oldestBatches =
        () ->
            purgeMillisByTable.keySet().stream()
                .flatMap(id -> findOldestRewrittenBatch(id).stream())
                .toList();
    List<Long> earlierBatches = oldestBatches.get();
    try {
      completeExpiredTables(purgeMillisByTable);
    } catch (RuntimeException e) {
      if (purgeMillisByTable.size() == 1) {
        throw e;
      }
      completeEachExpiredTable(purgeMillisByTable);
    }
    if (!earlierBatches.isEmpty() && earlierBatches.equals(oldestBatches.get())) {
      throw createOlderTransactionError();
    }
  }

  /** Completes the purges of expired dropped tables in one pass, which any failure fails. */
  private void completeExpiredTables(Map<Long, Long> purgeMillisByTable) {
    purgeMillisByTable.forEach(
        (id, nowMillis) ->
            commits.getMaintenance().expirePurgedHistory(OptionalLong.of(id), nowMillis));
    Snapshot watermarked = commits.getLastKnownSnapshot();
    DeferredFailure failure = new DeferredFailure();
    failure.runStep(
        () ->
            commits
                .getMaintenance()
                .collectExpiredTables(List.copyOf(purgeMillisByTable.keySet())));
    boolean _ = completeRemovableBatches(watermarked, purgeMillisByTable, true, failure);
    failure.runStep(this::removeExpiredResidualTables);
    failure.throwIfFailed();
  }

  /**
   * Isolates a failure of the shared pass. In the order of the purges, no pass repeats the listings
   * of a completed table. A table that awaits a failed one cannot complete, and is skipped.
   */
  private void completeEachExpiredTable(Map<Long, Long> purgeMillisByTable) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<Long> tableIds =
        purgeMillisByTable.keySet().stream()
            .filter(id -> findOldestRewrittenBatch(id).isPresent())
            .sorted(
                Comparator.comparingLong(
                    id ->
                        snapshot.getErasures(id).stream()
                            .mapToLong(ErasureBatch::purgeSequence)
                            .reduce(0, Math::max)))
            .toList();
    Set<Long> failedIds = new HashSet<>();
    DeferredFailure failure = new DeferredFailure();
    for (long id : tableIds) {
      if (Collections.disjoint(failedIds, PurgedHistory.listCollectedTables(snapshot, id))) {
        try {
          completeTablePurges(id, requireNonNull(purgeMillisByTable.get(id)));
        } catch (RuntimeException e) {
          failedIds.add(id);
          failure.recordFailure(e);
        }
      }
    }
    failure.throwIfFailed();
  }

  private static WharfException createOlderTransactionError() {
    return new WharfException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the purge waits for an older transaction with a reservation or uncommitted files");
  }

  /** Returns the first sequence of that batch. */
  private Optional<Long> findOldestRewrittenBatch(long tableId) {
    return commits.getLastKnownSnapshot().getErasures(tableId).stream()
        .filter(batch -> batch.state() == State.REWRITTEN)
        .map(ErasureBatch::firstSequence)
        .findFirst();
  }

  /** Rewrites until no file holds a row that was deleted by {@code sequence}. */
  private void purgeFiles(
      long tableId, long sequence, long expiryMillis, Cancellation cancellation) {
    boolean hasErasures =
        commits.getLastKnownSnapshot().getErasures(tableId).stream()
            .anyMatch(batch -> batch.state() != State.PURGED);
    if (hasErasures) {
      // This also refuses the running rewrites, whose outputs may hold erased rows.
      commit(new Change.AdvancePurge(tableId, State.CLOSED, Long.MAX_VALUE, 0, 0));
    }
    long coveredSequence =
        commits.getLastKnownSnapshot().getErasures(tableId).stream()
            .filter(batch -> batch.state() != State.OPEN)
            .mapToLong(ErasureBatch::lastSequence)
            .reduce(sequence, Math::max);
    LongAdder writtenBytes = new LongAdder();
    // A rewrite that began before the ERASE can add such a file until the batch is closed.
    MaintenanceCommits.retryWhileSuperseded(
        "PURGE",
        cancellation,
        () ->
            compactor.rewriteEachFile(
                    tableId, listFiles(tableId, coveredSequence), cancellation, writtenBytes)
                && listFiles(tableId, coveredSequence).isEmpty());
    if (hasErasures) {
      indexer.replacePurgedIndexes(tableId, coveredSequence, cancellation);
      commit(
          new Change.AdvancePurge(
              tableId, State.REWRITTEN, coveredSequence, expiryMillis, writtenBytes.sum()));
      // The originals may be deleted from now on, and earlier releases recorded none.
      residualCopies.recordOriginals(commits.getLastKnownSnapshot(), tableId);
    }
  }

  /**
   * A row tombstone hides only versions before it. If this is superseded, the next purge does it.
   */
  private void deleteExpiredRowTombstones(long tableId) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    TableState tombstones = snapshot.findTable(TableKind.ROW_TOMBSTONES.getTableId(tableId));
    if (tombstones == null) {
      return;
    }
    Map<Long, DeletionVector> positions =
        tombstones.getFiles().stream()
            .filter(
                version ->
                    version.dataSequence() <= snapshot.getWatermark(tableId).snapshotSequence()
                        && version.deleted().cardinality() == 0)
            .collect(
                Collectors.toMap(
                    version -> version.file().id(),
                    version ->
                        DeletionVector.of(
                            RoaringBitmap.bitmapOfRange(0, version.file().rowCount()))));
    if (!positions.isEmpty()) {
      TableDefinition definition = tombstones.getDefinition();
      MaintenanceCommits.tryCommit(
          commits,
          snapshot,
          "PURGE",
          new Change.WriteRows(definition.id(), definition.schemaVersion(), List.of(), positions));
    }
  }

  private List<FileVersion> listFiles(long tableId, long sequence) {
    TableState table = commits.getFreshSnapshot().findTable(tableId);
    return table == null ? List.of() : table.listFilesWithErasedRows(sequence);
  }

  private void commit(Change... steps) {
    MaintenanceCommits.retryWhileSuperseded(
        "PURGE",
        new Cancellation(Duration.ZERO),
        () -> {
          Snapshot snapshot = commits.getFreshSnapshot();
          // Only a new plan can pass the validator then.
          ResidualCopies.requireRetainedTables(snapshot, List.of(steps));
          return MaintenanceCommits.tryCommit(commits, snapshot, "PURGE", steps);
        });
  }
}
