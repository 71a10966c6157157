package io.wharf.storage.parquet;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import java.util.List;

/** One top-level column of one row group. Thread-safe. */
public sealed interface ColumnChunk permits LeafChunk, NestedChunk {
  int getRowCount();

  ColumnStatistics getStatistics();

  /** Returns about the memory of the chunk's decoded strings, or 0 if it has another type. */
  long getStringBytes();

  long getCompressedBytes();

  /** Reads the page index at the first call. A chunk that has none is described as one page. */
  PageIndex getPageIndex(RangeReader input);

  /** Returns the bytes of each leaf. */
  List<ByteRange> listRanges();

  /** Returns whether some of the chunk's bytes would come from a remote store. */
  boolean needsNetwork(RangeReader input);

  /**
   * Returns the bytes that a {@link ColumnReader} fetches for rows [startRow, endRow): the
   * dictionary and the pages. It may read the offset index.
   */
  List<ByteRange> locateRows(RangeReader input, int startRow, int endRow);

  /**
   * Returns about the size of {@link #locateRows} for {@code fetchedRowCount} rows, without I/O.
   */
  long estimateFetchedBytes(int fetchedRowCount);

  /** Returns about the memory of a {@link ColumnReader}'s dictionary and one page, without I/O. */
  long estimateDecodedPageBytes();

  long getRetainedBytes();
}
