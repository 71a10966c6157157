package io.wharf.exec.window;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers sorted rows, and evaluates them up to the last partition boundary of each batch. A
 * partition that exceeds the operator's memory is spilled.
 */
final class PartitionSink implements BatchSink {
  /** A smaller partition would need as much memory in {@link SlidingEvaluator}. */
  private static final int MIN_SPILLED_ROW_COUNT = 4 * Batch.MAX_ROWS;

  private final TaskRuntime runtime;
  private final PlanNode.Window node;
  private final MemoryBudget.Lease lease;
  private final List<MemoryBudget.Lease> resultLeases;
  private final BatchSink downstream;
  private final List<Type> types;
  private final RowComparator partitionComparator;
  private final Gatherer[] gatherers;

  /** The rows of the current partition, or only its first if it is spilled. */
  private BatchBuilder buffer;

  private @Nullable SpilledPartition spilled;

  PartitionSink(
      TaskRuntime runtime, PlanNode.Window node, MemoryBudget.Lease lease, BatchSink downstream) {
    this.runtime = runtime;
    this.node = node;
    this.lease = lease;
    resultLeases =
        Stream.generate(runtime.createMemoryBudget("window")::createLease)
            .limit(node.calls().size())
            .toList();
    this.downstream = downstream;
    types = Expressions.getTypes(node.input().outputs());
    partitionComparator = new RowComparator(WindowChunk.resolvePartitioning(node));
    gatherers = Gatherer.createArray(node.outputs().size());
    buffer = new BatchBuilder(types);
  }

  @Override
  public boolean accept(Batch batch) {
    int start = 0;
    if (spilled != null) {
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
    int boundary = lastRow;
    while (boundary > start
        && partitionComparator.compare(batch, boundary - 1, batch, lastRow) == 0) {
      boundary--;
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
    } else if (!lease.tryResize(bytes)) {
      spillBuffer();
    }
    return true;
  }

  @Override
  public void finish() {
    emitRows();
    lease.release();
    resultLeases.forEach(MemoryBudget.Lease::release);
    downstream.finish();
  }

  private boolean continuesPartition(Batch batch, int row) {
    return buffer.getRowCount() > 0
        && partitionComparator.compare(buffer.getView(), 0, batch, row) == 0;
  }

  private void spillBuffer() {
    Batch rows = buffer.getView();
    spilled = new SpilledPartition(runtime, node.input().outputs());
    spilled.appendRange(rows, 0, rows.rowCount());
    buffer = new BatchBuilder(types);
    buffer.appendRange(rows, 0, 1);
    lease.release();
  }

  private boolean emitRows() {
    Batch rows = buffer.getView();
    if (rows.rowCount() == 0) {
      return true;
    }
    buffer = new BatchBuilder(types);
    SpilledPartition partition = spilled;
    if (partition == null) {
      return emitChunk(new WindowChunk(rows, node), 0, rows.rowCount());
    }
    spilled = null;
    partition.flush();
    boolean needsMore = new SlidingEvaluator(node, partition, lease).evaluate(this::emitChunk);
    partition.close();
    return needsMore;
  }

  private boolean emitChunk(WindowChunk chunk, int start, int end) {
    ColumnVector[] results = new ColumnVector[node.calls().size()];
    Arrays.setAll(results, i -> evaluateCall(chunk, node.calls().get(i), resultLeases.get(i)));
    Batch output = Batches.appendColumns(chunk.rows, results);
    for (int first = start; first < end; first += Batch.MAX_ROWS) {
      runtime.checkpoint();
      int[] range = Buffers.createRange(first, Math.min(end, first + Batch.MAX_ROWS));
      if (!BatchSplitter.emitSlices(
          Batches.selectAscending(gatherers, output, range, range.length), downstream)) {
        return false;
      }
    }
    return true;
  }

  private ColumnVector evaluateCall(
      WindowChunk chunk, WindowCall call, MemoryBudget.Lease resultLease) {
    return switch (call) {
      case WindowCall.Builtin builtin -> BuiltinEvaluator.evaluate(chunk, builtin);
      case WindowCall.Aggregated aggregated ->
          new FrameAggregator(runtime, chunk, aggregated, resultLease).evaluate();
    };
  }
}
