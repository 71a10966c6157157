package io.wharf.exec.aggregate;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;

/** {@code count} and {@code regr_count}. */
final class CountAccumulator implements InvertibleAccumulator {
  private long[] counts = {};

  @Override
  public void reserveGroups(int groupCount) {
    counts = States.grow(counts, groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    long[] totals = counts;
    int rowCount = groups.getRowCount();
    if (groups.isConstant()) {
      totals[groups.getConstantGroup()] += rowCount;
    } else if (groups.hasFewSlots()) {
      long[] batchCounts = groups.countRows();
      for (int slot = 0; slot < groups.getSlotCount(); slot++) {
        if (batchCounts[slot] > 0) {
          totals[groups.getGroup(slot)] += batchCounts[slot];
        }
      }
    } else {
      int[] ids = groups.getIds();
      for (int row = 0; row < rowCount; row++) {
        totals[ids[row]]++;
      }
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    long[] values = ((LongColumn) states).values();
    for (int row = 0; row < groups.getRowCount(); row++) {
      counts[ids[row]] += values[row];
    }
  }

  @Override
  public void negateStates() {
    Arrays.setAll(counts, group -> -counts[group]);
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    output.appendLong(counts[group]);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    output.appendLong(counts[group]);
  }

  @Override
  public void appendStates(int[] groups, int start, int end, ColumnBuilder output) {
    appendResults(groups, start, end, output);
  }

  @Override
  public void appendResults(int[] groups, int start, int end, ColumnBuilder output) {
    output.appendSelected(
        new LongColumn(counts, null, Long.MIN_VALUE, Long.MAX_VALUE), groups, start, end - start);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(counts, 0);
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return 8L * counts.length;
  }
}
