package io.wharf.exec.aggregate;

import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import java.util.Arrays;

/** {@code sum} and {@code avg} of intervals. */
final class IntervalSumAccumulator implements Accumulator {
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int COUNT = 2;
  private static final int WIDTH = 3;

  private final boolean average;
  private final Int128 sum = new Int128();
  private long[] words = {};

  IntervalSumAccumulator(boolean average) {
    this.average = average;
  }

  @Override
  public void reserveGroups(int groupCount) {
    words = States.grow(words, (long) WIDTH * groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    addStates(groups, arguments.getColumn(0));
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (states instanceof BytesColumn bytes) {
        add(
            ids[row],
            States.readWord(bytes, row, HIGH),
            States.readWord(bytes, row, LOW),
            States.readWord(bytes, row, COUNT));
      } else {
        Int128Column intervals = (Int128Column) states;
        add(ids[row], intervals.high()[row], intervals.low()[row], 1);
      }
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (average) {
      States.appendWords(output, Arrays.copyOfRange(words, WIDTH * group, WIDTH * (group + 1)));
    } else {
      appendResult(group, output);
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int offset = WIDTH * group;
    if (words[offset + COUNT] == 0) {
      output.appendNull();
      return;
    }
    Int128 result = new Int128().set(words[offset + HIGH], words[offset + LOW]);
    if (average) {
      IntervalArithmetic.divide(result, (double) words[offset + COUNT]);
    }
    output.appendInt128(result.getHigh(), result.getLow());
  }

  @Override
  public long getRetainedBytes() {
    return 8L * words.length;
  }

  private void add(int group, long high, long low, long count) {
    int offset = WIDTH * group;
    IntervalArithmetic.add(sum.set(words[offset + HIGH], words[offset + LOW]), high, low);
    words[offset + HIGH] = sum.getHigh();
    words[offset + LOW] = sum.getLow();
    words[offset + COUNT] += count;
  }
}
