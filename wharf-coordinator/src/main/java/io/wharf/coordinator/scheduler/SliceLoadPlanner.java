package io.wharf.coordinator.scheduler;

import io.wharf.exec.cache.DataCache;
import io.wharf.rpc.WorkerState;
import io.wharf.schema.Field;
import io.wharf.storage.file.FileVersion;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files of a {@link SliceLayout} whose slices fit into the workers' caches, and the
 * next of them to load. An instance makes one choice.
 */
final class SliceLoadPlanner {
  /** The rest of a worker's limit is for the slices that a coordinator has given up. */
  private static final double MAX_WORKER_FILL = 0.92;

  /** Only the workers with frequent keys may give more of their caches to slices. */
  private static final double MAX_MEAN_CACHE_FRACTION = 0.4;

  /** Second copies get one in this many rows, and keep up to half as many again. */
  private static final int SECOND_COPY_RATIO = 6;

  /** A file displaces a loaded one only if it is used clearly more often. */
  private static final double LOADED_USE_FACTOR = 4;

  private static final double LOADED_USE_BONUS = 1.5;

  /** Unused partitions are loaded after this many queries, if one row in 8 is in use. */
  private static final int MIN_PREFETCH_USE_COUNT = 24;

  private static final int PREFETCH_RATIO = 8;

  /** Queries carry the positions that were deleted since the load. */
  private static final int MAX_ADDED_POSITION_COUNT = 2;

  /** Fewer such positions are not worth a round of tasks. */
  private static final int MIN_LOADED_POSITION_COUNT = 512;

  /** A holder keeps the pages of all its files of one load. */
  private static final int CACHE_BYTES_PER_BATCH_ROW = 2048;

  private static final int CACHE_BYTES_PER_FILE_VALUE = 32;
  private static final int MAX_BATCH_FILE_COUNT = 4096;

  /** Dividing a deleted row costs this many rows, and a file's at least one row in so many. */
  private static final int ROWS_PER_DELETED_ROW = 4;

  private static final int MIN_FILE_COST_RATIO = 16;

  /** It is {@code urgent} if queries shuffle until it ends, or until a later load ends. */
  record Load(int copy, List<FileVersion> files, boolean urgent) {}

  private record RankedFile(FileVersion version, double useCount, double score) {
    /** Tables are usually partitioned by time, and queried for their newest rows. */
    long getRecency() {
      List<Value> values = version.file().partitionValues();
      return !values.isEmpty() && values.getFirst() instanceof Value.LongValue(long value)
          ? value
          : version.dataSequence();
    }
  }

  private final SliceLayout layout;
  private final Set<Field> fields;
  private final Router router;
  private final long cacheBytes;
  private final long nowNanos;

  /** {@code cacheBytes} is the smallest cache limit of the workers. */
  SliceLoadPlanner(
      SliceLayout layout, Set<Field> fields, Router router, long cacheBytes, long nowNanos) {
    this.layout = layout;
    this.fields = fields;
    this.router = router;
    this.cacheBytes = cacheBytes;
    this.nowNanos = nowNanos;
  }

  /** Returns how many rows of files the workers can hold as slices of {@code fieldCount} fields. */
  static double computeRowCapacity(
      SliceLayout layout, int fieldCount, long cacheBytes, long nowNanos) {
    double meanBytes = layout.estimateMeanBytesPerRow(fieldCount);
    double secondCopyBytes = meanBytes / SECOND_COPY_RATIO;
    return layout.getBudgetFraction(nowNanos)
        * Math.min(
            MAX_WORKER_FILL
                * DataCache.getMaxSliceBytes(cacheBytes)
                / (layout.estimateMaxBytesPerRow(fieldCount) + secondCopyBytes),
            MAX_MEAN_CACHE_FRACTION * cacheBytes / (meanBytes + secondCopyBytes));
  }

  /**
   * Returns null if the chosen files are all loaded. The layout forgets the other files.
   *
   * @param budgetFraction the part of the workers' budget that other layouts leave
   * @param lacksOwners whether queries can read only the files that have second copies
   */
  @Nullable Load planLoad(
      List<FileVersion> tableFiles, double budgetFraction, boolean lacksOwners) {
    double totalCapacity = computeRowCapacity(layout, fields.size(), cacheBytes, nowNanos);
    double capacity = budgetFraction * totalCapacity;
    List<RankedFile> ranked = rankFiles(tableFiles);
    List<RankedFile> chosen = takeRows(ranked, capacity);
    List<RankedFile> used = chosen.stream().filter(file -> file.useCount() > 0).toList();
    List<RankedFile> copied =
        layout.getBucketCount() > 1 ? takeRows(used, capacity / SECOND_COPY_RATIO) : List.of();
    boolean prefetches =
        layout.demand.getUseCount(layout.key) >= MIN_PREFETCH_USE_COUNT
            && countRows(used) * PREFETCH_RATIO >= countRows(ranked);
    layout.retainRecords(0, collectFileIds(chosen));
    layout.retainRecords(1, collectFileIds(takeRows(used, 1.5 * capacity / SECOND_COPY_RATIO)));
    layout.usedFraction = countRows(prefetches ? chosen : used) / totalCapacity;
    Load load = selectBatch(0, used, true);
    if (load != null && copied.stream().anyMatch(this::hasStaleSecondCopy)) {
      // The most used files regain their hedges before the other files are loaded again.
      Load first = selectBatch(0, copied, true);
      Load second = selectBatch(1, copied, true);
      if ((first == null || !first.urgent()) && second != null && second.urgent()) {
        return second;
      }
    }
    load = load != null ? load : selectBatch(1, copied, lacksOwners);
    return load != null || !prefetches || lacksOwners ? load : selectBatch(0, chosen, false);
  }

