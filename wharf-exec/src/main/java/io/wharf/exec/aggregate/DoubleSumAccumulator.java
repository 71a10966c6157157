package io.wharf.exec.aggregate;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import java.util.Arrays;

/** {@code sum} and {@code avg} of floating-point values, added in double precision. */
final class DoubleSumAccumulator implements Accumulator {
  private final boolean average;
  private final Type resultType;
  private double[] sums = {};
  private long[] counts = {};

  DoubleSumAccumulator(boolean average, Type resultType) {
    this.average = average;
    this.resultType = resultType;
  }

  @Override
  public void reserveGroups(int groupCount) {
    sums = States.grow(sums, groupCount);
    counts = States.grow(counts, groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    addValues(groups, (DoubleColumn) arguments.getColumn(0));
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    if (!(states instanceof BytesColumn bytes)) {
      addValues(groups, (DoubleColumn) states);
      return;
    }
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      add(ids[row], States.readDouble(bytes, row, 0), States.readWord(bytes, row, 1));
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (counts[group] == 0) {
      output.appendNull();
    } else if (average) {
      States.appendWords(output, Double.doubleToRawLongBits(sums[group]), counts[group]);
    } else {
      output.appendDouble(sums[group]);
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (counts[group] == 0) {
      output.appendNull();
      return;
    }
    double result = average ? sums[group] / (double) counts[group] : sums[group];
    double rounded = resultType.kind() == TypeKind.REAL ? (float) result : result;
    if (Double.isInfinite(rounded) && Double.isFinite(result)) {
      throw States.createOverflowError(resultType);
    }
    output.appendDouble(rounded);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(sums, 0);
    Arrays.fill(counts, 0);
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return 16L * sums.length;
  }

  private void addValues(GroupIds groups, DoubleColumn column) {
    int[] ids = groups.getIds();
    double[] values = column.values();
    for (int row = 0; row < groups.getRowCount(); row++) {
      add(ids[row], values[row], 1);
    }
  }

  private void add(int group, double value, long count) {
    // A sum starts from its first value, which may be -0. A mean starts from 0.
    double sum = counts[group] == 0 && !average ? value : sums[group] + value;
    if (Double.isInfinite(sum) && Double.isFinite(value) && Double.isFinite(sums[group])) {
      throw States.createOverflowError(resultType);
    }
    sums[group] = sum;
    counts[group] += count;
  }
}
