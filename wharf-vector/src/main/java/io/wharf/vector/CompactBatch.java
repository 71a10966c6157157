package io.wharf.vector;

import io.wharf.memory.HeapGuard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of rows that an operator holds for later, from which any range can be read.
 *
 * <p>Integers and dictionary codes are bit fields, of which several share a 64-bit word. All words
 * are in one array, so a short range of a narrow row costs a few cache misses in all, instead of a
 * few for each column.
 */
public final class CompactBatch {
  /** A larger dictionary takes more memory than copies of the strings. */
  private static final int MAX_DICTIONARY_BYTES_PER_ROW = 16;

  // A field is described by these elements of `fields`. A column has two fields, for the low and
  // the high word of its values.
  private static final int MINIMUM = 0;
  private static final int MASK = 1;

  /** The index of the field's first bit among the words of a row. */
  private static final int FIRST_BIT = 2;

  private static final int FIELD_LENGTH = 3;

  private final int rowCount;
  private final long[] fields;

  /** Word w of row r is at {@code w * rowCount + r}. */
  private final long[] words;

  /** An element is null for a column of integers. */
  private final @Nullable Content[] contents;

  private final boolean[] @Nullable [] nulls;

  /** What a column has besides its fields. */
  private sealed interface Content {}

  private record Codes(Dictionary dictionary) implements Content {}

  private record Doubles(double[] values) implements Content {}

  private record Strings(byte[] data, int[] offsets) implements Content {}

  /** Copies the rows of {@code batch} in the given {@code order}, which names each of them once. */
  public CompactBatch(Batch batch, int[] order) {
    int columnCount = batch.columns().length;
    rowCount = order.length;
    fields = new long[2 * FIELD_LENGTH * columnCount];
    contents = new Content[columnCount];
    nulls = new boolean[columnCount][];
    int bitCount = 0;
    for (int i = 0; i < columnCount; i++) {
      ColumnVector column = batch.getColumn(i);
      int field = 2 * FIELD_LENGTH * i;
      switch (column) {
        case LongColumn longs -> bitCount = defineField(field, longs.values(), bitCount);
        case Int128Column wide -> {
          bitCount = defineField(field, wide.low(), bitCount);
          bitCount = defineField(field + FIELD_LENGTH, wide.high(), bitCount);
        }
        case DictionaryColumn(Dictionary dictionary, var _, var _)
            when dictionary.getRetainedBytes()
                <= (long) MAX_DICTIONARY_BYTES_PER_ROW * rowCount -> {
          contents[i] = new Codes(dictionary);
          bitCount = defineField(field, 0, dictionary.getSize() - 1L, bitCount);
        }
        case BytesColumn strings -> contents[i] = copyStrings(strings, order);
        case DoubleColumn doubles -> {
          double[] values = new double[rowCount];
          Gatherer.gather(doubles.values(), order, 0, rowCount, values, 0);
          contents[i] = new Doubles(values);
        }
      }
      boolean[] sourceNulls = column.nulls();
      if (sourceNulls != null) {
        boolean[] flags = new boolean[rowCount];
        Gatherer.gather(sourceNulls, order, 0, rowCount, flags, 0);
        nulls[i] = flags;
      }
    }
    words = new long[Math.multiplyExact(Math.ceilDiv(bitCount, Long.SIZE), rowCount)];
    for (int i = 0; i < columnCount; i++) {
      packColumn(i, batch.getColumn(i), order);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    long bytes = (long) Long.BYTES * (words.length + fields.length);
    for (int i = 0; i < contents.length; i++) {
      bytes += nulls[i] == null ? 0 : rowCount;
      bytes +=
          switch (contents[i]) {
            case null -> 0;
            case Codes codes -> codes.dictionary().getRetainedBytes();
            case Doubles _ -> (long) Double.BYTES * rowCount;
            case Strings strings -> strings.data().length + (long) Integer.BYTES * rowCount;
          };
    }
    return bytes;
  }

  /** Appends rows [start, start + count) of the column at {@code columnIndex} to {@code target}. */
  void readColumn(int columnIndex, int start, int count, ColumnBuilder target) {
    boolean[] flags = nulls[columnIndex];
    switch (contents[columnIndex]) {
      case null -> target.appendIntegers(this, columnIndex, flags, start, count);
      case Codes(var dictionary) ->
          target.appendCodes(this, columnIndex, dictionary, flags, start, count);
      case Doubles(var values) -> target.appendRange(new DoubleColumn(values, flags), start, count);
      case Strings(var data, var offsets) ->
          target.appendConsecutive(data, offsets, flags, start, count);
    }
  }

  /** Copies the low or the high words of a range of integers to {@code target}. */
  void readWords(
      int columnIndex, boolean isHigh, int start, int count, long[] target, int targetStart) {
    int field = FIELD_LENGTH * (2 * columnIndex + (isHigh ? 1 : 0));
    long minimum = fields[field + MINIMUM];
    long mask = fields[field + MASK];
    if (mask == 0) {
      Arrays.fill(target, targetStart, targetStart + count, minimum);
      return;
    }
    long[] source = words;
    int first = getFirstWord(field) + start;
    int shift = getShift(field);
    for (int i = 0; i < count; i++) {
      target[targetStart + i] = minimum + ((source[first + i] >>> shift) & mask);
    }
  }

  /** Copies a range of dictionary codes to the start of {@code target}. */
  void readCodes(int columnIndex, int start, int count, int[] target) {
    int field = 2 * FIELD_LENGTH * columnIndex;
    long mask = fields[field + MASK];
    if (mask == 0) {
      Arrays.fill(target, 0, count, 0);
      return;
    }
    long[] source = words;
    int first = getFirstWord(field) + start;
    int shift = getShift(field);
    for (int i = 0; i < count; i++) {
      target[i] = (int) ((source[first + i] >>> shift) & mask);
    }
  }

  private int getFirstWord(int field) {
    return (int) (fields[field + FIRST_BIT] / Long.SIZE) * rowCount;
  }

  private int getShift(int field) {
    return (int) (fields[field + FIRST_BIT] % Long.SIZE);
  }

  private int defineField(int field, long[] values, int usedBitCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    return defineField(field, minimum, maximum, usedBitCount);
  }

  /** Places a field within one word, and returns the new {@code usedBitCount}. */
  private int defineField(int field, long minimum, long maximum, int usedBitCount) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int freeBitCount = Math.floorMod(-usedBitCount, Long.SIZE);
    int firstBit = usedBitCount + (width > freeBitCount ? freeBitCount : 0);
    fields[field + MINIMUM] = minimum;
    fields[field + MASK] = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
    fields[field + FIRST_BIT] = firstBit;
    return firstBit + width;
  }

