package io.wharf.exec.function;

import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.FlatBytesColumn;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the strings that may contain a literal, by testing three of its bytes at a whole vector of
 * positions. It has no false negatives. Immutable.
 */
final class SubstringFilter {
  private static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;
  private static final byte CASE_BIT = 0x20;

  private final byte[] literal;
  private final byte ignoredBits;
  private final byte firstByte;
  private final byte middleByte;
  private final byte lastByte;

  /**
   * Bytes below this make a string a candidate: a character outside ASCII may have a lower case
   * within it.
   */
  private final byte minPlainByte;

  /** {@code literal} is not empty. */
  SubstringFilter(byte[] literal, boolean ignoresCase) {
    this.literal = literal;
    ignoredBits = ignoresCase ? CASE_BIT : 0;
    firstByte = (byte) (literal[0] | ignoredBits);
    middleByte = (byte) (literal[(literal.length - 1) / 2] | ignoredBits);
    lastByte = (byte) (literal[literal.length - 1] | ignoredBits);
    minPlainByte = ignoresCase ? 0 : Byte.MIN_VALUE;
  }

  /** Stores 1 in {@code mask} for each candidate row, and 0 for the others. */
  void markCandidates(BytesColumn column, int rowCount, long[] mask) {
    // Vectors are loaded only from below this index.
    int maxEnd = column.data().length - literal.length + 1 - BYTES.length();
    if (column instanceof FlatBytesColumn flat && areDense(flat, rowCount)) {
      markDenseRows(flat, rowCount, maxEnd, mask);
      return;
    }
    ByteRanges ranges = new ByteRanges(column);
    byte[] data = column.data();
    for (int row = 0; row < rowCount; row++) {
      int end = ranges.getEnd(row);
      long positions = end > maxEnd ? 1 : 0;
      for (int index = end > maxEnd ? end : ranges.getStart(row);
          index < end;
          index += BYTES.length()) {
        positions |= findPositions(data, index) << Math.max(0, Long.SIZE - (end - index));
      }
      mask[row] = (positions | -positions) >>> 63;
    }
  }

  /** Returns whether the rows ascend in their array, with several in one vector. */
  private static boolean areDense(FlatBytesColumn column, int rowCount) {
    int[] starts = column.starts();
    int[] ends = column.ends();
    if (rowCount < 2 || ends[rowCount - 1] - starts[0] > rowCount * (BYTES.length() * 3 / 4)) {
      return false;
    }
    int gapSigns = 0;
    for (int row = 1; row < rowCount; row++) {
      gapSigns |= starts[row] - ends[row - 1];
    }
    return gapSigns >= 0;
  }

  /** Searches the bytes of all rows at once, and then finds the row of each position. */
  private void markDenseRows(FlatBytesColumn column, int rowCount, int maxEnd, long[] mask) {
    byte[] data = column.data();
    int[] starts = column.starts();
    int[] ends = column.ends();
    int searchedCount = rowCount;
    while (searchedCount > 0 && ends[searchedCount - 1] > maxEnd) {
      mask[--searchedCount] = 1;
    }
    Arrays.fill(mask, 0, searchedCount, 0);
    int end = searchedCount == 0 ? 0 : ends[searchedCount - 1];
    for (int row = 0, index = starts[0]; index < end; ) {
      long positions = findPositions(data, index);
      int position = index + Long.numberOfTrailingZeros(positions);
      if (positions == 0 || position >= end) {
        index += BYTES.length();
        continue;
      }
      while (ends[row] <= position) {
        row++;
      }
      boolean isInRow = starts[row] <= position;
      mask[row] = isInRow ? 1 : 0;
      index = isInRow ? ends[row] : starts[row];
    }
  }

  /** Returns a bit for each position of one vector from {@code index} that makes a candidate. */
  private long findPositions(byte[] data, int index) {
    int lastOffset = literal.length - 1;
    ByteVector bytes = ByteVector.fromArray(BYTES, data, index);
    return bytes
        .or(ignoredBits)
        .eq(firstByte)
        .and(
            ByteVector.fromArray(BYTES, data, index + lastOffset / 2)
                .or(ignoredBits)
                .eq(middleByte))
        .and(ByteVector.fromArray(BYTES, data, index + lastOffset).or(ignoredBits).eq(lastByte))
        .or(bytes.lt(minPlainByte))
        .toLong();
  }
}
