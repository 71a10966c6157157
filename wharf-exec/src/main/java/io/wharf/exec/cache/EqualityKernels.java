package io.wharf.exec.cache;

import io.wharf.type.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares packed strings and 128-bit values with a constant, without unpacking them. */
public final class EqualityKernels {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private EqualityKernels() {}

  /**
   * Keeps in {@code mask} the rows that have the bits of {@code value}.
   *
   * @param matches scratch space with one word for each word of the mask
   */
  public static void retainEqual(
      PackedColumn.Int128s column, Value.Int128Value value, RowMask mask, long[] matches) {
    column.low().retainRanges(new long[] {value.low(), value.low()}, false, mask, matches);
    column.high().retainRanges(new long[] {value.high(), value.high()}, false, mask, matches);
  }

  /**
   * Keeps in {@code mask} the rows that equal {@code value}. It first compares their last eight
   * bytes as one word, since identifiers often share their first ones.
   */
  public static void retainEqual(PackedColumn.Strings column, byte[] value, RowMask mask) {
    byte[] data = column.values().getData();
    int[] offsets = column.values().getOffsets();
    long[] nullWords = column.nullWords();
    long suffix = 0;
    long suffixBits = 0;
    for (byte element : value) {
      suffix = suffix >>> Byte.SIZE | (long) element << (Long.SIZE - Byte.SIZE);
      suffixBits = suffixBits >>> Byte.SIZE | -1L << (Long.SIZE - Byte.SIZE);
    }
    for (int word = mask.startWord; word < mask.endWord; word++) {
      long matches = 0;
      long rows = mask.words[word] & (nullWords == null ? -1 : ~nullWords[word]);
      for (; rows != 0; rows &= rows - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
        int end = offsets[row + 1];
        if ((end < Long.BYTES || ((long) LONGS.get(data, end - Long.BYTES) & suffixBits) == suffix)
            && Arrays.equals(data, offsets[row], end, value, 0, value.length)) {
          matches |= 1L << row;
        }
      }
      mask.words[word] = matches;
    }
  }
}
