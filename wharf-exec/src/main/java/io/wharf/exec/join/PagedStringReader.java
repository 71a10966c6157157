package io.wharf.exec.join;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.memory.HeapGuard;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import java.util.Arrays;

/**
 * Copies strings out of {@link BuildPages}. It locates them, touches them and copies them in
 * separate loops, so that the cache misses of each overlap.
 */
final class PagedStringReader implements BuildColumn.Reader {
  private final ByteRanges[] pages;
  private final PagedNulls nulls;
  private int[] starts = {};
  private int[] ends = {};
  private byte[] data = {};

  PagedStringReader(ColumnVector[] vectors) {
    pages = new ByteRanges[vectors.length];
    Arrays.setAll(pages, i -> new ByteRanges((BytesColumn) vectors[i]));
    nulls = new PagedNulls(vectors);
  }

  @Override
  public ColumnVector gather(int[] ids, int count) {
    starts = Buffers.reserve(starts, count);
    ends = Buffers.reserve(ends, count);
    long length = sumLengths(pages, ids, count);
    if (data.length < length) {
      HeapGuard.requireSpace(length);
      data = new byte[Math.toIntExact(length + Math.min(length / 4, Batch.MAX_STRING_BYTES))];
    }
    loadFirstBytes(pages, ids, count, starts);
    copyRows(pages, ids, count, data, starts, ends);
    return new FlatBytesColumn(data, starts, ends, nulls.gather(ids, count));
  }

  private static long sumLengths(ByteRanges[] pages, int[] ids, int count) {
    long length = 0;
    for (int i = 0; i < count; i++) {
      ByteRanges page = pages[ids[i] >>> BuildPages.ROW_BITS];
      length +=
          page.getEnd(ids[i] & BuildPages.ROW_MASK) - page.getStart(ids[i] & BuildPages.ROW_MASK);
    }
    return length;
  }

  private static void loadFirstBytes(ByteRanges[] pages, int[] ids, int count, int[] firstBytes) {
    for (int i = 0; i < count; i++) {
      firstBytes[i] =
          pages[ids[i] >>> BuildPages.ROW_BITS].prefetchRow(ids[i] & BuildPages.ROW_MASK);
    }
  }

  private static void copyRows(
      ByteRanges[] pages, int[] ids, int count, byte[] data, int[] starts, int[] ends) {
    for (int i = 0, position = 0; i < count; i++) {
      starts[i] = position;
      position =
          pages[ids[i] >>> BuildPages.ROW_BITS].copyRow(
              ids[i] & BuildPages.ROW_MASK, data, position);
      ends[i] = position;
    }
  }
}
