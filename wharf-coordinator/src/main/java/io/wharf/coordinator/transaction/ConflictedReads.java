package io.wharf.coordinator.transaction;

import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The read set of a transaction that pinned its snapshot and had a conflict. Its retry reserves it
 * before it takes a snapshot, because a later reservation cannot move that snapshot.
 *
 * @param firstFingerprint that of the transaction's first statement, which identifies the retry
 * @param wholeTableIds the tables whose reads are not kept
 */
record ConflictedReads(
    long firstFingerprint,
    long snapshotSequence,
    List<Long> targetTableIds,
    List<Long> wholeTableIds,
    List<ScanRead> reads) {
  private static final int MAX_READ_COUNT = 256;
  private static final int MAX_HEAP_BYTES = 128 << 10;

  static ConflictedReads of(long firstFingerprint, CommitRequest request, Snapshot base) {
    // A concurrent duplicate of a new key is no conflict.
    List<ScanRead> reads =
        request.reads().stream()
            .filter(read -> read.uniqueViolation() == null)
            .map(read -> read.withUnchangedPositions(Map.of()))
            .toList();
    boolean isSmall =
        reads.size() <= MAX_READ_COUNT
            && reads.stream().mapToLong(ScanRead::estimateHeapBytes).sum() <= MAX_HEAP_BYTES;
    // A read after the transaction's own ALTER names fields that another ALTER may define
    // otherwise.
    List<Long> wholeTableIds =
        reads.stream()
            .filter(read -> !isSmall || !hasDefinitionOf(read, base))
            .map(ScanRead::tableId)
            .distinct()
            .toList();
    return new ConflictedReads(
        firstFingerprint,
        request.snapshotSequence(),
        request.listChangedTableIds(),
        wholeTableIds,
        isSmall ? reads : List.of());
  }

  private static boolean hasDefinitionOf(ScanRead read, Snapshot snapshot) {
    TableState table = snapshot.findTable(read.tableId());
    return table != null && table.getDefinition().schemaVersion() == read.schemaVersion();
  }

  /**
   * A whole table replaces the reads that were not kept, those of another definition, and those
   * from before a watermark, whose key sets may be deleted or hold purged values.
   */
  Reservation createReservation(UUID ownerId, Snapshot newest) {
    Set<Long> replacedIds = new LinkedHashSet<>(wholeTableIds);
    for (ScanRead read : reads) {
      if (!hasDefinitionOf(read, newest)
          || newest.getWatermark(read.tableId()).statementSequence() > snapshotSequence) {
        replacedIds.add(read.tableId());
      }
    }
    List<ScanRead> reserved = new ArrayList<>(reads);
    reserved.removeIf(read -> replacedIds.contains(read.tableId()));
    boolean namesObjects = reserved.stream().anyMatch(read -> !read.objectNames().isEmpty());
    for (long tableId : replacedIds) {
      TableState table = newest.findTable(tableId);
      if (table != null) {
        reserved.add(ScanRead.ofWholeTable(table.getDefinition()));
      }
    }
    return new Reservation(
        ownerId,
        namesObjects ? snapshotSequence : newest.getSequence(),
        targetTableIds,
        reserved,
        false);
  }
}
