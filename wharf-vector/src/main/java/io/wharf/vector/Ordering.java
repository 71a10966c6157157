package io.wharf.vector;

import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.Value.BytesValue;
import io.wharf.type.Value.DoubleValue;
import io.wharf.type.Value.Int128Value;
import io.wharf.type.Value.LongValue;
import java.util.Arrays;

/** PostgreSQL's total order of non-null values, under the "C" collation. */
public final class Ordering {
  private Ordering() {}

  public static int compare(Type type, Value left, Value right) {
    return switch (left) {
      case LongValue(long value) -> Long.compare(value, ((LongValue) right).value());
      case DoubleValue(double value) -> compareDoubles(value, ((DoubleValue) right).value());
      case Int128Value(long high, long low) ->
          compareInt128(
              type.kind(), high, low, ((Int128Value) right).high(), ((Int128Value) right).low());
      case BytesValue(byte[] bytes) -> Arrays.compareUnsigned(bytes, ((BytesValue) right).bytes());
      case Value.NullValue() -> throw new IllegalArgumentException("NULL has no order");
    };
  }

  /** Returns a long that orders and equals as {@code value} does. */
  public static long toOrderedKey(double value) {
    return flipNegative(Double.doubleToLongBits(value + 0.0));
  }

  /** Converts the bits of a double to a long of the same order, and back. */
  public static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Compares two non-null rows of columns that have one representation. */
  public static int compareRows(
      TypeKind kind, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    if (left instanceof LongColumn longs) {
      return Long.compare(longs.values()[leftRow], ((LongColumn) right).values()[rightRow]);
    }
    if (left instanceof BytesColumn bytes) {
      BytesColumn other = (BytesColumn) right;
      return Arrays.compareUnsigned(
          bytes.data(),
          bytes.getStart(leftRow),
          bytes.getEnd(leftRow),
          other.data(),
          other.getStart(rightRow),
          other.getEnd(rightRow));
    }
    if (left instanceof DoubleColumn doubles) {
      return compareDoubles(doubles.values()[leftRow], ((DoubleColumn) right).values()[rightRow]);
    }
    Int128Column words = (Int128Column) left;
    Int128Column other = (Int128Column) right;
    return compareInt128(
        kind,
        words.high()[leftRow],
        words.low()[leftRow],
        other.high()[rightRow],
        other.low()[rightRow]);
  }

  /** NaN equals itself and is greater than every other value. The two zeros are equal. */
  public static int compareDoubles(double left, double right) {
    return Double.compare(left + 0.0, right + 0.0);
  }

  public static int compareInt128(
      TypeKind kind, long leftHigh, long leftLow, long rightHigh, long rightLow) {
    if (kind == TypeKind.INTERVAL) {
      int order =
          Long.compare(
              Intervals.normalizeHigh(leftHigh, leftLow),
              Intervals.normalizeHigh(rightHigh, rightLow));
      return order != 0
          ? order
          : Long.compare(Intervals.normalizeLow(leftLow), Intervals.normalizeLow(rightLow));
    }
    int order =
        kind == TypeKind.UUID
            ? Long.compareUnsigned(leftHigh, rightHigh)
            : Long.compare(leftHigh, rightHigh);
    return order != 0 ? order : Long.compareUnsigned(leftLow, rightLow);
  }
}
