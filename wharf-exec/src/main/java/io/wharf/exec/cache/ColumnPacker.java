package io.wharf.exec.cache;

import io.wharf.memory.HeapGuard;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts decoded columns to their packed form, reusing its buffer. Not thread-safe. */
public final class ColumnPacker {
  /** Smaller dictionaries are sorted, so that files with the same values have equal ones. */
  private static final int MAX_SORTED_ENTRY_COUNT = 2048;

  /** Sorting an entry takes about as long as decoding this many rows. */
  private static final int MIN_ROWS_PER_SORTED_ENTRY = 32;

  private long[] scratch = {};
  private boolean isTight;

  /** Returns a packer that stores wide integers in as few bits as they need. */
  public static ColumnPacker createTight() {
    ColumnPacker packer = new ColumnPacker();
    packer.isTight = true;
    return packer;
  }

  /**
   * Returns a packed copy of rows [0, rowCount) of {@code column}, where {@code rowCount} is
   * positive.
   */
  public PackedColumn pack(ColumnVector column, int rowCount) {
    long[] nullWords = packNulls(column.nulls(), rowCount);
    return switch (column) {
      case LongColumn longs ->
          new PackedColumn.Longs(packLongs(longs.values(), rowCount, nullWords));
      case DoubleColumn doubles -> {
        encodeDoubles(doubles.values(), rowCount, getScratch(rowCount));
        yield new PackedColumn.Doubles(packScratch(rowCount, nullWords));
      }
      case DictionaryColumn codes when codes.dictionary().getSize() <= rowCount ->
          packCodes(codes, rowCount, nullWords);
      case BytesColumn strings ->
          new PackedColumn.Strings(concatenateStrings(strings, rowCount), nullWords);
      case Int128Column words ->
          new PackedColumn.Int128s(
              packLongs(words.high(), rowCount, nullWords),
              packLongs(words.low(), rowCount, nullWords));
    };
  }

  private PackedColumn packCodes(
      DictionaryColumn column, int rowCount, long @Nullable [] nullWords) {
    Dictionary dictionary = column.dictionary();
    int size = dictionary.getSize();
    int[] newCodes = IntStream.range(0, size).toArray();
    if (size <= Math.min(MAX_SORTED_ENTRY_COUNT, rowCount / MIN_ROWS_PER_SORTED_ENTRY)) {
      int[] sortedCodes = dictionary.sortCodes();
      for (int i = 0; i < size; i++) {
        newCodes[sortedCodes[i]] = i;
      }
      dictionary = concatenateStrings(new DictionaryColumn(dictionary, sortedCodes, null), size);
    }
    translateCodes(column.codes(), newCodes, rowCount, getScratch(rowCount));
    return new PackedColumn.Codes(
        DictionaryInterner.internDictionary(dictionary), packScratch(rowCount, nullWords));
  }

  private PackedIntegers packLongs(long[] values, int rowCount, long @Nullable [] nullWords) {
    if (nullWords == null) {
      return new PackedIntegers(values, rowCount, null, isTight);
    }
    System.arraycopy(values, 0, getScratch(rowCount), 0, rowCount);
    return packScratch(rowCount, nullWords);
  }

  private long[] getScratch(int rowCount) {
    scratch = scratch.length < rowCount ? new long[rowCount] : scratch;
    return scratch;
  }

  /** Gives each NULL row the preceding value, or the first value, which keeps the bounds tight. */
  private PackedIntegers packScratch(int rowCount, long @Nullable [] nullWords) {
    if (nullWords != null) {
      BitSet nulls = BitSet.valueOf(nullWords);
      int firstValueRow = Math.min(nulls.nextClearBit(0), rowCount - 1);
      for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
        scratch[row] = scratch[row == 0 ? firstValueRow : row - 1];
      }
    }
    return new PackedIntegers(scratch, rowCount, nullWords, isTight);
  }

  private static void encodeDoubles(double[] values, int rowCount, long[] keys) {
    for (int row = 0; row < rowCount; row++) {
      keys[row] = OrderedKeys.encode(values[row]);
    }
  }

  private static void translateCodes(int[] codes, int[] newCodes, int rowCount, long[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = newCodes[codes[row]];
    }
  }

  /** Returns null if no row is NULL. */
  private static long @Nullable [] packNulls(boolean @Nullable [] nulls, int rowCount) {
    if (nulls == null) {
      return null;
    }
    long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    long anyNull = 0;
    for (int word = 0; word < words.length; word++) {
      long bits = 0;
      int end = Math.min(rowCount, (word + 1) * Long.SIZE);
      for (int row = word * Long.SIZE; row < end; row++) {
        bits |= (nulls[row] ? 1L : 0L) << row;
      }
      words[word] = bits;
      anyNull |= bits;
    }
    return anyNull == 0 ? null : words;
  }

  private static Dictionary concatenateStrings(BytesColumn column, int rowCount) {
    int[] offsets = new int[rowCount + 1];
    boolean contiguous = true;
    int firstStart = column.getStart(0);
    for (int row = 0; row < rowCount; row++) {
      contiguous &= column.getStart(row) == firstStart + offsets[row];
      offsets[row + 1] = Math.addExact(offsets[row], column.getEnd(row) - column.getStart(row));
    }
    HeapGuard.requireSpace(offsets[rowCount]);
    if (contiguous) {
      return new Dictionary(
          Arrays.copyOfRange(column.data(), firstStart, firstStart + offsets[rowCount]),
          offsets,
          rowCount);
    }
    byte[] data = new byte[offsets[rowCount]];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(
          column.data(), column.getStart(row), data, offsets[row], offsets[row + 1] - offsets[row]);
    }
    return new Dictionary(data, offsets, rowCount);
  }
}
