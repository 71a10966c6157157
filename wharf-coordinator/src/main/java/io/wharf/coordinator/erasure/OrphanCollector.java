package io.wharf.coordinator.erasure;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.error.WharfException;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectNames.Kind;
import io.wharf.storage.ObjectNames.ParsedName;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.LateObjectSweeper;
import io.wharf.table.gc.PurgedHistory;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.GcWatermark;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Deletes the objects from before a purge that no retained version names, under any table's prefix:
 * the files of transactions that never committed, and the key sets of joins. Nothing records where
 * their rows came from. Thread-safe.
 *
 * <p>Invariant: it finds them in the store's listing, since the log may not know their table.
 */
final class OrphanCollector {
  private static final Duration MIN_AUDIT_INTERVAL = Duration.ofSeconds(10);

  /**
   * The objects that a purge must delete.
   *
   * @param fileSequence the unreferenced objects of statements that began before it
   * @param keySetSequence the key sets of statements that began before it
   * @param dueSequence open transactions that began before it fail, and later ones are awaited
   */
  record Scope(long fileSequence, long keySetSequence, long dueSequence) {}

  private final CommitService commits;
  private final ObjectStore store;
  private final CacheEvictor evictor;
  private final Consumer<Change[]> committer;
  private long lastAuditMillis;

  OrphanCollector(
      CommitService commits,
      ObjectStore store,
      CacheEvictor evictor,
      Consumer<Change[]> committer) {
    this.commits = commits;
    this.store = store;
    this.evictor = evictor;
    this.committer = committer;
  }

  /**
   * Returns the lowest start sequence of an object that remains, because an open transaction may
   * still commit it or an unrecorded table's history has it, or else {@link Long#MAX_VALUE}. No
   * history expires. It also deletes the files of commits that the log has lost.
   */
  long deleteOrphans(Scope scope) {
    // The purge of a temporary table concerns no other table's files.
    if (scope.fileSequence() == 0) {
      return deleteInScope(scope, false);
    }
    try {
      LateObjectSweeper sweeper = commits.getMaintenance().createSweeper();
      long fileSequence = Math.max(scope.fileSequence(), sweeper.readLostSequence() + 1);
      return deleteInScope(
          new Scope(fileSequence, scope.keySetSequence(), scope.dueSequence()), true);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private long deleteInScope(Scope scope, boolean completesPurge) {
    try {
      long writeSequence =
          Math.max(
              scope.dueSequence(), evictor.findOldestWrite(LocalDirectoryId.listRegistered(store)));
      LateObjectSweeper sweeper = commits.getMaintenance().createSweeper();
      List<ObjectStore.ObjectInfo> objects = store.list(ObjectNames.DATA_PREFIX);
      long historySequence = Long.MAX_VALUE;
      if (completesPurge) {
        sweeper.deleteLostWrites(objects);
        historySequence = sweeper.findUnrecordedHistory(objects);
      }
      Map<String, ParsedName> orphans = selectOrphans(sweeper, scope, objects);
      refuseCommits(
          orphans.values().stream().filter(name -> name.startSequence() < writeSequence).toList(),
          scope.dueSequence());
      Snapshot snapshot = commits.getLastKnownSnapshot();
      Set<Long> tableIds =
          orphans.values().stream().map(ParsedName::tableId).collect(Collectors.toSet());
      if (!tableIds.isEmpty()) {
        boolean _ = sweeper.sweepTables(tableIds, false);
      }
      // An earlier collection may have deleted an orphan, and left only its version.
      Map<String, ParsedName> versions =
          selectOrphans(sweeper, scope, store.listNoncurrentVersions(ObjectNames.DATA_PREFIX));
      if (!versions.isEmpty()) {
        store.deleteNoncurrentVersions(ObjectNames.DATA_PREFIX, versions::containsKey);
      }
      return orphans.values().stream()
          .filter(name -> canCommit(snapshot, name))
          .mapToLong(ParsedName::startSequence)
          .reduce(historySequence, Math::min);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  /**
   * A statement that ran across a purge can store a file afterward, and then fail. Each audit lists
   * all tables, so the interval is half of the last purge's age.
   */
  synchronized void auditIfDue(long nowMillis) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    List<ErasureBatch> batches =
        snapshot.getErasures().entrySet().stream()
            .filter(table -> !snapshot.isTemporaryTable(table.getKey()))
            .flatMap(table -> table.getValue().stream())
            .filter(batch -> batch.state() == ErasureBatch.State.PURGED)
            .toList();
    long ageMillis =
        batches.stream()
            .mapToLong(batch -> Math.abs(nowMillis - batch.stateMillis()))
            .reduce(Long.MAX_VALUE, Math::min);
    long intervalMillis = Math.max(MIN_AUDIT_INTERVAL.toMillis(), ageMillis / 2);
    if (ageMillis < PurgeAuditor.AUDIT_PERIOD.toMillis()
        && Math.min(ageMillis, Math.abs(nowMillis - lastAuditMillis)) >= intervalMillis) {
      lastAuditMillis = nowMillis;
      long sequence = ErasureBatch.getLastPurgeSequence(batches);
      long _ = deleteInScope(new Scope(sequence, sequence, 0), false);
    }
  }

  private static Map<String, ParsedName> selectOrphans(
      LateObjectSweeper sweeper, Scope scope, List<ObjectStore.ObjectInfo> objects)
      throws IOException {
    Map<String, ParsedName> orphans = new HashMap<>();
    List<ObjectStore.ObjectInfo> files = new ArrayList<>();
    for (ObjectStore.ObjectInfo object : objects) {
      ParsedName name = ObjectNames.parse(object.name());
      if (name == null || name.kind() == Kind.IDEMPOTENCY) {
        continue;
      }
      if (name.kind() == Kind.KEYS && name.startSequence() < scope.keySetSequence()) {
        orphans.put(object.name(), name);
      } else if (name.startSequence() < scope.fileSequence()) {
        files.add(object);
      }
    }
    orphans.putAll(sweeper.findUnreferenced(files));
    return orphans;
  }

  /** Raises the watermarks of the objects' tables, so that no later commit can name them. */
  private void refuseCommits(List<ParsedName> names, long dueSequence) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    Map<Long, Long> sequencesByTable =
        names.stream()
            .filter(name -> canCommit(snapshot, name))
            .collect(
                Collectors.toMap(ParsedName::tableId, name -> name.startSequence() + 1, Math::max));
    if (sequencesByTable.isEmpty()) {
      return;
    }
    long lastSequence = sequencesByTable.values().stream().reduce(0L, Math::max);
    List<Change> changes =
        new ArrayList<>(
            PurgedHistory.planReleases(snapshot, Math.min(dueSequence, lastSequence)).toList());
    sequencesByTable.forEach(
        (tableId, sequence) ->
            changes.add(new Change.RaiseWatermark(tableId, new GcWatermark(sequence, 0))));
    committer.accept(changes.toArray(Change[]::new));
  }

  private static boolean canCommit(Snapshot snapshot, ParsedName name) {
    return name.startSequence() >= snapshot.getWatermark(name.tableId()).statementSequence();
  }
}
