package io.wharf.exec.function;

import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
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

  /**
   * Bytes below this make a string a candidate: a character outside ASCII may have a lower case
   * within it.
   */
  private final byte minPlainByte;

  /** {@code literal} is not empty. */
  SubstringFilter(byte[] literal, boolean ignoresCase) {
    this.literal = literal;
    ignoredBits = ignoresCase ? CASE_BIT : 0;
    minPlainByte = ignoresCase ? 0 : Byte.MIN_VALUE;
  }

  /** Stores 1 in {@code mask} for each candidate row, and 0 for the others. */
  void markCandidates(BytesColumn column, int rowCount, long[] mask) {
    ByteRanges ranges = new ByteRanges(column);
    byte[] data = column.data();
    int lastOffset = literal.length - 1;
    ByteVector first = ByteVector.broadcast(BYTES, literal[0]).or(ignoredBits);
    ByteVector middle = ByteVector.broadcast(BYTES, literal[lastOffset / 2]).or(ignoredBits);
    ByteVector last = ByteVector.broadcast(BYTES, literal[lastOffset]).or(ignoredBits);
    int maxEnd = data.length - lastOffset - BYTES.length();
    for (int row = 0; row < rowCount; row++) {
      int end = ranges.getEnd(row);
      long positions = end > maxEnd ? 1 : 0;
      for (int index = end > maxEnd ? end : ranges.getStart(row);
          index < end;
          index += BYTES.length()) {
        ByteVector bytes = ByteVector.fromArray(BYTES, data, index);
        long lanes =
            bytes
                .or(ignoredBits)
                .eq(first)
                .and(
                    ByteVector.fromArray(BYTES, data, index + lastOffset / 2)
                        .or(ignoredBits)
                        .eq(middle))
                .and(ByteVector.fromArray(BYTES, data, index + lastOffset).or(ignoredBits).eq(last))
                .or(bytes.lt(minPlainByte))
                .toLong();
        positions |= lanes << Math.max(0, Long.SIZE - (end - index));
      }
      mask[row] = (positions | -positions) >>> 63;
    }
  }
}
