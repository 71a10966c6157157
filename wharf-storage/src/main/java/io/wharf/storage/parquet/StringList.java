package io.wharf.storage.parquet;

import io.wharf.vector.BytesColumn;
import java.util.Arrays;

/** A growable list of byte strings in one array. A word can be loaded at the start of each. */
final class StringList {
  private final ByteOutput bytes = new ByteOutput();
  private int[] offsets = new int[2];
  private int size;

  int getSize() {
    return size;
  }

  byte[] getData() {
    return bytes.getData();
  }

  int getByteCount() {
    return bytes.getSize();
  }

  int getStart(int index) {
    return offsets[index];
  }

  int getEnd(int index) {
    return offsets[index + 1];
  }

  void add(byte[] source, int start, int end) {
    offsets = ByteArrays.grow(offsets, size + 2);
    bytes.write(source, start, end - start);
    offsets[++size] = bytes.getSize();
  }

  /** Adds rows [start, start + count), with one copy for each run of adjacent values. */
  void addAll(BytesColumn column, int start, int count) {
    offsets = ByteArrays.grow(offsets, size + count + 1);
    int runStart = 0;
    int runEnd = 0;
    for (int row = start; row < start + count; row++) {
      if (column.getStart(row) != runEnd) {
        bytes.write(column.data(), runStart, runEnd - runStart);
        runStart = column.getStart(row);
      }
      runEnd = column.getEnd(row);
      offsets[++size] = bytes.getSize() + runEnd - runStart;
    }
    bytes.write(column.data(), runStart, runEnd - runStart);
  }

  void clear() {
    bytes.truncate(0);
    size = 0;
  }

  int compare(int left, int right) {
    byte[] data = getData();
    return Arrays.compareUnsigned(
        data, getStart(left), getEnd(left), data, getStart(right), getEnd(right));
  }

  /** Returns the first 8 bytes as a signed number that never decreases as strings ascend. */
  long getPrefix(int index) {
    int length = getEnd(index) - getStart(index);
    long word = Long.reverseBytes(ByteArrays.getLong(getData(), getStart(index)));
    return (length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length))) ^ Long.MIN_VALUE;
  }

  void writePlain(ByteOutput output) {
    for (int i = 0; i < size; i++) {
      output.writeInt(getEnd(i) - getStart(i));
      output.write(getData(), getStart(i), getEnd(i) - getStart(i));
    }
  }

  long getRetainedBytes() {
    return getData().length + 4L * offsets.length;
  }
}
