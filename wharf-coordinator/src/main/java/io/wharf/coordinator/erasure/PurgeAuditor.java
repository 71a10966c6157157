package io.wharf.coordinator.erasure;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.view.SegmentStore;
import io.wharf.error.DeferredFailure;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.gc.LateObjectSweeper;
import io.wharf.table.gc.PurgedHistory;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Repeats the check of a purge's objects at growing intervals, because a store may complete a write
 * long after its sender has given up. One thread may call {@link #auditIfDue}.
 */
final class PurgeAuditor {
  static final Duration MIN_INTERVAL = Duration.ofMillis(500);

  /** Until the purge leaves the history, a collector may write a checkpoint from before it. */
  static final Duration AUDIT_PERIOD = GarbageCollector.DEFAULT_RETENTION.plusDays(2);

  /** The interval between two audits is the age of the purge divided by this. */
  private static final int AGE_PER_INTERVAL = 10;

  private final CommitService commits;
  private final ObjectStore store;
  private final LateObjectSweeper sweeper;
  private final Map<Long, Long> lastAuditMillisByTable = new HashMap<>();

  /** The tables of which a versioned bucket may keep what an audit has deleted or replaced. */
  private final Set<Long> changedTableIds = new HashSet<>();

  PurgeAuditor(CommitService commits, ObjectStore store) {
    this.commits = commits;
    this.store = store;
    sweeper = commits.getMaintenance().createSweeper();
  }

  /** Checks the tables' objects, as the last step of a purge. */
  void auditTables(Snapshot snapshot, Set<Long> tableIds) {
    DeferredFailure failure = new DeferredFailure();
    failure.runStep(() -> sweepTables(tableIds, false));
    failure.runStep(() -> deleteViewChains(snapshot, tableIds));
    failure.runStep(() -> UntrackedCopies.deleteAll(store, snapshot, tableIds));
    failure.throwIfFailed();
  }

  /**
   * Does nothing before the first purge, until which the store needs no permissions on versions.
   */
  void deleteExpiredVersions() {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    if (snapshot.getErasures().values().stream()
        .anyMatch(batches -> ErasureBatch.getLastPurgeSequence(batches) > 0)) {
      UntrackedCopies.deleteExpiredVersions(store, snapshot);
    }
  }

  void auditIfDue(long nowMillis) {
    Snapshot snapshot = commits.getLastKnownSnapshot();
    Set<Long> auditedIds = new HashSet<>();
    Set<Long> dueIds = new HashSet<>();
    for (long tableId : snapshot.getErasures().keySet()) {
      long ageMillis =
          snapshot.getErasures(tableId).stream()
              .filter(batch -> batch.state() == ErasureBatch.State.PURGED)
              .mapToLong(batch -> Math.abs(nowMillis - batch.stateMillis()))
              .reduce(Long.MAX_VALUE, Math::min);
      if (ageMillis < AUDIT_PERIOD.toMillis()) {
        auditedIds.add(tableId);
        if (Math.abs(nowMillis - lastAuditMillisByTable.getOrDefault(tableId, 0L))
            >= ageMillis / AGE_PER_INTERVAL) {
          lastAuditMillisByTable.put(tableId, nowMillis);
          dueIds.addAll(PurgedHistory.listCollectedTables(snapshot, tableId));
        }
      }
    }
    lastAuditMillisByTable.keySet().retainAll(auditedIds);
    if (dueIds.isEmpty()) {
      return;
    }
    auditedIds.addAll(dueIds);
    sweeper.retainTables(auditedIds);
    boolean hasChanged = true;
    try {
      boolean hasDeletedChains = deleteViewChains(snapshot, Set.of());
      hasChanged = sweepTables(dueIds, true) || hasDeletedChains;
    } finally {
      if (hasChanged) {
        changedTableIds.addAll(dueIds);
      }
    }
    if (!changedTableIds.isEmpty()) {
      UntrackedCopies.deleteAll(store, snapshot, changedTableIds);
      changedTableIds.clear();
    }
  }

  private boolean deleteViewChains(Snapshot snapshot, Set<Long> purgedTableIds) {
    try {
      return SegmentStore.deletePurgedChains(store, snapshot, purgedTableIds);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private boolean sweepTables(Set<Long> tableIds, boolean skipsChecked) {
    try {
      return sweeper.sweepTables(tableIds, skipsChecked);
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }
}
