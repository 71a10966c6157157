package io.wharf.exec.aggregate;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds on a value of every key, in constant space. Not thread-safe.
 *
 * <p>Invariant: the value of a listed key is within its own bounds, and that of any other key is in
 * [restLower, restUpper], a range that includes 0, the value of a key without rows. All arithmetic
 * rounds outward.
 *
 * <p>The rows of a summary give a listed key's bounds relative to those of the rest. Summaries of
 * disjoint inputs are therefore merged by adding the rows of each key.
 */
final class KeySummary {
  private final List<Type> keyTypes;
  private final int capacity;
  private final double[] lowers;
  private final double[] uppers;
  private BatchBuilder keys;
  private double restLower;
  private double restUpper;

  KeySummary(List<Type> keyTypes, int capacity, double restLower, double restUpper) {
    this.keyTypes = keyTypes;
    this.capacity = capacity;
    this.restLower = restLower;
    this.restUpper = restUpper;
    keys = new BatchBuilder(keyTypes);
    lowers = new double[2 * capacity];
    uppers = new double[2 * capacity];
  }

  /** Adds the key in {@code row} of {@code source}, which no earlier call has added. */
  void addKey(Batch source, int row, double lower, double upper) {
    if (upper <= restUpper) {
      restLower = Math.min(restLower, lower);
      return;
    }
    lowers[keys.getRowCount()] = lower;
    uppers[keys.getRowCount()] = upper;
    keys.appendRange(source, row, 1);
    if (keys.getRowCount() == uppers.length) {
      keepGreatest(capacity);
    } else if (keys.getStringBytes() > Batch.MAX_STRING_BYTES) {
      keepGreatest(keys.getRowCount() / 2);
    }
  }

  private void keepGreatest(int count) {
    Batch listed = keys.getView();
    if (listed.rowCount() > count) {
      restUpper = findGreatest(uppers, count + 1);
      keys = new BatchBuilder(keyTypes);
      for (int row = 0; row < listed.rowCount(); row++) {
        addKey(listed, row, lowers[row], uppers[row]);
      }
    }
  }

  /** Returns the bound of the listed keys that has {@code rank}, counted from 1. */
  private double findGreatest(double[] bounds, int rank) {
    double[] sorted = Arrays.copyOf(bounds, keys.getRowCount());
    Arrays.sort(sorted);
    return sorted[sorted.length - rank];
  }

  /** Appends rows of the keys, whether the row stands for the rest, and the two bounds. */
  void appendRows(BatchBuilder output) {
    keepGreatest(capacity);
    int count = keys.getRowCount();
    appendKeys(IntStream.range(0, count).toArray(), output);
    appendRest(output);
    for (int row = 0; row < count; row++) {
      appendBounds(lowers[row] - restLower, uppers[row] - restUpper, output);
    }
    appendBounds(restLower, restUpper, output);
  }

  /** Bounds travel as the bits of floats, because pages pack integers but not doubles. */
  private void appendBounds(double lower, double upper, BatchBuilder output) {
    output
        .getColumn(keyTypes.size() + 1)
        .appendLong(Float.floatToIntBits(Math.nextDown((float) lower)));
    output
        .getColumn(keyTypes.size() + 2)
        .appendLong(Float.floatToIntBits(Math.nextUp((float) upper)));
  }

  static double readBound(ColumnVector bounds, int row) {
    return Float.intBitsToFloat((int) ((LongColumn) bounds).values()[row]);
  }

  /**
   * Appends every key whose value may be among the {@code count} greatest or tie with them, or only
   * the row of the rest if a key that is not listed may.
   */
  void appendCandidates(int count, BatchBuilder output) {
    double threshold = keys.getRowCount() < count ? restUpper : findGreatest(lowers, count);
    if (threshold > restUpper) {
      appendKeys(
          IntStream.range(0, keys.getRowCount()).filter(row -> uppers[row] >= threshold).toArray(),
          output);
    } else {
      appendRest(output);
    }
  }

  private void appendKeys(int[] rows, BatchBuilder output) {
    Batch listed = keys.getView();
    for (int i = 0; i < keyTypes.size(); i++) {
      output.getColumn(i).appendSelected(listed.getColumn(i), rows, 0, rows.length);
    }
    for (int _ : rows) {
      output.getColumn(keyTypes.size()).appendLong(0);
      output.finishRow();
    }
  }

  private void appendRest(BatchBuilder output) {
    for (int i = 0; i < keyTypes.size(); i++) {
      output.getColumn(i).appendNull();
    }
    output.getColumn(keyTypes.size()).appendLong(1);
    output.finishRow();
  }
}
