package io.wharf.exec.cache;

import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.Arrays;

/**
 * Maps doubles to longs of the same order, so that they share the kernels of integers. NaN has the
 * greatest key, and the two zeros have adjacent keys.
 */
public final class OrderedKeys {
  private OrderedKeys() {}

  static long encode(double value) {
    return Ordering.flipNegative(Double.doubleToLongBits(value));
  }

  static double decode(long key) {
    return Double.longBitsToDouble(Ordering.flipNegative(key));
  }

  /** Returns the inclusive bounds, alternately low and high, of a LONG or DOUBLE domain's keys. */
  public static long[] toRanges(Domain domain) {
    long[] ranges = new long[2 * domain.ranges().size()];
    int count = 0;
    for (Domain.Range range : domain.ranges()) {
      long low = Long.MIN_VALUE;
      long high = Long.MAX_VALUE;
      boolean empty = false;
      if (!range.low().isNull()) {
        low = range.lowInclusive() ? toKey(range.low(), -0.0) : toKey(range.low(), 0.0) + 1;
        empty = !range.lowInclusive() && low == Long.MIN_VALUE;
      }
      if (!range.high().isNull()) {
        high = range.highInclusive() ? toKey(range.high(), 0.0) : toKey(range.high(), -0.0) - 1;
        empty |= !range.highInclusive() && high == Long.MAX_VALUE;
      }
      if (!empty) {
        ranges[count++] = low;
        ranges[count++] = high;
      }
    }
    return Arrays.copyOf(ranges, count);
  }

  /** Returns the key of {@code value}, with {@code zero} in place of either zero. */
  private static long toKey(Value value, double zero) {
    return value instanceof Value.DoubleValue(double number)
        ? encode(number == 0 ? zero : number)
        : ((Value.LongValue) value).value();
  }
}
