package io.wharf.storage.parquet;

import io.wharf.type.ColumnStatistics;
import io.wharf.storage.RangeReader;
/** One column of one row group. Thread-safe. */
public final class ColumnChunk {
  public ColumnStatistics getStatistics() { throw new UnsupportedOperationException(); }

  public long getCompressedBytes() { throw new UnsupportedOperationException(); }

  /** Reads the page index at the first call. A chunk that has none is described as one page. */
  public PageIndex getPageIndex(RangeReader input) { throw new UnsupportedOperationException(); }
}
