package io.wharf.exec.scan;

import io.wharf.exec.cache.BlockFilter;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.schema.Field;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;

/**
 * Answers a scan's equality predicates on one segment from {@link BlockFilter}s, and builds the
 * filter of a column that lookups keep scanning for a few rows.
 */
final class SegmentLookup {

  /** With more matching rows, a filter would leave more than a third of the blocks. */
  private static final int MAX_MATCH_COUNT = 24;

  private SegmentLookup() {}

  /** Removes from the mask the blocks that a filter excludes. */
  static void applyFilters(SegmentColumns columns) {
    if (!FastPath.BLOCK_FILTER.admits(columns.segment.rowCount())) {
      return;
    }
    for (IndexProbe probe : columns.scan.filter.getIndexProbes()) {
      BlockFilter filter =
          probe.keys().length <= BlockFilter.MAX_KEY_COUNT
              ? columns.scan.cache.findBlockFilter(columns.getKey(probe.field()))
              : null;
      if (filter != null) {
        FastPath.BLOCK_FILTER.recordUse();
        filter.retainBlocks(probe.keys(), columns.workspace.mask);
      }
    }
  }

  /**
   * Records that a predicate on one column kept {@code matchCount} of {@code scannedCount} rows.
   */
  static void recordSelection(
      SegmentColumns columns, int columnIndex, int scannedCount, int matchCount) {
    if (!FastPath.BLOCK_FILTER.admits(scannedCount)
        || (long) matchCount * columns.segment.rowCount() > (long) MAX_MATCH_COUNT * scannedCount) {
      return;
    }
    TableScan scan = columns.scan;
    Field field = scan.filter.getFields().get(columnIndex);
    if (scan.filter.getIndexProbes().stream()
            .noneMatch(
                probe ->
                    probe.fieldId() == field.id()
                        && probe.keys().length <= BlockFilter.MAX_KEY_COUNT)
        || !(columns.getCursor(columnIndex) instanceof StoredColumn stored)) {
      return;
    }
    PackedColumn column = stored.prepare(scannedCount);
    DataCache.ColumnKey key = columns.getKey(field);
    if (column != null
        && needsFilter(column)
        && scan.cache.recordLookup(key)
        && scan.tryAcquireFilterBuild(columns.segment.rowCount())) {
      scan.cache.addBlockFilter(
          key, () -> new BlockFilter(field.type(), column, columns.segment.rowCount()));
    }
  }

  /** Narrow integers and codes are no larger than a filter, and sorted ones have block bounds. */
  private static boolean needsFilter(PackedColumn column) {
    return switch (column) {
      case PackedColumn.Longs(var values) -> values.isWideAndScattered();
      case PackedColumn.Doubles _, PackedColumn.Plain _ -> false;
      case PackedColumn.Codes codes -> codes.dictionary().getSize() >= Batch.MAX_ROWS;
      case PackedColumn.Strings _, PackedColumn.Int128s _ -> true;
    };
  }
}
