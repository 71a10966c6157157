package io.wharf.storage.parquet;

/** Consecutive rows of a file, with one chunk for each column. */
public final class RowGroup {
  /** Returns the position in the file of the group's row 0. */
  public long getFirstRow() { throw new UnsupportedOperationException(); }

  public int getRowCount() { throw new UnsupportedOperationException(); }

  /** Fails with 0A000 for an unsupported column. */
  public ColumnChunk getChunk(ParquetColumn column) { throw new UnsupportedOperationException(); }
}
