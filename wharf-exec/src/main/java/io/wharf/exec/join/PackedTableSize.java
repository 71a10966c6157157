package io.wharf.exec.join;

import io.wharf.tuning.FastPath;

/**
 * What determines the index of a packed join table, so that a planner can predict the choice and
 * the memory of the workers.
 *
 * @param scannedRowCount the size of the build side before its filters
 * @param keySpan the greatest key minus the least, unsigned
 */
public record PackedTableSize(long scannedRowCount, long keySpan) {
  private static final int MAX_KEY_RANGE_PER_ROW = 8;
  private static final int MAX_KEY_RANGE = 1 << 28;

  /** Returns the range of keys up to which a {@link PackedIndex} is used. */
  static int computeMaxDenseRange(long scannedRowCount) {
    return Math.clamp(scannedRowCount * MAX_KEY_RANGE_PER_ROW, 0, MAX_KEY_RANGE);
  }

  /** Returns whether the table gets a {@link SparseIndex}. */
  boolean isSparse() {
    // A PackedIndex covers whole blocks of keys, at both ends of the range.
    long maxSpan = Math.max(0, computeMaxDenseRange(scannedRowCount) - 2L * Long.SIZE);
    return FastPath.SPARSE_JOIN_TABLE.admits(scannedRowCount)
        && Long.compareUnsigned(keySpan, FastPath.SPARSE_JOIN_TABLE.scaleLimit(maxSpan)) >= 0;
  }

  /** {@code payloadCount} is the number of distinct rows without their keys, at most 2,048. */
  public long estimateIndexBytes(int payloadCount) {
    if (isSparse()) {
      return SparseIndex.estimateBytes(keySpan, scannedRowCount, payloadCount);
    }
    int slotBits = Integer.highestOneBit(2 * SparseLevel.countBits(payloadCount) - 1);
    return keySpan * slotBits / Byte.SIZE;
  }
}
