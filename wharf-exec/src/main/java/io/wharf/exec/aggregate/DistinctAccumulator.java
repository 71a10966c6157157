package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.List;

/** Passes each distinct row of a group to another accumulator once. */
final class DistinctAccumulator extends RowListAccumulator {
  private final GroupTable distinctRows;
  private final Accumulator delegate;
  private final Gatherer[] gatherers;
  private final GroupIds newGroups = new GroupIds();
  private int[] newRows = {};
  private int[] newIds = {};

  DistinctAccumulator(List<Type> inputTypes, Accumulator delegate) {
    super(inputTypes.size());
    this.delegate = delegate;
    distinctRows = new GroupTable(appendGroupType(inputTypes));
    gatherers = Gatherer.createArray(inputTypes.size());
  }

  @Override
  Batch getRows() {
    return distinctRows.getKeys();
  }

  @Override
  public void reserveGroups(int groupCount) {
    super.reserveGroups(groupCount);
    delegate.reserveGroups(groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int firstNewRow = distinctRows.getGroupCount();
    GroupIds _ = distinctRows.assignGroups(appendGroupColumn(arguments, groups));
    Batch rows = getRows();
    int newCount = rows.rowCount() - firstNewRow;
    if (newCount == 0) {
      return;
    }
    newRows = Buffers.reserve(newRows, newCount);
    newIds = Buffers.reserve(newIds, newCount);
    long[] rowGroups = ((LongColumn) rows.getColumn(gatherers.length)).values();
    for (int i = 0; i < newCount; i++) {
      newRows[i] = firstNewRow + i;
      newIds[i] = (int) rowGroups[firstNewRow + i];
    }
    delegate.addInput(
        newGroups.set(newIds, newCount, groups.getGroupCount()),
        Gatherer.gatherBatch(gatherers, rows, newRows, 0, newCount));
  }

  @Override
  public void prepareOutput() {
    super.prepareOutput();
    delegate.prepareOutput();
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    delegate.appendResult(group, output);
  }

  @Override
  public long getRetainedBytes() {
    return distinctRows.getRetainedBytes()
        + getSortBytes(distinctRows.getGroupCount())
        + delegate.getRetainedBytes();
  }
}
