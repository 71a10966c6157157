package io.wharf.exec.spill;

import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.CompactBatch;

/**
 * An immutable copy of rows, ordered by partition: those of partition p are [offsets[p], offsets[p
 * + 1]). A run is small enough to be partitioned within the CPU cache.
 */
public record PartitionedRun(CompactBatch rows, int[] offsets) {
  private static final int MAX_ROW_COUNT = 1 << 15;
  private static final int MAX_BYTES = 384 << 10;

  /** Returns whether {@code buffer} should become a run before it takes another batch. */
  public static boolean isFull(BatchBuilder buffer) {
    // Wide rows still get several batches, so that a partition has more than a few of them.
    return buffer.getRowCount() > MAX_ROW_COUNT - Batch.MAX_ROWS
        || buffer.getUsedBytes()
            >= (buffer.getRowCount() < 4 * Batch.MAX_ROWS ? 4L : 1L) * MAX_BYTES;
  }

  public static PartitionedRun create(Batch rows, Partitioning partitioning) {
    return new PartitionedRun(new CompactBatch(rows, partitioning.rows()), partitioning.offsets());
  }

  public int countRows(int partition) {
    return offsets[partition + 1] - offsets[partition];
  }

  public void appendPartition(int partition, BatchBuilder target) {
    target.appendRange(rows, offsets[partition], countRows(partition));
  }
}
