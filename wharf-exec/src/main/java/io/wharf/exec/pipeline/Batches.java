package io.wharf.exec.pipeline;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Slices, copies and measures batches. */
public final class Batches {
  private static final int MAX_DICTIONARY_BYTES_PER_ROW = 16;

  private Batches() {}

  /** Returns the index in {@code columns} of each of {@code variables}. */
  public static int[] findIndexes(List<Variable> variables, List<Variable> columns) {
    int[] indexes = new int[variables.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = columns.indexOf(variables.get(i));
      if (indexes[i] < 0) {
        throw new IllegalArgumentException(variables.get(i) + " is not one of " + columns);
      }
    }
    return indexes;
  }

  public static Batch appendColumns(Batch batch, ColumnVector... appended) {
    int columnCount = batch.columns().length;
    ColumnVector[] columns = Arrays.copyOf(batch.columns(), columnCount + appended.length);
    System.arraycopy(appended, 0, columns, columnCount, appended.length);
    return new Batch(batch.rowCount(), columns);
  }

  /**
   * Returns {@code column} with {@code nulls}, which flags at least the rows that are NULL in it.
   */
  public static ColumnVector replaceNulls(ColumnVector column, boolean @Nullable [] nulls) {
    return switch (column) {
      case LongColumn longs ->
          new LongColumn(longs.values(), nulls, longs.minimum(), longs.maximum());
      case DoubleColumn doubles -> new DoubleColumn(doubles.values(), nulls);
      case Int128Column wide -> new Int128Column(wide.high(), wide.low(), nulls);
      case DictionaryColumn encoded ->
          new DictionaryColumn(encoded.dictionary(), encoded.codes(), nulls);
      case FlatBytesColumn flat ->
          new FlatBytesColumn(flat.data(), flat.starts(), flat.ends(), nulls);
    };
  }

  /** Returns rows [start, end), which are valid as long as {@code batch} is. */
  public static Batch slice(Batch batch, int start, int end) {
    return BatchSplitter.sliceBatch(batch, start, end);
  }

  /** Returns {@code rows[offset, offset + count)}, which are valid as long as {@code batch} is. */
  public static Batch gather(Batch batch, int[] rows, int offset, int count) {
    return Gatherer.gatherBatch(
        Gatherer.createArray(batch.columns().length), batch, rows, offset, count);
  }

  /** Gathers the first {@code count} of the strictly ascending {@code rows}. */
  public static Batch selectAscending(Gatherer[] gatherers, Batch batch, int[] rows, int count) {
    return count == batch.rowCount()
        ? batch
        : Gatherer.gatherBatch(gatherers, batch, rows, 0, count);
  }

  /** Returns a copy that stays valid, in arrays of the exact size. It shares small dictionaries. */
  public static Batch copy(Batch batch) {
    ColumnVector[] columns = new ColumnVector[batch.columns().length];
    long maxDictionaryBytes = (long) MAX_DICTIONARY_BYTES_PER_ROW * batch.rowCount();
    Arrays.setAll(
        columns, i -> copyColumn(batch.getColumn(i), batch.rowCount(), maxDictionaryBytes));
    return new Batch(batch.rowCount(), columns);
  }

  /** Returns a copy for a cache, which must not hold the values of other rows. */
  public static Batch copyWithoutDictionaries(Batch batch) {
    ColumnVector[] columns = new ColumnVector[batch.columns().length];
    int rowCount = batch.rowCount();
    Arrays.setAll(columns, i -> clearNullRows(copyColumn(batch.getColumn(i), rowCount, 0)));
    return new Batch(rowCount, columns);
  }

  /** A NULL row may store the value of any other row. It changes the arrays of {@code copy}. */
  private static ColumnVector clearNullRows(ColumnVector copy) {
    boolean[] nulls = copy.nulls();
    if (nulls == null) {
      return copy;
    }
    for (int row = 0; row < nulls.length; row++) {
      if (nulls[row]) {
        switch (copy) {
          case LongColumn longs -> longs.values()[row] = 0;
          case DoubleColumn doubles -> doubles.values()[row] = 0;
          case Int128Column wide -> {
            wide.high()[row] = 0;
            wide.low()[row] = 0;
          }
          case FlatBytesColumn flat -> flat.ends()[row] = flat.starts()[row];
          case DictionaryColumn _ -> {} // Only an empty dictionary is kept.
        }
      }
    }
    return copy instanceof FlatBytesColumn flat ? copyBytes(flat, nulls.length, nulls) : copy;
  }

