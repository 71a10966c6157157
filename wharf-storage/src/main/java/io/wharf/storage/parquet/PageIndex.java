package io.wharf.storage.parquet;

import io.wharf.type.ColumnStatistics;
/** The rows and statistics of a chunk's pages. Rows count from the start of the row group. */
public final class PageIndex {
  public int getPageCount() { throw new UnsupportedOperationException(); }

  public int getFirstRow(int page) { throw new UnsupportedOperationException(); }

  public int getRowCount(int page) { throw new UnsupportedOperationException(); }

  public ColumnStatistics getStatistics(int page) { throw new UnsupportedOperationException(); }
}
