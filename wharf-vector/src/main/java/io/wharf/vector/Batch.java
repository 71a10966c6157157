package io.wharf.vector;

import java.util.Arrays;

/** Rows in columnar form. A batch may have rows and no columns. */
public record Batch(int rowCount, ColumnVector... columns) {
  /** The most rows in a batch that is passed to a {@link BatchSink}. */
  public static final int MAX_ROWS = 2048;

  /** The string bytes beyond which producers divide a batch of several rows. */
  public static final int MAX_STRING_BYTES = 1 << 20;

  public ColumnVector getColumn(int index) {
    return columns[index];
  }

  /** Returns the same rows with only the columns at {@code indexes}. */
  public Batch selectColumns(int[] indexes) {
    ColumnVector[] selected = new ColumnVector[indexes.length];
    Arrays.setAll(selected, i -> columns[indexes[i]]);
    return new Batch(rowCount, selected);
  }
}
