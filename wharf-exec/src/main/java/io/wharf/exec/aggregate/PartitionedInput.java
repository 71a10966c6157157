package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.spill.PartitionedRun;
import io.wharf.exec.spill.Partitioning;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Input rows that one driver has not aggregated, in runs that are ordered by hash partition. Each
 * partition is aggregated later by one thread, in a table that fits the CPU cache. After {@link
 * #finishRun}, threads may read it concurrently.
 */
final class PartitionedInput {
  static final int PARTITION_COUNT = 256;

  // Shorter runs would leave a partition too few rows of each to repay their cache misses.
  private static final int MAX_RUN_ROW_COUNT = 1 << 15;
  private static final int MAX_RUN_BYTES = 3 << 19;

  private final List<Type> keyTypes;
  private final int[] keyIndexes;
  private final List<PartitionedRun> runs = new ArrayList<>();
  private final BatchBuilder pending;
  private long[] hashes = {};
  private long runBytes;
  private long rowCount;

  PartitionedInput(PlanNode.Aggregate node) {

    keyTypes = Expressions.getTypes(node.keys());
    keyIndexes = Batches.findIndexes(node.keys(), node.input().outputs());
    pending = BatchBuilder.createKeepingDictionaries(Expressions.getTypes(node.input().outputs()));
  }

  long getRetainedBytes() {
    return runBytes + pending.getRetainedBytes();
  }

  long getRowCount() {
    return rowCount;
  }

  void append(Batch batch) {
    rowCount += batch.rowCount();
    if (pending.getRowCount() > MAX_RUN_ROW_COUNT - Batch.MAX_ROWS
        || pending.getUsedBytes() > MAX_RUN_BYTES) {
      finishRun();
    }
    pending.append(batch);
  }

  void finishRun() {
    Batch rows = pending.getView();
    hashes = States.grow(hashes, rows.rowCount());
    Hashing.hashRows(keyTypes, rows.selectColumns(keyIndexes), hashes);
    Partitioning partitioning = Partitioning.compute(hashes, rows.rowCount(), 0, PARTITION_COUNT);
    runs.add(PartitionedRun.create(rows, partitioning));
    runBytes += runs.getLast().rows().getRetainedBytes();
    pending.reset();
  }

  /**
   * Passes the rows of partitions [firstPartition, endPartition) to {@code consumer}, in {@code
   * buffer}, which has the input's types.
   */
  void readPartitions(
      int firstPartition, int endPartition, BatchBuilder buffer, Consumer<Batch> consumer) {
    buffer.reset();
    for (PartitionedRun run : runs) {
      int end = run.offsets()[endPartition];
      for (int start = run.offsets()[firstPartition]; start < end; ) {
        int count = Math.min(Batch.MAX_ROWS - buffer.getRowCount(), end - start);
        buffer.appendRange(run.rows(), start, count);
        start += count;
        if (buffer.getRowCount() == Batch.MAX_ROWS) {
          consumer.accept(buffer.getView());
          buffer.reset();
        }
      }
    }
    if (buffer.getRowCount() > 0) {
      consumer.accept(buffer.getView());
    }
  }
}
