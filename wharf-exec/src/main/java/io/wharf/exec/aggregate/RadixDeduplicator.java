package io.wharf.exec.aggregate;

import static java.util.Objects.requireNonNullElseGet;

import io.wharf.memory.HeapGuard;
import java.util.Arrays;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Removes the repetitions from a list of 64-bit values. A long list is first partitioned by hash,
 * so that every lookup is in the CPU cache. In each partition, a bitset of hashes proves most
 * values unique without a branch, and only the others enter a hash table. Not thread-safe.
 */
final class RadixDeduplicator {
  private static final int MAX_UNPARTITIONED_COUNT = 1 << 15;
  private static final int VALUES_PER_PARTITION = 1 << 13;
  private static final int MAX_PARTITION_BITS = 10;

  /** A bitset has from half this many bits for each value up to this many. */
  private static final int MAX_BITS_PER_VALUE = 32;

  private static final int MAX_REUSED_SLOT_COUNT = 1 << 15;

  /** Their arrays hold no value. The last one returned is likeliest to be in the CPU cache. */
  private static final BlockingDeque<RadixDeduplicator> IDLE_INSTANCES =
      new LinkedBlockingDeque<>(Runtime.getRuntime().availableProcessors());

  /** So few values are sorted, since many groups of few values would contend for an instance. */
  private static final int MAX_SORTED_COUNT = 32;

  /** For 32 hashes, a word has the bits of those that occur, then of those that occur again. */
  private final long[] hashBits = new long[MAX_UNPARTITIONED_COUNT];

  private final long[] reusedSlots = new long[MAX_REUSED_SLOT_COUNT];

  /** The hashes of a partition's values, and later the indexes of those that may be repeated. */
  private final int[] hashes = new int[MAX_UNPARTITIONED_COUNT];

  private RadixDeduplicator() {}

  /**
   * Moves the distinct values of {@code values[0, count)} to its start, and returns their count.
   */
  static int removeRepetitions(long[] values, int count) {
    if (count <= MAX_SORTED_COUNT) {
      return removeBySorting(values, count);
    }
    RadixDeduplicator instance =
        requireNonNullElseGet(IDLE_INSTANCES.pollFirst(), RadixDeduplicator::new);
    int distinctCount =
        count <= MAX_UNPARTITIONED_COUNT
            ? instance.copyDistinct(values, 0, count, 0, values, 0)
            : instance.removeByPartition(values, count);
    boolean _ = IDLE_INSTANCES.offerFirst(instance);
    return distinctCount;
  }

  private static int removeBySorting(long[] values, int count) {
    Arrays.sort(values, 0, count);
    int distinctCount = Math.min(count, 1);
    for (int i = 1; i < count; i++) {
      if (values[i] != values[distinctCount - 1]) {
        values[distinctCount++] = values[i];
      }
    }
    return distinctCount;
  }

  private int removeByPartition(long[] values, int count) {
    int bitCount =
        Math.min(
            MAX_PARTITION_BITS,
            Integer.SIZE - Integer.numberOfLeadingZeros(count / VALUES_PER_PARTITION - 1));
    int[] ends = new int[1 << bitCount];
    long[] partitioned = partitionValues(values, count, Long.SIZE - bitCount, ends);
    int distinctCount = 0;
    for (int partition = 0, start = 0; start < count; start = ends[partition++]) {
      distinctCount =
          copyDistinct(partitioned, start, ends[partition], bitCount, values, distinctCount);
    }
    return distinctCount;
  }

  private static long[] partitionValues(long[] values, int count, int shift, int[] ends) {
    for (int i = 0; i < count; i++) {
      ends[(int) (hashValue(values[i]) >>> shift)]++;
    }
    for (int partition = 0, start = 0; partition < ends.length; partition++) {
      int size = ends[partition];
      ends[partition] = start;
      start += size;
    }
    HeapGuard.requireSpace((long) Long.BYTES * count);
    long[] partitioned = new long[count];
    for (int i = 0; i < count; i++) {
      partitioned[ends[(int) (hashValue(values[i]) >>> shift)]++] = values[i];
    }
    return partitioned;
  }

