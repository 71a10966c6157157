package io.wharf.exec.spill;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import java.util.List;

/**
 * An immutable copy of rows, ordered by partition: those of partition p are [offsets[p], offsets[p
 * + 1]). A run is small enough to be partitioned within the CPU cache.
 */
public record PartitionedRun(Batch rows, int[] offsets, long retainedBytes) {
  private static final int MAX_ROW_COUNT = 1 << 15;
  private static final int MAX_VALUE_COUNT = 1 << 17;

  /** Returns whether {@code buffer} should become a run before it takes another batch. */
  public static boolean isFull(BatchBuilder buffer) {
    return buffer.getRowCount() > MAX_ROW_COUNT - Batch.MAX_ROWS
        || (long) buffer.getRowCount() * buffer.getColumnCount() >= MAX_VALUE_COUNT
        || buffer.getStringBytes() >= Batch.MAX_STRING_BYTES;
  }

  public static PartitionedRun create(List<Type> types, Batch rows, Partitioning partitioning) {
    BatchBuilder ordered = new BatchBuilder(types);
    ordered.appendSelected(rows, partitioning.rows(), 0, rows.rowCount());
    return new PartitionedRun(
        ordered.getView(), partitioning.offsets(), ordered.getRetainedBytes());
  }

  public int countRows(int partition) {
    return offsets[partition + 1] - offsets[partition];
  }

  public void appendPartition(int partition, BatchBuilder target) {
    target.appendRange(rows, offsets[partition], countRows(partition));
  }
}
