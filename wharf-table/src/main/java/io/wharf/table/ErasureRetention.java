package io.wharf.table;

import io.wharf.table.model.ErasureBatch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.PMap;

/** Bounds the purged batches that snapshots keep as proof. Unfinished batches are always kept. */
public final class ErasureRetention {
  static final int MAX_PURGED_BATCHES_PER_TABLE = 256;
  static final int MAX_DROPPED_TABLES = 1000;

  private ErasureRetention() {}

  /** Returns whether a dropped table without batches in {@code snapshot} may have had some. */
  public static boolean mayOmitDroppedTables(Snapshot snapshot) {
    return listPurgedDroppedTables(snapshot.getErasures(), snapshot.tables.keySet()).size()
        >= MAX_DROPPED_TABLES;
  }

  /** Merges the oldest purged batches into one, which keeps their range and their key count. */
  static List<ErasureBatch> mergeOldestBatches(List<ErasureBatch> batches) {
    int excessCount =
        (int)
                batches.stream()
                    .takeWhile(batch -> batch.state() == ErasureBatch.State.PURGED)
                    .count()
            - MAX_PURGED_BATCHES_PER_TABLE;
    if (excessCount <= 0) {
      return batches;
    }
    List<ErasureBatch> oldest = batches.subList(0, excessCount + 1);
    ErasureBatch last = oldest.getLast();
    ErasureBatch merged =
        new ErasureBatch(
            last.tableName(),
            oldest.getFirst().firstSequence(),
            last.lastSequence(),
            last.firstMillis(),
            oldest.stream().mapToLong(ErasureBatch::keyCount).sum(),
            last.state(),
            last.stateMillis(),
            last.purgeSequence(),
            last.expiryMillis(),
            oldest.stream().mapToLong(ErasureBatch::writtenBytes).sum(),
            oldest.stream().mapToLong(ErasureBatch::originSequence).min().orElseThrow(),
            last.firstRunningMillis(),
            last.stateRunningMillis());
    return Stream.concat(Stream.of(merged), batches.stream().skip(oldest.size())).toList();
  }

  static PMap<Long, List<ErasureBatch>> removeOldestDroppedTables(
      PMap<Long, List<ErasureBatch>> erasures, Set<Long> liveTableIds, ResidualCopies copies) {
    List<Long> tableIds =
        listPurgedDroppedTables(erasures, liveTableIds).stream()
            .filter(tableId -> copies.getSequences(tableId).isEmpty())
            .toList();
    return erasures.minusAll(
        tableIds.subList(0, Math.max(0, tableIds.size() - MAX_DROPPED_TABLES)));
  }

  /** Returns table ids in the order of their last purges. */
  private static List<Long> listPurgedDroppedTables(
      Map<Long, List<ErasureBatch>> erasures, Set<Long> liveTableIds) {
    return erasures.entrySet().stream()
        .filter(
            table ->
                !liveTableIds.contains(table.getKey())
                    && table.getValue().getLast().state() == ErasureBatch.State.PURGED)
        .sorted(Comparator.comparingLong(table -> table.getValue().getLast().purgeSequence()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
