package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * Parquet's physical types. Decoders yield the numeric ones as the bits of a {@code LongColumn},
 * and the others as a {@code FlatBytesColumn}.
 */
enum StoredType {
  BOOLEAN,
  INT32,
  INT64,
  INT96,
  FLOAT,
  DOUBLE,
  BYTE_ARRAY,
  FIXED_LEN_BYTE_ARRAY;

  /** The constants are in the order of their Thrift values. */
  private static final List<StoredType> BY_THRIFT_VALUE = List.of(values());

  static StoredType of(SchemaElement element) {
    return BY_THRIFT_VALUE.get(requireNonNull(element.getType()).getValue());
  }

  org.apache.parquet.format.Type toThrift() {
    return requireNonNull(org.apache.parquet.format.Type.findByValue(ordinal()));
  }

  boolean isBinary() {
    return this == INT96 || this == BYTE_ARRAY || this == FIXED_LEN_BYTE_ARRAY;
  }
}
