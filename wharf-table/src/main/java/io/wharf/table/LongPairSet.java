package io.wharf.table;

import io.wharf.vector.Hashing;
import java.util.Arrays;

/**
 * A set of pairs of longs, at about 17 bytes each, where a tree of boxed values takes 90.
 * Immutable: an edit copies one of 4,096 sorted buckets and two small directories.
 */
final class LongPairSet {
  private static final int FAN_OUT_BITS = 6;
  private static final int FAN_OUT = 1 << FAN_OUT_BITS;

  static final LongPairSet EMPTY = createEmpty();

  /** Receives a pair. */
  interface Visitor {
    void visit(long key, long value);
  }

  /** By the leading bits of a key's hash: keys and values, alternately and ordered by key. */
  private final long[][][] buckets;

  private final int size;

  private LongPairSet(long[][][] buckets, int size) {
    this.buckets = buckets;
    this.size = size;
  }

  private static LongPairSet createEmpty() {
    long[][] directory = new long[FAN_OUT][];
    Arrays.fill(directory, new long[0]);
    long[][][] buckets = new long[FAN_OUT][][];
    Arrays.fill(buckets, directory);
    return new LongPairSet(buckets, 0);
  }

  /** Returns the set of {@code pairs}, which alternate keys and values, and may repeat. */
  static LongPairSet of(long[] pairs) {
    if (pairs.length < FAN_OUT * FAN_OUT) {
      // A small set shares its empty directories.
      LongPairSet set = EMPTY;
      for (int index = 0; index < pairs.length; index += 2) {
        set = set.plus(pairs[index], pairs[index + 1]);
      }
      return set;
    }
    int[] lengths = new int[FAN_OUT * FAN_OUT];
    for (int index = 0; index < pairs.length; index += 2) {
      lengths[getBucketIndex(pairs[index])] += 2;
    }
    long[][][] buckets = new long[FAN_OUT][FAN_OUT][];
    for (int index = 0; index < lengths.length; index++) {
      buckets[index / FAN_OUT][index % FAN_OUT] = new long[lengths[index]];
      lengths[index] = 0;
    }
    for (int index = 0; index < pairs.length; index += 2) {
      int bucketIndex = getBucketIndex(pairs[index]);
      long[] bucket = buckets[bucketIndex / FAN_OUT][bucketIndex % FAN_OUT];
      int target = ~findPair(bucket, lengths[bucketIndex], pairs[index], pairs[index + 1]);
      if (target >= 0) {
        System.arraycopy(bucket, target, bucket, target + 2, lengths[bucketIndex] - target);
        System.arraycopy(pairs, index, bucket, target, 2);
        lengths[bucketIndex] += 2;
      }
    }
    for (int index = 0; index < lengths.length; index++) {
      long[][] directory = buckets[index / FAN_OUT];
      if (directory[index % FAN_OUT].length > lengths[index]) {
        directory[index % FAN_OUT] = Arrays.copyOf(directory[index % FAN_OUT], lengths[index]);
      }
    }
    return new LongPairSet(buckets, Arrays.stream(lengths).sum() / 2);
  }

  int getSize() {
    return size;
  }

  /** Returns the value of one pair with {@code key}, or {@code absentValue} if there is none. */
  long findValue(long key, long absentValue) {
    long[] bucket = getBucket(key);
    int index = findKey(bucket, bucket.length, key);
    return index < bucket.length && bucket[index] == key ? bucket[index + 1] : absentValue;
  }

  boolean contains(long key, long value) {
    return findPair(getBucket(key), key, value) >= 0;
  }

  LongPairSet plus(long key, long value) {
    long[] bucket = getBucket(key);
    int index = ~findPair(bucket, key, value);
    if (index < 0) {
      return this;
    }
    long[] next = Arrays.copyOf(bucket, bucket.length + 2);
    System.arraycopy(bucket, index, next, index + 2, bucket.length - index);
    next[index] = key;
    next[index + 1] = value;
    return withBucket(key, next, size + 1);
  }

  LongPairSet minus(long key, long value) {
    long[] bucket = getBucket(key);
    int index = findPair(bucket, key, value);
    if (index < 0) {
      return this;
    }
    long[] next = Arrays.copyOf(bucket, bucket.length - 2);
    System.arraycopy(bucket, index + 2, next, index, next.length - index);
    return withBucket(key, next, size - 1);
  }

  /** Returns the bytes of the buckets that {@code other} does not share. */
  long estimateUnsharedBytes(LongPairSet other) {
    long bytes = 0;
    for (int outer = 0; outer < FAN_OUT; outer++) {
      for (int inner = 0; inner < FAN_OUT && buckets[outer] != other.buckets[outer]; inner++) {
        long[] bucket = buckets[outer][inner];
        bytes += bucket == other.buckets[outer][inner] ? 0 : (long) Long.BYTES * bucket.length;
      }
    }
    return bytes;
  }

  void forEach(Visitor visitor) {
    for (long[][] directory : buckets) {
      for (long[] bucket : directory) {
        for (int index = 0; index < bucket.length; index += 2) {
          visitor.visit(bucket[index], bucket[index + 1]);
        }
      }
    }
  }

  private static int getBucketIndex(long key) {
    return (int) (Hashing.mix(key) >>> (Long.SIZE - 2 * FAN_OUT_BITS));
  }

  private long[] getBucket(long key) {
    int bucketIndex = getBucketIndex(key);
    return buckets[bucketIndex / FAN_OUT][bucketIndex % FAN_OUT];
  }

  private LongPairSet withBucket(long key, long[] bucket, int newSize) {
    int bucketIndex = getBucketIndex(key);
    long[][][] next = buckets.clone();
    next[bucketIndex / FAN_OUT] = next[bucketIndex / FAN_OUT].clone();
    next[bucketIndex / FAN_OUT][bucketIndex % FAN_OUT] = bucket;
    return new LongPairSet(next, newSize);
  }

  /** Returns the index of the first key that is at least {@code key}, or {@code length}. */
  private static int findKey(long[] bucket, int length, long key) {
    int start = 0;
    int end = length / 2;
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (bucket[2 * middle] < key) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return 2 * start;
  }

  /** Returns the pair's index, or the complement of the index at which it belongs. */
  private static int findPair(long[] bucket, long key, long value) {
    return findPair(bucket, bucket.length, key, value);
  }

  /** Searches only the first {@code length} elements of {@code bucket}. */
  private static int findPair(long[] bucket, int length, long key, long value) {
    int index = findKey(bucket, length, key);
    for (; index < length && bucket[index] == key; index += 2) {
      if (bucket[index + 1] == value) {
        return index;
      }
    }
    return ~index;
  }
}