  private boolean hasStaleSecondCopy(RankedFile file) {
    SliceLayout.LoadRecord record = layout.findRecord(1, file.version(), fields, nowNanos);
    return record != null && !record.hasVectorsOf(file.version());
  }

  private List<RankedFile> rankFiles(List<FileVersion> tableFiles) {
    Map<Integer, Double> useCounts = layout.demand.getPartitionUseCounts();
    long maxRowCount = cacheBytes / CACHE_BYTES_PER_FILE_VALUE / (fields.size() + 1);
    List<RankedFile> ranked = new ArrayList<>();
    for (FileVersion version : tableFiles) {
      if (version.file().inlineContent() == null && version.file().rowCount() <= maxRowCount) {
        double useCount = useCounts.getOrDefault(SliceDemand.hashPartition(version), 0.0);
        boolean isLoaded = layout.findRecord(0, version, Set.of(), nowNanos) != null;
        ranked.add(
            new RankedFile(
                version,
                useCount,
                isLoaded ? LOADED_USE_FACTOR * useCount + LOADED_USE_BONUS : useCount));
      }
    }
    ranked.sort(
        Comparator.comparingDouble(RankedFile::score)
            .thenComparingLong(RankedFile::getRecency)
            .reversed());
    return ranked;
  }

  private static List<RankedFile> takeRows(List<RankedFile> files, double maxRowCount) {
    long rowCount = 0;
    for (int index = 0; index < files.size(); index++) {
      rowCount += files.get(index).version().file().rowCount();
      if (rowCount > maxRowCount) {
        return files.subList(0, index);
      }
    }
    return files;
  }

  private static long countRows(List<RankedFile> files) {
    return files.stream().mapToLong(file -> file.version().file().rowCount()).sum();
  }

  private static Set<Long> collectFileIds(List<RankedFile> files) {
    return files.stream().map(file -> file.version().file().id()).collect(Collectors.toSet());
  }

  private @Nullable Load selectBatch(int copy, List<RankedFile> candidates, boolean isUsed) {
    boolean lacksSlices = false;
    boolean isAged = false;
    long addedPositionCount = 0;
    List<FileVersion> batch = new ArrayList<>();
    Map<WorkerState, Long> rowCountsByHolder = new HashMap<>();
    for (RankedFile candidate : candidates) {
      FileVersion version = candidate.version();
      SliceLayout.LoadRecord record = layout.findRecord(copy, version, fields, nowNanos);
      if (record != null && isCurrent(record, version)) {
        continue;
      }
      WorkerState holder = router.findWorker(version.file().id(), Set.of());
      if (holder != null
          && rowCountsByHolder.getOrDefault(holder, 0L) <= cacheBytes / CACHE_BYTES_PER_BATCH_ROW) {
        batch.add(version);
        rowCountsByHolder.merge(holder, estimateFetchedRows(record, version), Long::sum);
        lacksSlices |= record == null || !record.hasVectorsOf(version);
        isAged |= record != null && isAged(record);
        addedPositionCount += record == null ? 0 : record.countAddedPositions(version);
      }
      if (batch.size() == MAX_BATCH_FILE_COUNT) {
        break;
      }
    }
    return lacksSlices || isAged || addedPositionCount >= MIN_LOADED_POSITION_COUNT
        ? new Load(copy, batch, isUsed && lacksSlices)
        : null;
  }

  private boolean isCurrent(SliceLayout.LoadRecord record, FileVersion version) {
    return !isAged(record)
        && record.hasVectorsOf(version)
        && record.countAddedPositions(version) <= MAX_ADDED_POSITION_COUNT;
  }

  private boolean isAged(SliceLayout.LoadRecord record) {
    return nowNanos - record.loadNanos() >= SliceLayout.RECORD_TIMEOUT_NANOS / 2;
  }

  private static long estimateFetchedRows(
      SliceLayout.@Nullable LoadRecord record, FileVersion version) {
    int rowCount = version.file().rowCount();
    if (record == null || record.hasVectorsOf(version)) {
      return record == null ? rowCount : 0;
    }
    return Math.clamp(
        (long) ROWS_PER_DELETED_ROW * version.deleted().cardinality(),
        rowCount / MIN_FILE_COST_RATIO,
        rowCount);
  }
}
