package io.wharf.exec.join;

import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.List;

/** Writes one driver's rows of either join input to spilled partitions, by the hash of the keys. */
final class PartitioningSink implements BatchSink {
  private static final int MAX_BUFFER_BYTES = 128 << 10;
  private static final int MIN_BUFFER_BYTES = 8 << 10;

  private final JoinLayout layout;
  private final List<Type> types;
  private final int[] keyIndexes;
  private final int level;
  private final SpilledPartitions target;
  private final BatchCodec codec = new BatchCodec();
  private final BatchBuilder[] buffers = new BatchBuilder[Partitioning.PARTITION_COUNT];
  private final long[] hashes = new long[Batch.MAX_ROWS];
  private final MemoryBudget.Lease lease;
  private long unmatchableCount;
  private int maxBufferBytes = MAX_BUFFER_BYTES;

  PartitioningSink(
      JoinLayout layout,
      List<Variable> columns,
      int[] keyIndexes,
      int level,
      SpilledPartitions target,
      MemoryBudget.Lease lease) {
    this.lease = lease;
    this.layout = layout;
    this.types = Expressions.getTypes(columns);
    this.keyIndexes = keyIndexes;
    this.level = level;
    this.target = target;
    Arrays.setAll(buffers, _ -> new BatchBuilder(types));
    while (maxBufferBytes > MIN_BUFFER_BYTES
        && !lease.tryResize((long) maxBufferBytes * buffers.length)) {
      maxBufferBytes /= 2;
    }
  }

  @Override
  public boolean accept(Batch batch) {
    Batch keys = batch.selectColumns(keyIndexes);
    Hashing.hashRows(layout.keyTypes, keys, hashes);
    for (int row = 0; row < batch.rowCount(); row++) {
      // Rows that match nothing may go anywhere; together they would be one large partition.
      if (layout.isUnmatchable(keys, row)) {
        hashes[row] = Hashing.mix(unmatchableCount++);
      }
    }
    Partitioning partitioning = Partitioning.compute(hashes, batch.rowCount(), level);
    for (int partition = 0; partition < buffers.length; partition++) {
      int start = partitioning.getStart(partition);
      int count = partitioning.getEnd(partition) - start;
      if (buffers[partition].getRowCount() + count > Batch.MAX_ROWS) {
        flushPartition(partition);
      }
      buffers[partition].appendSelected(batch, partitioning.rows(), start, count);
      if (buffers[partition].getRetainedBytes() > maxBufferBytes) {
        flushPartition(partition);
        buffers[partition] = new BatchBuilder(types);
      }
    }
    return true;
  }

  @Override
  public void finish() {
    for (int partition = 0; partition < buffers.length; partition++) {
      flushPartition(partition);
      buffers[partition] = new BatchBuilder(types);
    }
    lease.release();
  }

  private void flushPartition(int partition) {
    if (buffers[partition].getRowCount() > 0) {
      target.write(partition, codec, buffers[partition].getView());
      buffers[partition].reset();
    }
  }
}