  /** Returns the size of a result of {@link #copy}. */
  public static long getRetainedBytes(Batch copy) {
    long bytes = 0;
    for (ColumnVector column : copy.columns()) {
      bytes += column.nulls() == null ? 0 : copy.rowCount();
      bytes +=
          switch (column) {
            case LongColumn _, DoubleColumn _ -> 8L * copy.rowCount();
            case Int128Column _ -> 16L * copy.rowCount();
            case FlatBytesColumn flat -> 8L * copy.rowCount() + flat.data().length;
            case DictionaryColumn encoded ->
                4L * copy.rowCount() + encoded.dictionary().getRetainedBytes();
          };
    }
    return bytes;
  }

  /** Returns the column with the tightest bounds for its first {@code rowCount} rows. */
  public static LongColumn computeBounds(LongColumn column, int rowCount) {
    long[] values = column.values();
    boolean[] nulls = column.nulls();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        minimum = Math.min(minimum, values[row]);
        maximum = Math.max(maximum, values[row]);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        minimum = Math.min(minimum, nulls[row] ? Long.MAX_VALUE : values[row]);
        maximum = Math.max(maximum, nulls[row] ? Long.MIN_VALUE : values[row]);
      }
    }
    return minimum > maximum
        ? new LongColumn(values, nulls, 0, 0)
        : new LongColumn(values, nulls, minimum, maximum);
  }

  private static ColumnVector copyColumn(
      ColumnVector column, int rowCount, long maxDictionaryBytes) {
    boolean[] sourceNulls = column.nulls();
    boolean[] nulls =
        sourceNulls == null || !containsTrue(sourceNulls, rowCount)
            ? null
            : Arrays.copyOf(sourceNulls, rowCount);
    return switch (column) {
      case LongColumn longs ->
          computeBounds(
              LongColumn.ofUnbounded(Arrays.copyOf(longs.values(), rowCount), nulls), rowCount);
      case DoubleColumn doubles ->
          new DoubleColumn(Arrays.copyOf(doubles.values(), rowCount), nulls);
      case Int128Column wide ->
          new Int128Column(
              Arrays.copyOf(wide.high(), rowCount), Arrays.copyOf(wide.low(), rowCount), nulls);
      case DictionaryColumn encoded
          when encoded.dictionary().getRetainedBytes() <= maxDictionaryBytes ->
          new DictionaryColumn(
              encoded.dictionary(), Arrays.copyOf(encoded.codes(), rowCount), nulls);
      case BytesColumn bytes -> copyBytes(bytes, rowCount, nulls);
    };
  }

  private static FlatBytesColumn copyBytes(
      BytesColumn column, int rowCount, boolean @Nullable [] nulls) {
    ByteRanges ranges = new ByteRanges(column);
    long length = ranges.sumLengths(rowCount);
    if (length > Integer.MAX_VALUE - 16) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "column of %d rows and %d bytes exceeds the limit of 2 GiB",
          rowCount,
          length);
    }
    HeapGuard.requireSpace(length);
    if (column instanceof FlatBytesColumn flat && isContiguous(flat, rowCount)) {
      return new FlatBytesColumn(
          Arrays.copyOf(flat.data(), (int) length),
          Arrays.copyOf(flat.starts(), rowCount),
          Arrays.copyOf(flat.ends(), rowCount),
          nulls);
    }
    byte[] data = new byte[(int) length];
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    for (int row = 0, position = 0; row < rowCount; row++) {
      starts[row] = position;
      position = ranges.copyRow(row, data, position);
      ends[row] = position;
    }
    return new FlatBytesColumn(data, starts, ends, nulls);
  }

  /** Returns whether the rows follow each other from the start of the column's data. */
  private static boolean isContiguous(FlatBytesColumn column, int rowCount) {
    return rowCount > 0
        && column.starts()[0] == 0
        && Arrays.equals(column.ends(), 0, rowCount - 1, column.starts(), 1, rowCount);
  }

  private static boolean containsTrue(boolean[] flags, int count) {
    for (int index = 0; index < count; index++) {
      if (flags[index]) {
        return true;
      }
    }
    return false;
  }
}
