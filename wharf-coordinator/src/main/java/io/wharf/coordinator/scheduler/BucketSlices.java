package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.protocol.task.LocateFiles;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which scans read bucket slices: copies of a table's hot columns that the workers cache by
 * the bucket of a key. Aggregations by that key then need no shuffle. Thread-safe.
 *
 * <p>Invariant: one execution divides the files of a scan once, into those that it reads as slices
 * and the residual ones, whose rows it shuffles. Any division gives the same result.
 */
public final class BucketSlices {
  /** Fewer workers shuffle little, and their second copy of the columns would not pay. */
  private static final int MIN_WORKER_COUNT = 8;

  /** Every task looks up every file, which takes about as long as scanning this many rows. */
  private static final int MIN_ROWS_PER_SLICE = 256;

  /** The residual is shuffled directly and without partial aggregation, so it must be small. */
  private static final int MIN_ROWS_PER_RESIDUAL_ROW = 4;

  /** Each task fetches from the holder of each, whereas a shuffle has two levels. */
  private static final int MAX_RESIDUAL_FILE_COUNT = 32;

  /** The coordinator has the content of inline files, and scans this many rows of them itself. */
  private static final int MAX_LOCAL_ROW_COUNT = 1 << 18;

  /** The deleted positions that the tasks of a query carry. */
  private static final int MAX_ADDED_POSITION_COUNT = 1 << 13;

  private static final int MAX_LAYOUT_COUNT = 64;

  /** A layout shrinks if over one task in this many fetched over one loaded slice in this many. */
  private static final int MIN_FETCH_RATIO = 4;

  private record LayoutKey(long tableId, Field key) {}

  /** The files of one scan. {@code sliced} is null if all are {@code residual}. */
  record Division(@Nullable SlicedFiles sliced, List<FileVersion> residual) {}

  private final Scheduler scheduler;
  private final NodeSelector nodes;

  @GuardedBy("this")
  private final Map<LayoutKey, SliceLoader> loaders = new HashMap<>();

  BucketSlices(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.nodes = scheduler.getNodes();
    scheduler.getTransport().register(LocateFiles.class, this::locateFiles);
  }

  /**
   * Counts a query that aggregates {@code scan} by {@code key}. Returns the buckets of the slices
   * that it should read, or null if it should shuffle.
   *
   * @param table the committed table in the snapshot {@code sequence}
   */
  public @Nullable Bucketing planScan(
      TableState table,
      long sequence,
      PlanNode.Scan scan,
      Map<Integer, Domain> domains,
      Field key) {
    Roster roster = nodes.getRoster();
    int bucketCount = roster.workers().size();
    if (bucketCount < Math.max(1, FastPath.BUCKET_SLICES.scaleLimit(MIN_WORKER_COUNT))
        || bucketCount > Bucketing.MAX_BUCKET_COUNT) {
      return null;
    }
    List<FileVersion> files = table.prune(domains);
    List<FileVersion> stored = files.stream().filter(version -> !isInline(version)).toList();
    long rowCount = countRows(stored);
    if (stored.isEmpty()
        || rowCount
            < FastPath.BUCKET_SLICES.scaleLimit(MIN_ROWS_PER_SLICE) * bucketCount * stored.size()) {
      return null;
    }
    SliceLoader loader = findLoader(new LayoutKey(scan.tableId(), key), roster);
    List<Field> fields = listFields(scan);
    long nowNanos = scheduler.getClock().getNanos();
    if (loader == null
        || loader.layout.isTooSkewed()
        || rowCount
            > SliceLoadPlanner.computeRowCapacity(
                loader.layout, fields.size(), scheduler.getMinWorkerCacheBytes(), nowNanos)) {
      return null;
    }
    SliceLayout layout = loader.layout;
    layout.demand.recordQuery(fields, stored, nowNanos);
    Division division = divideFiles(layout, files, Set.copyOf(fields));
    SlicedFiles sliced = division.sliced();
    loader.requestRound(
        new SliceLoader.TableVersion(table, sequence),
        sliced == null || sliced.files.size() < stored.size());
    return sliced != null
            && stored.size() - sliced.files.size() <= MAX_RESIDUAL_FILE_COUNT
            && countRows(division.residual())
                    * FastPath.BUCKET_SLICES.scaleLimit(MIN_ROWS_PER_RESIDUAL_ROW)
                <= rowCount
            && hasOwners(sliced)
        ? new Bucketing(key.id(), bucketCount, Map.of())
        : null;
  }

  /** Divides the {@code files} of a sliced scan or of its residual. */
  Division divideFiles(PlanNode.Scan scan, List<FileVersion> files) {
    SliceLayout layout = findLayout(new LayoutKey(scan.tableId(), scan.getBucketKeyField()));
    return layout == null
            || layout.getBucketCount() != requireNonNull(scan.buckets()).bucketing().bucketCount()
        ? new Division(null, files)
        : divideFiles(layout, files, Set.copyOf(listFields(scan)));
  }

