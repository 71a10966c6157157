package io.wharf.storage.parquet;

import io.wharf.type.Type;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;

/** Small constructions of vectors that decoding needs. */
final class Vectors {
  private Vectors() {}

  /** Returns the same values with {@code nulls} as their flags. */
  static ColumnVector withNulls(ColumnVector values, boolean[] nulls) {
    return switch (values) {
      case LongColumn column -> LongColumn.ofUnbounded(column.values(), nulls);
      case DoubleColumn column -> new DoubleColumn(column.values(), nulls);
      case Int128Column column -> new Int128Column(column.high(), column.low(), nulls);
      case DictionaryColumn column ->
          new DictionaryColumn(column.dictionary(), column.codes(), nulls);
      case FlatBytesColumn column ->
          new FlatBytesColumn(column.data(), column.starts(), column.ends(), nulls);
    };
  }

  /** Returns one value that is safe to read, to stand under NULLs. */
  static ColumnVector createPlaceholder(Type type) {
    return switch (type.getPhysicalType()) {
      case LONG -> LongColumn.ofUnbounded(new long[1], null);
      case DOUBLE -> new DoubleColumn(new double[1], null);
      case INT128 -> new Int128Column(new long[1], new long[1], null);
      case BYTES -> new FlatBytesColumn(new byte[0], new int[1], new int[1], null);
    };
  }
}
