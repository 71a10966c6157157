package io.wharf.exec.join;

import io.wharf.memory.HeapGuard;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;

/** An array of row ids by keys that are close together, in as few bits as the greatest id needs. */
final class PackedIndex extends UniqueKeyIndex {
  /** Keys are covered in blocks of 64, so that a block is whole words at every width. */
  private static final int BLOCK_BITS = 6;

  private final long maxBlockCount;

  /** A slot has 2^widthShift bits, and holds a row id plus one, or 0 for an absent key. */
  private int widthShift;

  private long firstBlock;
  private int blockCount;

  /** Ends with a word that stays 0, for all keys outside the blocks. */
  private long[] words = {0};

  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  /** Creates an index for keys that span at most about {@code maxKeyRange} values. */
  PackedIndex(int maxKeyRange) {
    maxBlockCount = maxKeyRange >> BLOCK_BITS;
  }

  @Override
  boolean tryInsert(LongColumn keys, int[] ids, int rowCount, int idLimit) {
    while (idLimit > getSlotMask()) {
      doubleWidth();
    }
    for (int row = 0; row < rowCount; row++) {
      if (!keys.isNull(row) && !tryInsert(keys.values()[row], ids[row])) {
        return false;
      }
    }
    return true;
  }

  private boolean tryInsert(long key, int id) {
    minimum = Math.min(minimum, key);
    maximum = Math.max(maximum, key);
    long block = key >> BLOCK_BITS;
    if (block < firstBlock || block >= firstBlock + blockCount) {
      long usedBlockCount = (maximum >> BLOCK_BITS) - (minimum >> BLOCK_BITS) + 1;
      if (usedBlockCount > maxBlockCount) {
        return false;
      }
      resize(usedBlockCount / 4);
    }
    long bit = (key - (firstBlock << BLOCK_BITS)) << widthShift;
    long word = words[(int) (bit >>> 6)];
    words[(int) (bit >>> 6)] = word | ((id + 1L) << bit);
    return ((word >>> bit) & getSlotMask()) == 0;
  }

  @Override
  void trim() {
    if (blockCount > 0) {
      resize(0);
    }
  }

  @Override
  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }

  /** Covers the keys, and {@code spareBlockCount} blocks on each side of them. */
  private void resize(long spareBlockCount) {
    long start = (minimum >> BLOCK_BITS) - spareBlockCount;
    long end = (maximum >> BLOCK_BITS) + spareBlockCount + 1;
    long[] resized = allocateWords(end - start, widthShift);
    long copyStart = Math.max(start, firstBlock);
    long copyEnd = Math.min(end, firstBlock + blockCount);
    if (copyStart < copyEnd) {
      System.arraycopy(
          words,
          (int) (copyStart - firstBlock) << widthShift,
          resized,
          (int) (copyStart - start) << widthShift,
          (int) (copyEnd - copyStart) << widthShift);
    }
    words = resized;
    firstBlock = start;
    blockCount = (int) (end - start);
  }

  private void doubleWidth() {
    long[] widened = allocateWords(blockCount, widthShift + 1);
    long mask = getSlotMask();
    for (long bit = 0; bit < (words.length - 1L) * Long.SIZE; bit += 1L << widthShift) {
      widened[(int) (bit >>> 5)] |= ((words[(int) (bit >>> 6)] >>> bit) & mask) << (2 * bit);
    }
    words = widened;
    widthShift++;
  }

  private static long[] allocateWords(long blockCount, int widthShift) {
    long wordCount = (blockCount << widthShift) + 1;
    HeapGuard.requireSpace(wordCount * Long.BYTES);
    return new long[Math.toIntExact(wordCount)];
  }

  private long getSlotMask() {
    return (1L << (1 << widthShift)) - 1;
  }

  @Override
  Prober openProber() {
    return this::findFirstRows;
  }

  private void findFirstRows(Batch keys, int[] ids) {
    LongColumn column = (LongColumn) keys.getColumn(0);
    long[] values = column.values();
    int rowCount = keys.rowCount();
    long firstKey = firstBlock << BLOCK_BITS;
    long absentSlot = (long) blockCount << BLOCK_BITS;
    long mask = getSlotMask();
    for (int row = 0; row < rowCount; row++) {
      ids[row] =
          (int) Math.min((values[row] - firstKey) ^ Long.MIN_VALUE, absentSlot ^ Long.MIN_VALUE);
    }
    for (int row = 0; row < rowCount; row++) {
      long bit = (long) ids[row] << widthShift;
      ids[row] = (int) ((words[(int) (bit >>> 6)] >>> bit) & mask) - 1;
    }
    removeNullKeys(column, rowCount, ids);
  }
}
