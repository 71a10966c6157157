package io.wharf.storage.parquet;

import io.wharf.error.WharfException;
import io.wharf.text.Utf8;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;

/** Checks that the values in another writer's file satisfy the invariants of their SQL type. */
final class ValueValidator {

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
          Utf8.validate(strings.data(), strings.starts()[i], strings.ends()[i]);
        }
      }
      case DoubleColumn _, Int128Column _, BytesColumn _ -> {}
    }
  }

  private static void validateLongs(Type type, long[] values, int count) {
    switch (type.kind()) {
      case SMALLINT -> requireRange(values, count, Short.MIN_VALUE, Short.MAX_VALUE);
      case DATE -> requireRange(values, count, DateTimes.MIN_DATE, DateTimes.MAX_DATE);
      case TIMESTAMP, TIMESTAMPTZ -> {
        for (int i = 0; i < count; i++) {
          DateTimes.requireTimestamp(values[i]);
        }
      }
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
    Int128 value = new Int128();
    for (int i = 0; i < count; i++) {
      value.set(column.high()[i], column.low()[i]);
      value.requirePrecision(type);
    }
  }
}