  /**
   * Copies the distinct values of {@code source[start, end)} to {@code target[targetStart]}, and
   * returns their end there. The hashes of the values agree in their first {@code usedBitCount}.
   */
  private int copyDistinct(
      long[] source, int start, int end, int usedBitCount, long[] target, int targetStart) {
    int count = end - start;
    int targetEnd = targetStart;
    int candidateCount = count;
    if (count > 0 && count <= MAX_UNPARTITIONED_COUNT) {
      int bitCount = Integer.highestOneBit(count - 1 | 1) * MAX_BITS_PER_VALUE;
      storeHashes(source, start, count, usedBitCount, Long.numberOfLeadingZeros(bitCount - 1));
      if (markHashes(count) > count / 2) {
        candidateCount = moveCandidatesToStart(source, start, count);
      }
      Arrays.fill(hashBits, 0, bitCount / Integer.SIZE, 0);
    }
    if (candidateCount > 0) {
      targetEnd = copyThroughTable(source, start, candidateCount, usedBitCount, target, targetEnd);
    }
    System.arraycopy(source, start + candidateCount, target, targetEnd, count - candidateCount);
    return targetEnd + count - candidateCount;
  }

  private void storeHashes(long[] source, int start, int count, int usedBitCount, int shift) {
    int[] result = hashes;
    for (int i = 0; i < count; i++) {
      result[i] = (int) (hashValue(source[start + i]) << usedBitCount >>> shift);
    }
  }

  /** Returns the number of distinct hashes. */
  private int markHashes(int count) {
    long[] bits = hashBits;
    int[] indexes = hashes;
    int distinctCount = count;
    for (int i = 0; i < count; i++) {
      int hash = indexes[i];
      long word = bits[hash >>> 5];
      long bit = 1L << (hash & 31);
      bits[hash >>> 5] = word | bit | (word & bit) << Integer.SIZE;
      distinctCount -= ((int) word >>> hash) & 1;
    }
    return distinctCount;
  }

  /** Moves the values whose hash occurs again before the others, and returns their count. */
  private int moveCandidatesToStart(long[] source, int start, int count) {
    long[] bits = hashBits;
    int[] indexes = hashes;
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      int hash = indexes[i];
      indexes[candidateCount] = i;
      candidateCount += ((int) (bits[hash >>> 5] >>> Integer.SIZE) >>> hash) & 1;
    }
    for (int i = 0; i < candidateCount; i++) {
      long candidate = source[start + indexes[i]];
      source[start + indexes[i]] = source[start + i];
      source[start + i] = candidate;
    }
    return candidateCount;
  }

  private int copyThroughTable(
      long[] source, int start, int count, int usedBitCount, long[] target, int targetStart) {
    // A sparse table makes the probe loop predictable. A table beyond the cache should be small.
    int slotCount =
        Math.max(
            Integer.highestOneBit(count + count / 2) << 1,
            (int) Math.min(MAX_REUSED_SLOT_COUNT, 8L * Integer.highestOneBit(count)));
    long[] slots = slotCount <= MAX_REUSED_SLOT_COUNT ? reusedSlots : new long[slotCount];
    int mask = slotCount - 1;
    int shift = Long.numberOfLeadingZeros(mask);
    // A slot holds a value XOR the first one, so that 0 can mark it as empty.
    long first = source[start];
    int targetEnd = targetStart;
    target[targetEnd++] = first;
    for (int i = start + 1; i < start + count; i++) {
      long value = source[i];
      long key = value ^ first;
      int index = (int) (hashValue(value) << usedBitCount >>> shift);
      while (slots[index] != key && slots[index] != 0) {
        index = (index + 1) & mask;
      }
      if (slots[index] != key) {
        slots[index] = key;
        target[targetEnd++] = value;
      }
    }
    Arrays.fill(slots, 0, slotCount, 0);
    return targetEnd;
  }

  /** Only the high bits are used. */
  private static long hashValue(long value) {
    long product = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
    return (product ^ (product >>> 32)) * 0x9E3779B97F4A7C15L;
  }
}
