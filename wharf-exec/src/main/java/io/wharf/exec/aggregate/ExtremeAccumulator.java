package io.wharf.exec.aggregate;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.Ordering;
import java.util.Arrays;

/**
 * {@code min}, {@code max} and {@code any_value} of any type. Each improvement is appended to one
 * column, which is compacted when most of it is obsolete.
 */
final class ExtremeAccumulator implements Accumulator {
  private static final int MIN_COMPACTION_BYTES = 64 << 10;

  private final Type type;

  /** The sign of the comparison that an improvement has, or 0 to keep the first value. */
  private final int direction;

  private ColumnBuilder candidates;

  /** Each group's row in {@code candidates} plus one, or 0 if it has none. */
  private int[] bestRows = {};

  private int presentCount;

  ExtremeAccumulator(AggregateFunction function, Type type) {
    this.type = type;
    direction = function == AggregateFunction.MIN ? -1 : function == AggregateFunction.MAX ? 1 : 0;
    candidates = new ColumnBuilder(type);
  }

  @Override
  public void reserveGroups(int groupCount) {
    if (groupCount > bestRows.length) {
      bestRows = Arrays.copyOf(bestRows, States.computeCapacity(bestRows.length, groupCount));
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    addStates(groups, arguments.getColumn(0));
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    int start = 0;
    int end = groups.getRowCount();
    if (groups.isConstant() && end > 0) {
      start = findBestRow(states, end);
      end = start + 1;
    }
    ColumnVector best = candidates.getView();
    for (int row = start; row < end; row++) {
      int bestRow = bestRows[ids[row]] - 1;
      if (bestRow < 0 || isImprovement(states, row, best, bestRow)) {
        presentCount += bestRow < 0 ? 1 : 0;
        candidates.appendRow(states, row);
        bestRows[ids[row]] = candidates.getRowCount();
        best = candidates.getView();
      }
    }
    if (candidates.getRowCount() > 2L * presentCount + bestRows.length / 4
        && candidates.getRetainedBytes() >= MIN_COMPACTION_BYTES) {
      compact();
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    appendResult(group, output);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (bestRows[group] == 0) {
      output.appendNull();
    } else {
      output.appendRow(candidates.getView(), bestRows[group] - 1);
    }
  }

  @Override
  public long getRetainedBytes() {
    return 4L * bestRows.length + candidates.getRetainedBytes();
  }

  private int findBestRow(ColumnVector values, int rowCount) {
    int bestRow = 0;
    if (values instanceof Int128Column(long[] highs, long[] lows, var _)) {
      TypeKind kind = type.kind();
      long bestHigh = highs[0];
      long bestLow = lows[0];
      for (int row = 1; row < rowCount; row++) {
        // Most rows differ from the best one only in their low word, and are no improvement.
        boolean isExcluded =
            kind != TypeKind.INTERVAL
                && highs[row] == bestHigh
                && Long.compareUnsigned(lows[row], bestLow) * direction <= 0;
        if (!isExcluded
            && Ordering.compareInt128(kind, highs[row], lows[row], bestHigh, bestLow) * direction
                > 0) {
          bestRow = row;
          bestHigh = highs[row];
          bestLow = lows[row];
        }
      }
    } else {
      for (int row = 1; row < rowCount; row++) {
        bestRow = isImprovement(values, row, values, bestRow) ? row : bestRow;
      }
    }
    return bestRow;
  }

  private boolean isImprovement(ColumnVector values, int row, ColumnVector best, int bestRow) {
    return direction != 0
        && Integer.signum(Ordering.compareRows(type.kind(), values, row, best, bestRow))
            == direction;
  }

  private void compact() {
    ColumnVector previous = candidates.getView();
    candidates = new ColumnBuilder(type);
    for (int group = 0; group < bestRows.length; group++) {
      if (bestRows[group] != 0) {
        candidates.appendRow(previous, bestRows[group] - 1);
        bestRows[group] = candidates.getRowCount();
      }
    }
  }
}
