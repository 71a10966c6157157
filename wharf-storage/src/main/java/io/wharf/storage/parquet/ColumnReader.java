package io.wharf.storage.parquet;

import io.wharf.vector.ColumnVector;
import io.wharf.storage.RangeReader;
/**
 * Decodes rows of a column chunk. Rows count from the start of the row group, and calls may come in
 * any order, although ascending order is fastest. A result is valid until the next call. Strings
 * from dictionary pages are a {@code DictionaryColumn} with one dictionary for each {@link #open}.
 *
 * <p>Not thread-safe. Buffers grow on demand and are kept, so reuse a reader across chunks.
 */
public final class ColumnReader {
  /** Starts to read {@code chunk}. It performs no I/O. */
  public void open(RangeReader input, ColumnChunk chunk) { throw new UnsupportedOperationException(); }

  /** Returns rows [startRow, startRow + rowCount), for any positive row count. */
  public ColumnVector readRange(int startRow, int rowCount) { throw new UnsupportedOperationException(); }

  /**
   * Returns the rows named by {@code rows[offset, offset + count)}, which ascend, for any positive
   * count. It fetches and decompresses only the pages that contain them.
   */
  public ColumnVector readSelected(int[] rows, int offset, int count) { throw new UnsupportedOperationException(); }
}
