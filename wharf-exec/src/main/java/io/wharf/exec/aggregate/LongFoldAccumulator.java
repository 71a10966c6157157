package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;

/** Folds 64-bit values with a minimum, a maximum or a bitwise operation. Values are states. */
final class LongFoldAccumulator implements Accumulator {
  private enum Operation {
    MINIMUM(Long.MAX_VALUE),
    MAXIMUM(Long.MIN_VALUE),
    AND(-1),
    OR(0),
    XOR(0);

    private final long identity;

    Operation(long identity) {
      this.identity = identity;
    }
  }

  private final Operation operation;
  private long[] results = {};
  private boolean[] present = {};

  LongFoldAccumulator(AggregateFunction function) {
    operation =
        switch (function) {
          case MIN, ANY_VALUE, BOOL_AND -> Operation.MINIMUM;
          case MAX, BOOL_OR -> Operation.MAXIMUM;
          case BIT_AND -> Operation.AND;
          case BIT_OR -> Operation.OR;
          case BIT_XOR -> Operation.XOR;
          default -> throw new IllegalArgumentException(function + " is not a fold");
        };
  }

  @Override
  public void reserveGroups(int groupCount) {
    int previousLength = results.length;
    if (groupCount > previousLength) {
      results = States.grow(results, groupCount);
      present = Arrays.copyOf(present, results.length);
      Arrays.fill(results, previousLength, results.length, operation.identity);
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    addStates(groups, arguments.getColumn(0));
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    LongColumn column = (LongColumn) states;
    switch (operation) {
      case MINIMUM, MAXIMUM -> {
        if (groups.isConstant()) {
          LongColumn bounded = Batches.computeBounds(column, groups.getRowCount());
          addExtremes(
              new int[] {groups.getConstantGroup()},
              new long[] {operation == Operation.MINIMUM ? bounded.minimum() : bounded.maximum()},
              1);
        } else {
          addExtremes(groups.getIds(), column.values(), groups.getRowCount());
        }
      }
      case AND, OR, XOR -> addBits(groups.getIds(), column.values(), groups.getRowCount());
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    appendResult(group, output);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (present[group] || results[group] != operation.identity) {
      output.appendLong(results[group]);
    } else {
      output.appendNull();
    }
  }

  @Override
  public void appendStates(int[] groups, int start, int end, ColumnBuilder output) {
    appendResults(groups, start, end, output);
  }

  @Override
  public void appendResults(int[] groups, int start, int end, ColumnBuilder output) {
    long[] values = new long[end - start];
    boolean[] nulls = new boolean[values.length];
    boolean hasNulls = false;
    for (int i = 0; i < values.length; i++) {
      values[i] = results[groups[start + i]];
      nulls[i] = values[i] == operation.identity && !present[groups[start + i]];
      hasNulls |= nulls[i];
    }
    output.appendRange(
        new LongColumn(values, hasNulls ? nulls : null, Long.MIN_VALUE, Long.MAX_VALUE),
        0,
        values.length);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(results, operation.identity);
    Arrays.fill(present, false);
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return 9L * results.length;
  }

  /** Stores only when a row reaches its group's extreme, which soon is rare and predictable. */
  private void addExtremes(int[] ids, long[] values, int rowCount) {
    long[] extremes = results;
    long inversion = operation == Operation.MINIMUM ? -1 : 0;
    for (int row = 0; row < rowCount; row++) {
      int group = ids[row];
      long value = values[row] ^ inversion;
      if (value > (extremes[group] ^ inversion)) {
        extremes[group] = values[row];
      } else if (value == Long.MIN_VALUE) {
        present[group] = true;
      }
    }
  }

  private void addBits(int[] ids, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int group = ids[row];
      present[group] = true;
      if (operation == Operation.AND) {
        results[group] &= values[row];
      } else if (operation == Operation.OR) {
        results[group] |= values[row];
      } else {
        results[group] ^= values[row];
      }
    }
  }
}
