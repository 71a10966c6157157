package io.wharf.storage.parquet;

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
    offsets = Buffers.grow(offsets, size + 2);
    bytes.write(source, start, end - start);
    offsets[++size] = bytes.getSize();
  }

  void clear() {
    bytes.truncate(0);
    size = 0;
  }

  /** Compares two entries as unsigned bytes. Their first words usually decide. */
  int compare(int left, int right) {
    int order = Long.compareUnsigned(getPrefix(left), getPrefix(right));
    byte[] data = getData();
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            data, getStart(left), getEnd(left), data, getStart(right), getEnd(right));
  }

  private long getPrefix(int index) {
    int length = getEnd(index) - getStart(index);
    long word = Long.reverseBytes(Buffers.getLong(getData(), getStart(index)));
    return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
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
