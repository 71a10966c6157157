package io.wharf.exec.spill;

import io.wharf.vector.Hashing;

/**
 * Row indexes grouped by partition: those of partition p are {@code rows[offsets[p], offsets[p +
 * 1])}.
 */
public record Partitioning(int[] rows, int[] offsets) {
  public static final int PARTITION_COUNT = 32;

  /** The deepest recursion. Rows that are still together then almost certainly have one key. */
  public static final int MAX_LEVEL = 5;

  /**
   * Partitions by bits that are independent at each {@code level}, and independent of those that
   * exchanges and hash tables use.
   */
  public static Partitioning compute(long[] hashes, int rowCount, int level) {
    return compute(hashes, rowCount, level, PARTITION_COUNT);
  }

  /** The same with {@code partitionCount} partitions. */
  public static Partitioning compute(long[] hashes, int rowCount, int level, int partitionCount) {
    int[] partitions = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      partitions[row] = Hashing.toBucket(Hashing.mix(hashes[row] + level), partitionCount);
    }
    return groupRows(partitions, partitionCount);
  }

  /** Groups the rows by {@code partitions}, which has the partition of each. The sort is stable. */
  public static Partitioning groupRows(int[] partitions, int partitionCount) {
    int[] offsets = new int[partitionCount + 1];
    for (int partition : partitions) {
      offsets[partition + 1]++;
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      offsets[partition + 1] += offsets[partition];
    }
    int[] nextIndexes = offsets.clone();
    int[] rows = new int[partitions.length];
    for (int row = 0; row < rows.length; row++) {
      rows[nextIndexes[partitions[row]]++] = row;
    }
    return new Partitioning(rows, offsets);
  }

  public int getStart(int partition) {
    return offsets[partition];
  }

  public int getEnd(int partition) {
    return offsets[partition + 1];
  }
}
