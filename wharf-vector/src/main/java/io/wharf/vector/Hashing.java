package io.wharf.vector;

import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * 64-bit hashes that agree on every node. Values that SQL holds equal hash equally, whatever their
 * encoding. Exchanges partition by the high bits, so hash tables index by the low bits.
 */
public final class Hashing {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final long NULL_HASH = 0x5BD1E9955BD1E995L;

  private Hashing() {}

  /** A bijection in which every input bit affects every output bit. */
  public static long mix(long value) {
    long hash = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return hash ^ (hash >>> 32);
  }

  /** The inverse of {@link #mix}. */
  public static long unmix(long hash) {
    long value = (hash ^ (hash >>> 32)) * 0xCFEE444D8B59A89BL;
    value = (value ^ (value >>> 32)) * 0xCFEE444D8B59A89BL;
    return value ^ (value >>> 32);
  }

  public static long hashBytes(byte[] data, int start, int end) {
    long hash = (end - start) * GOLDEN_RATIO;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      hash = mix(hash + (long) LONG_VIEW.get(data, index));
    }
    return mix(hash + readPartialWord(data, index, end));
  }

  /**
   * Stores in {@code hashes} the hash of each row of {@code keys}, whose columns have {@code
   * types}.
   */
  public static void hashRows(List<Type> types, Batch keys, long[] hashes) {
    Arrays.fill(hashes, 0, keys.rowCount(), 0);
    for (int i = 0; i < types.size(); i++) {
      combineColumn(types.get(i), keys.getColumn(i), keys.rowCount(), hashes);
    }
  }

  /**
   * Like {@link #hashRows}, but slower for strings. Key sets store the results, so they never
   * change.
   */
  public static void hashRowsStably(List<Type> types, Batch keys, long[] hashes) {
    Arrays.fill(hashes, 0, keys.rowCount(), 0);
    for (int i = 0; i < types.size(); i++) {
      if (keys.getColumn(i) instanceof BytesColumn column) {
        combineBytesStably(column, keys.rowCount(), hashes);
      } else {
        combineColumn(types.get(i), keys.getColumn(i), keys.rowCount(), hashes);
      }
    }
  }

  /** Folds 16 bytes with one multiplication. The last two words may overlap earlier ones. */
  static long foldBytes(byte[] data, int start, int end) {
    long state = (end - start) * GOLDEN_RATIO;
    if (end - start < Long.BYTES) {
      return state + readPartialWord(data, start, end);
    }
    int index = start;
    while (end - index > 2 * Long.BYTES) {
      state = foldWords(state, data, index, index + Long.BYTES);
      index += 2 * Long.BYTES;
    }
    return foldWords(state, data, Math.min(index, end - Long.BYTES), end - Long.BYTES);
  }

  private static long foldWords(long state, byte[] data, int firstIndex, int secondIndex) {
    long first = (long) LONG_VIEW.get(data, firstIndex) ^ GOLDEN_RATIO;
    long second = (long) LONG_VIEW.get(data, secondIndex) ^ state;
    // The sum keeps one word when the other is zero.
    return (Math.multiplyHigh(first, second) ^ (first * second)) + first + second;
  }

  /** Reads fewer than eight bytes. */
  private static long readPartialWord(byte[] data, int start, int end) {
    if (start + Long.BYTES <= data.length) {
      return (long) LONG_VIEW.get(data, start) & ((1L << (8 * (end - start))) - 1);
    }
    long word = 0;
    for (int i = end - 1; i >= start; i--) {
      word = (word << 8) | (data[i] & 0xFF);
    }
    return word;
  }

  /** Maps a hash to [0, bucketCount) by its high bits. */
  public static int toBucket(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  private static void combineColumn(Type type, ColumnVector column, int rowCount, long[] hashes) {
    boolean[] nulls = column.nulls();
    switch (column) {
      case LongColumn longs when nulls == null -> combineWords(longs.values(), rowCount, hashes);
      case LongColumn longs -> {
        long[] values = longs.values();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combine(hashes[row], nulls, row, values[row]);
        }
      }
      case DictionaryColumn encoded -> combineCodes(encoded, rowCount, hashes);
      case BytesColumn bytes -> combineBytes(bytes, rowCount, hashes);
      case Int128Column(long[] highs, long[] lows, var _)
          when nulls == null && type.kind() != TypeKind.INTERVAL ->
          combineWordPairs(highs, lows, rowCount, hashes);
      case Int128Column(long[] highs, long[] lows, var _) when type.kind() != TypeKind.INTERVAL -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combine(hashes[row], nulls, row, mix(highs[row]) + lows[row]);
        }
      }
      case Int128Column _, DoubleColumn _ -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] =
              combine(
                  hashes[row], nulls, row, column.isNull(row) ? 0 : reduceValue(type, column, row));
        }
      }
    }
  }

  private static long combine(long hash, boolean @Nullable [] nulls, int row, long value) {
    return mix(hash * GOLDEN_RATIO + (nulls != null && nulls[row] ? NULL_HASH : value));
  }

  private static void combineWords(long[] values, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mix(hashes[row] * GOLDEN_RATIO + values[row]);
    }
  }

  private static void combineWordPairs(long[] highs, long[] lows, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = hashes[row] * GOLDEN_RATIO + mix(highs[row]) + lows[row];
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mix(hashes[row]);
    }
  }

  private static void combineCodes(DictionaryColumn column, int rowCount, long[] hashes) {
    long[] entryHashes = column.dictionary().findEntryHashes(rowCount);
    if (entryHashes == null) {
      combineBytes(column, rowCount, hashes);
      return;
    }
    int[] codes = column.codes();
    boolean[] nulls = column.nulls();
    // Two loops, because only the second one is vectorized.
    for (int row = 0; row < rowCount; row++) {
      long value = nulls != null && nulls[row] ? NULL_HASH : entryHashes[codes[row]];
      hashes[row] = hashes[row] * GOLDEN_RATIO + value;
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mix(hashes[row]);
    }
  }

  private static void combineBytes(BytesColumn column, int rowCount, long[] hashes) {
    ByteRanges ranges = new ByteRanges(column);
    boolean[] nulls = column.nulls();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combine(hashes[row], nulls, row, ranges.hashRow(row));
    }
  }

  private static void combineBytesStably(BytesColumn column, int rowCount, long[] hashes) {
    ByteRanges ranges = new ByteRanges(column);
    byte[] data = column.data();
    boolean[] nulls = column.nulls();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          combine(
              hashes[row], nulls, row, hashBytes(data, ranges.getStart(row), ranges.getEnd(row)));
    }
  }

  /** Reduces a non-null value to 64 bits. Key indexes store the result, so it never changes. */
  public static long reduceValue(Type type, ColumnVector column, int row) {
    if (column instanceof BytesColumn bytes) {
      return hashBytes(bytes.data(), bytes.getStart(row), bytes.getEnd(row));
    }
    if (column instanceof LongColumn longs) {
      return longs.values()[row];
    }
    if (column instanceof DoubleColumn doubles) {
      return Double.doubleToLongBits(doubles.values()[row] + 0.0);
    }
    long high = ((Int128Column) column).high()[row];
    long low = ((Int128Column) column).low()[row];
    return type.kind() == TypeKind.INTERVAL
        ? mix(Intervals.normalizeHigh(high, low)) + Intervals.normalizeLow(low)
        : mix(high) + low;
  }
}
