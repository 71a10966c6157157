package io.wharf.vector;

import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Accumulates any number of rows in one {@link ColumnBuilder} per column. Not thread-safe. */
public final class BatchBuilder {
  private final ColumnBuilder[] columns;
  private int rowCount;

  public BatchBuilder(List<Type> types) {
    this(types, ColumnBuilder::new);
  }

  private BatchBuilder(List<Type> types, Function<Type, ColumnBuilder> factory) {
    columns = types.stream().map(factory).toArray(ColumnBuilder[]::new);
  }

  /** Returns a builder of columns from {@link ColumnBuilder#createKeepingDictionaries}. */
  public static BatchBuilder createKeepingDictionaries(List<Type> types) {
    return new BatchBuilder(types, ColumnBuilder::createKeepingDictionaries);
  }

  /**
   * Returns the rows of {@code batch}, with the dictionaries of this builder where that is
   * possible. The result is valid until the next call.
   */
  public Batch translateCodes(Batch batch) {
    ColumnVector[] translated = new ColumnVector[columns.length];
    Arrays.setAll(translated, i -> columns[i].translateCodes(batch.getColumn(i), batch.rowCount()));
    return new Batch(batch.rowCount(), translated);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the strings that were copied since the last reset. */
  public long getStringBytes() {
    long bytes = 0;
    for (ColumnBuilder column : columns) {
      bytes += column.getStringBytes();
    }
    return bytes;
  }

  /** Returns the size of a copy of the rows. */
  public long getUsedBytes() {
    long bytes = 0;
    for (ColumnBuilder column : columns) {
      bytes += column.getUsedBytes();
    }
    return bytes;
  }

  public long getRetainedBytes() {
    long bytes = 0;
    for (ColumnBuilder column : columns) {
      bytes += column.getRetainedBytes();
    }
    return bytes;
  }

  /** Returns a column to append one value to; {@link #finishRow} follows the row's last value. */
  public ColumnBuilder getColumn(int index) {
    return columns[index];
  }

  public void finishRow() {
    rowCount++;
  }

  /** Removes the values that were appended since the last finished row. */
  public void discardRow() {
    for (ColumnBuilder column : columns) {
      column.truncate(rowCount);
    }
  }

  public void appendValues(List<Value> row) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendValue(row.get(i));
    }
    rowCount++;
  }

  public void append(Batch batch) {
    appendRange(batch, 0, batch.rowCount());
  }

  public void appendRange(Batch batch, int start, int count) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRange(batch.getColumn(i), start, count);
    }
    rowCount += count;
  }

  public void appendRange(CompactBatch batch, int start, int count) {
    for (int i = 0; i < columns.length; i++) {
      batch.readColumn(i, start, count, columns[i]);
    }
    rowCount += count;
  }

  public void appendSelected(Batch batch, int[] rows, int offset, int count) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendSelected(batch.getColumn(i), rows, offset, count);
    }
    rowCount += count;
  }

  /** Returns the rows without copying them. The view is valid until the next {@link #reset}. */
  public Batch getView() {
    ColumnVector[] views = new ColumnVector[columns.length];
    Arrays.setAll(views, i -> columns[i].getView());
    return new Batch(rowCount, views);
  }

  public void reset() {
    for (ColumnBuilder column : columns) {
      column.reset();
    }
    rowCount = 0;
  }
}
