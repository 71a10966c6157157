package io.wharf.exec.window;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Evaluates a window's calls on one chunk after another, and holds their memory. Not thread-safe.
 */
final class ChunkEmitter {
  /** Covers the rows of the current chunk. */
  final MemoryBudget.Lease rowLease;

  private final TaskRuntime runtime;
  private final PlanNode.Window node;
  private final List<MemoryBudget.Lease> resultLeases;
  private final Gatherer[] gatherers;

  ChunkEmitter(TaskRuntime runtime, PlanNode.Window node, MemoryBudget budget) {
    this.runtime = runtime;
    this.node = node;
    rowLease = budget.createLease();
    resultLeases = Stream.generate(budget::createLease).limit(node.calls().size()).toList();
    gatherers = Gatherer.createArray(node.outputs().size());
  }

  /**
   * Passes on rows [start, end) with their results. Returns false if {@code sink} needs no more.
   */
  boolean emitChunk(WindowChunk chunk, int start, int end, BatchSink sink) {
    ColumnVector[] results = new ColumnVector[node.calls().size()];
    Arrays.setAll(results, i -> evaluateCall(chunk, node.calls().get(i), resultLeases.get(i)));
    Batch output = Batches.appendColumns(chunk.rows, results);
    for (int first = start; first < end; first += Batch.MAX_ROWS) {
      runtime.checkpoint();
      int[] range = Buffers.createRange(first, Math.min(end, first + Batch.MAX_ROWS));
      Batch page =
          first == 0
              ? new Batch(range.length, output.columns())
              : Gatherer.gatherBatch(gatherers, output, range, 0, range.length);
      if (!BatchSplitter.emitSlices(page, sink)) {
        return false;
      }
    }
    return true;
  }

  void releaseMemory() {
    rowLease.release();
    resultLeases.forEach(MemoryBudget.Lease::release);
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
