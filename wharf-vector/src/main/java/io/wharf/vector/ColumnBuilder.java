package io.wharf.vector;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable, reusable column that owns copies of the values appended to it. Not thread-safe. */
public final class ColumnBuilder {
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

  private final PhysicalType physicalType;
  private int rowCount;
  private int capacity;
  private boolean hasNulls;
  private boolean[] nulls = {};
  private long[] longs = {};
  private long[] highs = {};
  private double[] doubles = {};
  private byte[] data = {};
  private int[] starts = {};
  private int[] ends = {};
  private int dataLength;
  private boolean keepsDictionaries;

  /** Null unless {@code starts} holds the rows as codes of its dictionary. */
  private @Nullable DictionaryUnifier unifier;

  private int[] scratchCodes = {};

  public ColumnBuilder(Type type) {
    this.physicalType = type.getPhysicalType();
  }

  /**
   * Returns a builder that holds strings as codes for as long as they come from one dictionary, or
   * from several small ones. Its view may then refer to values that no row has.
   */
  public static ColumnBuilder createKeepingDictionaries(Type type) {
    ColumnBuilder builder = new ColumnBuilder(type);
    builder.keepsDictionaries = true;
    return builder;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the strings that were copied since the last reset. */
  public int getStringBytes() {
    return dataLength;
  }

  /** Returns a bound of the size of a copy without a dictionary. */
  long getUsedBytes() {
    long bytesPerRow = (physicalType == PhysicalType.INT128 ? 16L : 8L) + (hasNulls ? 1 : 0);
    bytesPerRow += unifier == null ? 0 : unifier.getDictionary().getMaxEntryLength();
    return bytesPerRow * rowCount + dataLength;
  }

  public long getRetainedBytes() {
    return nulls.length
        + 8L * longs.length
        + 8L * highs.length
        + 8L * doubles.length
        + data.length
        + 8L * starts.length
        + (unifier == null ? 0 : unifier.getRetainedBytes());
  }

  /** Returns the rows without copying them. The view is valid until the next {@link #reset}. */
  public ColumnVector getView() {
    boolean[] viewNulls = hasNulls ? nulls : null;
    return switch (physicalType) {
      case LONG -> LongColumn.ofUnbounded(longs, viewNulls);
      case DOUBLE -> new DoubleColumn(doubles, viewNulls);
      case INT128 -> new Int128Column(highs, longs, viewNulls);
      case BYTES ->
          unifier == null
              ? new FlatBytesColumn(data, starts, ends, viewNulls)
              : new DictionaryColumn(unifier.getDictionary(), starts, viewNulls);
    };
  }

  /** Removes all rows and keeps the arrays. */
  public void reset() {
    if (hasNulls) {
      Arrays.fill(nulls, 0, rowCount, false);
    }
    hasNulls = false;
    rowCount = 0;
    dataLength = 0;
  }

  /** Removes the rows after the first {@code newRowCount}. */
  public void truncate(int newRowCount) {
    if (hasNulls) {
      Arrays.fill(nulls, newRowCount, rowCount, false);
    }
    rowCount = newRowCount;
  }

  public void appendNull() {
    reserveRows(1);
    if (physicalType == PhysicalType.BYTES) {
      starts[rowCount] = dataLength;
      ends[rowCount] = dataLength;
    }
    enableNulls()[rowCount++] = true;
  }

  public void appendLong(long value) {
    reserveRows(1);
    longs[rowCount++] = value;
  }

  public void appendDouble(double value) {
    reserveRows(1);
    doubles[rowCount++] = value;
  }

  public void appendInt128(long high, long low) {
    reserveRows(1);
    highs[rowCount] = high;
    longs[rowCount++] = low;
  }

  public void appendBytes(byte[] source, int start, int end) {
    replaceCodesByStrings();
    reserveRows(1);
    copyBytes(rowCount++, source, start, end);
  }

  public void appendValue(Value value) {
    switch (value) {
      case Value.NullValue() -> appendNull();
      case Value.LongValue(long number) -> appendLong(number);
      case Value.DoubleValue(double number) -> appendDouble(number);
      case Value.Int128Value(long high, long low) -> appendInt128(high, low);
      case Value.BytesValue(byte[] bytes) -> appendBytes(bytes, 0, bytes.length);
    }
  }

  public void appendRow(ColumnVector source, int row) {
    if (source.isNull(row)) {
      appendNull();
      return;
    }
    switch (source) {
      case LongColumn column -> appendLong(column.values()[row]);
      case DoubleColumn column -> appendDouble(column.values()[row]);
      case Int128Column column -> appendInt128(column.high()[row], column.low()[row]);
      case BytesColumn column ->
          appendBytes(column.data(), column.getStart(row), column.getEnd(row));
    }
  }

  /** Appends the last row again. A string shares its bytes. */
  public void repeatLastRow() {
    if (physicalType != PhysicalType.BYTES || (hasNulls && nulls[rowCount - 1])) {
      appendRow(getView(), rowCount - 1);
      return;
    }
    reserveRows(1);
    starts[rowCount] = starts[rowCount - 1];
    ends[rowCount] = ends[rowCount - 1];
    rowCount++;
  }

  /** Appends rows [start, start + count) of {@code source}. */
  public void appendRange(ColumnVector source, int start, int count) {
    reserveRows(count);
    switch (source) {
      case LongColumn column -> System.arraycopy(column.values(), start, longs, rowCount, count);
      case DoubleColumn column ->
          System.arraycopy(column.values(), start, doubles, rowCount, count);
      case Int128Column column -> {
        System.arraycopy(column.high(), start, highs, rowCount, count);
        System.arraycopy(column.low(), start, longs, rowCount, count);
      }
      case BytesColumn column when tryAppendCodes(column, null, start, count) -> {}
      case FlatBytesColumn column when areAdjacent(column, start, count) ->
          copyAdjacentRows(column, start, count);
      case BytesColumn column -> copyRows(column, null, start, count);
    }
    finishRange(source.nulls(), start, count);
  }

  /** Appends a range of a column of integers. */
  void appendIntegers(
      CompactBatch source,
      int columnIndex,
      boolean @Nullable [] sourceNulls,
      int start,
      int count) {
    reserveRows(count);
    source.readWords(columnIndex, false, start, count, longs, rowCount);
    if (physicalType == PhysicalType.INT128) {
      source.readWords(columnIndex, true, start, count, highs, rowCount);
    }
    finishRange(sourceNulls, start, count);
  }

  /** Appends a range of a column of codes. */
  void appendCodes(
      CompactBatch source,
      int columnIndex,
      Dictionary dictionary,
      boolean @Nullable [] sourceNulls,
      int start,
      int count) {
    reserveRows(count);
    if (scratchCodes.length < count) {
      scratchCodes = new int[Gatherer.roundCapacity(count)];
    }
    source.readCodes(columnIndex, start, count, scratchCodes);
    DictionaryColumn column = new DictionaryColumn(dictionary, scratchCodes, null);
    if (!tryAppendCodes(column, null, 0, count)) {
      copyRows(column, null, 0, count);
    }
    finishRange(sourceNulls, start, count);
  }

  /** Appends the 64-bit {@code values} named by {@code rows[offset, offset + count)}, widened. */
  public void appendSelectedIntegers(long[] values, int[] rows, int offset, int count) {
    reserveRows(count);
    Gatherer.gather(values, rows, offset, count, longs, rowCount);
    if (physicalType == PhysicalType.INT128) {
      long[] lowWords = longs;
      long[] highWords = highs;
      for (int row = rowCount, end = rowCount + count; row < end; row++) {
        highWords[row] = lowWords[row] >> 63;
      }
    }
    rowCount += count;
  }

  /**
   * Returns the first {@code count} rows of {@code column} as codes of this builder's dictionary if
   * that is possible, and else {@code column}. The result is valid until the next call.
   */
  ColumnVector translateCodes(ColumnVector column, int count) {
    DictionaryUnifier codes = unifier;
    if (codes == null
        || (column instanceof DictionaryColumn encoded
            && encoded.dictionary().equals(codes.getDictionary()))) {
      return column;
    }
    if (scratchCodes.length < count) {
      scratchCodes = new int[Gatherer.roundCapacity(count)];
    }
    if (codes.tryEncode((BytesColumn) column, null, 0, count, scratchCodes, 0)) {
      return new DictionaryColumn(codes.getDictionary(), scratchCodes, column.nulls());
    }
    replaceCodesByStrings();
    return column;
  }

  /** Stores the codes of the rows that {@link #copyRows} would copy, or leaves only strings. */
  private boolean tryAppendCodes(BytesColumn column, int @Nullable [] rows, int offset, int count) {
    if (unifier != null && unifier.tryEncode(column, rows, offset, count, starts, rowCount)) {
      return true;
    }
    replaceCodesByStrings();
    if (keepsDictionaries && rowCount == 0) {
      dataLength = 0;
      unifier = DictionaryUnifier.tryCreate(column);
    }
    return unifier != null && unifier.tryEncode(column, rows, offset, count, starts, rowCount);
  }

  private void replaceCodesByStrings() {
    if (unifier != null) {
      int count = rowCount;
      BytesColumn codes = new DictionaryColumn(unifier.getDictionary(), starts, null);
      // An earlier view keeps the codes.
      starts = new int[capacity];
      unifier = null;
      rowCount = 0;
      copyRows(codes, null, 0, count);
      rowCount = count;
    }
  }

  /** Appends a range of strings, of which row i is {@code source[offsets[i], offsets[i + 1])}. */
  void appendConsecutive(
      byte[] source, int[] offsets, boolean @Nullable [] sourceNulls, int start, int count) {
    replaceCodesByStrings();
    int length = offsets[start + count] - offsets[start];
    reserveRows(count);
    reserveBytes(length);
    System.arraycopy(source, offsets[start], data, dataLength, length);
    copyOffsets(offsets, start, count, dataLength - offsets[start], starts);
    copyOffsets(offsets, start + 1, count, dataLength - offsets[start], ends);
    dataLength += length;
    finishRange(sourceNulls, start, count);
  }

  private void finishRange(boolean @Nullable [] sourceNulls, int start, int count) {
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, start, enableNulls(), rowCount, count);
    }
    rowCount += count;
  }

  /** Appends the rows of {@code source} named by {@code rows[offset, offset + count)}. */
  public void appendSelected(ColumnVector source, int[] rows, int offset, int count) {
    reserveRows(count);
    switch (source) {
      case LongColumn column ->
          Gatherer.gather(column.values(), rows, offset, count, longs, rowCount);
      case DoubleColumn column ->
          Gatherer.gather(column.values(), rows, offset, count, doubles, rowCount);
      case Int128Column column -> {
        Gatherer.gather(column.high(), rows, offset, count, highs, rowCount);
        Gatherer.gather(column.low(), rows, offset, count, longs, rowCount);
      }
      case BytesColumn column when tryAppendCodes(column, rows, offset, count) -> {}
      case BytesColumn column -> copyRows(column, rows, offset, count);
    }
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      Gatherer.gather(sourceNulls, rows, offset, count, enableNulls(), rowCount);
    }
    rowCount += count;
  }

  /**
   * Copies {@code rows[offset, offset + count)}, or that range of the column if {@code rows} is
   * null.
   */
  private void copyRows(BytesColumn column, int @Nullable [] rows, int offset, int count) {
    ByteRanges source = new ByteRanges(column);
    long length = 0;
    for (int i = offset; i < offset + count; i++) {
      int row = rows == null ? i : rows[i];
      length += source.getEnd(row) - source.getStart(row);
    }
    reserveBytes(length);
    byte[] target = data;
    int[] targetStarts = starts;
    int[] targetEnds = ends;
    int firstRow = rowCount;
    int position = dataLength;
    for (int i = 0; i < count; i++) {
      targetStarts[firstRow + i] = position;
      position = source.copyRow(rows == null ? offset + i : rows[offset + i], target, position);
      targetEnds[firstRow + i] = position;
    }
    dataLength = position;
  }

  private static boolean areAdjacent(FlatBytesColumn column, int start, int count) {
    return count > 1
        && Arrays.equals(
            column.starts(), start + 1, start + count, column.ends(), start, start + count - 1);
  }

  private void copyAdjacentRows(FlatBytesColumn column, int start, int count) {
    int firstByte = column.getStart(start);
    int length = column.getEnd(start + count - 1) - firstByte;
    reserveBytes(length);
    System.arraycopy(column.data(), firstByte, data, dataLength, length);
    copyOffsets(column.starts(), start, count, dataLength - firstByte, starts);
    copyOffsets(column.ends(), start, count, dataLength - firstByte, ends);
    dataLength += length;
  }

  private void copyOffsets(int[] source, int start, int count, int displacement, int[] target) {
    int firstRow = rowCount;
    for (int i = 0; i < count; i++) {
      target[firstRow + i] = source[start + i] + displacement;
    }
  }

  private void reserveBytes(long length) {
    if (length > data.length - dataLength) {
      int newLength = computeCapacity(data.length, dataLength + length);
      HeapGuard.requireSpace(newLength);
      data = Arrays.copyOf(data, newLength);
    }
  }

  private void copyBytes(int row, byte[] source, int start, int end) {
    int length = end - start;
    reserveBytes(length);
    System.arraycopy(source, start, data, dataLength, length);
    starts[row] = dataLength;
    dataLength += length;
    ends[row] = dataLength;
  }

  private boolean[] enableNulls() {
    if (nulls.length < capacity) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
    hasNulls = true;
    return nulls;
  }

  private void reserveRows(int count) {
    if (count > capacity - rowCount) {
      growRows((long) rowCount + count);
    }
  }

  private void growRows(long requiredCapacity) {
    capacity = computeCapacity(capacity, requiredCapacity);
    HeapGuard.requireSpace((long) Long.BYTES * capacity);
    switch (physicalType) {
      case LONG -> longs = Arrays.copyOf(longs, capacity);
      case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
      case INT128 -> {
        highs = Arrays.copyOf(highs, capacity);
        longs = Arrays.copyOf(longs, capacity);
      }
      case BYTES -> {
        starts = Arrays.copyOf(starts, capacity);
        ends = Arrays.copyOf(ends, capacity);
      }
    }
    if (hasNulls) {
      enableNulls();
    }
  }

  private static int computeCapacity(int currentCapacity, long requiredCapacity) {
    if (requiredCapacity > MAX_ARRAY_LENGTH) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "column buffer of %d elements exceeds the limit of %d",
          requiredCapacity,
          MAX_ARRAY_LENGTH);
    }
    return Math.clamp(Math.max(2L * currentCapacity, requiredCapacity), 8, MAX_ARRAY_LENGTH);
  }
}