  /** Maps true to the files of a residual that the coordinator scans, which saves a round trip. */
  static Map<Boolean, List<FileVersion>> partitionByLocality(List<FileVersion> residual) {
    boolean scansInlineFiles =
        countRows(residual.stream().filter(BucketSlices::isInline).toList()) <= MAX_LOCAL_ROW_COUNT;
    return residual.stream()
        .collect(Collectors.partitioningBy(version -> scansInlineFiles && isInline(version)));
  }

  /** Reacts to workers that evict slices, after {@code stage} has become complete. */
  static void recordEnd(Stage stage) {
    SlicedFiles sliced = stage.slicedFiles;
    if (sliced == null || sliced.isLoad()) {
      return;
    }
    long fetchingCount =
        stage.tasks.stream()
            .filter(sliced::isOnFirstOwner)
            .map(task -> task.getResult().reply().scanStatistics())
            .filter(scan -> scan.fetchedSliceCount() * MIN_FETCH_RATIO > scan.sliceCount())
            .count();
    if (fetchingCount * MIN_FETCH_RATIO > stage.tasks.size()) {
      sliced.layout.recordEviction(stage.startNanos);
    }
  }

  synchronized void close() {
    loaders.values().forEach(SliceLoader::close);
  }

  private Division divideFiles(SliceLayout layout, List<FileVersion> files, Set<Field> fields) {
    long nowNanos = scheduler.getClock().getNanos();
    List<FileVersion> sliced = new ArrayList<>();
    List<FileVersion> residual = new ArrayList<>();
    int freePositionCount = MAX_ADDED_POSITION_COUNT;
    for (FileVersion version : files) {
      // Fetching the deleted rows would take longer than a shuffle, and could not be hedged.
      SliceLayout.LoadRecord record = layout.findRecord(0, version, fields, nowNanos);
      if (record != null && record.canDerive(version, freePositionCount)) {
        sliced.add(version);
        freePositionCount -= record.countAddedPositions(version);
      } else {
        residual.add(version);
      }
    }
    return new Division(
        sliced.isEmpty()
            ? null
            : new SlicedFiles(layout, sliced, fields, SlicedFiles.NO_COPY, nowNanos),
        residual);
  }

  /** Returns whether each bucket has a worker that answers, and has its slices. */
  private boolean hasOwners(SlicedFiles sliced) {
    SliceLayout layout = sliced.layout;
    return IntStream.range(0, layout.getBucketCount())
        .allMatch(
            bucket ->
                layout.isUsable(0, bucket, nodes)
                    || (sliced.hasSecondCopies && layout.isUsable(1, bucket, nodes)));
  }

  private synchronized @Nullable SliceLayout findLayout(LayoutKey key) {
    SliceLoader loader = loaders.get(key);
    return loader == null ? null : loader.layout;
  }

  /**
   * Returns null if too many other layouts are in use. A new layout starts without slices, and a
   * skewed key is measured again once its demand has expired.
   */
  private synchronized @Nullable SliceLoader findLoader(LayoutKey key, Roster roster) {
    SliceLoader loader = loaders.get(key);
    long nowNanos = scheduler.getClock().getNanos();
    if (loader != null
        && loader.layout.isCurrent(roster, nodes)
        && !(loader.layout.isTooSkewed() && loader.layout.demand.hasExpired(nowNanos))) {
      return loader;
    }
    if (loader != null) {
      loader.close();
    } else {
      loaders.values().removeIf(other -> other.layout.demand.hasExpired(nowNanos));
      if (loaders.size() >= MAX_LAYOUT_COUNT) {
        return null;
      }
    }
    SliceDemand demand = loader != null ? loader.layout.demand : new SliceDemand(nowNanos);
    SliceLayout layout = new SliceLayout(key.tableId(), key.key(), demand, roster);
    SliceLoader created = new SliceLoader(layout, scheduler, () -> computeBudgetFraction(layout));
    loaders.put(key, created);
    return created;
  }

  /** A layout gets what the others leave, and at least an equal part. */
  private synchronized double computeBudgetFraction(SliceLayout layout) {
    long nowNanos = scheduler.getClock().getNanos();
    List<SliceLayout> others =
        loaders.values().stream()
            .map(loader -> loader.layout)
            .filter(other -> !other.equals(layout) && other.usedFraction > 0)
            .filter(other -> !other.demand.hasExpired(nowNanos))
            .toList();
    return Math.max(
        1.0 / (1 + others.size()),
        1 - others.stream().mapToDouble(other -> other.usedFraction).sum());
  }

  private List<NodeAddress> locateFiles(LocateFiles request) {
    return Arrays.stream(request.fileIds())
        .mapToObj(fileId -> nodes.chooseNode(fileId, request.excluded()))
        .toList();
  }

  private static List<Field> listFields(PlanNode.Scan scan) {
    return Lists.mapAll(scan.columns(), PlanNode.ScanColumn::field);
  }

  private static boolean isInline(FileVersion version) {
    return version.file().inlineContent() != null;
  }

  private static long countRows(List<FileVersion> files) {
    return files.stream().mapToLong(version -> version.file().rowCount()).sum();
  }
}
