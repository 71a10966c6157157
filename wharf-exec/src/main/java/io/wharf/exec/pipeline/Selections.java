package io.wharf.exec.pipeline;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Lists the rows of a batch that have a given small value, without a branch for each row. */
public final class Selections {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** Compressing a vector is one instruction only with AVX-512. */
  private static final boolean USES_VECTORS = INTS.length() == 16;

  private static final int[] LANE_INDEXES = Buffers.createRange(0, INTS.length());

  /** Up to this many passes of {@link #selectEqual} cost less than a counting sort. */
  public static final int MAX_PASS_COUNT = USES_VECTORS ? 12 : 3;

  private Selections() {}

  /**
   * Stores in {@code rows} the indexes below {@code count} at which the non-negative {@code values}
   * equal {@code expected}, and returns their number. {@code rows} has room for {@code count}, and
   * may be {@code values}.
   */
  public static int selectEqual(int[] values, int count, int expected, int[] rows) {
    int row = USES_VECTORS ? INTS.loopBound(count) : 0;
    int selectedCount = row == 0 ? 0 : compressRows(values, row, expected, rows);
    for (; row < count; row++) {
      int isEqual = ((values[row] ^ expected) - 1) >>> 31;
      rows[selectedCount] = row;
      selectedCount += isEqual;
    }
    return selectedCount;
  }

  /**
   * Removes the negative ones from {@code values[0, count)}, lists the former indexes of the others
   * in {@code rows}, and returns their number.
   */
  public static int removeNegative(int[] values, int count, int[] rows) {
    int row = USES_VECTORS ? INTS.loopBound(count) : 0;
    int keptCount = row == 0 ? 0 : compressNonNegative(values, row, rows);
    for (; row < count; row++) {
      int value = values[row];
      values[keptCount] = value;
      rows[keptCount] = row;
      keptCount += ~value >>> 31;
    }
    return keptCount;
  }

  private static int compressNonNegative(int[] values, int count, int[] rows) {
    int keptCount = 0;
    for (int row = 0; row < count; row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, values, row);
      VectorMask<Integer> isKept = vector.compare(VectorOperators.GE, 0);
      vector.compress(isKept).intoArray(values, keptCount);
      IntVector.fromArray(INTS, LANE_INDEXES, 0)
          .add(row)
          .compress(isKept)
          .intoArray(rows, keptCount);
      keptCount += isKept.trueCount();
    }
    return keptCount;
  }

  private static int compressRows(int[] values, int count, int expected, int[] rows) {
    int selectedCount = 0;
    for (int row = 0; row < count; row += INTS.length()) {
      VectorMask<Integer> isEqual = IntVector.fromArray(INTS, values, row).eq(expected);
      IntVector.fromArray(INTS, LANE_INDEXES, 0)
          .add(row)
          .compress(isEqual)
          .intoArray(rows, selectedCount);
      selectedCount += isEqual.trueCount();
    }
    return selectedCount;
  }
}
