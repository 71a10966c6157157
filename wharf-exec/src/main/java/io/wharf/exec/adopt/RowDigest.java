package io.wharf.exec.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.schema.Field;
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

  private final long rowCount;
  private final long[] hashes;

  /** Allocated at first use, because {@link ContentVerifier} makes large files wait. */
  private long @Nullable [] allocatedSums;

  RowDigest(long rowCount) {
    this.rowCount = rowCount;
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

  /** Returns the consumer of all batches of a column, which must arrive in the file's order. */
  BatchCheck createColumnConsumer(int fieldId, Type storedType) {
    return new BatchCheck() {
      private int firstRow;

      @Override
      public void checkBatch(ColumnVector values, int count, ColumnStatistics measured) {
        hashValues(fieldId, storedType, values, count);
        long[] sums = getSums();
        if (sums.length == 1) {
          sums[0] += Arrays.stream(hashes, 0, count).sum();
          return;
        }
        for (int row = 0; row < count; row++) {
          sums[firstRow + row] += hashes[row];
        }
        firstRow += count;
      }
    };
  }

  /** Adds a column that has {@code value} in every row. */
  void addConstant(Field field, Value value) {
    ColumnBuilder column = new ColumnBuilder(field.type());
    column.appendValue(value);
    hashValues(field.id(), field.type(), column.getView(), 1);
    long[] sums = getSums();
    long term = hashes[0] * (rowCount / sums.length);
    Arrays.setAll(sums, index -> sums[index] + term);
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
    long sum = Arrays.stream(getSums()).map(Hashing::mix).sum();
    return UUID.nameUUIDFromBytes(("rows " + rowCount + " " + sum).getBytes(UTF_8));
  }
}
