package io.wharf.exec.sort;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * A stable in-memory sort by several columns: a most-significant-digit radix sort of {@link
 * NormalizedKeys} words, which reads a later word or column only for rows that are tied so far.
 */
public final class RowSorter {
  /** The temporary memory that sorting needs for each row. */
  public static final int SCRATCH_BYTES_PER_ROW = 24;

  private static final int MAX_INSERTION_SORT_ROWS = 24;
  private static final int MAX_RADIX_BITS = 11;

  /** With this many rows for each entry of a dictionary, its entries are sorted first. */
  private static final int MIN_ROWS_PER_RANKED_ENTRY = 16;

  /** From this many rows on, two digits are sorted at once, which leaves few rows tied. */
  private static final int MIN_TWO_DIGIT_ROWS = 256;

  private final List<SortColumn> keys;
  private final ArrayDeque<TiedRange> pendingRanges = new ArrayDeque<>();
  private int[] rows = {};
  private long[] words = {};
  private int[] scratchRows = {};
  private long[] scratchWords = {};
  private int[] digitOffsets = {};

  private record TiedRange(int start, int end, int keyIndex, int wordIndex) {}

  /** Creates a sorter that reuses its arrays, and is not thread-safe. */
  RowSorter(List<SortColumn> keys) {
    this.keys = keys;
  }

  /** Returns the row indexes of {@code batch}, which may have any size, ordered by {@code keys}. */
  public static int[] sort(Batch batch, List<SortColumn> keys) {
    return new RowSorter(keys).sortRows(batch);
  }

  /** Returns an array that starts with the ordered row indexes, valid until the next call. */
  int[] sortRows(Batch batch) {
    int rowCount = batch.rowCount();
    if (rows.length < rowCount) {
      rows = new int[Math.max(rowCount, rows.length + rows.length / 2)];
      words = new long[rows.length];
      scratchRows = new int[rows.length];
      scratchWords = new long[rows.length];
      digitOffsets = new int[Math.min(rows.length, 1 << MAX_RADIX_BITS)];
    }
    Arrays.setAll(rows, row -> row);
    addRange(0, rowCount, 0, 0);
    while (!pendingRanges.isEmpty()) {
      sortRange(batch, pendingRanges.pop());
    }
    return rows;
  }

  private void addRange(int start, int end, int keyIndex, int wordIndex) {
    if (end - start > 1 && keyIndex < keys.size()) {
      pendingRanges.push(new TiedRange(start, end, keyIndex, wordIndex));
    }
  }

  private void sortRange(Batch batch, TiedRange range) {
    SortColumn key = keys.get(range.keyIndex());
    ColumnVector column = batch.getColumn(key.index());
    int start = range.start();
    int end = range.end();
    boolean[] nulls = column.nulls();
    if (nulls != null && range.wordIndex() == 0) {
      int boundary = partitionNulls(nulls, key.nullsFirst(), start, end);
      if (key.nullsFirst()) {
        addRange(start, boundary, range.keyIndex() + 1, 0);
        start = boundary;
      } else {
        addRange(boundary, end, range.keyIndex() + 1, 0);
        end = boundary;
      }
    }
    long inversion = key.descending() ? -1 : 0;
    // The choice is the same for every range of the batch.
    boolean usesRanks =
        column instanceof DictionaryColumn encoded
            && encoded.dictionary().getSize() <= batch.rowCount() / MIN_ROWS_PER_RANKED_ENTRY;
    if (usesRanks) {
      storeRanks((DictionaryColumn) column, inversion, start, end);
    } else {
      NormalizedKeys.encodeWords(
          key.type().kind(), column, range.wordIndex(), inversion, rows, start, end, words);
    }
    sortWords(start, end);
    if (range.keyIndex() == keys.size() - 1
        && (usesRanks || column instanceof LongColumn || column instanceof DoubleColumn)) {
      return;
    }
    while (start < end) {
      int tieEnd = findTieEnd(words, start, end, 0, 0);
      if (!usesRanks
          && NormalizedKeys.hasNextWord(column, words[start] ^ inversion, range.wordIndex())) {
        addRange(start, tieEnd, range.keyIndex(), range.wordIndex() + 1);
      } else {
        addRange(start, tieEnd, range.keyIndex() + 1, 0);
      }
      start = tieEnd;
    }
  }

