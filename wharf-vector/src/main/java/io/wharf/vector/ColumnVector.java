package io.wharf.vector;

import io.wharf.type.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of one column. Arrays may be longer than the row count, which the batch holds. */
public sealed interface ColumnVector permits LongColumn, DoubleColumn, Int128Column, BytesColumn {
  /**
   * Returns a flag for each row, or null if no row is NULL. The value stored for a NULL row is
   * unspecified, but safe to read: a valid byte range or dictionary code.
   */
  boolean @Nullable [] nulls();

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }

  /** Boxes one value, for planning, metadata and tests. */
  default Value getValue(int row) {
    if (isNull(row)) {
      return Value.NULL;
    }
    return switch (this) {
      case LongColumn column -> new Value.LongValue(column.values()[row]);
      case DoubleColumn column -> new Value.DoubleValue(column.values()[row]);
      case Int128Column column -> new Value.Int128Value(column.high()[row], column.low()[row]);
      case BytesColumn column ->
          new Value.BytesValue(
              Arrays.copyOfRange(column.data(), column.getStart(row), column.getEnd(row)));
    };
  }
}
