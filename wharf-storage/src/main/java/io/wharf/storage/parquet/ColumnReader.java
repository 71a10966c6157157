package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DecimalWidths;
import io.wharf.vector.FlatBytesColumn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes rows of a column chunk. Rows count from the start of the row group, and calls may come in
 * any order, although ascending order is fastest. A result is valid until the next call. Strings
 * from dictionary pages are a {@code DictionaryColumn} with one dictionary for each {@link #open}.
 *
 * <p>Not thread-safe. Buffers grow on demand and are kept, so reuse a reader across chunks.
 */
public final class ColumnReader {
  private static final int NO_PAGE = -1;

  private final PageFetcher fetcher = new PageFetcher();
  private final DictionaryPage dictionary = new DictionaryPage();
  private final DataPage page = new DataPage(dictionary);
  private final RowAssembler assembler = new RowAssembler();
  private int[] pageRows = {};
  private int loadedPage = NO_PAGE;
  private boolean hasLargeBuffers;

  /** Null before the first call of {@link #open}. */
  private @Nullable RangeReader input;

  /** Null unless a flat chunk is open. */
  private @Nullable LeafChunk chunk;

  /** Null until a nested chunk is opened. */
  private @Nullable NestedReader nestedReader;

  /** The representation of the field; null for that of the file. */
  private @Nullable PhysicalType resultType;

  /** Null until the chunk's first read. */
  private @Nullable PageLocations locations;

  /** Starts to read {@code chunk}. It performs no I/O. */
  public void open(RangeReader input, ColumnChunk chunk) {
    open(input, chunk, null);
  }

  /**
   * Starts to read a nested chunk as {@code type}, whose fields match those of the file by name.
   */
  public void openAs(RangeReader input, ColumnChunk chunk, Type type) {
    open(input, chunk, ParquetColumn.createUnnumberedField(type));
  }

  /**
   * Starts to read {@code chunk}.
   *
   * @param field gives decimals their width, and nested values their field names and scalar types;
   *     null for those of the file
   */
  public void open(RangeReader input, ColumnChunk chunk, @Nullable Field field) {
    this.input = input;
    resultType = field == null ? null : field.type().getPhysicalType();
    switch (chunk) {
      case LeafChunk flat -> this.chunk = flat;
      case NestedChunk nested -> {
        this.chunk = null;
        nestedReader = Objects.requireNonNullElseGet(nestedReader, NestedReader::new);
        nestedReader.open(input, nested, field);
      }
    }
    hasLargeBuffers |=
        chunk.getStringBytes() / chunk.getRowCount() > Batch.MAX_STRING_BYTES / Batch.MAX_ROWS
            || chunk.estimateFetchedBytes(1) > PageFetcher.MAX_WINDOW_BYTES;
    locations = null;
  }

  /**
   * Returns rows [startRow, startRow + rowCount), for any positive row count. Nothing is copied if
   * the rows are those of one page.
   */
  public ColumnVector readRange(int startRow, int rowCount) {
    LeafChunk current = chunk;
    if (current == null) {
      return requireNonNull(nestedReader).readRows(index -> startRow + index, rowCount);
    }
    Objects.checkFromIndexSize(startRow, rowCount, current.getRowCount());
    try {
      return convertWidth(current.attachBounds(decodeRange(current, startRow, rowCount)), rowCount);
    } catch (RuntimeException e) {
      throw describeFailure(current, e);
    }
  }

  /**
   * Returns the rows named by {@code rows[offset, offset + count)}, which ascend, for any positive
   * count. It decompresses only the pages that contain them.
   */
  public ColumnVector readSelected(int[] rows, int offset, int count) {
    LeafChunk current = chunk;
    if (current == null) {
      return requireNonNull(nestedReader).readRows(index -> rows[offset + index], count);
    }
    Objects.checkFromToIndex(rows[offset], rows[offset + count - 1] + 1, current.getRowCount());
    try {
      return convertWidth(
          current.attachBounds(decodeSelected(current, rows, offset, offset + count)), count);
    } catch (RuntimeException e) {
      throw describeFailure(current, e);
    }
  }

  /**
   * Returns whether it has opened a chunk of wide values or large reads, and so should not be kept
   * for reuse.
   */
  public boolean hasLargeBuffers() {
    return hasLargeBuffers;
  }

  /** Returns the first row after the page that contains {@code row}. */
  int findPageEnd(int row) {
    LeafChunk current = requireNonNull(chunk);
    try {
      PageLocations pages = locatePages(current);
      return pages.firstRows()[pages.findPage(row) + 1];
    } catch (RuntimeException e) {
      throw describeFailure(current, e);
    }
  }

  private ColumnVector convertWidth(ColumnVector column, int rowCount) {
    return resultType == null ? column : DecimalWidths.convertColumn(column, rowCount, resultType);
  }

  private ColumnVector decodeRange(LeafChunk current, int startRow, int rowCount) {
    PageLocations pages = locatePages(current);
    int endRow = startRow + rowCount;
    int firstPage = pages.findPage(startRow);
    int lastPage = pages.findPage(endRow - 1);
    if (firstPage == lastPage) {
      loadPage(current, pages, firstPage, lastPage);
      int start = startRow - pages.firstRows()[firstPage];
      if (start == 0 && rowCount > 1) {
        return page.getRows(current);
      }
      // Selecting need not decode the page for one row, and copies no bytes of strings.
      if (rowCount == 1 || page.getRows(current) instanceof FlatBytesColumn) {
        pageRows = ByteArrays.reserve(pageRows, rowCount);
        for (int i = 0; i < rowCount; i++) {
          pageRows[i] = start + i;
        }
        return page.selectRows(current, pageRows, rowCount);
      }
    }
    assembler.reset(current.getFormat().type(), rowCount);
    for (int index = firstPage; index <= lastPage; index++) {
      loadPage(current, pages, index, lastPage);
      int firstRow = pages.firstRows()[index];
      int start = Math.max(startRow, firstRow);
      int end = Math.min(endRow, pages.firstRows()[index + 1]);
      assembler.append(page.getRows(current), start - firstRow, end - start);
    }
    return assembler.getResult();
  }

  private ColumnVector decodeSelected(LeafChunk current, int[] rows, int start, int end) {
    PageLocations pages = locatePages(current);
    assembler.reset(current.getFormat().type(), end - start);
    int lastAdjacentPage = NO_PAGE;
    for (int next = start; next < end; ) {
      int index = pages.findPage(rows[next]);
      if (index > lastAdjacentPage) {
        lastAdjacentPage = findLastAdjacentPage(pages, index, rows, next, end);
      }
      loadPage(current, pages, index, lastAdjacentPage);
      int firstRow = pages.firstRows()[index];
      int count = findFirstAtLeast(rows, next, end, pages.firstRows()[index + 1]) - next;
      pageRows = ByteArrays.reserve(pageRows, count);
      for (int i = 0; i < count; i++) {
        pageRows[i] = rows[next + i] - firstRow;
      }
      ColumnVector selected = page.selectRows(current, pageRows, count);
      if (count == end - start) {
        return selected;
      }
      assembler.append(selected, 0, count);
      next += count;
    }
    return assembler.getResult();
  }

  /** Returns the end of the run of pages, from {@code firstPage}, that all have selected rows. */
  private static int findLastAdjacentPage(
      PageLocations pages, int firstPage, int[] rows, int start, int end) {
    int[] firstRows = pages.firstRows();
    int lastPage = firstPage;
    int next = findFirstAtLeast(rows, start, end, firstRows[lastPage + 1]);
    while (next < end && rows[next] < firstRows[lastPage + 2]) {
      lastPage++;
      next = findFirstAtLeast(rows, next, end, firstRows[lastPage + 1]);
    }
    return lastPage;
  }

  /** Unlike {@code Arrays.binarySearch}, this finds the first of several equal rows. */
  private static int findFirstAtLeast(int[] rows, int start, int end, int row) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows[middle] < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private PageLocations locatePages(LeafChunk current) {
    PageLocations pages = locations;
    if (pages == null) {
      RangeReader file = requireNonNull(input);
      loadedPage = NO_PAGE;
      dictionary.clear();
      pages = fetcher.start(file, current);
      long dictionaryEnd = pages.offsets()[0];
      if (current.getStartOffset() < dictionaryEnd) {
        dictionary.load(current, fetcher.fetch(file, current.getStartOffset(), dictionaryEnd));
      }
      locations = pages;
    }
    return pages;
  }

  private void loadPage(LeafChunk current, PageLocations pages, int index, int lastPage) {
    if (index != loadedPage) {
      ByteInput bytes = fetcher.fetchPage(requireNonNull(input), pages, index, lastPage);
      page.load(current, bytes, pages.getRowCount(index));
      loadedPage = index;
    }
  }

  private RuntimeException describeFailure(LeafChunk current, RuntimeException failure) {
    // The buffers may hold a partly decoded page.
    locations = null;
    return current.getColumn().describeFailure(requireNonNull(input), failure);
  }
}
