package io.wharf.exec.cache;

import io.wharf.storage.index.KeyIndex;
import io.wharf.type.Type;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;

/**
 * A bit-sliced Bloom filter that maps a value of one segment's column to the blocks of rows that
 * may hold it. A segment has up to 64 blocks, and bit b of every word belongs to the filter of
 * block b, so the AND of a key's words probes all blocks at once. Immutable.
 *
 * <p>Invariant: it covers deleted rows too, so it is valid for every version of its file.
 */
public final class BlockFilter {
  /** With these two, a block of distinct values is a false candidate for 1 in 1,700 keys. */
  private static final int BITS_PER_ROW = 16;

  private static final int HASH_COUNT = 8;

  /** Beyond this many keys, false candidates are more than a seventh of the blocks. */
  public static final int MAX_KEY_COUNT = 256;

  private final int blockWordCount;
  private final long[] slices;

  /** Indexes the {@code rowCount} rows of {@code column} by their {@link KeyIndex#toKey keys}. */
  public BlockFilter(Type type, PackedColumn column, int rowCount) {
    blockWordCount = Math.ceilDiv(rowCount, Long.SIZE * Long.SIZE);
    int blockRowCount = blockWordCount * Long.SIZE;
    slices = new long[BITS_PER_ROW * blockRowCount];
    RowMask mask = new RowMask();
    mask.selectAll(rowCount);
    RowSelection selection = new RowSelection();
    ColumnBuffers buffers = new ColumnBuffers();
    int row = 0;
    for (selection.start(mask); selection.advance(mask); ) {
      ColumnVector values = column.unpack(selection, buffers);
      for (int i = 0; i < selection.getCount(); i++, row++) {
        if (!values.isNull(i)) {
          addKey(Hashing.reduceValue(type, values, i), 1L << (row / blockRowCount));
        }
      }
    }
  }

  private void addKey(long key, long blockBit) {
    long hash = Hashing.mix(key);
    for (int i = 0; i < HASH_COUNT; i++) {
      slices[getSliceIndex(hash, i)] |= blockBit;
    }
  }

  private int getSliceIndex(long hash, int hashIndex) {
    return (int)
        ((Integer.toUnsignedLong((int) (hash >>> 32) + hashIndex * (int) hash) * slices.length)
            >>> 32);
  }

  /** Removes from {@code mask} the blocks that hold none of {@code keys}. */
  public void retainBlocks(long[] keys, RowMask mask) {
    long blocks = 0;
    for (long key : keys) {
      long hash = Hashing.mix(key);
      long keyBlocks = -1;
      for (int i = 0; i < HASH_COUNT; i++) {
        keyBlocks &= slices[getSliceIndex(hash, i)];
      }
      blocks |= keyBlocks;
    }
    mask.retainBlocks(blocks, blockWordCount);
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * slices.length;
  }
}
