package io.wharf.exec.window;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers sorted rows, and evaluates them up to the last partition boundary of each batch. A
 * partition that exceeds the operator's memory is spilled.
 */
final class PartitionSink implements BatchSink {
  /** A smaller partition would need as much memory in {@link SlidingEvaluator}. */
  private static final int MIN_SPILLED_ROW_COUNT = 4 * Batch.MAX_ROWS;

  private static final int MIN_PARALLEL_ROW_COUNT = 1 << 17;

  private static final long MAX_REUSED_BYTES = 256 << 10;

  private final TaskRuntime runtime;
  private final PlanNode.Window node;
  private final MemoryBudget.Lease lease;
  private final MemoryBudget budget;
  private final ChunkEmitter emitter;

  /** Takes a large partition, which this sink then does not evaluate; null if it evaluates all. */
  private final @Nullable Consumer<SpilledPartition> largePartitions;

  private final BatchSink downstream;
  private final List<Type> types;
  private final RowComparator partitionComparator;

  /** The rows of the current partition, or only its first if it is spilled. */
  private BatchBuilder buffer;

  private @Nullable SpilledPartition spilled;
  private boolean isParallel;

  PartitionSink(
      TaskRuntime runtime,
      PlanNode.Window node,
      MemoryBudget budget,
      @Nullable Consumer<SpilledPartition> largePartitions,
      BatchSink downstream) {
    this.runtime = runtime;
    this.node = node;
    this.budget = budget;
    this.largePartitions = largePartitions;
    emitter = new ChunkEmitter(runtime, node, budget);
    lease = emitter.rowLease;
    this.downstream = downstream;
    types = Expressions.getTypes(node.input().outputs());
    partitionComparator = new RowComparator(WindowChunk.resolvePartitioning(node));

    buffer = BatchBuilder.createKeepingDictionaries(types);
  }

  @Override
  public boolean accept(Batch batch) {
    int start = 0;
    if (spilled != null) {
      start = continuesPartition(batch, batch.rowCount() - 1) ? batch.rowCount() : 0;
      while (start < batch.rowCount() && continuesPartition(batch, start)) {
        start++;
      }
      spilled.appendRange(batch, 0, start);
      if (start == batch.rowCount()) {
        return true;
      }
      if (!emitRows()) {
        return false;
      }
    }
    int lastRow = batch.rowCount() - 1;
    int boundary = start;
    for (int high = lastRow; boundary < high; ) {
      int middle = (boundary + high) >>> 1;
      if (partitionComparator.compare(batch, middle, batch, lastRow) == 0) {
        high = middle;
      } else {
        boundary = middle + 1;
      }
    }
    boolean continuesPartition = boundary == 0 && continuesPartition(batch, 0);
    buffer.appendRange(batch, start, boundary - start);
    if (!continuesPartition && !emitRows()) {
      return false;
    }
    buffer.appendRange(batch, boundary, batch.rowCount() - boundary);
    long bytes = WindowChunk.estimateBytes(buffer, node);
    if (buffer.getRowCount() < MIN_SPILLED_ROW_COUNT) {
      lease.resize(bytes);
    } else if ((largePartitions != null && buffer.getRowCount() >= MIN_PARALLEL_ROW_COUNT)
        || !lease.tryResize(bytes)) {
      spillBuffer();
    }
    return true;
  }

  @Override
  public void finish() {
    emitRows();
    emitter.releaseMemory();
    downstream.finish();
  }

  private boolean continuesPartition(Batch batch, int row) {
    return buffer.getRowCount() > 0
        && partitionComparator.compare(buffer.getView(), 0, batch, row) == 0;
  }

  private void spillBuffer() {
    Batch rows = buffer.getView();
    // Rows that filled the memory sooner leave no room for a chunk on each driver.
    isParallel = rows.rowCount() >= MIN_PARALLEL_ROW_COUNT;
    spilled = new SpilledPartition(runtime, node.input().outputs(), budget.createLease());
    spilled.appendRange(rows, 0, rows.rowCount());
    buffer = BatchBuilder.createKeepingDictionaries(types);
    buffer.appendRange(rows, 0, 1);
    lease.release();
  }

  private boolean emitRows() {
    Batch rows = buffer.getView();
    if (rows.rowCount() == 0) {
      return true;
    }
    SpilledPartition partition = spilled;
    boolean needsInput =
        partition == null
            ? emitter.emitChunk(new WindowChunk(rows, node), 0, rows.rowCount(), downstream)
            : emitBlocks(partition);
    spilled = null;
    if (buffer.getRetainedBytes() > MAX_REUSED_BYTES) {
      buffer = BatchBuilder.createKeepingDictionaries(types);
    } else {
      buffer.reset();
    }
    return needsInput;
  }

  private boolean emitBlocks(SpilledPartition partition) {
    partition.flush();
    if (largePartitions != null && isParallel) {
      largePartitions.accept(partition);
      return true;
    }
    MemoryBudget.Lease stateLease = budget.createLease();
    int next =
        new SlidingEvaluator(node, partition, stateLease)
            .evaluate(0, partition.getBlockCount(), Integer.MAX_VALUE, emitter, downstream);
    stateLease.release();
    partition.close();
    return next != SlidingEvaluator.STOPPED;
  }
}
