package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulator;
import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.aggregate.CallInput;
import io.wharf.exec.aggregate.GroupIds;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.SpillFile;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.ColumnBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The sorted rows of one partition, in encoded blocks of {@link Batch#MAX_ROWS} but the last. They
 * go to disk once memory is refused. After the last flush, threads may read it concurrently.
 */
final class SpilledPartition {
  /** Blocks take at most one in this many bytes of the task, because wide frames need the rest. */
  private static final int MAX_RESIDENT_RATIO = 6;

  private final TaskRuntime runtime;
  private final List<Variable> columns;
  private final SpillFile file;
  private final BatchCodec codec = new BatchCodec();
  private final BatchBuilder pendingRows;
  private final List<Supplier<byte[]>> blocks = new ArrayList<>();
  private final MemoryBudget.Lease lease;
  private final long maxResidentBytes;
  private long residentBytes;
  private long rowCount;

  SpilledPartition(TaskRuntime runtime, List<Variable> columns, MemoryBudget.Lease lease) {
    this.runtime = runtime;
    this.lease = lease;
    maxResidentBytes = runtime.getContext().getMemoryPool().getLimitBytes() / MAX_RESIDENT_RATIO;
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
      byte[] encoded = codec.encode(pendingRows.getView());
      if (residentBytes + encoded.length <= maxResidentBytes
          && lease.tryResize(residentBytes + encoded.length)) {
        residentBytes += encoded.length;
        blocks.add(() -> encoded);
      } else {
        SpillFile.Block block = file.appendBytes(ByteBuffer.wrap(encoded));
        blocks.add(() -> file.readBytes(block));
      }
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
    return BatchCodec.decode(blocks.get(index).get());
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
    lease.release();
  }
}
