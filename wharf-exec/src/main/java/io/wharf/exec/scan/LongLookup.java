package io.wharf.exec.scan;

import java.util.Arrays;
/** Tests membership in a fixed set of longs, a batch at a time. Immutable and thread-safe. */
sealed interface LongLookup {
  /** A range this small always gets a bitmap, which then fits the L1 cache. */
  long SMALL_RANGE = 1 << 16;

  long MAX_BITMAP_BITS_PER_KEY = 512;
  long MAX_BITMAP_BITS = 1L << 30;

  /** Returns a bit for each member among {@code values[start, end)}, which are at most 64. */
  long matchWord(long[] values, int start, int end);

  /**
   * Stores the indexes of the members among {@code values[0, count)}, and returns how many there
   * are. Matching a word at a time keeps stores out of the probe loop, so its cache misses overlap.
   */
  default int selectContained(long[] values, int count, int[] selectedRows) {
    int selectedCount = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      for (long bits = matchWord(values, start, Math.min(count, start + Long.SIZE)); bits != 0; bits &= bits - 1) {
        selectedRows[selectedCount++] = start + Long.numberOfTrailingZeros(bits);
      }
    }
    return selectedCount;
  }

  /** Returns a lookup of {@code keys}, which are distinct and ascending. */
  static LongLookup create(long[] keys) {
    if (keys.length == 0) {
      return new Bitmap(0, new long[1]);
    }
    long span = keys[keys.length - 1] - keys[0];
    long maxSpan = Math.clamp(keys.length * MAX_BITMAP_BITS_PER_KEY, SMALL_RANGE, MAX_BITMAP_BITS);
    return span >= 0 && span < maxSpan ? new Bitmap(keys, span) : new Prefiltered(keys, span);
  }

  /** One bit for each value of the keys' range, then a zero word that other values are mapped to. */
  final class Bitmap implements LongLookup {
    private final long minimum;
    private final long[] words;

    private Bitmap(long minimum, long[] words) {
      this.minimum = minimum;
      this.words = words;
    }

    private Bitmap(long[] keys, long span) {
      this(keys[0], new long[(int) (span >>> 6) + 2]);
      for (long key : keys) {
        words[(int) ((key - minimum) >>> 6)] |= 1L << (key - minimum);
      }
    }

    @Override
    public long matchWord(long[] values, int start, int end) {
      long lastWord = words.length - 1;
      long bits = 0;
      for (int row = end - 1; row >= start; row--) {
        long offset = values[row] - minimum;
        bits = bits << 1 | ((words[(int) Math.min(offset >>> 6, lastWord)] >>> offset) & 1);
      }
      return bits;
    }
  }

  /**
   * A Bloom filter with three bits in one word, at 16 to 32 bits per key so that it stays in the CPU
   * cache. The few values that pass are searched in the sorted keys, from a radix directory.
   */
  final class Prefiltered implements LongLookup {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_WORD_BITS = 7;

    private final long[] keys;
    private final long[] filterWords;
    private final int filterShift;
    private final int[] bucketStarts;
    private final int bucketShift;

    private Prefiltered(long[] keys, long span) {
      this.keys = keys;
      int wordBits = Math.max(MIN_WORD_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(keys.length / 4));
      filterWords = new long[1 << wordBits];
      filterShift = Long.SIZE - wordBits;
      bucketShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - wordBits);
      bucketStarts = new int[(int) (span >>> bucketShift) + 2];
      for (long key : keys) {
        long hash = key * MULTIPLIER;
        filterWords[(int) (hash >>> filterShift)] |= computeFilterBits(hash);
        bucketStarts[(int) ((key - keys[0]) >>> bucketShift) + 1]++;
      }
      for (int i = 1; i < bucketStarts.length; i++) {
        bucketStarts[i] += bucketStarts[i - 1];
      }
    }

    private static long computeFilterBits(long hash) {
      return 1L << (hash >>> 18) | 1L << (hash >>> 24) | 1L << (hash >>> 30);
    }

    @Override
    public long matchWord(long[] values, int start, int end) {
      long bits = 0;
      for (int row = end - 1; row >= start; row--) {
        long hash = values[row] * MULTIPLIER;
        long missingBits = computeFilterBits(hash) & ~filterWords[(int) (hash >>> filterShift)];
        bits = (bits << 1) | ((Long.bitCount(missingBits) - 1) >>> 31);
      }
      for (long candidates = bits; candidates != 0; candidates &= candidates - 1) {
        if (!containsKey(values[start + Long.numberOfTrailingZeros(candidates)])) {
          bits ^= Long.lowestOneBit(candidates);
        }
      }
      return bits;
    }

    private boolean containsKey(long value) {
      if (value < keys[0] || value > keys[keys.length - 1]) {
        return false;
      }
      int bucket = (int) ((value - keys[0]) >>> bucketShift);
      return Arrays.binarySearch(keys, bucketStarts[bucket], bucketStarts[bucket + 1], value) >= 0;
    }
  }
}
