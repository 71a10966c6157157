package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulator;
import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.aggregate.CallInput;
import io.wharf.exec.aggregate.GroupIds;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.SpillFile;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.ColumnBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * The sorted rows of one partition on disk, in blocks of {@link Batch#MAX_ROWS} but the last. After
 * the last flush, threads may read it concurrently.
 */
final class SpilledPartition {
  private final TaskRuntime runtime;
  private final List<Variable> columns;
  private final SpillFile file;
  private final BatchCodec codec = new BatchCodec();
  private final BatchBuilder pendingRows;
  private final List<SpillFile.Block> blocks = new ArrayList<>();
  private long rowCount;

  SpilledPartition(TaskRuntime runtime, List<Variable> columns) {
    this.runtime = runtime;
    this.columns = columns;
    file = runtime.createSpillFile();
    pendingRows = new BatchBuilder(Expressions.getTypes(columns));
  }

  /** Appends rows [start, end) of {@code batch}. */
  void appendRange(Batch batch, int start, int end) {
    for (int next = start; next < end; ) {
      int count = Math.min(end - next, Batch.MAX_ROWS - pendingRows.getRowCount());
      pendingRows.appendRange(batch, next, count);
      next += count;
      if (pendingRows.getRowCount() == Batch.MAX_ROWS) {
        flush();
      }
    }
  }

  /** Writes the pending rows. After the last append, it makes all rows readable. */
  void flush() {
    if (pendingRows.getRowCount() > 0) {
      blocks.add(file.write(codec, pendingRows.getView()));
      rowCount += pendingRows.getRowCount();
      pendingRows.reset();
    }
  }

  long getRowCount() {
    return rowCount;
  }

  int getBlockCount() {
    return blocks.size();
  }

  Batch readBlock(int index) {
    runtime.checkpoint();
    return file.read(blocks.get(index));
  }

  /**
   * Returns a column whose row i is the state of {@code call} over the first i blocks, or the last
   * i if {@code fromEnd}.
   */
  ColumnBuilder accumulateStates(AggregateCall call, boolean fromEnd) {
    Accumulator accumulator = Accumulators.create(call);
    accumulator.reserveGroups(1);
    CallInput input = new CallInput(call, columns);
    GroupIds groups = new GroupIds();
    int[] groupBuffer = new int[Batch.MAX_ROWS];
    ColumnBuilder states = new ColumnBuilder(Accumulators.getStateType(call));
    for (int count = 0; count < blocks.size(); count++) {
      accumulator.prepareOutput();
      accumulator.appendState(0, states);
      Batch block = readBlock(fromEnd ? blocks.size() - 1 - count : count);
      input.addInput(accumulator, groups.setConstant(groupBuffer, 0, block.rowCount(), 1), block);
    }
    return states;
  }

  void close() {
    file.close();
  }
}
