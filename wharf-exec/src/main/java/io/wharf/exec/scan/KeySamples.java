package io.wharf.exec.scan;

import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.schema.Field;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The key at every {@code stride}th position of a file whose keys ascend, deleted rows included.
 * The order is checked on all rows, so it depends on no declaration.
 *
 * @param keys empty if the keys do not ascend, or one is NULL
 */
@SuppressWarnings("ArrayRecordComponent")
record KeySamples(long[] keys, int stride, int rowCount) {
  private static final int STRIDE = 256;

  private record Key(long fileId, int fieldId) implements ByteBoundedCache.Key<KeySamples> {
    @Override
    public Class<KeySamples> getValueClass() {
      return KeySamples.class;
    }

    @Override
    public long computeRetainedBytes(KeySamples value) {
      return (long) Long.BYTES * value.keys.length;
    }

    @Override
    public boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(fileId);
    }
  }

  /** Returns the cached samples of the LONG column {@code field}, or reads that column. */
  static KeySamples load(TableScan scan, DataFile file, Field field) {
    return scan.getResultCache()
        .get(
            new Key(file.id(), field.id()),
            () -> {
              Sampler sampler = new Sampler(file.rowCount());
              boolean isSorted = readColumn(scan, file, field, sampler);
              return new KeySamples(
                  isSorted ? sampler.keys : new long[0], sampler.stride, file.rowCount());
            });
  }

  /** Passes all rows to {@code sink} in order, and returns false if it needs no more input. */
  private static boolean readColumn(TableScan scan, DataFile file, Field field, BatchSink sink) {
    TableScan column =
        new TableScan(
            scan.cache,
            ScanService.createPlainScan(List.of(field)),
            List.of(),
            Map.of(),
            Map.of(),
            scan.context,
            scan.admitsFile(file),
            scan.hotFields);
    FileVersion allRows =
        new FileVersion(
            file, FileVersion.UNASSIGNED, FileVersion.UNASSIGNED, DeletionVector.EMPTY, false);
    boolean needsInput = column.openReader().readSlice(allRows, MorselReader.Slice.ALL, sink);
    scan.storeBytes.add(column.storeBytes.sum());
    return needsInput;
  }

  boolean isSorted() {
    return keys.length > 0;
  }

  /** Returns a position before which all keys are below {@code low}. */
  int findStart(long low) {
    return low == Long.MIN_VALUE
        ? 0
        : Math.max(0, findFirstAbove(keys, 0, keys.length, low - 1) - 1) * stride;
  }

  /** Returns a position from which on all keys are above {@code high}. */
  int findEnd(long high) {
    return (int) Math.min(rowCount, (long) findFirstAbove(keys, 0, keys.length, high) * stride);
  }

  /** Returns the first index in [start, end) of a value above {@code limit}, or {@code end}. */
  static int findFirstAbove(long[] ascending, int start, int end, long limit) {
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (ascending[middle] <= limit) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }

  /** Stops at the first key that is out of order. */
  private static final class Sampler implements BatchSink {
    final int stride = (int) Math.max(2, FastPath.KEY_RANGE_AGGREGATION.scaleLimit(STRIDE));
    final long[] keys;
    private long position;
    private long previousKey = Long.MIN_VALUE;

    Sampler(int rowCount) {
      keys = new long[Math.ceilDiv(rowCount, stride)];
    }

    @Override
    public boolean accept(Batch batch) {
      LongColumn column = (LongColumn) batch.getColumn(0);
      long[] values = column.values();
      boolean[] nulls = column.nulls();
      for (int row = 0; row < batch.rowCount(); row++) {
        if (values[row] < previousKey || (nulls != null && nulls[row])) {
          return false;
        }
        previousKey = values[row];
      }
      for (int row = Math.floorMod(-position, stride); row < batch.rowCount(); row += stride) {
        keys[(int) ((position + row) / stride)] = values[row];
      }
      position += batch.rowCount();
      return true;
    }
  }
}
