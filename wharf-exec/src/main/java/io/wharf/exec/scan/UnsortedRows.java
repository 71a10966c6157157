package io.wharf.exec.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.sort.RowSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.schema.Bucketing;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a {@link KeyRangeScan} that are in no sorted file, held in memory and indexed by
 * bucket and key. Thread-safe until {@link #sortRows}, and then immutable.
 */
final class UnsortedRows implements BatchSink {
  private static final int INDEX_BYTES_PER_ROW = RowSorter.SCRATCH_BYTES_PER_ROW + 3 * Long.BYTES;

  /** The bucket that stands for NULL keys, which are in no range. */
  private static final int NULL_KEYS = -1;

  private final int keyIndex;
  private final Type keyType;
  private final int bucketCount;
  private final long maxRowCount;

  @GuardedBy("this")
  private final BatchBuilder builder;

  @GuardedBy("this")
  private final MemoryBudget.Lease lease;

  private volatile boolean hasOverflowed;
  private Batch rows = new Batch(0);
  private int[] order = {};
  private long[] sortedBuckets = {};
  private long[] sortedKeys = {};

  UnsortedRows(
      List<Type> types, int keyIndex, int bucketCount, long maxRowCount, MemoryBudget.Lease lease) {
    this.builder = new BatchBuilder(types);
    this.keyIndex = keyIndex;
    this.keyType = types.get(keyIndex);
    this.bucketCount = bucketCount;
    this.maxRowCount = maxRowCount;
    this.lease = lease;
  }

  @Override
  public synchronized boolean accept(Batch batch) {
    if (!hasOverflowed) {
      builder.append(batch);
      hasOverflowed =
          builder.getRowCount() > maxRowCount
              || builder.getStringBytes() > Integer.MAX_VALUE / 4
              || !lease.tryResize(
                  builder.getRetainedBytes() + (long) INDEX_BYTES_PER_ROW * builder.getRowCount());
    }
    return !hasOverflowed;
  }

  /** Returns whether rows are missing, because they exceed the row limit or the memory. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  synchronized void sortRows() {
    rows = builder.getView();
    LongColumn keys = (LongColumn) rows.getColumn(keyIndex);
    long[] buckets = new long[rows.rowCount()];
    Arrays.setAll(
        buckets,
        row ->
            keys.getValue(row).isNull()
                ? NULL_KEYS
                : Bucketing.computeBucket(keyType, keys.getValue(row), bucketCount));
    order =
        RowSorter.sort(
            new Batch(buckets.length, new LongColumn(buckets, null, NULL_KEYS, bucketCount), keys),
            List.of(SortColumn.ascending(0, Type.INTEGER), SortColumn.ascending(1, keyType)));
    sortedBuckets = new long[buckets.length];
    sortedKeys = new long[buckets.length];
    Arrays.setAll(sortedBuckets, index -> buckets[order[index]]);
    Arrays.setAll(sortedKeys, index -> keys.values()[order[index]]);
  }

  /** Returns the buckets that have a row with a key. */
  int[] listBuckets() {
    return Arrays.stream(sortedBuckets)
        .filter(bucket -> bucket != NULL_KEYS)
        .mapToInt(Math::toIntExact)
        .distinct()
        .toArray();
  }

  boolean hasNullKeys() {
    return findBucketEnd(NULL_KEYS) > 0;
  }

  boolean emitNullKeys(BatchSink sink) {
    return emitRows(0, findBucketEnd(NULL_KEYS), sink);
  }

  /** Emits the rows of {@code bucket} whose key is in [low, high]. */
  boolean emitRange(int bucket, long low, long high, BatchSink sink) {
    int start = findBucketEnd(bucket - 1);
    int end = findBucketEnd(bucket);
    return emitRows(
        low == Long.MIN_VALUE ? start : KeySamples.findFirstAbove(sortedKeys, start, end, low - 1),
        KeySamples.findFirstAbove(sortedKeys, start, end, high),
        sink);
  }

  private int findBucketEnd(int bucket) {
    return KeySamples.findFirstAbove(sortedBuckets, 0, sortedBuckets.length, bucket);
  }

  private boolean emitRows(int start, int end, BatchSink sink) {
    for (int offset = start; offset < end; offset += Batch.MAX_ROWS) {
      if (!BatchSplitter.emitSlices(
          Batches.gather(rows, order, offset, Math.min(Batch.MAX_ROWS, end - offset)), sink)) {
        return false;
      }
    }
    return true;
  }
}
