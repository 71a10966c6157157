package io.wharf.coordinator.access;

import io.wharf.coordinator.commit.PastVersions;
import io.wharf.table.model.Change;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the commits after a pinned snapshot that have revoked a privilege on a table, or changed
 * its owner or row policies. Thread-safe, because tasks authorize the rows of system tables.
 */
final class LaterRestrictions {
  final long pinnedSequence;
  private final PastVersions history;
  private final Map<Long, Boolean> resultsByTableId = new ConcurrentHashMap<>();

  LaterRestrictions(PastVersions history, long pinnedSequence) {
    this.history = history;
    this.pinnedSequence = pinnedSequence;
  }

  /** The table must have been dropped by {@code endSequence}, so the answer is final. */
  boolean hasRestriction(long tableId, long endSequence) {
    return resultsByTableId.computeIfAbsent(tableId, _ -> searchCommits(tableId, endSequence));
  }

  private boolean searchCommits(long tableId, long endSequence) {
    AtomicBoolean isFound = new AtomicBoolean();
    history.visitCommits(
        pinnedSequence,
        endSequence,
        commit -> {
          if (commit.changes().stream().anyMatch(change -> restrictsAccess(change, tableId))) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }

  private static boolean restrictsAccess(Change change, long tableId) {
    return (change instanceof Change.Grant grant
            && !grant.isGranted()
            && grant.object().tableId() == tableId)
        || (change instanceof Change.SetOwner owner && owner.object().tableId() == tableId)
        || (change instanceof Change.SetRowSecurity security && security.tableId() == tableId);
  }
}
