package io.wharf.vector;

import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.stream.LongStream;

/**
 * Converts decimals between 64 and 128 bits, for a column that was widened beyond 18 digits and so
 * has files of both widths.
 *
 * <p>No snapshot with the narrow type has a wide file. Only cache warming and the read predicates
 * of statements that can no longer commit read one with that type, so narrowing saturates instead
 * of failing.
 */
public final class DecimalWidths {
  private static final long MAX_NARROW_VALUE =
      Math.powExact(10L, Type.MAX_LONG_DECIMAL_PRECISION) - 1;

  private DecimalWidths() {}

  public static boolean needsConversion(Value value, PhysicalType target) {
    return target == PhysicalType.INT128
        ? value instanceof Value.LongValue
        : value instanceof Value.Int128Value;
  }

  /** Returns {@code value} unchanged unless it is a decimal of the other width. */
  public static Value convertValue(Value value, PhysicalType target) {
    if (target == PhysicalType.INT128) {
      return value instanceof Value.LongValue(long number)
          ? new Value.Int128Value(number >> 63, number)
          : value;
    }
    return value instanceof Value.Int128Value(long high, long low)
        ? Value.of(saturate(high, low))
        : value;
  }

  /** Like {@link #convertValue}. The result may share arrays with {@code column}. */
  public static ColumnVector convertColumn(ColumnVector column, int rowCount, PhysicalType target) {
    if (target == PhysicalType.INT128 && column instanceof LongColumn narrow) {
      long[] high = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        high[row] = narrow.values()[row] >> 63;
      }
      return new Int128Column(high, narrow.values(), narrow.nulls());
    }
    if (target == PhysicalType.LONG && column instanceof Int128Column wide) {
      long[] values = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        values[row] = saturate(wide.high()[row], wide.low()[row]);
      }
      return LongColumn.ofUnbounded(values, wide.nulls());
    }
    return column;
  }

  /**
   * Adds to the {@link Hashing#reduceValue} of wide values that of their narrow form, which differs
   * if they are negative.
   */
  public static long[] addNarrowKeys(long[] wideKeys) {
    LongStream narrowKeys =
        LongStream.of(wideKeys)
            .map(key -> key - Hashing.mix(-1))
            .filter(key -> key < 0 && key >= -MAX_NARROW_VALUE);
    return LongStream.concat(LongStream.of(wideKeys), narrowKeys).distinct().toArray();
  }

  private static long saturate(long high, long low) {
    if (high == low >> 63) {
      return Math.clamp(low, -MAX_NARROW_VALUE, MAX_NARROW_VALUE);
    }
    return high < 0 ? -MAX_NARROW_VALUE : MAX_NARROW_VALUE;
  }
}
