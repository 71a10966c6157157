package io.wharf.storage.parquet;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import java.util.HexFormat;
import io.wharf.vector.Int128Column;
import io.wharf.type.Intervals;
import io.wharf.vector.LongColumn;
import io.wharf.type.Ordering;
import io.wharf.error.SqlState;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import static java.nio.charset.StandardCharsets.UTF_8;
import io.wharf.error.WharfException;
import java.nio.charset.CharacterCodingException;

/** Checks that the values in another writer's file satisfy the invariants of their SQL type. */
final class ValueValidator {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private ValueValidator() {}

  /**
   * Checks {@code count} non-null values.
   *
   * @throws ArithmeticException if a value is outside the range of {@code type}
   * @throws WharfException if a string is not valid text
   */
  static void validate(Type type, ColumnVector column, int count) {
    switch (column) {
      case LongColumn longs -> validateLongs(type, longs.values(), count);
      case Int128Column wide when type.kind() == TypeKind.DECIMAL ->
          validateDecimals(type, wide, count);
      case FlatBytesColumn strings when type.isString() -> {
        for (int i = 0; i < count; i++) {
          validateText(strings.data(), strings.starts()[i], strings.ends()[i]);
        }
      }
      default -> {}
    }
  }

  private static void validateLongs(Type type, long[] values, int count) {
    switch (type.kind()) {
      case SMALLINT -> requireRange(values, count, Short.MIN_VALUE, Short.MAX_VALUE);
      case TIME -> requireRange(values, count, 0, Intervals.MICROSECONDS_PER_DAY);
      case DECIMAL -> {
        long maximum = Math.powExact(10L, type.precision()) - 1;
        requireRange(values, count, -maximum, maximum);
      }
      default -> {}
    }
  }

  private static void requireRange(long[] values, int count, long minimum, long maximum) {
    for (int i = 0; i < count; i++) {
      if (values[i] < minimum || values[i] > maximum) {
        throw new ArithmeticException(
            "stored value %d is not between %d and %d".formatted(values[i], minimum, maximum));
      }
    }
  }

  private static void validateDecimals(Type type, Int128Column column, int count) {
    BigInteger limit = BigInteger.TEN.pow(type.precision());
    long limitHigh = limit.shiftRight(Long.SIZE).longValue();
    long limitLow = limit.longValue();
    for (int i = 0; i < count; i++) {
      long high = column.high()[i];
      long low = column.low()[i];
      // No limit is a multiple of 2^64, so the negated limit is (~limitHigh, -limitLow).
      if (Ordering.compareInt128(type.kind(), high, low, limitHigh, limitLow) >= 0
          || Ordering.compareInt128(type.kind(), high, low, ~limitHigh, -limitLow) <= 0) {
        throw new ArithmeticException("a value has more than " + type.precision() + " digits");
      }
    }
  }

  private static void validateText(byte[] data, int start, int end) {
    long suspectBits = 0;
    for (int i = start; i < end; i += Long.BYTES) {
      long word = Buffers.getLong(data, i);
      long valueMask = -1L >>> (Byte.SIZE * Math.max(0, i + Long.BYTES - end));
      // The high bit of a byte is set if that byte is 0 or is not ASCII.
      suspectBits |= (word | (word - LOW_BITS)) & valueMask;
    }
    if ((suspectBits & HIGH_BITS) != 0 && !isValidText(ByteBuffer.wrap(data, start, end - start))) {
      throw WharfException.format(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\" in the value that starts with 0x%s",
          HexFormat.of().formatHex(data, start, Math.min(end, start + 16)));
    }
  }

  private static boolean isValidText(ByteBuffer bytes) {
    try {
      return UTF_8.newDecoder().decode(bytes).toString().indexOf('\0') < 0;
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
