package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulator;
import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.aggregate.CallInput;
import io.wharf.exec.aggregate.GroupIds;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Gatherer;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates an aggregate over each row's frame, with the accumulators of GROUP BY.
 *
 * <p>Frames that only grow share one running group for each partition. Other frames are each a
 * group that merges O(log n) nodes of a segment tree, whose levels are columns of states.
 */
final class FrameAggregator {
  private static final int FANOUT = 8;

  private final TaskRuntime runtime;
  private final WindowChunk chunk;
  private final AggregateCall call;
  private final WindowChunk.Frames frames;
  private final List<Variable> inputColumns;
  private final CallInput input;
  private final ColumnBuilder output;

  /** Covers the results and states, which can be far larger than the rows. */
  private final MemoryBudget.Lease lease;

  /** The states of the rows outside the chunk, which belong to every frame. */
  private final Level outerStates;

  FrameAggregator(
      TaskRuntime runtime,
      WindowChunk chunk,
      WindowCall.Aggregated aggregated,
      MemoryBudget.Lease lease) {
    this.lease = lease;
    this.runtime = runtime;
    this.chunk = chunk;
    call = aggregated.call();
    frames = chunk.getFrames(aggregated.frame());
    inputColumns = CallInput.listColumns(call);
    input = new CallInput(call, inputColumns);
    output = new ColumnBuilder(call.output().type());
    WindowChunk.Exterior exterior = chunk.getExterior();
    outerStates =
        new Level(
            exterior == null || !mergesStates(call)
                ? new Batch(0)
                : exterior.outerStates().apply(call),
            false);
  }

  /** Returns whether the states of {@code call} are cheaper to merge than its input. */
  static boolean mergesStates(AggregateCall call) {
    return !call.distinct() && call.function().isDecomposable(call.argumentTypes(), false);
  }

  ColumnVector evaluate() {
    if (PrefixSums.tryEvaluate(chunk, call, frames, outerStates.entries, output)) {
      return output.getView();
    }
    DoubleColumn floatSums =
        outerStates.entries.rowCount() == 0
            ? SlidingFloatSums.tryEvaluate(chunk, call, frames)
            : null;
    if (floatSums != null) {
      return floatSums;
    }
    Level rows =
        new Level(chunk.rows.selectColumns(Batches.findIndexes(inputColumns, chunk.columns)), true);
    if (frames.getRangeCount() == 1 && haveGrowingFrames()) {
      evaluateRunning(rows);
    } else {
      evaluateByTree(rows);
    }
    return output.getView();
  }

  private boolean haveGrowingFrames() {
    for (int row = 1; row < chunk.rows.rowCount(); row++) {
      if (row != chunk.partitions.getStart(row)
          && (frames.starts()[row] != frames.starts()[row - 1]
              || frames.ends()[row] < frames.ends()[row - 1])) {
        return false;
      }
    }
    return true;
  }

  private void evaluateRunning(Level rows) {
    int rowCount = chunk.rows.rowCount();
    Accumulator accumulator = Accumulators.create(call);
    accumulator.reserveGroups(chunk.partitions.runOfRow()[rowCount - 1] + 1);
    for (int row = 0; row < rowCount; row++) {
      if (row % Batch.MAX_ROWS == 0) {
        runtime.checkpoint();
      }
      int group = chunk.partitions.runOfRow()[row];
      boolean isFirst = row == chunk.partitions.getStart(row);
      int start = isFirst ? frames.starts()[row] : frames.ends()[row - 1];
      if (!isFirst && start == frames.ends()[row]) {
        output.repeatLastRow();
      } else {
        if (isFirst) {
          addOuterStates(accumulator, group);
          outerStates.flush(accumulator);
        }
        rows.addRange(accumulator, group, start, frames.ends()[row]);
        rows.flush(accumulator);
        accumulator.prepareOutput();
        accumulator.appendResult(group, output);
      }
    }
  }

