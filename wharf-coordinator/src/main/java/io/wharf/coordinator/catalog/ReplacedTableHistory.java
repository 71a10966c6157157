package io.wharf.coordinator.catalog;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the version {@code past} of {@code table} may be read. An ERASE on a later table
 * of its name leaves no tombstone for this table's rows, so it ends that history.
 */
record ReplacedTableHistory(
    TableDefinition table, Snapshot past, Snapshot newest, CommitService commits) {
  /** Returns whether the table has been dropped or has another name now. */
  boolean hasLostName() {
    return !hasName(findDefinition(table.id(), newest.getSequence()));
  }

  void requireNoLaterErasure() {
    if (!hasLostName() && areConsecutive(table, findDefinition(table.id(), newest.getSequence()))) {
      return;
    }
    for (Map.Entry<Long, List<ErasureBatch>> other : newest.getErasures().entrySet()) {
      List<ErasureBatch> batches =
          other.getValue().stream()
              .filter(batch -> batch.lastSequence() > past.getSequence())
              .toList();
      if (other.getKey() != table.id()
          && !batches.isEmpty()
          && hadNameSince(other.getKey(), batches.getFirst().firstSequence())) {
        throw WharfException.format(
            SqlState.SNAPSHOT_TOO_OLD,
            "version %d of table \"%s\" cannot be read, because it may hold rows that version %d erased from a later table of that name",
            past.getSequence(),
            table.name(),
            batches.getLast().lastSequence());
      }
    }
    if (newest.findTable(table.id()) == null) {
      requireNoErasureOnSuccessor();
    }
  }

  private void requireNoErasureOnSuccessor() {
    for (List<ErasureBatch> batches : newest.getErasures().values()) {
      for (ErasureBatch batch : batches) {
        if (batch.predecessorIds().contains(table.id())
            && newest.listDroppedPredecessors(batch).contains(table.id())) {
          throw WharfException.format(
              SqlState.SNAPSHOT_TOO_OLD,
              "version %d of the dropped table \"%s\" cannot be read, because it may hold rows that version %d erased from table \"%s\", which replaced it",
              past.getSequence(),
              table.name(),
              batch.lastSequence(),
              batch.tableName());
        }
      }
    }
  }

  /** Loading a snapshot is slow, so most tables are decided by the two that are in memory. */
  private boolean hadNameSince(long tableId, long firstErasureSequence) {
    TableDefinition earlier = findDefinition(tableId, past.getSequence());
    TableDefinition present = findDefinition(tableId, newest.getSequence());
    TableDefinition known = present != null ? present : earlier;
    if (known != null && !known.schemaName().equals(table.schemaName())) {
      return false;
    }
    if (hasName(present) || areConsecutive(earlier, present)) {
      return hasName(present);
    }
    // DROP TABLE raises the watermark of a table with erasures to its own sequence.
    return hadNameBetween(
        tableId,
        Math.max(firstErasureSequence - 1, past.getSequence()),
        present != null ? newest.getSequence() : newest.getWatermark(tableId).snapshotSequence());
  }

  /**
   * Bisects the range until it has seen each schema version. The table exists in all snapshots
   * strictly between {@code start} and {@code end}.
   */
  private boolean hadNameBetween(long tableId, long start, long end) {
    TableDefinition first = findDefinition(tableId, start);
    TableDefinition last = findDefinition(tableId, end);
    if (hasName(first) || hasName(last) || areConsecutive(first, last)) {
      return hasName(first) || hasName(last);
    }
    if (end - start <= 1) {
      return commits.readChanges(end).stream().anyMatch(change -> givesName(change, tableId));
    }
    long middle = first == null ? start + 1 : last == null ? end - 1 : (start + end) / 2;
    return hadNameBetween(tableId, start, middle) || hadNameBetween(tableId, middle, end);
  }

  /** Returns whether no definition lies between the two. A null {@code first} precedes all. */
  private static boolean areConsecutive(
      @Nullable TableDefinition first, @Nullable TableDefinition last) {
    return last != null && last.schemaVersion() - (first == null ? 0 : first.schemaVersion()) <= 1;
  }

  private boolean givesName(Change change, long tableId) {
    return (change instanceof Change.CreateTable(TableDefinition created)
            && created.id() == tableId
            && hasName(created))
        || (change instanceof Change.AlterTable(TableDefinition altered)
            && altered.id() == tableId
            && hasName(altered));
  }

  private boolean hasName(@Nullable TableDefinition other) {
    return other != null
        && other.schemaName().equals(table.schemaName())
        && other.name().equals(table.name());
  }

  private @Nullable TableDefinition findDefinition(long tableId, long sequence) {
    Snapshot snapshot =
        sequence == past.getSequence()
            ? past
            : sequence == newest.getSequence() ? newest : commits.getSnapshot(sequence);
    TableState state = snapshot.findTable(tableId);
    return state == null ? null : state.getDefinition();
  }
}
