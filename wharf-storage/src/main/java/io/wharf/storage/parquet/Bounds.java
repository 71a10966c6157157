package io.wharf.storage.parquet;

import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.DistinctSketch;
import io.wharf.text.Utf8;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The minimum and maximum values of statistics: their encoding, truncation and union. */
final class Bounds {
  private static final int MAX_STRING_BYTES = 32;

  private Bounds() {}

  /** Returns NULL for a bound that is of no use: truncated, NaN or outside the SQL type. */
  static Value decode(ColumnFormat format, byte[] bound) {
    if (format.type().getPhysicalType() == PhysicalType.BYTES) {
      return new Value.BytesValue(bound);
    }
    if (bound.length == 0 || (format.byteWidth() != 0 && bound.length != format.byteWidth())) {
      return Value.NULL;
    }
    byte[] padded = Arrays.copyOf(bound, bound.length + Long.BYTES);
    ColumnVector stored;
    if (format.storedType().isBinary()) {
      stored = new FlatBytesColumn(padded, new int[1], new int[] {bound.length}, null);
    } else {
      long bits = ByteArrays.getLong(padded, 0);
      stored =
          LongColumn.ofUnbounded(new long[] {bound.length == Long.BYTES ? bits : (int) bits}, null);
    }
    try {
      Value value = new ValueConverter().convert(format, stored, 1).getValue(0);
      return value instanceof Value.DoubleValue(double number) && Double.isNaN(number)
          ? Value.NULL
          : value;
    } catch (ArithmeticException | WharfException _) {
      return Value.NULL;
    }
  }

  /** Encodes a bound of a format that Wharf writes. NULL has no bytes. */
  static byte[] encode(ColumnFormat format, Value bound) {
    int width = Math.max(1, format.byteWidth());
    return switch (bound) {
      case Value.NullValue() -> new byte[0];
      case Value.BytesValue(byte[] bytes) -> bytes;
      case Value.LongValue(long value) -> encodeLittleEndian(value, width);
      case Value.DoubleValue(double value) -> encodeLittleEndian(toBits(value, width), width);
      case Value.Int128Value(long high, long low) -> {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low);
        yield Arrays.copyOfRange(bytes.array(), bytes.capacity() - width, bytes.capacity());
      }
    };
  }

  /** Returns the IEEE 754 representation that has {@code byteWidth} bytes. */
  static long toBits(double value, int byteWidth) {
    return byteWidth == Float.BYTES
        ? Float.floatToRawIntBits((float) value)
        : Double.doubleToRawLongBits(value);
  }

  private static byte[] encodeLittleEndian(long value, int width) {
    byte[] bytes = new byte[Long.BYTES];
    ByteArrays.putLong(bytes, 0, value);
    return width == Long.BYTES ? bytes : Arrays.copyOf(bytes, width);
  }

  /** Returns a short prefix of {@code data[start, end)}, of whole characters if it is text. */
  static Value truncateMinimum(Type type, byte[] data, int start, int end) {
    return new Value.BytesValue(
        Arrays.copyOfRange(data, start, findPrefixEnd(type, data, start, end)));
  }

  /** Returns a value that is at least {@code data[start, end)}, and is short where possible. */
  static Value truncateMaximum(Type type, byte[] data, int start, int end) {
    int prefixEnd = findPrefixEnd(type, data, start, end);
    // Incrementing a byte of text below these limits leaves a valid character.
    for (int last = prefixEnd - 1; prefixEnd < end && last >= start; last--) {
      int value = data[last] & 0xFF;
      boolean incrementable =
          isText(type)
              ? !Utf8.isContinuation(data[last + 1]) && value != 0x7F && value < 0xBF
              : value != 0xFF;
      if (incrementable) {
        byte[] bound = Arrays.copyOfRange(data, start, last + 1);
        bound[last - start]++;
        return new Value.BytesValue(bound);
      }
    }
    return new Value.BytesValue(Arrays.copyOfRange(data, start, end));
  }

  private static boolean isText(Type type) {
    return type.isString() || type.isJson();
  }

  private static int findPrefixEnd(Type type, byte[] data, int start, int end) {
    if (end - start <= MAX_STRING_BYTES) {
      return end;
    }
    int prefixEnd = start + MAX_STRING_BYTES;
    while (isText(type) && prefixEnd > start && Utf8.isContinuation(data[prefixEnd])) {
      prefixEnd--;
    }
    return prefixEnd;
  }

  /** Unites statistics that Wharf computed, where a NULL bound means that there is no value. */
  static ColumnStatistics unite(Type type, List<ColumnStatistics> parts) {
    Value minimum = Value.NULL;
    Value maximum = Value.NULL;
    long nullCount = 0;
    long nanCount = 0;
    DistinctSketch sketch = parts.getFirst().distinctSketch();
    for (ColumnStatistics part : parts) {
      sketch = DistinctSketch.unite(sketch, part.distinctSketch());
      nullCount += part.nullCount();
      nanCount += part.nanCount();
      if (!part.minimum().isNull()) {
        if (minimum.isNull() || Ordering.compare(type, part.minimum(), minimum) < 0) {
          minimum = part.minimum();
        }
        if (maximum.isNull() || Ordering.compare(type, part.maximum(), maximum) > 0) {
          maximum = part.maximum();
        }
      }
    }
    return new ColumnStatistics(
        parts.getFirst().fieldId(), minimum, maximum, nullCount, nanCount, sketch);
  }
}
