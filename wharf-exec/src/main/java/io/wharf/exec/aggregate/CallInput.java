package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.stream.Stream;

/**
 * Feeds an accumulator the columns of one call, without the rows that FILTER rejects or that have a
 * NULL argument. Not thread-safe.
 */
public final class CallInput {
  private static final int NO_FILTER = -1;

  private final int[] inputColumns;
  private final int firstStrictInput;
  private final int strictInputCount;
  private final int filterColumn;
  private final Gatherer[] gatherers;
  private final Gatherer stateGatherer = new Gatherer();
  private final GroupIds selectedGroups = new GroupIds();
  private int[] selectedRows = {};
  private int[] selectedIds = {};

  /** Resolves the call against the {@code columns} of input batches. */
  public CallInput(AggregateCall call, List<Variable> columns) {
    inputColumns = Batches.findIndexes(Accumulators.getInputs(call), columns);
    firstStrictInput =
        call.function() == AggregateFunction.MIN_BY || call.function() == AggregateFunction.MAX_BY
            ? 1
            : 0;
    // A NULL delimiter is an empty one.
    strictInputCount =
        switch (call.function()) {
          case FIRST_ELEMENT -> 0;
          case STRING_AGG -> 1;
          default -> call.arguments().size();
        };
    filterColumn = call.filter() == null ? NO_FILTER : columns.indexOf(call.filter());
    gatherers = Gatherer.createArray(inputColumns.length);
  }

  /** Returns the columns that the call reads. */
  public static List<Variable> listColumns(AggregateCall call) {
    return Stream.concat(Accumulators.getInputs(call).stream(), Stream.ofNullable(call.filter()))
        .toList();
  }

  public void addInput(Accumulator accumulator, GroupIds groups, Batch batch) {
    Batch inputs = batch.selectColumns(inputColumns);
    int rowCount = batch.rowCount();
    int count = rowCount;
    if (filterColumn != NO_FILTER) {
      ColumnVector filter = batch.getColumn(filterColumn);
      count = removeNulls(filter, selectTrueRows((LongColumn) filter, rowCount), rowCount);
    }
    for (int i = firstStrictInput; i < strictInputCount; i++) {
      count = removeNulls(inputs.getColumn(i), count, rowCount);
    }
    accumulator.reserveGroups(groups.getGroupCount());
    if (count > 0) {
      accumulator.addInput(
          selectGroups(groups, count),
          Batches.selectAscending(gatherers, inputs, selectedRows, count));
    }
  }

  public void addStates(Accumulator accumulator, GroupIds groups, ColumnVector states) {
    int rowCount = groups.getRowCount();
    int count = removeNulls(states, rowCount, rowCount);
    accumulator.reserveGroups(groups.getGroupCount());
    if (count > 0) {
      accumulator.addStates(
          selectGroups(groups, count),
          count == rowCount ? states : stateGatherer.gather(states, selectedRows, 0, count));
    }
  }

  private int selectTrueRows(LongColumn filter, int rowCount) {
    selectedRows = Buffers.reserve(selectedRows, rowCount);
    long[] values = filter.values();
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      selectedRows[count] = row;
      count += (int) (values[row] & 1);
    }
    return count;
  }

  /** Narrows the selection, which is implicit while {@code count} equals {@code rowCount}. */
  private int removeNulls(ColumnVector column, int count, int rowCount) {
    boolean[] nulls = column.nulls();
    if (nulls == null) {
      return count;
    }
    selectedRows = Buffers.reserve(selectedRows, rowCount);
    int[] rows = selectedRows;
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int row = count == rowCount ? i : rows[i];
      rows[keptCount] = row;
      keptCount += nulls[row] ? 0 : 1;
    }
    return keptCount;
  }

  private GroupIds selectGroups(GroupIds groups, int count) {
    if (count == groups.getRowCount()) {
      return groups;
    }
    selectedIds = Buffers.reserve(selectedIds, count);
    if (groups.isConstant()) {
      return selectedGroups.setConstant(
          selectedIds, groups.getConstantGroup(), count, groups.getGroupCount());
    }
    int[] ids = groups.getIds();
    for (int i = 0; i < count; i++) {
      selectedIds[i] = ids[selectedRows[i]];
    }
    return selectedGroups.set(selectedIds, count, groups.getGroupCount());
  }
}
