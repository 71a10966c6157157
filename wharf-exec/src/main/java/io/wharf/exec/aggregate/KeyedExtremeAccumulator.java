package io.wharf.exec.aggregate;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Ordering;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * {@code min_by} and {@code max_by}. Each improvement is appended as a row of its value and key,
 * and those rows are compacted when most are obsolete. A state is the key, followed by the value
 * unless that is NULL.
 */
final class KeyedExtremeAccumulator implements Accumulator {
  private static final int VALUE = 0;
  private static final int KEY = 1;
  private static final int MIN_COMPACTION_BYTES = 64 << 10;

  private final List<Type> types;

  /** The sign of the comparison that an improvement has. */
  private final int direction;

  private BatchBuilder candidates;

  /** Each group's row in {@code candidates} plus one, or 0 if it has none. */
  private int[] bestRows = {};

  /** Likewise in the current input, so that a group improves once for each batch. Otherwise 0. */
  private int[] bestInputRows = {};

  private int presentCount;

  KeyedExtremeAccumulator(AggregateFunction function, List<Type> types) {
    this.types = types;
    direction = function == AggregateFunction.MIN_BY ? -1 : 1;
    candidates = new BatchBuilder(types);
  }

  @Override
  public void reserveGroups(int groupCount) {
    if (groupCount > bestRows.length) {
      bestRows = Arrays.copyOf(bestRows, States.computeCapacity(bestRows.length, groupCount));
      bestInputRows = new int[bestRows.length];
    }
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    ColumnVector keys = arguments.getColumn(KEY);
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (isImprovement(keys, row, keys, bestInputRows[ids[row]] - 1)) {
        bestInputRows[ids[row]] = row + 1;
      }
    }
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (bestInputRows[ids[row]] == row + 1) {
        bestInputRows[ids[row]] = 0;
        offerRow(ids[row], arguments, row);
      }
    }
    compactIfDue();
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    BytesColumn encoded = (BytesColumn) states;
    ByteBuffer input = ByteBuffer.wrap(encoded.data());
    BatchBuilder rows = new BatchBuilder(types);
    for (int row = 0; row < groups.getRowCount(); row++) {
      input.limit(encoded.getEnd(row)).position(encoded.getStart(row));
      States.readValue(input, types.get(KEY), rows.getColumn(KEY));
      if (input.hasRemaining()) {
        States.readValue(input, types.get(VALUE), rows.getColumn(VALUE));
      } else {
        rows.getColumn(VALUE).appendNull();
      }
    }
    addInput(groups, rows.getView());
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    int row = bestRows[group] - 1;
    if (row < 0) {
      output.appendNull();
      return;
    }
    ColumnVector keys = candidates.getColumn(KEY).getView();
    ColumnVector values = candidates.getColumn(VALUE).getView();
    ByteBuffer state =
        ByteBuffer.allocate(
            Math.addExact(
                States.computeSizeBound(keys, row), States.computeSizeBound(values, row)));
    States.writeValue(keys, row, state);
    if (!values.isNull(row)) {
      States.writeValue(values, row, state);
    }
    output.appendBytes(state.array(), 0, state.position());
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    if (bestRows[group] == 0) {
      output.appendNull();
    } else {
      output.appendRow(candidates.getColumn(VALUE).getView(), bestRows[group] - 1);
    }
  }

  @Override
  public long getRetainedBytes() {
    return 2L * Integer.BYTES * bestRows.length + candidates.getRetainedBytes();
  }

  private void offerRow(int group, Batch rows, int row) {
    if (isImprovement(
        rows.getColumn(KEY), row, candidates.getColumn(KEY).getView(), bestRows[group] - 1)) {
      presentCount += bestRows[group] == 0 ? 1 : 0;
      setBestRow(group, rows, row);
    }
  }

  private void setBestRow(int group, Batch rows, int row) {
    candidates.getColumn(VALUE).appendRow(rows.getColumn(VALUE), row);
    candidates.getColumn(KEY).appendRow(rows.getColumn(KEY), row);
    bestRows[group] = candidates.getColumn(KEY).getRowCount();
  }

  private boolean isImprovement(ColumnVector keys, int row, ColumnVector best, int bestRow) {
    return bestRow < 0
        || Integer.signum(Ordering.compareRows(types.get(KEY).kind(), keys, row, best, bestRow))
            == direction;
  }

  private void compactIfDue() {
    if (candidates.getColumn(KEY).getRowCount() <= 2L * presentCount + bestRows.length / 4
        || candidates.getRetainedBytes() < MIN_COMPACTION_BYTES) {
      return;
    }
    Batch previous = candidates.getView();
    candidates = new BatchBuilder(types);
    for (int group = 0; group < bestRows.length; group++) {
      if (bestRows[group] != 0) {
        setBestRow(group, previous, bestRows[group] - 1);
      }
    }
  }
}
