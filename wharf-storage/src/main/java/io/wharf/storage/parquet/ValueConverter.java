package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;

/**
 * Converts non-null stored values to those of their SQL type. It may overwrite its input, and a
 * result is valid until the next call.
 */
final class ValueConverter {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long UNIT_RATIO = 1000;

  private long[] lows = {};
  private long[] highs = {};
  private double[] doubles = {};

  /**
   * Returns the converted values.
   *
   * @throws ArithmeticException if the SQL type cannot hold a value
   */
  ColumnVector convert(ColumnFormat format, ColumnVector stored, int count) {
    return stored instanceof LongColumn numbers
        ? convertNumbers(format, numbers, count)
        : convertBinary(format, (FlatBytesColumn) stored, count);
  }

  /** Fails with 22008 if the conversion of a time or a timestamp would lose digits. */
  static void requireMicroseconds(
      ColumnFormat format, ColumnVector stored, int count, boolean isNested) {
    boolean isInt96 = format.conversion() == ColumnFormat.Conversion.FROM_INT96;
    if (!isInt96 && format.conversion() != ColumnFormat.Conversion.FROM_NANOSECONDS) {
      return;
    }
    for (int i = 0; i < count; i++) {
      long nanoseconds =
          stored instanceof FlatBytesColumn bytes
              ? ByteArrays.getLong(bytes.data(), bytes.getStart(i))
              : ((LongColumn) stored).values()[i];
      if (nanoseconds % UNIT_RATIO != 0) {
        throw createPrecisionError(isNested);
      }
    }
  }

  static WharfException createPrecisionError(boolean isNested) {
    return new WharfException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        isNested
            ? "a nested time or timestamp has more than 6 fractional digits"
            : "a value has more than 6 fractional digits: to truncate it, list the columns with their types, as in AS s (id bigint, ...)");
  }

  private ColumnVector convertNumbers(ColumnFormat format, LongColumn stored, int count) {
    long[] values = stored.values();
    switch (format.conversion()) {
      case FROM_UNSIGNED_32 -> {
        for (int i = 0; i < count; i++) {
          values[i] &= 0xFFFF_FFFFL;
        }
      }
      case FROM_MILLISECONDS -> {
        for (int i = 0; i < count; i++) {
          values[i] = Math.multiplyExact(values[i], UNIT_RATIO);
        }
      }
      case FROM_NANOSECONDS -> {
        for (int i = 0; i < count; i++) {
          // DuckDB stores infinity and -infinity as these values.
          if (Math.abs(values[i]) == Long.MAX_VALUE) {
            throw new WharfException(
                SqlState.DATETIME_FIELD_OVERFLOW, "infinite timestamps are not supported");
          }
          values[i] = Math.floorDiv(values[i], UNIT_RATIO);
        }
      }
      case FROM_UNSIGNED_64, SIGN_EXTEND -> {
        long signMask = format.conversion() == ColumnFormat.Conversion.SIGN_EXTEND ? -1 : 0;
        highs = ByteArrays.reserve(highs, count);
        for (int i = 0; i < count; i++) {
          highs[i] = (values[i] >> 63) & signMask;
        }
        return new Int128Column(highs, values, null);
      }
      case FROM_FLOAT_32 -> {
        doubles = ByteArrays.reserve(doubles, count);
        for (int i = 0; i < count; i++) {
          doubles[i] = Float.intBitsToFloat((int) values[i]);
        }
        return new DoubleColumn(doubles, null);
      }
      case FROM_FLOAT_64 -> {
        doubles = ByteArrays.reserve(doubles, count);
        for (int i = 0; i < count; i++) {
          doubles[i] = Double.longBitsToDouble(values[i]);
        }
        return new DoubleColumn(doubles, null);
      }
      default -> {}
    }
    return stored;
  }

  private ColumnVector convertBinary(ColumnFormat format, FlatBytesColumn stored, int count) {
    byte[] data = stored.data();
    int[] starts = stored.starts();
    return switch (format.conversion()) {
      case FROM_FLOAT_16 -> {
        doubles = ByteArrays.reserve(doubles, count);
        for (int i = 0; i < count; i++) {
          doubles[i] = Float.float16ToFloat((short) ByteArrays.getInt(data, starts[i]));
        }
        yield new DoubleColumn(doubles, null);
      }
      case FROM_INT96 -> {
        lows = ByteArrays.reserve(lows, count);
        for (int i = 0; i < count; i++) {
          // Spark converts with arithmetic that wraps around, so wrapping restores its value.
          long days = ByteArrays.getInt(data, starts[i] + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
          lows[i] =
              days * Intervals.MICROSECONDS_PER_DAY
                  + Math.floorDiv(ByteArrays.getLong(data, starts[i]), UNIT_RATIO);
        }
        yield LongColumn.ofUnbounded(lows, null);
      }
      case FROM_LEGACY_INTERVAL -> {
        reserveInt128(count);
        for (int i = 0; i < count; i++) {
          int months = Math.toIntExact(Integer.toUnsignedLong(ByteArrays.getInt(data, starts[i])));
          int days =
              Math.toIntExact(Integer.toUnsignedLong(ByteArrays.getInt(data, starts[i] + 4)));
          highs[i] = Intervals.packHigh(months, days);
          lows[i] = Integer.toUnsignedLong(ByteArrays.getInt(data, starts[i] + 8)) * UNIT_RATIO;
        }
        yield new Int128Column(highs, lows, null);
      }
      case FROM_BIG_ENDIAN -> {
        reserveInt128(count);
        for (int i = 0; i < count; i++) {
          readBigEndian(data, starts[i], stored.ends()[i], i);
        }
        yield format.type().getPhysicalType() == PhysicalType.LONG
            ? narrowToLongs(count)
            : new Int128Column(highs, lows, null);
      }
      default -> stored;
    };
  }

  private void readBigEndian(byte[] data, int start, int end, int index) {
    int length = end - start;
    if (length == 0) {
      throw new MalformedDataException("a decimal value has no bytes");
    }
    long first = Long.reverseBytes(ByteArrays.getLong(data, start));
    if (length <= Long.BYTES) {
      lows[index] = first >> (Byte.SIZE * (Long.BYTES - length));
      highs[index] = first >> 63;
      return;
    }
    int highStart = Math.max(start, end - 2 * Long.BYTES);
    long high = Long.reverseBytes(ByteArrays.getLong(data, highStart));
    highs[index] = high >> (Byte.SIZE * (2 * Long.BYTES - (end - highStart)));
    lows[index] = Long.reverseBytes(ByteArrays.getLong(data, end - Long.BYTES));
    for (int i = start; i < highStart; i++) {
      if (data[i] != high >> 63) {
        throw new ArithmeticException("a decimal value exceeds 128 bits");
      }
    }
  }

  private LongColumn narrowToLongs(int count) {
    for (int i = 0; i < count; i++) {
      if (highs[i] != lows[i] >> 63) {
        throw new ArithmeticException("a decimal value exceeds 64 bits");
      }
    }
    return LongColumn.ofUnbounded(lows, null);
  }

  private void reserveInt128(int count) {
    highs = ByteArrays.reserve(highs, count);
    lows = ByteArrays.reserve(lows, count);
  }
}
