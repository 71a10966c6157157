package io.wharf.exec.cache;

import io.wharf.vector.Batch;
import java.util.Arrays;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one segment that are still selected, one bit each. Not thread-safe.
 *
 * <p>Invariant: only the words in [startWord, endWord) are meaningful, so the cost of every
 * operation follows the span of the selected rows and not the size of the segment.
 */
public final class RowMask {
  private static final int CONTAINER_WORDS = 1024;

  /** Denser positions are copied by word instead of one by one. */
  private static final int MAX_ROWS_PER_DENSE_POSITION = 256;

  final long[] words = new long[CachedFile.MAX_SEGMENT_ROWS / Long.SIZE];
  int startWord;
  int endWord;
  private final long[] keptIndexWords = new long[Batch.MAX_ROWS / Long.SIZE + 2];
  private final long[] containerWords = new long[CONTAINER_WORDS];

  /** Selects rows [0, rowCount), where {@code rowCount} is positive. */
  public void selectAll(int rowCount) {
    startWord = 0;
    endWord = Math.ceilDiv(rowCount, Long.SIZE);
    Arrays.fill(words, 0, endWord, -1L);
    words[endWord - 1] >>>= -rowCount;
  }

  /** Selects the rows of {@code positions} in a segment that starts at {@code firstPosition}. */
  public void selectPositions(RoaringBitmap positions, int firstPosition, int rowCount) {
    if (positions.rangeCardinality(firstPosition, (long) firstPosition + rowCount)
        > rowCount / MAX_ROWS_PER_DENSE_POSITION) {
      selectAll(rowCount);
      removePositions(positions, firstPosition);
      for (int word = 0; word < endWord; word++) {
        words[word] = ~words[word];
      }
      words[endWord - 1] &= -1L >>> -rowCount;
      return;
    }
    startWord = 0;
    endWord = 0;
    PeekableIntIterator iterator = positions.getIntIterator();
    iterator.advanceIfNeeded(firstPosition);
    while (iterator.hasNext() && iterator.peekNext() - firstPosition < rowCount) {
      int row = iterator.next() - firstPosition;
      int word = row >>> 6;
      if (endWord == 0) {
        startWord = word;
        endWord = word;
      }
      Arrays.fill(words, endWord, word + 1, 0);
      endWord = word + 1;
      words[word] |= 1L << row;
    }
  }

  /** Removes the rows of {@code positions} from a segment that starts at {@code firstPosition}. */
  public void removePositions(RoaringBitmap positions, int firstPosition) {
    for (ContainerPointer pointer = positions.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      int containerRow = (pointer.key() << 16) - firstPosition;
      int wordOffset = containerRow >> 6;
      if (wordOffset >= endWord) {
        return;
      }
      if (wordOffset + CONTAINER_WORDS >= startWord) {
        Arrays.fill(containerWords, 0);
        pointer.getContainer().copyBitmapTo(containerWords, 0);
        removeContainer(wordOffset, containerRow & 63);
      }
    }
  }

  private void removeContainer(int wordOffset, int shift) {
    int end = Math.min(endWord, wordOffset + CONTAINER_WORDS);
    for (int word = Math.max(startWord, wordOffset); word < end; word++) {
      words[word] &= ~(containerWords[word - wordOffset] << shift);
    }
    if (shift != 0) {
      end = Math.min(endWord, wordOffset + CONTAINER_WORDS + 1);
      for (int word = Math.max(startWord, wordOffset + 1); word < end; word++) {
        words[word] &= ~(containerWords[word - wordOffset - 1] >>> -shift);
      }
    }
  }

  /** Removes rows [startRow, endRow), which may extend beyond the segment on both sides. */
  public void removeRange(int startRow, int endRow) {
    int start = Math.max(startRow, startWord << 6);
    int end = Math.min(endRow, endWord << 6);
    if (start >= end) {
      return;
    }
    int firstWord = start >>> 6;
    int lastWord = (end - 1) >>> 6;
    long firstBits = -1L << start;
    long lastBits = -1L >>> -end;
    if (firstWord == lastWord) {
      words[firstWord] &= ~(firstBits & lastBits);
    } else {
      words[firstWord] &= ~firstBits;
      Arrays.fill(words, firstWord + 1, lastWord, 0);
      words[lastWord] &= ~lastBits;
    }
  }

  /**
   * Keeps the rows of the blocks of {@code blockWordCount} words whose bit is set in {@code
   * blocks}.
   */
  void retainBlocks(long blocks, int blockWordCount) {
    startWord =
        Math.clamp(Long.numberOfTrailingZeros(blocks) * (long) blockWordCount, startWord, endWord);
    endWord =
        Math.clamp(
            (Long.SIZE - Long.numberOfLeadingZeros(blocks)) * (long) blockWordCount,
            startWord,
            endWord);
    int blockRowCount = blockWordCount * Long.SIZE;
    for (int block = startWord / blockWordCount; block * blockWordCount < endWord; block++) {
      if ((blocks >>> block & 1) == 0) {
        removeRange(block * blockRowCount, (block + 1) * blockRowCount);
      }
    }
  }

  /** Keeps only rows [startRow, endRow), which may extend beyond the segment on both sides. */
  public void retainRange(int startRow, int endRow) {
    startWord = Math.clamp(startRow >> 6, startWord, endWord);
    endWord = Math.clamp(Math.ceilDiv(endRow, Long.SIZE), startWord, endWord);
    removeRange(0, startRow);
    removeRange(endRow, Integer.MAX_VALUE);
  }

  /** Removes the rows whose bit is set in {@code rowWords}, which covers the segment. */
  public void removeRows(long[] rowWords) {
    for (int word = startWord; word < endWord; word++) {
      words[word] &= ~rowWords[word];
    }
  }

  /** Returns true only if no row is selected, without counting them. */
  public boolean isKnownEmpty() {
    return startWord == endWord;
  }

  /** Of the rows of {@code selection}, keeps those at {@code indexes[0, count)}. */
  public void retain(RowSelection selection, int[] indexes, int count) {
    if (count == selection.getCount()) {
      return;
    }
    Arrays.fill(keptIndexWords, 0);
    for (int i = 0; i < count; i++) {
      keptIndexWords[indexes[i] >>> 6] |= 1L << indexes[i];
    }
    int index = 0;
    for (int word = selection.startWord; word < selection.endWord; word++) {
      long keptBits =
          keptIndexWords[index >>> 6] >>> index | keptIndexWords[(index >>> 6) + 1] << 1 << ~index;
      index += Long.bitCount(words[word]);
      words[word] = Long.expand(keptBits, words[word]);
    }
  }

  /** Returns the number of selected rows, and narrows the word range to them. */
  public int countRows() {
    while (startWord < endWord && words[startWord] == 0) {
      startWord++;
    }
    while (startWord < endWord && words[endWord - 1] == 0) {
      endWord--;
    }
    int count = 0;
    for (int word = startWord; word < endWord; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  /**
   * Returns the first selected row. {@link #countRows} has found at least one since the last
   * change.
   */
  public int getFirstRow() {
    return startWord * Long.SIZE + Long.numberOfTrailingZeros(words[startWord]);
  }

  /** Returns the row after the last selected one, on the condition of {@link #getFirstRow}. */
  public int getEndRow() {
    return endWord * Long.SIZE - Long.numberOfLeadingZeros(words[endWord - 1]);
  }
}
