package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.Ranges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnIndex;
import org.jspecify.annotations.Nullable;

/** The rows and statistics of a chunk's pages. Rows count from the start of the row group. */
public final class PageIndex {
  private final int[] firstRows;
  private final List<ColumnStatistics> statistics;

  /** {@code firstRows} ends with the chunk's row count. */
  PageIndex(int[] firstRows, List<ColumnStatistics> statistics) {
    this.firstRows = firstRows;
    this.statistics = statistics;
  }

  static PageIndex of(ParquetColumn column, PageLocations locations, ColumnIndex index) {
    int pageCount = locations.getPageCount();
    if (index.getNull_pagesSize() != pageCount
        || index.getMin_valuesSize() != pageCount
        || index.getMax_valuesSize() != pageCount) {
      throw new MalformedDataException("its column index does not have %d pages", pageCount);
    }
    List<ColumnStatistics> statistics = new ArrayList<>(pageCount);
    for (int page = 0; page < pageCount; page++) {
      long nullCount = getCount(index.getNull_counts(), page);
      long nanCount = getCount(index.getNan_counts(), page);
      statistics.add(
          requireNonNull(index.getNull_pages()).get(page)
              ? column.createStatistics(null, null, nullCount, nanCount)
              : column.createStatistics(
                  toArray(requireNonNull(index.getMin_values()).get(page)),
                  toArray(requireNonNull(index.getMax_values()).get(page)),
                  nullCount,
                  nanCount));
    }
    return new PageIndex(locations.firstRows(), statistics);
  }

  /** {@code counts} is null if the index omits them. */
  private static long getCount(@Nullable List<Long> counts, int page) {
    return counts != null && page < counts.size()
        ? counts.get(page)
        : ColumnStatistics.UNKNOWN_COUNT;
  }

  private static byte[] toArray(ByteBuffer bound) {
    return Ranges.concatenate(List.of(bound));
  }

  public int getPageCount() {
    return statistics.size();
  }

  public int getFirstRow(int page) {
    return firstRows[page];
  }

  public int getRowCount(int page) {
    return firstRows[page + 1] - firstRows[page];
  }

  public ColumnStatistics getStatistics(int page) {
    return statistics.get(page);
  }
}
