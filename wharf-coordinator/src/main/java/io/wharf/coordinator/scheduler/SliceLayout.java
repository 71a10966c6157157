package io.wharf.coordinator.scheduler;

import io.wharf.exec.cache.DataCache;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.WorkerState;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one table whose bucket slices by one key this coordinator has had the workers of one
 * roster load. There is a bucket for each worker. Thread-safe, with one thread that records loads.
 *
 * <p>Invariant: it is a hint. A task fetches whatever its node lacks. The records hold for the
 * processes of that roster which no load has skipped.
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
  private final long rosterVersion;
  private final List<Roster.Entry> workers;

  /** The distance in {@link #workers} from the first owner of a bucket to its second. */
  private final int secondOwnerOffset;

  private final Set<NodeAddress> skippedOwners = ConcurrentHashMap.newKeySet();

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
    this.workers = roster.workers();
    this.secondOwnerOffset = chooseSecondOwnerOffset(workers);
  }

  /**
   * Puts the second copies into other zones. About half of the roster away, they are also in
   * another row of the {@link WorkerGrid}, and so have another relay.
   */
  private static int chooseSecondOwnerOffset(List<Roster.Entry> workers) {
    int count = workers.size();
    return IntStream.rangeClosed(Math.ceilDiv(count, 4), count / 2)
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(
                    offset ->
                        IntStream.range(0, count)
                            .filter(
                                i -> workers.get(i).mayFailWith(workers.get((i + offset) % count)))
                            .count())
                .thenComparing(Comparator.reverseOrder()))
        .orElse(0);
  }

  int getBucketCount() {
    return workers.size();
  }

  NodeAddress getOwner(int copy, int bucket) {
    return getOwnerProcess(copy, bucket).address();
  }

  private Roster.Entry getOwnerProcess(int copy, int bucket) {
    return workers.get((bucket + copy * secondOwnerOffset) % workers.size());
  }

  /** Returns whether that owner takes tasks, and has what the records say. */
  boolean isUsable(int copy, int bucket, NodeSelector nodes) {
    Roster.Entry process = getOwnerProcess(copy, bucket);
    WorkerState worker = nodes.findWorker(process.address());
    return worker != null
        && worker.isAvailable()
        && worker.getProcess().equals(process)
        && !isSkipped(copy, bucket);
  }

  boolean isSkipped(int copy, int bucket) {
    return skippedOwners.contains(getOwner(copy, bucket));
  }

  boolean hasSkippedOwners() {
    return !skippedOwners.isEmpty();
  }

  /** Excludes the first owner of {@code bucket} from all further loads and queries. */
  void skipOwner(int bucket) {
    skippedOwners.add(getOwner(0, bucket));
  }

  boolean hasLoaded() {
    return sample != null;
  }

  /**
   * Returns whether this layout stays in use under {@code roster}. One that has lost owners serves
   * from its second copies until all workers can load a successor.
   */
  boolean isCurrent(Roster roster, NodeSelector nodes) {
    if (rosterVersion >= roster.version() && !hasSkippedOwners()) {
      return true;
    }
    return hasLoaded()
        && roster.listAddresses().equals(Lists.mapAll(workers, Roster.Entry::address))
        && !roster.workers().stream().allMatch(process -> mayLoad(process, nodes));
  }

  /** Returns whether the first owner of {@code bucket} can take part in a load. */
  boolean mayLoad(int bucket, NodeSelector nodes) {
    return mayLoad(getOwnerProcess(0, bucket), nodes);
  }

  /** A joining worker is loading its shards, and every query of slices would wait for it. */
  private static boolean mayLoad(Roster.Entry process, NodeSelector nodes) {
    WorkerState worker = nodes.findWorker(process.address());
    return worker != null
        && worker.getProcess().equals(process)
        && worker.isAvailable()
        && !nodes.getRouter().isJoining(worker);
  }

  /** Returns whether the first owner of {@code bucket} has been silent since {@code nanos}. */
  boolean isOwnerLost(int bucket, NodeSelector nodes, long nanos) {
    Roster.Entry process = getOwnerProcess(0, bucket);
    WorkerState worker = nodes.findWorker(process.address());
    return worker == null || !worker.getProcess().equals(process) || !worker.wasAliveAfter(nanos);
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
