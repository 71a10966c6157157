package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.RangeReader;

/**
 * Fetches the bytes of one chunk's pages into a reused window. It fetches a small chunk whole, and
 * doubles the window while reads are sequential, so that scans make few requests and a point lookup
 * transfers one page.
 */
final class PageFetcher {

  static final int MAX_WINDOW_BYTES = 2 * 1024 * 1024;

  private byte[] window = {};
  private long windowStart;
  private long windowEnd;

  /** Forgets the window of the previous chunk, and returns the locations of {@code chunk}. */
  PageLocations start(RangeReader input, LeafChunk chunk) {
    windowStart = 0;
    windowEnd = 0;
    if (!chunk.isFetchedWhole()) {
      return chunk.getPageLocations(input);
    }
    ByteInput bytes = fetch(input, chunk.getStartOffset(), chunk.getEndOffset());
    return chunk.hasOffsetIndex()
        ? chunk.getPageLocations(input)
        : chunk.derivePageLocations(bytes);
  }

  /** Returns the bytes of {@code page}. The caller will also read those up to {@code lastPage}. */
  ByteInput fetchPage(RangeReader input, PageLocations locations, int page, int lastPage) {
    long[] offsets = locations.offsets();
    long start = offsets[page];
    if (!contains(start, offsets[page + 1])) {
      long readAheadBytes =
          start == windowEnd && page > 0
              ? Math.min(2 * (windowEnd - windowStart), input.getReadAheadLimit(start) - start)
              : 0;
      long neededBytes = offsets[lastPage + 1] - start;
      long limit = start + Math.min(Math.max(readAheadBytes, neededBytes), MAX_WINDOW_BYTES);
      int endPage = page + 1;
      while (endPage < locations.getPageCount() && offsets[endPage + 1] <= limit) {
        endPage++;
      }
      fill(input, start, offsets[endPage]);
    }
    return fetch(input, start, offsets[page + 1]);
  }

  /** Returns bytes [start, end) of the file, which are valid until the next call. */
  ByteInput fetch(RangeReader input, long start, long end) {
    if (!contains(start, end)) {
      fill(input, start, end);
    }
    return new ByteInput(window, (int) (start - windowStart), (int) (end - windowStart));
  }

  private boolean contains(long start, long end) {
    return start >= windowStart && end <= windowEnd;
  }

  private void fill(RangeReader input, long start, long end) {
    if (end - start > ByteArrays.MAX_BYTES) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a column chunk of %d bytes without a page index exceeds the limit of %d",
          end - start,
          ByteArrays.MAX_BYTES);
    }
    windowEnd = 0;
    window = ByteArrays.readRange(input, start, (int) (end - start), window);
    windowStart = start;
    windowEnd = end;
  }
}
