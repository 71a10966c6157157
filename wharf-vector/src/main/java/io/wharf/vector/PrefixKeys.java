package io.wharf.vector;

import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * Maps values to 64-bit keys. Invariant: a smaller value never has a greater key. Keys of strings
 * and 128-bit values are prefixes, so equal keys may stand for unequal values.
 */
public final class PrefixKeys {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private PrefixKeys() {}

  /** Returns whether only equal values of {@code type} have equal keys. */
  public static boolean isExact(Type type) {
    return type.getPhysicalType() == PhysicalType.LONG
        || type.getPhysicalType() == PhysicalType.DOUBLE;
  }

  public static long computeKey(Type type, Value value, long keyOfNull) {
    return switch (value) {
      case Value.NullValue() -> keyOfNull;
      case Value.LongValue(long number) -> number;
      case Value.DoubleValue(double number) -> Ordering.toOrderedKey(number);
      case Value.BytesValue(byte[] bytes) -> computeBytesKey(bytes, 0, bytes.length);
      case Value.Int128Value(long high, long low) -> computeInt128Key(type, high, low);
    };
  }

  /** Returns the key of a non-null row. */
  public static long computeKey(Type type, ColumnVector column, int row) {
    if (column instanceof BytesColumn bytes) {
      return computeBytesKey(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
    }
    if (column instanceof Int128Column words) {
      return computeInt128Key(type, words.high()[row], words.low()[row]);
    }
    return column instanceof DoubleColumn doubles
        ? Ordering.toOrderedKey(doubles.values()[row])
        : ((LongColumn) column).values()[row];
  }

  private static long computeBytesKey(byte[] data, int start, int end) {
    long prefix = 0;
    if (end - start >= Long.BYTES) {
      prefix = (long) BIG_ENDIAN_LONG.get(data, start);
    } else {
      for (int i = start; i < end; i++) {
        prefix |= (data[i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i - start + 1));
      }
    }
    return prefix ^ Long.MIN_VALUE;
  }

  private static long computeInt128Key(Type type, long high, long low) {
    return switch (type.kind()) {
      case UUID -> high ^ Long.MIN_VALUE;
      case DECFLOAT -> high;
      case INTERVAL -> Intervals.normalizeHigh(high, low);
      default -> high == low >> 63 ? low : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    };
  }
}
