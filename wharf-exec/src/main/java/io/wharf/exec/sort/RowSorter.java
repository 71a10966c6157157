package io.wharf.exec.sort;

import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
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

  private final Batch batch;
  private final List<SortColumn> keys;
  private final int[] rows;
  private final long[] words;
  private final int[] scratchRows;
  private final long[] scratchWords;
  private final ArrayDeque<TiedRange> pendingRanges = new ArrayDeque<>();

  private record TiedRange(int start, int end, int keyIndex, int wordIndex) {}

  private RowSorter(Batch batch, List<SortColumn> keys) {
    this.batch = batch;
    this.keys = keys;
    rows = new int[batch.rowCount()];
    Arrays.setAll(rows, row -> row);
    words = new long[rows.length];
    scratchRows = new int[rows.length];
    scratchWords = new long[rows.length];
  }

  /** Returns the row indexes of {@code batch}, which may have any size, ordered by {@code keys}. */
  public static int[] sort(Batch batch, List<SortColumn> keys) {
    RowSorter sorter = new RowSorter(batch, keys);
    sorter.addRange(0, batch.rowCount(), 0, 0);
    while (!sorter.pendingRanges.isEmpty()) {
      sorter.sortRange(sorter.pendingRanges.pop());
    }
    return sorter.rows;
  }

  private void addRange(int start, int end, int keyIndex, int wordIndex) {
    if (end - start > 1 && keyIndex < keys.size()) {
      pendingRanges.push(new TiedRange(start, end, keyIndex, wordIndex));
    }
  }

  private void sortRange(TiedRange range) {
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
    TypeKind kind = key.type().kind();
    for (int i = start; i < end; i++) {
      words[i] = NormalizedKeys.encodeWord(kind, column, rows[i], range.wordIndex()) ^ inversion;
    }
    sortWords(start, end);
    while (start < end) {
      int tieEnd = start + 1;
      while (tieEnd < end && words[tieEnd] == words[start]) {
        tieEnd++;
      }
      if (NormalizedKeys.hasNextWord(column, words[start] ^ inversion, range.wordIndex())) {
        addRange(start, tieEnd, range.keyIndex(), range.wordIndex() + 1);
      } else {
        addRange(start, tieEnd, range.keyIndex() + 1, 0);
      }
      start = tieEnd;
    }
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
    int count = end - start;
    if (count <= MAX_INSERTION_SORT_ROWS) {
      sortByInsertion(start, end);
      return;
    }
    long minimum = words[start];
    long maximum = minimum;
    boolean sorted = true;
    for (int i = start + 1; i < end; i++) {
      sorted &= words[i] >= maximum;
      minimum = Math.min(minimum, words[i]);
      maximum = Math.max(maximum, words[i]);
    }
    if (sorted) {
      return;
    }
    int radixBits = Math.min(MAX_RADIX_BITS, 31 - Integer.numberOfLeadingZeros(count));
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - radixBits);
    int[] offsets = new int[(int) ((maximum - minimum) >>> shift) + 2];
    for (int i = start; i < end; i++) {
      offsets[(int) ((words[i] - minimum) >>> shift) + 1]++;
    }
    for (int digit = 1; digit < offsets.length; digit++) {
      offsets[digit] += offsets[digit - 1];
    }
    for (int i = start; i < end; i++) {
      int target = offsets[(int) ((words[i] - minimum) >>> shift)]++;
      scratchWords[target] = words[i];
      scratchRows[target] = rows[i];
    }
    System.arraycopy(scratchWords, 0, words, start, count);
    System.arraycopy(scratchRows, 0, rows, start, count);
    if (shift > 0) {
      for (int digit = 0; digit < offsets.length - 1; digit++) {
        sortWords(start + (digit == 0 ? 0 : offsets[digit - 1]), start + offsets[digit]);
      }
    }
  }

  private void sortByInsertion(int start, int end) {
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
