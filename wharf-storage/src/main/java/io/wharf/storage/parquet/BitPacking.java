package io.wharf.storage.parquet;

/** Parquet's bit packing: values of one width, from the least significant bit of each byte. */
final class BitPacking {
  private BitPacking() {}

  static int computeWidth(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  static long computeByteCount(long valueCount, int width) {
    return (valueCount * width + 7) >>> 3;
  }

  /** Returns value {@code index}, for a width of at most 32. */
  static int unpackOne(byte[] data, int start, int width, int index) {
    long bitOffset = (long) index * width;
    long word = ByteArrays.getLong(data, start + (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
    return (int) (word & ((1L << width) - 1));
  }

  /** Unpacks {@code count} values, rounded up to a multiple of 8, for a width of at most 32. */
  static void unpack(byte[] data, int start, int width, int[] target, int offset, int count) {
    int mask = (int) ((1L << width) - 1);
    int end = offset + count;
    if (width <= 16) {
      int halfOffset = width >>> 1;
      int halfShift = (width & 1) * 4;
      for (int i = offset, position = start; i < end; i += 8, position += width) {
        long first = ByteArrays.getLong(data, position);
        long second = ByteArrays.getLong(data, position + halfOffset) >>> halfShift;
        target[i] = (int) first & mask;
        target[i + 1] = (int) (first >>> width) & mask;
        target[i + 2] = (int) (first >>> (2 * width)) & mask;
        target[i + 3] = (int) (first >>> (3 * width)) & mask;
        target[i + 4] = (int) second & mask;
        target[i + 5] = (int) (second >>> width) & mask;
        target[i + 6] = (int) (second >>> (2 * width)) & mask;
        target[i + 7] = (int) (second >>> (3 * width)) & mask;
      }
    } else {
      for (int i = 0; i < count; i++) {
        target[offset + i] = unpackOne(data, start, width, i);
      }
    }
  }

  /** Appends {@code values[offset, offset + count)}, each below 2^width, and pads the last byte. */
  static void pack(long[] values, int offset, int count, int width, ByteOutput output) {
    int position = output.extend(computeByteCount(count, width));
    byte[] data = output.getData();
    long word = 0;
    int usedBits = 0;
    for (int i = offset; i < offset + count; i++) {
      long value = values[i];
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        ByteArrays.putLong(data, position, word);
        position += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : value >>> (width - usedBits);
      }
    }
    ByteArrays.putLong(data, position, word);
  }
}
