package io.wharf.exec.expression;

import io.wharf.exec.pipeline.Selections;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Branch-free operations on masks: arrays that hold 0 or 1 for each row. */
final class Masks {
  private static final boolean[] ALL_FALSE = new boolean[Batch.MAX_ROWS];

  private Masks() {}

  static LongColumn toColumn(long[] mask, boolean @Nullable [] nulls) {
    return new LongColumn(mask, nulls, 0, 1);
  }

  /**
   * Returns the column's flags, or null if none of the rows is NULL, which is common after a
   * filter.
   */
  static boolean @Nullable [] findNulls(ColumnVector column, int rowCount) {
    boolean[] nulls = column.nulls();
    return nulls == null
            || (rowCount <= ALL_FALSE.length
                && Arrays.equals(nulls, 0, rowCount, ALL_FALSE, 0, rowCount))
        ? null
        : nulls;
  }

  /**
   * Returns the mask of the rows in which the boolean {@code column} is true. It may be in {@code
   * scratch}.
   */
  static long[] getTrueMask(ColumnVector column, int rowCount, ResultBuffers scratch) {
    long[] values = ((LongColumn) column).values();
    boolean[] nulls = findNulls(column, rowCount);
    if (nulls == null) {
      return values;
    }
    long[] mask = scratch.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      mask[row] = values[row] & (nulls[row] ? 0 : 1);
    }
    return mask;
  }

  static int countOnes(long[] mask, int rowCount) {
    long count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += mask[row];
    }
    return (int) count;
  }

  /** Stores the indexes at which {@code mask} is {@code expected}, and returns their count. */
  static int selectRows(long[] mask, long expected, int rowCount, int[] rows) {
    for (int row = 0; row < rowCount; row++) {
      rows[row] = (int) mask[row];
    }
    return Selections.selectEqual(rows, rowCount, (int) expected, rows);
  }

  static void selectAllRows(int rowCount, int[] rows) {
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
  }
}
