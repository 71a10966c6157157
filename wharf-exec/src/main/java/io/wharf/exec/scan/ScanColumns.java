package io.wharf.exec.scan;

import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.RowSelection;
import io.wharf.statistics.Domain;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;

/**
 * The scan's columns for the rows that a {@link RowMask} ranges over, by their index in the scan.
 */
interface ScanColumns {
  ColumnCursor getCursor(int columnIndex);

  /** Returns true only if every row's value of a table column is in {@code domain}. */
  boolean isCoveredBy(int columnIndex, Domain domain);

  /**
   * Reports that a predicate on one column kept {@code matchCount} of {@code scannedCount} rows.
   */
  default void recordSelection(int columnIndex, int scannedCount, int matchCount) {}

  /** Announces reads of the mask's {@code rowCount} rows. */
  default void prepare(int[] columnIndexes, int rowCount) {
    for (int columnIndex : columnIndexes) {
      getCursor(columnIndex).startFetch(rowCount);
    }
    for (int columnIndex : columnIndexes) {
      PackedColumn _ = getCursor(columnIndex).prepare(rowCount);
    }
  }

  /** Returns the selected rows of prepared columns, which are valid until the next read. */
  default Batch read(int[] columnIndexes, RowSelection selection) {
    ColumnVector[] columns = new ColumnVector[columnIndexes.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = getCursor(columnIndexes[i]).read(selection);
    }
    return new Batch(selection.getCount(), columns);
  }
}
