package io.wharf.exec.join;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a build side, in the immutable batches that they were copied into. A row id is the
 * page's index followed by the row's index in it, so ids have gaps.
 */
final class BuildPages {
  static final int NO_ROW = -1;
  static final int ROW_BITS = Integer.numberOfTrailingZeros(Batch.MAX_ROWS);
  static final int ROW_MASK = Batch.MAX_ROWS - 1;

  private static final int MAX_PAGE_COUNT = 1 << (29 - ROW_BITS);

  private final Batch[] pages;
  private final int rowCount;

  /** 0 until it is first needed. */
  @GuardedBy("this")
  private int maxGatherRowCount;

  BuildPages(List<Batch> pages) {
    if (pages.size() > MAX_PAGE_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "build side of a join has %d pages in memory, more than the limit of %d",
          pages.size(),
          MAX_PAGE_COUNT);
    }
    this.pages = pages.toArray(Batch[]::new);
    rowCount = pages.stream().mapToInt(Batch::rowCount).sum();
  }

  static int getFirstId(int pageIndex) {
    return pageIndex << ROW_BITS;
  }

  int getPageCount() {
    return pages.length;
  }

  Batch getPage(int pageIndex) {
    return pages[pageIndex];
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns a number above every row id. */
  int getIdLimit() {
    return pages.length == 0
        ? 0
        : getFirstId(pages.length - 1) + pages[pages.length - 1].rowCount();
  }

  /** Returns one column's vector in each page. */
  ColumnVector[] getColumnPages(int columnIndex) {
    ColumnVector[] vectors = new ColumnVector[pages.length];
    Arrays.setAll(vectors, i -> pages[i].getColumn(columnIndex));
    return vectors;
  }

  /** Returns how many rows fit into one batch, even if each is a copy of the widest. */
  synchronized int getMaxGatherRowCount() {
    int count = maxGatherRowCount;
    if (count == 0) {
      long rowBytes = 1;
      for (int i = 0; pages.length > 0 && i < pages[0].columns().length; i++) {
        rowBytes += findMaxLength(i);
      }
      count = Math.clamp(2L * Batch.MAX_STRING_BYTES / rowBytes, 1, Batch.MAX_ROWS);
      maxGatherRowCount = count;
    }
    return count;
  }

  private int findMaxLength(int columnIndex) {
    int length = 0;
    for (Batch page : pages) {
      if (page.getColumn(columnIndex) instanceof BytesColumn strings) {
        length = Math.max(length, new ByteRanges(strings).findMaxLength(page.rowCount()));
      }
    }
    return length;
  }
}
