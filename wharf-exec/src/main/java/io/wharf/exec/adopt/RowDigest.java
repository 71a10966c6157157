package io.wharf.exec.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.parquet.ChunkVerifier.BatchCheck;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the rows of one file while its columns are read one after another. Not thread-safe.
 *
 * <p>Invariant: the digest does not depend on the file's encoding, or on the order of its rows or
 * columns. The file ledger stores it, so it never changes.
 */
public final class RowDigest {
  /**
   * A larger file has one sum for all rows, so that the memory is bounded. Its digest then does not
   * depend on which values share a row.
   */
  private static final int MAX_SUM_COUNT = 1 << 20;

  /** Of a larger file's row group, only this many rows can be among the smallest hashes. */
  private static final int MAX_GROUP_SUM_COUNT = 1 << 22;

  private final long rowCount;
  private final long[] hashes;
  private final SmallestHashes smallestHashes = new SmallestHashes();
  private final PrimitiveIterator.OfLong groupRowCounts;

  /** What the constant columns add to the sum of each row. */
  private long constantSum;

  /** The sums of the current row group, which starts at {@link #groupStart}, of a larger file. */
  private long[] groupSums = new long[0];

  private long groupStart;
  private long groupEnd;

  /** Allocated at first use, because {@link ContentVerifier} makes large files wait. */
  private long @Nullable [] allocatedSums;

  RowDigest(long[] groupRowCounts) {
    this.groupRowCounts = Arrays.stream(groupRowCounts).iterator();
    rowCount = Arrays.stream(groupRowCounts).sum();
    hashes = new long[(int) Math.min(rowCount, Batch.MAX_ROWS)];
  }

  /** Returns whether files of {@code rowCount} rows with equal digests have equal rows. */
  public static boolean isExact(long rowCount) {
    return rowCount <= MAX_SUM_COUNT;
  }

  private long[] getSums() {
    if (allocatedSums == null) {
      allocatedSums = new long[isExact(rowCount) ? (int) rowCount : 1];
    }
    return allocatedSums;
  }

  /**
   * Returns the consumer of all batches of a column, which must arrive in the file's order. All
   * columns of a row group must precede the next group.
   */
  BatchCheck createColumnConsumer(int fieldId, Type storedType) {
    return new BatchCheck() {
      private int firstRow;

      @Override
      public void checkBatch(ColumnVector values, int count, ColumnStatistics measured) {
        hashValues(fieldId, storedType, values, count);
        long[] sums = getSums();
        if (isExact(rowCount)) {
          for (int row = 0; row < count; row++) {
            sums[firstRow + row] += hashes[row];
          }
        } else {
          sums[0] += Arrays.stream(hashes, 0, count).sum();
          addGroupHashes(firstRow, count);
        }
        firstRow += count;
      }
    };
  }

  private void addGroupHashes(long firstRow, int count) {
    while (count > 0 && firstRow >= groupEnd) {
      sampleRows(groupSums);
      groupStart = groupEnd;
      groupEnd += groupRowCounts.nextLong();
      groupSums = new long[(int) Math.min(groupEnd - groupStart, MAX_GROUP_SUM_COUNT)];
    }
    int offset = (int) (firstRow - groupStart);
    for (int row = 0; row < count && row < groupSums.length - offset; row++) {
      groupSums[offset + row] += hashes[row];
    }
  }

  private void sampleRows(long[] sums) {
    for (long sum : sums) {
      smallestHashes.addHash(Hashing.mix(sum + constantSum));
    }
  }

  /** Adds a column that has {@code value} in every row. It must precede the other columns. */
  void addConstant(int fieldId, Type type, Value value) {
    ColumnBuilder column = new ColumnBuilder(type);
    column.appendValue(value);
    hashValues(fieldId, type, column.getView(), 1);
    constantSum += hashes[0];
  }

  /** A NULL has the hash 0, so that a column of NULLs equals a missing one. */
  private void hashValues(int fieldId, Type type, ColumnVector values, int count) {
    Hashing.hashRowsStably(List.of(type), new Batch(count, values), hashes);
    long seed = Hashing.mix(fieldId + 1L);
    for (int row = 0; row < count; row++) {
      hashes[row] = Hashing.mix(hashes[row] + seed);
    }
    boolean[] nulls = values.nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      hashes[row] = nulls[row] ? 0 : hashes[row];
    }
  }

  UUID computeDigest() {
    long term = constantSum * (rowCount / getSums().length);
    long sum = Arrays.stream(getSums()).map(rowSum -> Hashing.mix(rowSum + term)).sum();
    return UUID.nameUUIDFromBytes(("rows " + rowCount + " " + sum).getBytes(UTF_8));
  }

  /** Must be called once, after the last column. See {@link SmallestHashes#toSortedArray}. */
  long[] computeSmallestHashes() {
    sampleRows(isExact(rowCount) ? getSums() : groupSums);
    return smallestHashes.toSortedArray();
  }
}
