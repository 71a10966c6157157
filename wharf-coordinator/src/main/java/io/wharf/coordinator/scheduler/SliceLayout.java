package io.wharf.coordinator.scheduler;

import io.wharf.exec.cache.DataCache;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.schema.Field;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The files of one table whose bucket slices by one key this coordinator has had the workers of one
 * roster load. There is a bucket for each worker. Thread-safe, with one thread that records loads.
 *
 * <p>Invariant: it is a hint. A task fetches whatever its node lacks.
 */
final class SliceLayout {
  static final int COPY_COUNT = 2;

  /** Workers drop the slices that nothing reads, so an older load no longer counts. */
  static final long RECORD_TIMEOUT_NANOS = DataCache.SLICE_IDLE_TIMEOUT.toNanos() * 3 / 4;

  private static final double EVICTION_BUDGET_FACTOR = 0.75;
  private static final long MIN_EVICTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One task may get this fraction of the rows, or this many times the mean. */
  private static final double MAX_BUCKET_SHARE = 1.0 / 32;

  private static final double MAX_RELATIVE_BUCKET_SHARE = 3;
  private static final int MIN_SAMPLE_ROWS_PER_BUCKET = 1024;

  /** The guess before a load has been measured. */
  private static final int INITIAL_BYTES_PER_VALUE = 6;

  /** What the owners of one copy of a file's slices have loaded, and when they started. */
  record LoadRecord(Set<Field> fields, DeletionVector deleted, long loadNanos) {
    /** Returns how many positions {@code version} deletes beyond the loaded one. */
    int countAddedPositions(FileVersion version) {
      return Math.max(0, version.deleted().cardinality() - deleted.cardinality());
    }

    /**
     * Returns whether the owners can derive the deleted rows of {@code version} from at most {@code
     * maxAddedCount} positions. They probably remember those of an older version.
     */
    boolean canDerive(FileVersion version, int maxAddedCount) {
      int addedCount = countAddedPositions(version);
      return addedCount == 0 || (addedCount <= maxAddedCount && hasVectorsOf(version));
    }

    /** Returns whether the two versions of the file differ only in their inline positions. */
    boolean hasVectorsOf(FileVersion version) {
      return deleted.storedVectors().equals(version.deleted().storedVectors());
    }
  }

  /** The part of the workers' budget that remained usable after their last eviction. */
  private record Eviction(double budgetFraction, long nanos) {}

  /** By bucket, the bytes and the rows of slices of {@code fields} in a sample of the files. */
  private record Sample(
      Set<Field> fields, long fileRowCount, long[] byteCounts, long[] rowCounts) {}

  final long tableId;
  final Field key;
  final SliceDemand demand;
  final long rosterVersion;
  private final List<NodeAddress> workers;

  /** By copy and file id. */
  private final List<Map<Long, LoadRecord>> records =
      List.of(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());

  private volatile @Nullable Sample sample;

  private volatile @Nullable Eviction lastEviction;

  /** The part of the workers' budget that its slices take. */
  volatile double usedFraction;

  SliceLayout(long tableId, Field key, SliceDemand demand, Roster roster) {
    this.tableId = tableId;
    this.key = key;
    this.demand = demand;
    this.rosterVersion = roster.version();
    this.workers = roster.listAddresses();
  }

  int getBucketCount() {
    return workers.size();
  }

  /** A second copy is in another row of the {@link WorkerGrid}, and so has another relay. */
  NodeAddress getOwner(int copy, int bucket) {
    return workers.get((bucket + copy * (workers.size() / 2)) % workers.size());
  }

  /** Returns null unless that copy of the slices of {@code version} has all {@code fields}. */
  @Nullable LoadRecord findRecord(int copy, FileVersion version, Set<Field> fields, long nowNanos) {
    LoadRecord record = records.get(copy).get(version.file().id());
    return record != null
            && version.committed()
            && nowNanos - record.loadNanos() < RECORD_TIMEOUT_NANOS
            && record.fields().containsAll(fields)
        ? record
        : null;
  }

  void addRecords(int copy, List<FileVersion> files, Set<Field> fields, long loadNanos) {
    for (FileVersion version : files) {
      records
          .get(copy)
          .put(version.file().id(), new LoadRecord(fields, version.deleted(), loadNanos));
    }
  }

  void retainRecords(int copy, Set<Long> fileIds) {
    records.get(copy).keySet().retainAll(fileIds);
  }

  /** Forgets all loads and lowers the budget, because many workers have lost loaded slices. */
  synchronized void recordEviction(long nowNanos) {
    Eviction previous = lastEviction;
    if (previous == null || nowNanos - previous.nanos() > MIN_EVICTION_INTERVAL_NANOS) {
      lastEviction = new Eviction(EVICTION_BUDGET_FACTOR * getBudgetFraction(nowNanos), nowNanos);
      records.forEach(Map::clear);
    }
  }

  double getBudgetFraction(long nowNanos) {
    Eviction eviction = lastEviction;
    return eviction == null || nowNanos - eviction.nanos() > RECORD_TIMEOUT_NANOS
        ? 1
        : eviction.budgetFraction();
  }

  /** Returns whether a frequent key would leave much of a scan to one worker. */
  boolean isTooSkewed() {
    Sample known = sample;
    return known != null
        && known.fileRowCount() >= (long) MIN_SAMPLE_ROWS_PER_BUCKET * workers.size()
        && (double) Arrays.stream(known.rowCounts()).max().orElseThrow() / known.fileRowCount()
            > Math.max(MAX_BUCKET_SHARE, MAX_RELATIVE_BUCKET_SHARE / workers.size());
  }

  /** Learns the sizes of slices from the {@code statistics} of each bucket's task in a load. */
  void recordSizes(Set<Field> fields, long fileRowCount, List<ScanStatistics> statistics) {
    Sample previous = sample;
    Sample base =
        previous != null && previous.fields().equals(fields)
            ? previous
            : new Sample(fields, 0, new long[workers.size()], new long[workers.size()]);
    long[] byteCounts = new long[workers.size()];
    long[] rowCounts = new long[workers.size()];
    Arrays.setAll(byteCounts, i -> base.byteCounts()[i] + statistics.get(i).sliceBytes());
    Arrays.setAll(rowCounts, i -> base.rowCounts()[i] + statistics.get(i).scannedRowCount());
    sample = new Sample(fields, base.fileRowCount() + fileRowCount, byteCounts, rowCounts);
  }

  /** Returns the cached bytes on a typical worker for each row of a file. */
  double estimateMeanBytesPerRow(int fieldCount) {
    Sample known = sample;
    return known == null
        ? (double) INITIAL_BYTES_PER_VALUE * fieldCount / workers.size()
        : Arrays.stream(known.byteCounts()).average().orElseThrow() / known.fileRowCount();
  }

  /** Like {@link #estimateMeanBytesPerRow}, on the worker that has the most frequent keys. */
  double estimateMaxBytesPerRow(int fieldCount) {
    Sample known = sample;
    return known == null
        ? estimateMeanBytesPerRow(fieldCount)
        : (double) Arrays.stream(known.byteCounts()).max().orElseThrow() / known.fileRowCount();
  }

  /** Returns the fraction of the rows that is in {@code bucket}. */
  double estimateShare(int bucket) {
    Sample known = sample;
    return known == null
        ? 1.0 / workers.size()
        : (double) known.rowCounts()[bucket] / known.fileRowCount();
  }
}
