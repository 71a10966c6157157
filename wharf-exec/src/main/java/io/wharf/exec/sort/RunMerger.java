package io.wharf.exec.sort;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Merges sorted runs with a binary heap that compares 64-bit prefixes before rows. */
final class RunMerger {
  private final RowComparator comparator;
  private final BatchBuilder output;
  private final Cursor[] heap;
  private int heapSize;

  private RunMerger(List<List<Supplier<Batch>>> runs, List<Type> types, RowComparator comparator) {
    this.comparator = comparator;
    output = new BatchBuilder(types);
    heap = runs.stream().map(Cursor::new).toArray(Cursor[]::new);
    heapSize = heap.length;
  }

  /**
   * Passes the rows of {@code runs}, each a non-empty list of pages, to {@code sink} in order.
   *
   * @return false if the sink needs no more input
   */
  static boolean merge(
      List<List<Supplier<Batch>>> runs,
      List<Type> types,
      RowComparator comparator,
      BatchSink sink) {
    if (runs.size() != 1) {
      return new RunMerger(runs, types, comparator).emitRows(sink);
    }
    for (Supplier<Batch> page : runs.getFirst()) {
      if (!sink.accept(page.get())) {
        return false;
      }
    }
    return true;
  }

  private boolean emitRows(BatchSink sink) {
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
    while (heapSize > 0) {
      Cursor first = heap[0];
      ColumnVector[] columns = first.page.columns();
      for (int i = 0; i < columns.length; i++) {
        output.getColumn(i).appendRow(columns[i], first.row);
      }
      output.finishRow();
      if (!first.advance()) {
        heap[0] = heap[--heapSize];
      }
      siftDown(0);
      if (output.getRowCount() == Batch.MAX_ROWS
          || heapSize == 0
          || (first.row == 0 && output.getStringBytes() >= Batch.MAX_STRING_BYTES)) {
        if (!sink.accept(output.getView())) {
          return false;
        }
        output.reset();
      }
    }
    return true;
  }

  private void siftDown(int start) {
    Cursor cursor = heap[start];
    int index = start;
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], cursor)) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = cursor;
  }

  private boolean precedes(Cursor left, Cursor right) {
    return left.prefix != right.prefix
        ? left.prefix < right.prefix
        : comparator.compare(left.page, left.row, right.page, right.row) < 0;
  }

  private final class Cursor {
    private final Iterator<Supplier<Batch>> pages;
    private Batch page;
    private int row;
    private long prefix;

    Cursor(List<Supplier<Batch>> run) {
      pages = run.iterator();
      page = pages.next().get();
      prefix = comparator.computePrefix(page, 0);
    }

    /** Returns false at the end of the run. */
    boolean advance() {
      if (++row == page.rowCount()) {
        if (!pages.hasNext()) {
          return false;
        }
        page = pages.next().get();
        row = 0;
      }
      prefix = comparator.computePrefix(page, row);
      return true;
    }
  }
}
