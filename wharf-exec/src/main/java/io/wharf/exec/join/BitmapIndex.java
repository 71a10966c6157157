package io.wharf.exec.join;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An index of one integer key that is too sparse for {@link DenseIndex}: a bit for each value of
 * the range, whose rank among the set bits addresses the chains. Unlike a hash table it needs no
 * key comparison, and keys that are close together share cache lines.
 */
final class BitmapIndex extends JoinIndex {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);

  /** 64 values take 12 bytes, which keeps the index under {@link JoinIndex#BYTES_PER_ROW}. */
  private static final long MAX_VALUES_PER_ROW = 160;

  private static final long MIN_RANGE_LIMIT = 1 << 18;

  private final BuildPages pages;
  private final long minimum;

  /** Ends with a word that stays 0, for all values outside the range. */
  private final long[] words;

  /** The number of set bits before each word. */
  private final int[] ranks;

  /** The first row id plus one for each distinct key, in ascending order of the keys. */
  private final int[] heads;

  private BitmapIndex(BuildPages pages, long minimum, long range) {
    super(pages);
    this.pages = pages;
    this.minimum = minimum;
    words = new long[(int) (range >>> 6) + 2];
    ranks = new int[words.length];
    heads = new int[pages.getRowCount()];
  }

  /** Returns null if the values of {@code keys} are too far apart. */
  static @Nullable BitmapIndex tryCreate(BuildPages pages, BuildColumn.Longs keys) {
    long range = keys.maximum() - keys.minimum();
    long rangeLimit = Math.max(MIN_RANGE_LIMIT, MAX_VALUES_PER_ROW * pages.getRowCount());
    return Long.compareUnsigned(range, rangeLimit) < 0
        ? new BitmapIndex(pages, keys.minimum(), range)
        : null;
  }

  @Override
  CompletableFuture<Void> prepareInsertion(TaskRuntime runtime) {
    return runtime.runForEach(pages.getPageCount(), this::markKeys).thenRun(this::computeRanks);
  }

  /** Consecutive keys in one word share an atomic operation. */
  private void markKeys(int pageIndex) {
    Batch page = pages.getPage(pageIndex);
    LongColumn keys = (LongColumn) page.getColumn(0);
    int pendingIndex = 0;
    long pendingBits = 0;
    for (int row = 0; row < page.rowCount(); row++) {
      if (!keys.isNull(row)) {
        long offset = keys.values()[row] - minimum;
        if ((int) (offset >>> 6) != pendingIndex) {
          setBits(pendingIndex, pendingBits);
          pendingIndex = (int) (offset >>> 6);
          pendingBits = 0;
        }
        pendingBits |= 1L << offset;
      }
    }
    setBits(pendingIndex, pendingBits);
  }

  private void setBits(int wordIndex, long bits) {
    if ((bits & ~words[wordIndex]) != 0) {
      long _ = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
    }
  }

  private void computeRanks() {
    int rank = 0;
    for (int i = 0; i < words.length; i++) {
      ranks[i] = rank;
      rank += Long.bitCount(words[i]);
    }
  }

  private int getRank(long key) {
    long offset = key - minimum;
    int wordIndex = (int) (offset >>> 6);
    return ranks[wordIndex] + Long.bitCount(words[wordIndex] & ~(-1L << offset));
  }

  @Override
  void insertPage(int pageIndex) {
    Batch page = pages.getPage(pageIndex);
    LongColumn keys = (LongColumn) page.getColumn(0);
    int[] keyRanks = new int[page.rowCount()];
    // A loop without atomic operations lets the cache misses overlap.
    for (int row = 0; row < keyRanks.length; row++) {
      keyRanks[row] = keys.isNull(row) ? -1 : getRank(keys.values()[row]);
    }
    int firstId = BuildPages.getFirstId(pageIndex);
    for (int row = 0; row < keyRanks.length; row++) {
      int previous =
          keyRanks[row] < 0 ? 0 : (int) HEADS.getAndSet(heads, keyRanks[row], firstId + row + 1);
      if (previous != 0) {
        link(firstId + row, previous - 1);
      }
    }
  }

  @Override
  Prober openProber() {
    return new Prober() {
      private int[] matchedRows = {};

      @Override
      public void findFirstRows(Batch keys, int[] ids) {
        matchedRows = Buffers.reserve(matchedRows, keys.rowCount());
        probeKeys((LongColumn) keys.getColumn(0), keys.rowCount(), matchedRows, ids);
      }
    };
  }

  private void probeKeys(LongColumn keys, int rowCount, int[] matchedRows, int[] ids) {
    long[] values = keys.values();
    long lastWordIndex = words.length - 1L;
    int matchCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      matchedRows[matchCount] = row;
      matchCount += (int) (words[(int) Math.min(offset >>> 6, lastWordIndex)] >>> offset) & 1;
    }
    Arrays.fill(ids, 0, rowCount, BuildPages.NO_ROW);
    for (int i = 0; i < matchCount; i++) {
      int row = matchedRows[i];
      ids[row] = keys.isNull(row) ? BuildPages.NO_ROW : heads[getRank(values[row])] - 1;
    }
  }
}