  private void storeRanks(DictionaryColumn column, long inversion, int start, int end) {
    int[] ranks = column.dictionary().getEntryRanks();
    int[] codes = column.codes();
    for (int i = start; i < end; i++) {
      words[i] = ranks[codes[rows[i]]] ^ inversion;
    }
  }

  /**
   * Returns the end of the words from {@code start} on that have an equal {@code (word - minimum)
   * >>> shift}.
   */
  private static int findTieEnd(long[] words, int start, int end, long minimum, int shift) {
    long digits = (words[start] - minimum) >>> shift;
    int tieEnd = start + 1;
    while (tieEnd < end && (words[tieEnd] - minimum) >>> shift == digits) {
      tieEnd++;
    }
    return tieEnd;
  }

  /** Moves the NULL rows to one end, and returns the index at which the second part starts. */
  private int partitionNulls(boolean[] nulls, boolean nullsFirst, int start, int end) {
    int boundary = start;
    int secondCount = 0;
    for (int i = start; i < end; i++) {
      int row = rows[i];
      if (nulls[row] == nullsFirst) {
        rows[boundary++] = row;
      } else {
        scratchRows[secondCount++] = row;
      }
    }
    System.arraycopy(scratchRows, 0, rows, boundary, secondCount);
    return boundary;
  }

  private void sortWords(int start, int end) {
    long[] values = words;
    int count = end - start;
    if (count <= MAX_INSERTION_SORT_ROWS) {
      sortByInsertion(values, rows, start, end);
      return;
    }
    if (isSorted(values, start, end)) {
      return;
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int radixBits = Math.min(MAX_RADIX_BITS, 31 - Integer.numberOfLeadingZeros(count));
    boolean hasTwoDigits = count >= MIN_TWO_DIGIT_ROWS && bitCount > radixBits;
    int shift = Math.max(0, bitCount - (hasTwoDigits ? 2 * radixBits : radixBits));
    int highBits = hasTwoDigits ? (bitCount - shift) / 2 : 0;
    int lowBits = bitCount - shift - highBits;
    distribute(values, rows, start, end, minimum, shift, lowBits, scratchWords, scratchRows);
    if (hasTwoDigits) {
      distribute(
          scratchWords, scratchRows, start, end, minimum, shift + lowBits, highBits, values, rows);
    } else {
      System.arraycopy(scratchWords, start, values, start, count);
      System.arraycopy(scratchRows, start, rows, start, count);
    }
    for (int first = start; shift > 0 && first < end; ) {
      int tieEnd = findTieEnd(values, first, end, minimum, shift);
      if (tieEnd - first > 1) {
        sortWords(first, tieEnd);
      }
      first = tieEnd;
    }
  }

  /**
   * Copies [start, end) to the targets, stably sorted by {@code bitCount} bits of {@code word -
   * minimum}.
   */
  private void distribute(
      long[] sourceWords,
      int[] sourceRows,
      int start,
      int end,
      long minimum,
      int shift,
      int bitCount,
      long[] targetWords,
      int[] targetRows) {
    int[] offsets = digitOffsets;
    int mask = (1 << bitCount) - 1;
    Arrays.fill(offsets, 0, mask + 1, 0);
    for (int i = start; i < end; i++) {
      offsets[(int) ((sourceWords[i] - minimum) >>> shift) & mask]++;
    }
    for (int digit = 0, offset = start; digit <= mask; digit++) {
      int count = offsets[digit];
      offsets[digit] = offset;
      offset += count;
    }
    for (int i = start; i < end; i++) {
      long word = sourceWords[i];
      int target = offsets[(int) ((word - minimum) >>> shift) & mask]++;
      targetWords[target] = word;
      targetRows[target] = sourceRows[i];
    }
  }

  private static boolean isSorted(long[] words, int start, int end) {
    for (int i = start + 1; i < end; i++) {
      if (words[i - 1] > words[i]) {
        return false;
      }
    }
    return true;
  }

  private static void sortByInsertion(long[] words, int[] rows, int start, int end) {
    for (int i = start + 1; i < end; i++) {
      long word = words[i];
      int row = rows[i];
      int target = i;
      for (; target > start && words[target - 1] > word; target--) {
        words[target] = words[target - 1];
        rows[target] = rows[target - 1];
      }
      words[target] = word;
      rows[target] = row;
    }
  }
}
