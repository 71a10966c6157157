package io.wharf.exec.scan;

import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.PackedIntegers;
import io.wharf.exec.cache.RowSelection;
import io.wharf.schema.Field;
import io.wharf.sql.plan.SortKey;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import io.wharf.vector.PrefixKeys;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the first rows that a scan has output in the order of one column, so that it can skip the
 * rows that follow all of them. Thread-safe.
 *
 * <p>A row's rank is a 64-bit prefix of its position in that order: an earlier row never has a
 * greater rank. Invariant: at least {@code rowLimit} output rows have a rank up to the threshold.
 */
final class RankThreshold {
  private static final long NO_THRESHOLD = Long.MAX_VALUE;
  private static final Value NAN = new Value.DoubleValue(Double.NaN);

  final int columnIndex;
  private final Field field;
  private final int rowLimit;
  private final boolean needsTies;

  /** All ones if the order descends, so that an exclusive or converts between keys and ranks. */
  private final long inversion;

  private final long nullRank;

  /** The least ranks so far, at most {@code rowLimit}, ascending. */
  private final AtomicReference<long[]> leastRanks = new AtomicReference<>(new long[0]);

  /** {@code needsTies} may be false only if rows of equal rank are interchangeable. */
  RankThreshold(ScanFilter filter, SortKey key, int rowLimit, boolean needsTies) {
    this.columnIndex = filter.getColumnIndexes(List.of(key.variable()))[0];
    this.field = filter.getFields().get(columnIndex);
    this.rowLimit = rowLimit;
    this.needsTies = needsTies;
    this.inversion = key.descending() ? -1 : 0;
    this.nullRank = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Returns a lower bound of the ranks in {@code file}. */
  long computeLeastRank(DataFile file) {
    ColumnStatistics statistics = PackedStatistics.findAndRetain(file, field);
    return statistics == null ? Long.MIN_VALUE : computeLeastRank(statistics, file.rowCount());
  }

  /** Returns whether all values of {@code first} precede those of {@code second}. */
  boolean precedes(DataFile first, DataFile second) {
    ColumnStatistics statistics = PackedStatistics.findAndRetain(first, field);
    return statistics != null
        && computeRank(inversion == 0 ? statistics.maximum() : statistics.minimum(), Long.MAX_VALUE)
            < computeLeastRank(second);
  }

  long computeLeastRank(ColumnStatistics statistics, long rowCount) {
    if (statistics.nullCount() == rowCount) {
      return nullRank;
    }
    boolean mayHaveNan =
        field.type().getPhysicalType() == PhysicalType.DOUBLE && statistics.nanCount() != 0;
    Value maximum = mayHaveNan ? NAN : statistics.maximum();
    long rank = computeRank(inversion == 0 ? statistics.minimum() : maximum, Long.MIN_VALUE);
    return statistics.nullCount() == 0 ? rank : Math.min(rank, nullRank);
  }

  /** Returns whether no row of at least {@code leastRank} is needed. */
  boolean excludes(long leastRank) {
    long threshold = getThreshold(leastRanks.get());
    return leastRank > threshold
        || (leastRank == threshold && threshold != NO_THRESHOLD && !needsTies);
  }

  /** Applies the current threshold to the mask if that takes only a range kernel. */
  void pruneCachedRows(ScanColumns columns, ScanWorkspace workspace) {
    long threshold = getThreshold(leastRanks.get());
    if (threshold != NO_THRESHOLD
        && columns.getCursor(columnIndex) instanceof StoredColumn stored) {
      boolean _ = tryRetainPacked(stored.findPacked(), threshold, workspace);
    }
  }

  /**
   * Removes the unneeded rows from the mask's {@code rowCount} output rows, and returns the least
   * ranks among them, for {@link #addRanks}.
   */
  long[] selectRows(
      ScanColumns columns, ScanWorkspace workspace, int rowCount, boolean removesRows) {
    ColumnCursor cursor = columns.getCursor(columnIndex);
    PackedColumn packed = cursor.prepare(rowCount);
    if (!removesRows) {
      return collectRanks(cursor, workspace, rowCount);
    }
    retainRows(cursor, packed, getThreshold(leastRanks.get()), workspace);
    long[] ranks = collectRanks(cursor, workspace, rowCount);
    retainRows(cursor, packed, getThreshold(mergeRanks(leastRanks.get(), ranks)), workspace);
    return ranks;
  }

  private void retainRows(
      ColumnCursor cursor, @Nullable PackedColumn packed, long threshold, ScanWorkspace workspace) {
    if (threshold != NO_THRESHOLD && !tryRetainPacked(packed, threshold, workspace)) {
      RowSelection selection = workspace.selection;
      for (selection.start(workspace.mask); selection.advance(workspace.mask); ) {
        storeRanks(cursor.read(selection), selection.getCount(), workspace.hashes);
        int count = 0;
        for (int i = 0; i < selection.getCount(); i++) {
          workspace.selectedRows[count] = i;
          count += workspace.hashes[i] <= threshold ? 1 : 0;
        }
        workspace.mask.retain(selection, workspace.selectedRows, count);
      }
    }
  }

  /** Stores the index in the segment and the rank of each of the mask's rows. */
  void listRows(ScanColumns columns, ScanWorkspace workspace, int[] rows, long[] ranks) {
    RowSelection selection = workspace.selection;
    int count = 0;
    for (selection.start(workspace.mask); selection.advance(workspace.mask); ) {
      int batchCount = selection.getCount();
      storeRanks(columns.getCursor(columnIndex).read(selection), batchCount, workspace.hashes);
      System.arraycopy(workspace.hashes, 0, ranks, count, batchCount);
      System.arraycopy(selection.getRows(), 0, rows, count, batchCount);
      count += batchCount;
    }
  }

  /** Records the ranks of rows that are certain to be output, and were not recorded before. */
  void addRanks(long[] ranks) {
    leastRanks.accumulateAndGet(ranks, this::mergeRanks);
  }

  private long[] collectRanks(ColumnCursor cursor, ScanWorkspace workspace, int rowCount) {
    long threshold = getThreshold(leastRanks.get());
    long[] ranks = new long[Math.min(rowCount, 2 * rowLimit + Batch.MAX_ROWS)];
    int count = 0;
    RowSelection selection = workspace.selection;
    for (selection.start(workspace.mask); selection.advance(workspace.mask); ) {
      storeRanks(cursor.read(selection), selection.getCount(), workspace.hashes);
      for (int i = 0; i < selection.getCount(); i++) {
        ranks[count] = workspace.hashes[i];
        count += workspace.hashes[i] < threshold ? 1 : 0;
      }
      if (count >= 2 * rowLimit) {
        Arrays.sort(ranks, 0, count);
        count = rowLimit;
        threshold = ranks[count - 1];
      }
    }
    Arrays.sort(ranks, 0, count);
    return Arrays.copyOf(ranks, Math.min(count, rowLimit));
  }

  private boolean tryRetainPacked(
      @Nullable PackedColumn column, long threshold, ScanWorkspace workspace) {
    if (!(column instanceof PackedColumn.Longs(PackedIntegers values))) {
      return false;
    }
    long[] range =
        inversion == 0
            ? new long[] {Long.MIN_VALUE, threshold}
            : new long[] {~threshold, Long.MAX_VALUE};
    values.retainRanges(range, nullRank <= threshold, workspace.mask, workspace.matchWords);
    return true;
  }

  private void storeRanks(ColumnVector column, int rowCount, long[] ranks) {
    if (column instanceof LongColumn longs) {
      long[] values = longs.values();
      for (int row = 0; row < rowCount; row++) {
        ranks[row] = values[row] ^ inversion;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        ranks[row] =
            column.isNull(row) ? 0 : PrefixKeys.computeKey(field.type(), column, row) ^ inversion;
      }
    }
    boolean[] nulls = column.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      ranks[row] = nulls[row] ? nullRank : ranks[row];
    }
  }

  private long computeRank(Value bound, long rankIfUnknown) {
    return bound.isNull()
        ? rankIfUnknown
        : PrefixKeys.computeKey(field.type(), bound, 0) ^ inversion;
  }

  private long getThreshold(long[] ranks) {
    return ranks.length < rowLimit ? NO_THRESHOLD : ranks[rowLimit - 1];
  }

  private long[] mergeRanks(long[] left, long[] right) {
    if (right.length == 0) {
      return left;
    }
    long[] merged = new long[Math.min(rowLimit, left.length + right.length)];
    for (int i = 0, leftIndex = 0, rightIndex = 0; i < merged.length; i++) {
      boolean takesLeft =
          rightIndex == right.length
              || (leftIndex < left.length && left[leftIndex] <= right[rightIndex]);
      merged[i] = takesLeft ? left[leftIndex++] : right[rightIndex++];
    }
    return merged;
  }
}
