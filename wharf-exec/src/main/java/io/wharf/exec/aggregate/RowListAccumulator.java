package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.sort.RowSorter;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * An accumulator that keeps its input rows. A group's state is its rows as an encoded batch, and
 * merging a state adds those rows as input.
 */
abstract class RowListAccumulator implements Accumulator {

  private final int[] inputColumns;
  private final GroupIds stateGroups = new GroupIds();
  private int groupCount;
  private int[] order = {};
  private int[] offsets = {0};

  RowListAccumulator(int inputCount) {
    inputColumns = Buffers.createRange(0, inputCount);
  }

  /** Returns all kept rows: the input columns, then the group. */
  abstract Batch getRows();

  static List<Type> appendGroupType(List<Type> inputTypes) {
    return Stream.concat(inputTypes.stream(), Stream.of(Type.BIGINT)).toList();
  }

  static Batch appendGroupColumn(Batch inputs, GroupIds groups) {
    int[] ids = groups.getIds();
    long[] values = new long[inputs.rowCount()];
    Arrays.setAll(values, row -> ids[row]);
    return Batches.appendColumns(
        inputs, new LongColumn(values, null, 0, groups.getGroupCount() - 1));
  }

  @Override
  public void reserveGroups(int newGroupCount) {
    groupCount = Math.max(groupCount, newGroupCount);
  }

  @Override
  public final void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      Batch rows = BatchCodec.decode(States.copyBytes((BytesColumn) states, row));
      for (int start = 0; start < rows.rowCount(); start += Batch.MAX_ROWS) {
        int count = Math.min(Batch.MAX_ROWS, rows.rowCount() - start);
        addInput(
            stateGroups.setConstant(new int[count], ids[row], count, groupCount),
            Batches.slice(rows, start, start + count));
      }
    }
  }

  @Override
  public void prepareOutput() {
    Batch rows = getRows();
    if (order.length == rows.rowCount() && offsets.length == groupCount + 1) {
      return;
    }

    offsets = new int[groupCount + 1];
    long[] groups = ((LongColumn) rows.getColumn(inputColumns.length)).values();
    for (int row = 0; row < rows.rowCount(); row++) {
      offsets[(int) groups[row] + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      offsets[group + 1] += offsets[group];
    }
    order = new int[rows.rowCount()];
    int[] positions = offsets.clone();
    for (int row = 0; row < order.length; row++) {
      order[positions[(int) groups[row]]++] = row;
    }
  }

  @Override
  public final void appendState(int group, ColumnBuilder output) {
    Batch rows = getGroupRows(group);
    if (rows.rowCount() == 0) {
      output.appendNull();
    } else {
      byte[] state = new BatchCodec().encode(rows);
      output.appendBytes(state, 0, state.length);
    }
  }

  /** Returns the input columns of the group's rows, in the order of their addition. */
  final Batch getGroupRows(int group) {
    return Batches.gather(
        getInputColumns(getRows()), order, offsets[group], offsets[group + 1] - offsets[group]);
  }

  /** Returns the indexes of the group's rows in {@link #getRows}, in ascending order. */
  final int[] listGroupRows(int group) {
    return Arrays.copyOfRange(order, offsets[group], offsets[group + 1]);
  }

  final Batch getInputColumns(Batch rows) {
    return rows.selectColumns(inputColumns);
  }

  final long getSortBytes(int rowCount) {
    return (long) RowSorter.SCRATCH_BYTES_PER_ROW * rowCount + 4L * groupCount;
  }
}
