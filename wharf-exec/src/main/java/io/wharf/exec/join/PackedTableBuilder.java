package io.wharf.exec.join;

import io.wharf.exec.aggregate.GroupTable;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.plan.Expressions;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the join table of a large dimension without holding its rows. It keeps each distinct
 * combination of the columns besides the key once, and a {@link UniqueKeyIndex} from keys to those.
 * Not thread-safe.
 */
final class PackedTableBuilder implements BatchSink {
  private static final int MAX_PAYLOAD_BYTES = 8 << 20;

  /** Replaces the keys in the stored rows, so that rows that differ only in their key are equal. */
  private static final LongColumn CONSTANT_KEYS =
      new LongColumn(new long[Batch.MAX_ROWS], null, 0, 0);

  private final JoinLayout layout;
  private final GroupTable payloads;
  private final UniqueKeyIndex index;
  private final long maxIndexBytes;
  private boolean failed;

  /**
   * Creates a builder.
   *
   * @param scannedRowCount the size of the build side before its filters
   * @param keyBounds null if they are unknown, in which case the keys must be dense
   */
  PackedTableBuilder(
      JoinLayout layout,
      long scannedRowCount,
      TableScan.@Nullable Bounds keyBounds,
      long maxIndexBytes) {
    this.maxIndexBytes = maxIndexBytes;
    this.layout = layout;
    payloads = new GroupTable(Expressions.getTypes(layout.buildColumns));
    index =
        keyBounds != null
                && new PackedTableSize(scannedRowCount, keyBounds.maximum() - keyBounds.minimum())
                    .isSparse()
            ? new SparseIndex(
                keyBounds.minimum(), keyBounds.maximum(), scannedRowCount, maxIndexBytes)
            : new PackedIndex(PackedTableSize.computeMaxDenseRange(scannedRowCount));
  }

  /** Returns whether the join has one integer key, and never reads it from a build row. */
  static boolean isApplicable(JoinLayout layout, long scannedRowCount) {
    return FastPath.PACKED_JOIN_TABLE.admits(scannedRowCount)
        && layout.keyTypes.size() == 1
        && layout.keyTypes.getFirst().getPhysicalType() == PhysicalType.LONG
        && !layout.areNullsEqual(0)
        && !layout.tracksBuildMatches()
        && !layout.isUsed(layout.buildColumns.getFirst())
        && layout.buildColumns.stream().noneMatch(column -> column.type().hasUnequalEquivalents());
  }

  /** Takes the layout's build columns, and returns false once they cannot be packed. */
  @Override
  public boolean accept(Batch batch) {
    ColumnVector[] columns = batch.columns().clone();
    columns[0] = CONSTANT_KEYS;
    int[] ids = payloads.assignGroups(new Batch(batch.rowCount(), columns)).getIds();
    failed |=
        payloads.getGroupCount() > Batch.MAX_ROWS
            || payloads.getRetainedBytes() > MAX_PAYLOAD_BYTES
            || !index.tryInsert(
                (LongColumn) batch.getColumn(0), ids, batch.rowCount(), payloads.getGroupCount())
            || index.getRetainedBytes() > maxIndexBytes;
    return !failed;
  }

  /**
   * Returns null if keys repeat or take too much memory, or if the other columns have many values.
   */
  @Nullable JoinTable build() {
    if (failed) {
      return null;
    }
    index.trim();
    boolean _ = FastPath.SPARSE_JOIN_TABLE.recordUseIf(index instanceof SparseIndex);
    BuildPages pages = new BuildPages(List.of(Batches.copy(payloads.getKeys())));
    BuildColumn[] columns = new BuildColumn[layout.buildColumns.size()];
    Arrays.setAll(
        columns, i -> BuildColumn.create(pages, i, layout.buildColumns.get(i).type(), true));
    return new JoinTable(pages, index, columns);
  }
}
