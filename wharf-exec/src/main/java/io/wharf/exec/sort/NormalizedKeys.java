package io.wharf.exec.sort;

import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Encodes a non-null value as a sequence of 64-bit words whose signed lexicographic order is the
 * value's ascending order. A string word holds seven bytes and a byte that tells whether more
 * follow.
 */
final class NormalizedKeys {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int BYTES_PER_WORD = 7;
  private static final int CONTINUES = BYTES_PER_WORD + 1;

  private NormalizedKeys() {}

  static long encodeWord(TypeKind kind, ColumnVector column, int row, int wordIndex) {
    if (column instanceof LongColumn longs) {
      return longs.values()[row];
    }
    if (column instanceof BytesColumn bytes) {
      return encodeBytes(
          bytes.data(), bytes.getStart(row) + BYTES_PER_WORD * wordIndex, bytes.getEnd(row));
    }
    if (column instanceof DoubleColumn doubles) {
      return Ordering.toOrderedKey(doubles.values()[row]);
    }
    long high = ((Int128Column) column).high()[row];
    long low = ((Int128Column) column).low()[row];
    if (kind == TypeKind.INTERVAL) {
      return wordIndex == 0 ? Intervals.normalizeHigh(high, low) : Intervals.normalizeLow(low);
    }
    if (wordIndex == 0) {
      return kind == TypeKind.UUID ? high ^ Long.MIN_VALUE : high;
    }
    return low ^ Long.MIN_VALUE;
  }

  /**
   * Stores the word of {@code rows[i]}, XOR {@code inversion}, in {@code words[i]}, for i in
   * [start, end).
   */
  static void encodeWords(
      TypeKind kind,
      ColumnVector column,
      int wordIndex,
      long inversion,
      int[] rows,
      int start,
      int end,
      long[] words) {
    if (column instanceof LongColumn longs) {
      long[] values = longs.values();
      for (int i = start; i < end; i++) {
        words[i] = values[rows[i]] ^ inversion;
      }
    } else if (column instanceof DoubleColumn doubles) {
      double[] values = doubles.values();
      for (int i = start; i < end; i++) {
        words[i] = Ordering.toOrderedKey(values[rows[i]]) ^ inversion;
      }
    } else if (column instanceof FlatBytesColumn(byte[] data, int[] starts, int[] ends, var _)) {
      for (int i = start; i < end; i++) {
        words[i] =
            encodeBytes(data, starts[rows[i]] + BYTES_PER_WORD * wordIndex, ends[rows[i]])
                ^ inversion;
      }
    } else {
      for (int i = start; i < end; i++) {
        words[i] = encodeWord(kind, column, rows[i], wordIndex) ^ inversion;
      }
    }
  }

  /** Returns whether values whose word at {@code wordIndex} is {@code word} have another word. */
  static boolean hasNextWord(ColumnVector column, long word, int wordIndex) {
    return column instanceof BytesColumn
        ? (word & 0xFF) == CONTINUES
        : column instanceof Int128Column && wordIndex == 0;
  }

  private static long encodeBytes(byte[] data, int start, int end) {
    int length = Math.min(end - start, BYTES_PER_WORD);
    long word = 0;
    if (start + Long.BYTES <= data.length) {
      word = (long) BIG_ENDIAN_LONG.get(data, start) & ~(-1L >>> (8 * length));
    } else {
      for (int i = 0; i < length; i++) {
        word |= (data[start + i] & 0xFFL) << (56 - 8 * i);
      }
    }
    return (word | Math.min(end - start, CONTINUES)) ^ Long.MIN_VALUE;
  }
}
