package io.wharf.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds ASCII delimiters in eight bytes at a time. */
final class Delimiters {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Delimiters() {}

  /**
   * Returns the first index in {@code data[start, end)} of either delimiter, or else {@code end}.
   */
  static int findEither(byte[] data, int start, int end, char first, char second) {
    int position = start;
    while (position < end && position <= data.length - Long.BYTES) {
      long word = (long) LONG_VIEW.get(data, position);
      long matches =
          markZeroBytes(word ^ (first * LOW_BITS)) | markZeroBytes(word ^ (second * LOW_BITS));
      // A variable step keeps the compiler from unrolling a loop that usually runs once.
      position += Long.numberOfTrailingZeros(matches) >>> 3;
      if (matches != 0) {
        return Math.min(position, end);
      }
    }
    while (position < end && data[position] != first && data[position] != second) {
      position++;
    }
    return Math.min(position, end);
  }

  static int find(byte[] data, int start, int end, char delimiter) {
    return findEither(data, start, end, delimiter, delimiter);
  }

  /**
   * Counts {@code delimiter} in {@code data[start, end)}. Returns -1 if the range has a quote, or
   * ends within the array's last word.
   */
  static int countUnquoted(byte[] data, int start, int end, char delimiter) {
    if (end > data.length - Long.BYTES) {
      return -1;
    }
    int count = 0;
    long quotes = 0;
    for (int position = start; position < end; ) {
      int length = Math.min(end - position, Long.BYTES);
      long word = (long) LONG_VIEW.get(data, position) << (Long.SIZE - Byte.SIZE * length);
      count += Long.bitCount(markZeroBytes(word ^ (delimiter * LOW_BITS)));
      quotes |= markZeroBytes(word ^ ('"' * LOW_BITS));
      position += length;
    }
    return quotes == 0 ? count : -1;
  }

  private static long markZeroBytes(long word) {
    return ~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS;
  }
}
