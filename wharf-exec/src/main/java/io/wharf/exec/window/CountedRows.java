package io.wharf.exec.window;

import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk that a navigation function counts: all, or with IGNORE NULLS those that have
 * a value.
 */
final class CountedRows {
  private static final CountedRows ALL = new CountedRows(null, new int[0]);

  /** By row, and for the chunk's end, how many counted rows precede it. Null if all rows count. */
  private final int @Nullable [] precedingCounts;

  private final int[] rows;

  private CountedRows(int @Nullable [] precedingCounts, int[] rows) {
    this.precedingCounts = precedingCounts;
    this.rows = rows;
  }

  static CountedRows of(WindowChunk chunk, WindowCall.Builtin call) {
    if (!call.function().ignoresNulls()) {
      return ALL;
    }
    ColumnVector values = chunk.getColumn(call.arguments().getFirst());
    int rowCount = chunk.rows.rowCount();
    int[] counts = new int[rowCount + 1];
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[counts[row]] = row;
      counts[row + 1] = counts[row] + (values.isNull(row) ? 0 : 1);
    }
    return new CountedRows(counts, rows);
  }

  int countBefore(int row) {
    return precedingCounts == null ? row : precedingCounts[row];
  }

  /** Returns the counted row that {@code index} others precede. */
  int getRow(int index) {
    return precedingCounts == null ? index : rows[index];
  }

  /**
   * Returns the row {@code distance} counted rows after {@code row}, which may be outside the
   * chunk.
   */
  long findAtDistance(int row, long distance) {
    if (precedingCounts == null || distance == 0) {
      return row + distance;
    }
    long index =
        distance < 0 ? precedingCounts[row] + distance : precedingCounts[row + 1] + distance - 1;
    return index < 0 ? -1 : index >= precedingCounts[rows.length] ? rows.length : rows[(int) index];
  }
}
