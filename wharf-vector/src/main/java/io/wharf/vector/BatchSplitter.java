package io.wharf.vector;

import java.util.Arrays;

/**
 * Divides batches by the bytes that a copy of their strings would take. Rows that share a value are
 * cheap to pass on, but each consumer that retains them copies the value for each row.
 */
public final class BatchSplitter {
  private BatchSplitter() {}

  /**
   * Passes {@code batch} to {@code sink} in slices of one row, or of at most {@link
   * Batch#MAX_STRING_BYTES}.
   *
   * @return false if the sink needs no more input
   */
  public static boolean emitSlices(Batch batch, BatchSink sink) {
    return emitSlices(batch, batch, sink);
  }

  /**
   * Like {@link #emitSlices(Batch, BatchSink)}, for a sink that copies only {@code copiedColumns}.
   */
  public static boolean emitSlices(Batch batch, int[] copiedColumns, BatchSink sink) {
    ColumnVector[] columns = new ColumnVector[copiedColumns.length];
    Arrays.setAll(columns, index -> batch.getColumn(copiedColumns[index]));
    return emitSlices(batch, new Batch(batch.rowCount(), columns), sink);
  }

  private static boolean emitSlices(Batch batch, Batch measured, BatchSink sink) {
    for (int start = 0; start < batch.rowCount(); ) {
      int end = findSliceEnd(measured, start, batch.rowCount());
      if (!sink.accept(sliceBatch(batch, start, end))) {
        return false;
      }
      start = end;
    }
    return true;
  }

  /** Returns the end of the first slice of rows [start, end). */
  public static int findSliceEnd(Batch batch, int start, int end) {
    int count = end - start;
    while (count > 1 && estimateStringBytes(batch, start, start + count) > Batch.MAX_STRING_BYTES) {
      count /= 2;
    }
    return start + count;
  }

  /** Returns rows [start, end), which are valid as long as {@code batch} is. */
  public static Batch sliceBatch(Batch batch, int start, int end) {
    if (start == 0) {
      return end == batch.rowCount() ? batch : new Batch(end, batch.columns());
    }
    int[] rows = new int[end - start];
    Arrays.setAll(rows, index -> start + index);
    return Gatherer.gatherBatch(
        Gatherer.createArray(batch.columns().length), batch, rows, 0, rows.length);
  }

  /** Returns an upper bound, which costs nothing for each row of a dictionary of short strings. */
  private static long estimateStringBytes(Batch batch, int start, int end) {
    long bytes = 0;
    for (ColumnVector column : batch.columns()) {
      if (column instanceof FlatBytesColumn flat) {
        bytes += sumLengths(flat.starts(), flat.ends(), start, end);
      } else if (column instanceof DictionaryColumn encoded) {
        bytes += estimateDictionaryBytes(encoded, start, end, batch.columns().length);
      }
    }
    return bytes;
  }

  private static long estimateDictionaryBytes(
      DictionaryColumn column, int start, int end, int columnCount) {
    long bound = (long) column.dictionary().getMaxEntryLength() * (end - start);
    if (bound <= Batch.MAX_STRING_BYTES / Math.min(8, columnCount)) {
      return bound;
    }
    long bytes = 0;
    for (int row = start; row < end; row++) {
      bytes += column.getEnd(row) - column.getStart(row);
    }
    return bytes;
  }

  private static long sumLengths(int[] starts, int[] ends, int start, int end) {
    long bytes = 0;
    for (int row = start; row < end; row++) {
      bytes += ends[row] - starts[row];
    }
    return bytes;
  }
}
