package io.wharf.exec.cache;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.type.Value;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.LongColumn;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A segment's integers, dictionary codes or {@link OrderedKeys} of doubles, with a NULL bitmap and
 * the bounds of each block. Immutable.
 *
 * <p>Invariant: a NULL row stores the value of a nearby row, so it lies within the bounds.
 */
public final class PackedIntegers {
  /** With more ranges than this, one lookup per row is faster than one pass per range. */
  public static final int MAX_RANGE_COUNT = 6;

  /** The headers and fields of all objects, which are a quarter of the column of a small file. */
  private static final int MAX_FLAGS_PER_WORD = 16 * Long.SIZE;

  private static final int OBJECT_BYTES = 200;

  private static final int BLOCK_WORDS = 32;
  private static final int BLOCK_ROWS = BLOCK_WORDS * Long.SIZE;

  private final IntegerArray array;
  private final long @Nullable [] nullWords;
  private final long[] blockBounds;
  private final long minimum;
  private final long maximum;

  /** Packs {@code values[0, rowCount)}. {@code nullWords} is null if no row is NULL. */
  PackedIntegers(long[] values, int rowCount, long @Nullable [] nullWords) {
    this(values, rowCount, nullWords, false);
  }

  /** See {@link IntegerArray#packTightly} for {@code isTight}. */
  PackedIntegers(long[] values, int rowCount, long @Nullable [] nullWords, boolean isTight) {
    this.nullWords = nullWords;
    blockBounds = new long[2 * Math.ceilDiv(rowCount, BLOCK_ROWS)];
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int start = 0; start < rowCount; start += BLOCK_ROWS) {
      int index = 2 * (start / BLOCK_ROWS);
      storeBounds(values, start, Math.min(rowCount, start + BLOCK_ROWS), blockBounds, index);
      least = Math.min(least, blockBounds[index]);
      greatest = Math.max(greatest, blockBounds[index + 1]);
    }
    minimum = least;
    maximum = greatest;
    array =
        isTight
            ? IntegerArray.packTightly(values, rowCount, least, greatest)
            : IntegerArray.pack(values, rowCount, least, greatest);
  }

  PackedIntegers(ByteBuffer input) {
    array = IntegerArray.readFrom(input);
    nullWords = ColumnCodec.readNullWords(input);
    blockBounds = ColumnCodec.readLongs(input);
    minimum = input.getLong();
    maximum = input.getLong();
  }

  void writeTo(ByteBuffer output) {
    array.writeTo(output);
    ColumnCodec.writeNullWords(output, nullWords);
    ColumnCodec.writeLongs(output, blockBounds);
    output.putLong(minimum).putLong(maximum);
  }

  /**
   * Returns whether values take over two bytes, and the bounds of the first and last block overlap.
   */
  public boolean isWideAndScattered() {
    int last = blockBounds.length - 2;
    return (maximum - minimum) >>> Short.SIZE != 0
        && blockBounds[0] < blockBounds[last + 1]
        && blockBounds[last] < blockBounds[1];
  }

  private static void storeBounds(long[] values, int start, int end, long[] bounds, int index) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    bounds[index] = least;
    bounds[index + 1] = greatest;
  }

  long getRetainedBytes() {
    return OBJECT_BYTES
        + array.getRetainedBytes()
        + 8L * blockBounds.length
        + (nullWords == null ? 0 : 8L * nullWords.length);
  }

  /**
   * Keeps in {@code mask} the rows whose value is in one of {@code ranges}.
   *
   * @param ranges the inclusive low and high bound of each range, alternately
   * @param matches scratch space with one word for each word of the mask
   */
  public void retainRanges(long[] ranges, boolean nullAllowed, RowMask mask, long[] matches) {
    for (int start = mask.startWord; start < mask.endWord; ) {
      int block = start / BLOCK_WORDS;
      int end = Math.min(mask.endWord, (block + 1) * BLOCK_WORDS);
      Arrays.fill(matches, start, end, 0);
      if (!isZero(mask.words, start, end)) {
        matchBlock(ranges, block, mask.words, start, end, matches);
      }
      start = end;
    }
    retainMatches(matches, nullAllowed, mask);
  }

  /** Keeps in {@code mask} the rows whose code has a 1 in {@code acceptedCodes}. */
  public void retainCodes(byte[] acceptedCodes, boolean nullAllowed, RowMask mask, long[] matches) {
    long[] ranges = new long[2 * MAX_RANGE_COUNT];
    int edgeCount = 0;
    for (int code = (int) minimum; code <= maximum; code++) {
      if (acceptedCodes[code] == 0) {
        continue;
      }
      if (edgeCount > 0 && ranges[edgeCount - 1] == code - 1) {
        ranges[edgeCount - 1] = code;
      } else if (edgeCount < ranges.length) {
        ranges[edgeCount++] = code;
        ranges[edgeCount++] = code;
      } else {
        retainFlagged(acceptedCodes, 0, nullAllowed, mask, matches);
        return;
      }
    }
    retainRanges(Arrays.copyOf(ranges, edgeCount), nullAllowed, mask, matches);
  }

  /**
   * Has the effect of {@link #retainRanges} for any number of ranges, by one lookup for each row.
   * Returns false, and has no effect, if the values span more than 16 bits, or too much for so few
   * rows.
   */
  public boolean tryRetainManyRanges(
      long[] ranges, boolean nullAllowed, RowMask mask, long[] matches) {
    if ((maximum - minimum) >>> Short.SIZE != 0
        || maximum - minimum > (long) MAX_FLAGS_PER_WORD * (mask.endWord - mask.startWord)) {
      return false;
    }
    byte[] flags = new byte[(int) (maximum - minimum) + 1];
    for (int i = 0; i < ranges.length; i += 2) {
      long low = Math.max(ranges[i], minimum);
      long high = Math.min(ranges[i + 1], maximum);
      if (low <= high) {
        Arrays.fill(flags, (int) (low - minimum), (int) (high - minimum) + 1, (byte) 1);
      }
    }
    retainFlagged(flags, minimum, nullAllowed, mask, matches);
    return true;
  }

  private void retainFlagged(
      byte[] flags, long firstValue, boolean nullAllowed, RowMask mask, long[] matches) {
    for (int word = mask.startWord; word < mask.endWord; word++) {
      matches[word] = mask.words[word] == 0 ? 0 : array.matchFlags(flags, firstValue, word);
    }
    retainMatches(matches, nullAllowed, mask);
  }

  /**
   * Returns the first row in [startRow, endRow) whose value is above {@code limit}, or {@code
   * endRow}. No later row may have a value up to {@code limit}.
   */
  public int findFirstAbove(int startRow, int endRow, long limit) {
    int low = startRow;
    int high = endRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (array.get(middle) <= limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Removes from {@code mask} the blocks whose statistics fail {@code mayMatch}. */
  public void retainBlocks(int fieldId, Predicate<ColumnStatistics> mayMatch, RowMask mask) {
    long nullCount = nullWords == null ? 0 : ColumnStatistics.UNKNOWN_COUNT;
    for (int block = mask.startWord / BLOCK_WORDS; block * BLOCK_WORDS < mask.endWord; block++) {
      Value low = Value.of(blockBounds[2 * block]);
      Value high = Value.of(blockBounds[2 * block + 1]);
      if (!mayMatch.test(new ColumnStatistics(fieldId, low, high, nullCount, 0, null))) {
        mask.removeRange(block * BLOCK_ROWS, (block + 1) * BLOCK_ROWS);
      }
    }
  }

  LongColumn unpack(RowSelection selection, ColumnBuffers buffers) {
    return new LongColumn(
        unpackValues(selection, buffers.getLongs()),
        buffers.unpackNulls(nullWords, selection),
        minimum,
        maximum);
  }

  long[] unpackValues(RowSelection selection, long[] values) {
    if (selection.edgeCount > 0) {
      array.widenRuns(selection.runEdges, selection.edgeCount, values);
    } else {
      array.gather(selection.getRows(), selection.getCount(), values);
    }
    return values;
  }

  DictionaryColumn unpackCodes(
      Dictionary dictionary, RowSelection selection, ColumnBuffers buffers) {
    int[] codes = buffers.getStarts();
    array.unpackCodes(selection, codes);
    return new DictionaryColumn(dictionary, codes, buffers.unpackNulls(nullWords, selection));
  }

  private void matchBlock(
      long[] ranges, int block, long[] mask, int startWord, int endWord, long[] matches) {
    long blockMinimum = blockBounds[2 * block];
    long blockMaximum = blockBounds[2 * block + 1];
    for (int i = 0; i < ranges.length; i += 2) {
      long low = Math.max(ranges[i], blockMinimum);
      long high = Math.min(ranges[i + 1], blockMaximum);
      if (low == blockMinimum && high == blockMaximum) {
        Arrays.fill(matches, startWord, endWord, -1L);
      } else if (low <= high) {
        array.matchRange(low, high, mask, startWord, endWord, matches);
      }
    }
  }

  private void retainMatches(long[] matches, boolean nullAllowed, RowMask mask) {
    long[] words = mask.words;
    long[] nulls = nullWords;
    if (nulls == null) {
      for (int word = mask.startWord; word < mask.endWord; word++) {
        words[word] &= matches[word];
      }
      return;
    }
    long nullMatches = nullAllowed ? -1L : 0;
    for (int word = mask.startWord; word < mask.endWord; word++) {
      words[word] &= (matches[word] & ~nulls[word]) | (nullMatches & nulls[word]);
    }
  }

  private static boolean isZero(long[] words, int start, int end) {
    for (int word = start; word < end; word++) {
      if (words[word] != 0) {
        return false;
      }
    }
    return true;
  }
}
