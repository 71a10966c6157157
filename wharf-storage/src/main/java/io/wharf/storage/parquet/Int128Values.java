package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Intervals;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.Ordering;
import org.apache.parquet.format.Encoding;

/** Wide decimals, UUIDs and intervals, stored as PLAIN big-endian arrays of a fixed length. */
final class Int128Values implements PageValues {
  private final ColumnFormat format;
  private long[] highs = {};
  private long[] lows = {};
  private int valueCount;

  Int128Values(ColumnFormat format) {
    this.format = format;
  }

  @Override
  public void append(ColumnVector column, int start, int count) {
    highs = ByteArrays.grow(highs, valueCount + count);
    lows = ByteArrays.grow(lows, valueCount + count);
    System.arraycopy(((Int128Column) column).high(), start, highs, valueCount, count);
    System.arraycopy(((Int128Column) column).low(), start, lows, valueCount, count);
    valueCount += count;
  }

  @Override
  public Summary encode(PageEncoder encoder, ByteOutput output) {
    if (format.conversion() == ColumnFormat.Conversion.FROM_LEGACY_INTERVAL) {
      return encodeParquetIntervals(output);
    }
    int width = format.byteWidth();
    int unusedBits = Byte.SIZE * (2 * Long.BYTES - width);
    int position = output.extend((long) valueCount * width);
    byte[] data = output.getData();
    int minimumIndex = 0;
    int maximumIndex = 0;
    for (int i = 0; i < valueCount; i++, position += width) {
      long highBytes = highs[i] << unusedBits;
      if (highBytes >> unusedBits != highs[i]) {
        throw WharfException.format(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "a value is out of range for type %s",
            format.type());
      }
      ByteArrays.putLong(data, position, Long.reverseBytes(highBytes));
      ByteArrays.putLong(data, position + width - Long.BYTES, Long.reverseBytes(lows[i]));
      minimumIndex = compare(i, minimumIndex) < 0 ? i : minimumIndex;
      maximumIndex = compare(i, maximumIndex) > 0 ? i : maximumIndex;
    }
    valueCount = 0;
    return format.hasOrderedBounds()
        ? new Summary(Encoding.PLAIN, getValue(minimumIndex), getValue(maximumIndex), 0)
        : Summary.EMPTY;
  }

  /** Parquet's INTERVAL is three unsigned 32-bit counts: months, days and milliseconds. */
  private Summary encodeParquetIntervals(ByteOutput output) {
    for (int i = 0; i < valueCount; i++) {
      int months = Intervals.getMonths(highs[i]);
      int days = Intervals.getDays(highs[i]);
      long milliseconds = lows[i] / 1000;
      if (months < 0 || days < 0 || milliseconds >>> Integer.SIZE != 0 || lows[i] % 1000 != 0) {
        throw WharfException.format(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "an interval of %d months, %d days and %d microseconds does not fit Parquet's INTERVAL, whose months, days and milliseconds are unsigned 32-bit integers: cast the column to text",
            months,
            days,
            lows[i]);
      }
      output.writeInt(months);
      output.writeInt(days);
      output.writeInt((int) milliseconds);
    }
    valueCount = 0;
    return Summary.EMPTY;
  }

  private int compare(int left, int right) {
    return Ordering.compareInt128(
        format.type().kind(), highs[left], lows[left], highs[right], lows[right]);
  }

  private Value getValue(int index) {
    return new Value.Int128Value(highs[index], lows[index]);
  }

  @Override
  public int finishDictionary(ByteOutput output) {
    return 0;
  }

  @Override
  public long getBufferedBytes() {
    return (long) valueCount * format.byteWidth();
  }

  @Override
  public long getRetainedBytes() {
    return 16L * highs.length;
  }
}