  private void evaluateByTree(Level rows) {
    List<Level> levels = buildLevels(rows);
    for (int firstRow = 0; firstRow < chunk.rows.rowCount(); firstRow += Batch.MAX_ROWS) {
      int frameCount = Math.min(Batch.MAX_ROWS, chunk.rows.rowCount() - firstRow);
      Accumulator accumulator = Accumulators.create(call);
      accumulator.reserveGroups(frameCount);
      for (int group = 0; group < frameCount; group++) {
        addOuterStates(accumulator, group);
        for (int range = 0; range < frames.getRangeCount(); range++) {
          addFrameRange(levels, accumulator, group, firstRow + group, range);
        }
      }
      outerStates.flush(accumulator);
      levels.forEach(level -> level.flush(accumulator));
      accumulator.prepareOutput();
      for (int group = 0; group < frameCount; group++) {
        accumulator.appendResult(group, output);
      }
    }
  }

  private void addOuterStates(Accumulator accumulator, int group) {
    outerStates.addRange(accumulator, group, 0, outerStates.entries.rowCount());
  }

  private void addFrameRange(
      List<Level> levels, Accumulator accumulator, int group, int row, int range) {
    int start = frames.getStart(row, range);
    int end = frames.getEnd(row, range);
    for (int height = 0; start < end; height++) {
      Level level = levels.get(height);
      int parentStart = Math.ceilDiv(start, FANOUT);
      int parentEnd = end / FANOUT;
      if (parentStart >= parentEnd || height == levels.size() - 1) {
        level.addRange(accumulator, group, start, end);
        return;
      }
      level.addRange(accumulator, group, start, parentStart * FANOUT);
      level.addRange(accumulator, group, parentEnd * FANOUT, end);
      start = parentStart;
      end = parentEnd;
    }
  }

  /** Returns only the rows for a function whose states are no cheaper to merge than its input. */
  private List<Level> buildLevels(Level rows) {
    List<Level> levels = new ArrayList<>(List.of(rows));
    if (!mergesStates(call)) {
      return levels;
    }
    int longestFrame = 0;
    for (int row = 0; row < chunk.rows.rowCount(); row++) {
      longestFrame = Math.max(longestFrame, frames.ends()[row] - frames.starts()[row]);
    }
    for (long nodeSize = FANOUT; 2 * nodeSize <= longestFrame; nodeSize *= FANOUT) {
      Level children = levels.getLast();
      int nodeCount = children.entries.rowCount() / FANOUT;
      Accumulator accumulator = Accumulators.create(call);
      accumulator.reserveGroups(nodeCount);
      for (int node = 0; node < nodeCount; node++) {
        children.addRange(accumulator, node, node * FANOUT, (node + 1) * FANOUT);
      }
      children.flush(accumulator);
      accumulator.prepareOutput();
      ColumnBuilder states = new ColumnBuilder(Accumulators.getStateType(call));
      for (int node = 0; node < nodeCount; node++) {
        accumulator.appendState(node, states);
      }
      levels.add(new Level(new Batch(nodeCount, states.getView()), false));
    }
    return levels;
  }

  /** The input rows, or one level of states, with the additions that are not yet applied. */
  private final class Level {
    private final Batch entries;
    private final boolean isInput;
    private final Gatherer[] gatherers;
    private final GroupIds groups = new GroupIds();
    private final int[] pendingEntries;
    private final int[] pendingGroups;
    private int pendingCount;

    Level(Batch entries, boolean isInput) {
      this.entries = entries;
      this.isInput = isInput;
      gatherers = Gatherer.createArray(entries.columns().length);
      pendingEntries =
          new int[Math.min(Batch.MAX_ROWS, Gatherer.roundCapacity(entries.rowCount()))];
      pendingGroups = new int[pendingEntries.length];
    }

    /** Adds entries [start, end) to {@code group}. Between flushes, groups do not decrease. */
    void addRange(Accumulator accumulator, int group, int start, int end) {
      for (int entry = start; entry < end; entry++) {
        pendingEntries[pendingCount] = entry;
        pendingGroups[pendingCount++] = group;
        if (pendingCount == pendingEntries.length) {
          runtime.checkpoint();
          flush(accumulator);
        }
      }
    }

    void flush(Accumulator accumulator) {
      if (pendingCount == 0) {
        return;
      }
      Batch batch = Gatherer.gatherBatch(gatherers, entries, pendingEntries, 0, pendingCount);
      groups.set(pendingGroups, pendingCount, pendingGroups[pendingCount - 1] + 1);
      if (isInput) {
        input.addInput(accumulator, groups, batch);
      } else {
        input.addStates(accumulator, groups, batch.getColumn(0));
      }
      pendingCount = 0;
      lease.resize(accumulator.getRetainedBytes() + 2L * output.getStringBytes());
    }
  }
}
