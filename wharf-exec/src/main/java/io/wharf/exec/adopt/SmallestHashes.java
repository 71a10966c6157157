package io.wharf.exec.adopt;

import java.util.Arrays;

/**
 * Keeps the smallest hashes of a file's rows. Files that share rows sample the same ones this way,
 * whatever their order. Not thread-safe.
 */
public final class SmallestHashes {
  private static final int MAX_COUNT = 1024;

  private static final int HASHES_PER_REPETITION = 128;

  private final long[] hashes = new long[2 * MAX_COUNT];
  private int count;
  private long threshold = Long.MAX_VALUE;

  SmallestHashes() {}

  /** Returns whether rows repeat so often that equal ones may also be in two files by chance. */
  public static boolean repeatsByChance(int repetitionCount, int hashCount) {
    return repetitionCount * HASHES_PER_REPETITION > hashCount;
  }

  void addHash(long hash) {
    if (hash <= threshold) {
      hashes[count++] = hash;
      if (count == hashes.length) {
        removeLargestHashes();
        threshold = hashes[count - 1];
      }
    }
  }

  private void removeLargestHashes() {
    Arrays.sort(hashes, 0, count);
    count = Math.min(count, MAX_COUNT);
  }

  /** Returns the distinct hashes in ascending order, or none if the file's rows often repeat. */
  long[] toSortedArray() {
    removeLargestHashes();
    long[] distinct = Arrays.stream(hashes, 0, count).distinct().toArray();
    return repeatsByChance(count - distinct.length, count) ? new long[0] : distinct;
  }
}
