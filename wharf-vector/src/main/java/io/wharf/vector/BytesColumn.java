package io.wharf.vector;

/**
 * Values of {@link io.wharf.type.PhysicalType#BYTES}: row i is {@code data[getStart(i),
 * getEnd(i))}.
 */
public sealed interface BytesColumn extends ColumnVector permits FlatBytesColumn, DictionaryColumn {
  byte[] data();

  int getStart(int row);

  int getEnd(int row);
}
