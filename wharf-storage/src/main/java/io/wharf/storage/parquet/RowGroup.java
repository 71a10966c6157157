package io.wharf.storage.parquet;

import org.jspecify.annotations.Nullable;

/** Consecutive rows of a file, at least one, with one chunk for each column. */
public final class RowGroup {
  private final long firstRow;
  private final int rowCount;

  /** An element is null if its column is unsupported. */
  private final @Nullable ColumnChunk[] chunks;

  RowGroup(long firstRow, int rowCount, @Nullable ColumnChunk[] chunks) {
    this.firstRow = firstRow;
    this.rowCount = rowCount;
    this.chunks = chunks;
  }

  /** Returns the position in the file of the group's row 0. */
  public long getFirstRow() {
    return firstRow;
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the chunk of a top-level column, or of a leaf outside lists and maps. Fails with 0A000
   * for an unsupported column.
   */
  public ColumnChunk getChunk(ParquetColumn column) {
    ColumnChunk chunk = chunks[column.getIndex()];
    if (chunk == null) {
      throw column.createUnsupportedError();
    }
    return chunk instanceof NestedChunk nested && column.getLevels().isNested()
        ? nested.getLeaf(column)
        : chunk;
  }

  /** Returns the sum of {@link ColumnChunk#getStringBytes}. */
  public long getStringBytes() {
    long bytes = 0;
    for (ColumnChunk chunk : chunks) {
      bytes += chunk == null ? 0 : chunk.getStringBytes();
    }
    return bytes;
  }

  /**
   * Returns a power of two of rows, up to {@code maxRowCount}, whose strings average at most {@code
   * maxBytes}.
   */
  public int computeSliceRowCount(int maxBytes, int maxRowCount) {
    return Integer.highestOneBit(
        Math.clamp((long) maxBytes * rowCount / Math.max(1, getStringBytes()), 1, maxRowCount));
  }

  long getRetainedBytes() {
    long bytes = 0;
    for (ColumnChunk chunk : chunks) {
      bytes += chunk == null ? 0 : chunk.getRetainedBytes();
    }
    return bytes;
  }
}