  private void packColumn(int columnIndex, ColumnVector column, int[] order) {
    int field = 2 * FIELD_LENGTH * columnIndex;
    if (column instanceof LongColumn longs) {
      packField(field, longs.values(), order);
    } else if (column instanceof Int128Column wide) {
      packField(field, wide.low(), order);
      packField(field + FIELD_LENGTH, wide.high(), order);
    } else if (column instanceof DictionaryColumn encoded && fields[field + MASK] != 0) {
      long[] target = words;
      int[] codes = encoded.codes();
      int first = getFirstWord(field);
      int shift = getShift(field);
      for (int i = 0; i < order.length; i++) {
        target[first + i] |= (long) codes[order[i]] << shift;
      }
    }
  }

  private void packField(int field, long[] values, int[] order) {
    if (fields[field + MASK] == 0) {
      return;
    }
    long[] target = words;
    long minimum = fields[field + MINIMUM];
    int first = getFirstWord(field);
    int shift = getShift(field);
    for (int i = 0; i < order.length; i++) {
      target[first + i] |= (values[order[i]] - minimum) << shift;
    }
  }

  private static Strings copyStrings(BytesColumn column, int[] order) {
    ByteRanges ranges = new ByteRanges(column);
    int length = Math.toIntExact(ranges.sumLengths(order.length));
    HeapGuard.requireSpace(length);
    byte[] data = new byte[length];
    int[] offsets = new int[order.length + 1];
    for (int i = 0, position = 0; i < order.length; i++) {
      position = ranges.copyRow(order[i], data, position);
      offsets[i + 1] = position;
    }
    return new Strings(data, offsets);
  }
}
