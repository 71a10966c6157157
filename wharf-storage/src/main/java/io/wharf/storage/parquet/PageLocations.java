package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;

/**
 * Where a chunk's data pages are. Page i has rows [firstRows[i], firstRows[i + 1]), at least one,
 * and lies within bytes [offsets[i], offsets[i + 1]) of the file. Where a list continues in the
 * next page, both count as one page.
 */
record PageLocations(int[] firstRows, long[] offsets) {
  /** Bounds the memory for decoding, since a few bytes can declare any number of rows. */
  static final int MAX_PAGE_ROWS = 1 << 26;

  static PageLocations of(OffsetIndex index, LeafChunk chunk) {
    List<PageLocation> pages = requireNonNull(index.getPage_locations());
    int[] firstRows = new int[pages.size() + 1];
    long[] offsets = new long[pages.size() + 1];
    for (int i = 0; i < pages.size(); i++) {
      firstRows[i] = Math.clamp(pages.get(i).getFirst_row_index(), -1, Integer.MAX_VALUE);
      offsets[i] = pages.get(i).getOffset();
    }
    firstRows[pages.size()] = chunk.getRowCount();
    // pyarrow may list a page in which no list starts. The index does not say which neighbor's row
    // such a page continues, so the chunk counts as one page.
    if (chunk.getLevels().repetition() > 0
        && IntStream.range(0, pages.size()).anyMatch(i -> firstRows[i] == firstRows[i + 1])) {
      return finish(Arrays.copyOf(firstRows, 2), Arrays.copyOf(offsets, 2), chunk);
    }
    return finish(firstRows, offsets, chunk);
  }

  /** Finds the pages of a chunk that has no offset index. {@code input} holds all its bytes. */
  static PageLocations scan(ByteInput input, LeafChunk chunk) {
    int[] firstRows = new int[2];
    long[] offsets = new long[2];
    int pageCount = 0;
    long rowCount = 0;
    boolean isRepeated = chunk.getLevels().repetition() > 0;
    LevelPage page = new LevelPage();
    for (long entryCount = 0;
        entryCount < (isRepeated ? chunk.getEntryCount() : chunk.getRowCount()); ) {
      firstRows = ByteArrays.grow(firstRows, pageCount + 1);
      offsets = ByteArrays.grow(offsets, pageCount + 1);
      firstRows[pageCount] = (int) rowCount;
      offsets[pageCount] = chunk.getEndOffset() - input.available();
      if (isRepeated) {
        page.load(chunk, input);
        pageCount += page.getEntryCount() > 0 && page.getRepetitionLevel(0) == 0 ? 1 : 0;
        rowCount += page.countRowStarts();
        entryCount += page.getEntryCount();
      } else {
        PageHeader header = input.readThrift("a page header", Util::readPageHeader);
        input.consume(header.getCompressed_page_size());
        pageCount += DataPage.getRowCount(header) > 0 ? 1 : 0;
        rowCount += Math.max(DataPage.getRowCount(header), 0);
        entryCount = rowCount;
      }
    }
    if (rowCount != chunk.getRowCount()) {
      throw new MalformedDataException(
          "its pages have %d rows instead of %d", rowCount, chunk.getRowCount());
    }
    return finish(
        Arrays.copyOf(firstRows, pageCount + 1), Arrays.copyOf(offsets, pageCount + 1), chunk);
  }

  private static PageLocations finish(int[] firstRows, long[] offsets, LeafChunk chunk) {
    int pageCount = firstRows.length - 1;
    firstRows[pageCount] = chunk.getRowCount();
    offsets[pageCount] = chunk.getEndOffset();
    boolean valid = firstRows[0] == 0 && offsets[0] >= chunk.getStartOffset();
    for (int i = 0; i < pageCount; i++) {
      valid &= firstRows[i] < firstRows[i + 1] && firstRows[i + 1] - firstRows[i] <= MAX_PAGE_ROWS;
      valid &= offsets[i] < offsets[i + 1];
    }
    if (!valid) {
      throw new MalformedDataException(
          "its pages do not ascend through the chunk, or one exceeds %d rows", MAX_PAGE_ROWS);
    }
    return new PageLocations(firstRows, offsets);
  }

  int getPageCount() {
    return firstRows.length - 1;
  }

  int getRowCount(int page) {
    return firstRows[page + 1] - firstRows[page];
  }

  int findPage(int row) {
    int index = Arrays.binarySearch(firstRows, row);
    return index >= 0 ? index : -index - 2;
  }
}
