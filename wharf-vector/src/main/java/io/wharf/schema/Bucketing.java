package io.wharf.schema;

import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first bucket field of a table's current partitioning, by which its files are placed and its
 * scans are divided.
 *
 * <p>Invariant: rows with equal keys have the same bucket, whichever partition or table they are
 * in. A file has a bucket only if its own spec records one that determines it.
 *
 * @param valueIndexes by spec id, the index of a partition value that determines the bucket
 */
public record Bucketing(int fieldId, int bucketCount, Map<Integer, Integer> valueIndexes) {
  /** The bucket of a file that may have rows of any. */
  public static final int NO_BUCKET = -1;

  /** The bucket of the rows whose key is NULL. */
  public static final int NULL_BUCKET = 0;

  /** Each bucket needs a shard of its own. */
  public static final int MAX_BUCKET_COUNT = 1 << 14;

  /** Every worker scans a partition's rows without a bucket, so they must not grow with buckets. */
  private static final int MAX_RESIDUAL_ROW_COUNT = 1 << 15;

  private static final int MIN_FILE_ROW_COUNT = 128;

  /**
   * Returns null if the table has no buckets, or if they would leave more than half of {@code
   * workerCount} workers without a file.
   */
  public static @Nullable Bucketing tryCreate(TableDefinition table, int workerCount) {
    PartitionField key = table.partitionSpecs().findBucketField();
    if (key == null
        || key.bucketCount() > MAX_BUCKET_COUNT
        || 2 * key.bucketCount() < workerCount) {
      return null;
    }
    Map<Integer, Integer> valueIndexes = new HashMap<>();
    List<List<PartitionField>> specs = table.partitionSpecs().specs();
    for (int specId = 0; specId < specs.size(); specId++) {
      for (int index = 0; index < specs.get(specId).size(); index++) {
        PartitionField field = specs.get(specId).get(index);
        if (field.isBucket()
            && field.fieldId() == key.fieldId()
            && field.bucketCount() % key.bucketCount() == 0) {
          valueIndexes.putIfAbsent(specId, index);
        }
      }
    }
    return new Bucketing(key.fieldId(), key.bucketCount(), Map.copyOf(valueIndexes));
  }

  /** Returns the fewest rows for which a writer or maintenance starts a file in a bucket. */
  public static long getMinFileRowCount(TableDefinition table) {
    PartitionField key = table.partitionSpecs().findBucketField();
    long bucketRowCount =
        Math.max(
            MIN_FILE_ROW_COUNT, MAX_RESIDUAL_ROW_COUNT / (key == null ? 1 : key.bucketCount()));
    return Math.min(
        Math.min(FastPath.BUCKETED_FILE.getThreshold(), bucketRowCount),
        table.getProperty(TableProperty.TARGET_FILE_ROWS));
  }

  /** Returns the bucket of {@code key}, which may be NULL. */
  public static int computeBucket(Type type, Value key, int bucketCount) {
    return key.isNull() ? NULL_BUCKET : PartitionField.computeBucket(type, key, bucketCount);
  }

  /** Stores in {@code buckets} the {@link #computeBucket} of the first {@code rowCount} keys. */
  public static void computeBuckets(
      Type type, ColumnVector keys, int rowCount, int bucketCount, int[] buckets) {
    if (keys instanceof LongColumn longs
        && longs.nulls() == null
        && type.kind() != TypeKind.DECIMAL) {
      long[] values = longs.values();
      for (int row = 0; row < rowCount; row++) {
        buckets[row] = PartitionField.computeLongBucket(values[row], bucketCount);
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      buckets[row] = computeBucket(type, keys.getValue(row), bucketCount);
    }
  }

  /** Returns the bucket of a file's partition, or {@link #NO_BUCKET}. */
  public int findBucket(int specId, List<Value> partitionValues) {
    Integer index = valueIndexes.get(specId);
    if (index == null || index >= partitionValues.size()) {
      return NO_BUCKET;
    }
    return partitionValues.get(index) instanceof Value.LongValue(long bucket)
        ? Math.floorMod(bucket, bucketCount)
        : NULL_BUCKET;
  }
}
