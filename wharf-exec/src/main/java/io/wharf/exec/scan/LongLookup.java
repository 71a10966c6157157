package io.wharf.exec.scan;

import io.wharf.exec.pipeline.Selections;
import io.wharf.vector.Batch;
import java.util.Arrays;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Tests membership in a fixed set of longs, a batch at a time. Immutable and thread-safe. */
sealed interface LongLookup {
  /** A range this small always gets a bitmap, which then fits the L1 cache. */
  long SMALL_RANGE = 1L << 16;

  long MAX_BITMAP_BITS_PER_KEY = 1024;
  long MAX_BITMAP_BITS = 1L << 30;

  /**
   * Stores the indexes of the members among {@code values[0, count)}, and returns how many there
   * are.
   */
  int selectContained(long[] values, int count, int[] selectedRows);

  /** Returns a lookup of {@code keys}, which are distinct and ascending. */
  static LongLookup create(long[] keys) {
    if (keys.length == 0) {
      return new Bitmap(keys, 0);
    }
    long span = keys[keys.length - 1] - keys[0];
    return usesBitmap(keys) ? new Bitmap(keys, span) : new Prefiltered(keys, span);
  }

  /** Returns whether the lookup of the nonempty {@code keys} is a {@link Bitmap}. */
  static boolean usesBitmap(long[] keys) {
    return usesBitmap(keys.length, keys[keys.length - 1] - keys[0]);
  }

  static boolean usesBitmap(long keyCount, long span) {
    long maxSpan = Math.clamp(keyCount * MAX_BITMAP_BITS_PER_KEY, SMALL_RANGE, MAX_BITMAP_BITS);
    return span >= 0 && span < maxSpan;
  }

  /**
   * One bit for each value of the keys' range, then a zero word that other values are mapped to.
   */
  final class Bitmap implements LongLookup {

    private final long minimum;

    private final int[] words;

    Bitmap(RoaringBitmap keys) {
      int first = keys.first();
      int[] bits = new int[((keys.last() - first) >>> 5) + 2];
      int[] batch = new int[Batch.MAX_ROWS];
      for (BatchIterator iterator = keys.getBatchIterator(); iterator.hasNext(); ) {
        int count = iterator.nextBatch(batch);
        for (int i = 0; i < count; i++) {
          bits[(batch[i] - first) >>> 5] |= 1 << (batch[i] - first);
        }
      }
      minimum = first;
      words = bits;
    }

    private Bitmap(long[] keys, long span) {
      minimum = keys.length == 0 ? 0 : keys[0];

      int[] bits = new int[(int) (span >>> 5) + 2];
      for (long key : keys) {
        int offset = (int) (key - minimum);
        bits[offset >>> 5] |= 1 << offset;
      }
      words = bits;
    }

    @Override
    public int selectContained(long[] values, int count, int[] selectedRows) {
      // Separate loops, because the first and the last use vector instructions.
      computeOffsets(values, count, minimum, (words.length - 1L) * Integer.SIZE, selectedRows);
      int[] bits = words;
      for (int row = 0; row < count; row++) {
        selectedRows[row] = (bits[selectedRows[row] >>> 5] >>> selectedRows[row]) & 1;
      }
      return Selections.selectEqual(selectedRows, count, 1, selectedRows);
    }

    private static void computeOffsets(
        long[] values, int count, long minimum, long maxOffset, int[] offsets) {
      for (int row = 0; row < count; row++) {
        offsets[row] =
            (int) Math.min((values[row] - minimum) ^ Long.MIN_VALUE, maxOffset ^ Long.MIN_VALUE);
      }
    }
  }

  /**
   * Three bits in one word for each key. It also selects a few values that are not keys. Random
   * loads have a loop of their own, without branches, so that their cache misses overlap.
   */
  final class BloomFilter implements LongLookup {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_WORD_BITS = 7;
    private static final int MAX_WORD_BITS = 28;
    private static final int CHUNK_ROWS = 256;

    private final long[] words;
    private final int shift;

    /** Creates a filter of one to two times {@code minWordCount} words. */
    BloomFilter(long minWordCount) {
      int wordBits =
          Math.clamp(
              Long.SIZE - Long.numberOfLeadingZeros(minWordCount), MIN_WORD_BITS, MAX_WORD_BITS);
      words = new long[1 << wordBits];
      shift = Long.SIZE - wordBits;
    }

    /** Called only before the filter is shared. */
    void addKeys(long[] keys) {
      for (long key : keys) {
        long hash = key * MULTIPLIER;
        words[(int) (hash >>> shift)] |= computeBits(hash);
      }
    }

    private static long computeBits(long hash) {
      return 1L << (hash >>> 18) | 1L << (hash >>> 24) | 1L << (hash >>> 30);
    }

    @Override
    public int selectContained(long[] values, int count, int[] selectedRows) {
      long[] loadedWords = new long[Math.min(count, CHUNK_ROWS)];
      int candidateCount = 0;
      for (int start = 0; start < count; start += CHUNK_ROWS) {
        int length = Math.min(CHUNK_ROWS, count - start);
        for (int i = 0; i < length; i++) {
          loadedWords[i] = words[(int) ((values[start + i] * MULTIPLIER) >>> shift)];
        }
        for (int i = 0; i < length; i++) {
          if ((computeBits(values[start + i] * MULTIPLIER) & ~loadedWords[i]) == 0) {
            selectedRows[candidateCount++] = start + i;
          }
        }
      }
      return candidateCount;
    }
  }

  /**
   * A Bloom filter at 16 to 32 bits per key, so that it stays in the CPU cache. The few values that
   * pass are searched in the sorted keys, from a radix directory.
   */
  final class Prefiltered implements LongLookup {
    private final long[] keys;
    private final BloomFilter filter;
    private final int[] bucketStarts;
    private final int bucketShift;

    private Prefiltered(long[] keys, long span) {
      this.keys = keys;
      filter = new BloomFilter(keys.length / 4);
      filter.addKeys(keys);
      bucketShift = Math.max(0, filter.shift - Long.numberOfLeadingZeros(span));
      bucketStarts = new int[(int) (span >>> bucketShift) + 2];
      for (long key : keys) {
        bucketStarts[getBucket(key) + 1]++;
      }
      for (int i = 1; i < bucketStarts.length; i++) {
        bucketStarts[i] += bucketStarts[i - 1];
      }
    }

    @Override
    public int selectContained(long[] values, int count, int[] selectedRows) {
      int candidateCount = filter.selectContained(values, count, selectedRows);
      int boundedCount = 0;
      for (int i = 0; i < candidateCount; i++) {
        int row = selectedRows[i];
        selectedRows[boundedCount] = row;
        boundedCount += values[row] >= keys[0] && values[row] <= keys[keys.length - 1] ? 1 : 0;
      }
      return retainKeys(values, selectedRows, boundedCount);
    }

    /**
     * Keeps those of {@code rows[0, count)} whose value, which is within the keys' bounds, is a
     * key.
     */
    private int retainKeys(long[] values, int[] rows, int count) {
      long[] firstKeys = new long[count];
      for (int i = 0; i < count; i++) {
        firstKeys[i] = keys[bucketStarts[getBucket(values[rows[i]])]];
      }
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        long value = values[rows[i]];
        int bucket = getBucket(value);
        if (firstKeys[i] == value
            || Arrays.binarySearch(keys, bucketStarts[bucket], bucketStarts[bucket + 1], value)
                >= 0) {
          rows[keptCount++] = rows[i];
        }
      }
      return keptCount;
    }

    private int getBucket(long value) {
      return (int) ((value - keys[0]) >>> bucketShift);
    }
  }
}
