package io.wharf.exec.scan;

import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.FileBundler;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.schema.Field;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One task's share of a scan. Thread-safe.
 *
 * <p>Invariant: a segment belongs to the one morsel whose range has its first position, so morsels
 * are planned without reading a footer.
 */
public final class TableScan implements BatchSource {
  private static final int MORSEL_ROWS = CachedFile.MAX_SEGMENT_ROWS;

  /** The rows that a small file counts for, which bounds the sequential reads of a cold morsel. */
  private static final int MIN_FILE_WEIGHT = MORSEL_ROWS / 128;

  /**
   * A change that copies rows of more small files than this reads each once. Caching them would
   * only evict what queries use, and promote their garbage to the old generation.
   */
  private static final int MAX_ADMITTED_COPY_FILES = 1024;

  private static final int MAX_OVERLAPPED_RESIDUAL_BYTES = 1 << 20;
  private static final int PROBED_FILE_WEIGHT = MORSEL_ROWS / 8;

  /**
   * A scan builds block filters for one in this many of its rows, which bounds its extra latency.
   */
  private static final int FILTER_BUILD_RATIO = 16;

  /**
   * The segments of {@code files} that start in [startPosition, endPosition).
   *
   * @param positions the rows to read from the only file, deleted or not; null for the live rows
   */
  public record Morsel(
      List<FileVersion> files,
      int startPosition,
      long endPosition,
      @Nullable RoaringBitmap positions) {}

  /** The least and the greatest value of a LONG column. */
  public record Bounds(long minimum, long maximum) {}

  final DataCache cache;
  final TaskContext context;
  final DecoderMemory decoderMemory;
  final ScanFilter filter;
  final int[] outputIndexes;
  private final boolean admitsColumns;
  private final boolean admitsSmallFiles;

  /** Whether every worker scans all of a large table, usually once, for a cached join table. */
  final boolean isLargeReplicatedScan;

  final LongAdder storeBytes = new LongAdder();
  private final PlanNode.Scan node;
  final HotFields hotFields;
  private final boolean[] hotColumns;
  private final List<FileVersion> files = new ArrayList<>();
  private final Map<Long, FileBundler.Selection> selectionsByBundleId = new HashMap<>();
  private final Map<Long, RowRange> rowRanges;
  private final List<Morsel> morsels;
  private final MorselClaims claims;
  private final LongAdder cachedFileCount = new LongAdder();
  private final LongAdder updatedFileCount = new LongAdder();
  private final LongAdder scannedRowCount = new LongAdder();
  private final LongAdder outputRowCount = new LongAdder();
  private final AtomicInteger lookupAdmissionCount = new AtomicInteger();
  private final AtomicLong filterBuildRowCount = new AtomicLong();

  /** Creates a scan that adds columns to {@code cache} only if {@code admitsColumns}. */
  TableScan(
      DataCache cache,
      PlanNode.Scan node,
      List<FileVersion> files,
      Map<Long, RowRange> rowRanges,
      Map<Integer, KeySet> keySets,
      TaskContext context,
      boolean admitsColumns,
      HotFields hotFields) {
    this.cache = cache;
    this.node = node;
    this.context = context;
    this.decoderMemory = new DecoderMemory(context);
    this.admitsColumns = admitsColumns;
    this.hotFields = hotFields;
    this.filter = new ScanFilter(node, keySets);
    this.outputIndexes = filter.getColumnIndexes(node.outputs());
    this.hotColumns = new boolean[node.columns().size()];
    filter.prefetchKeys(files);
    for (FileVersion version : readsDeletedRows() ? files : bundleSmallFiles(files)) {
      int rowCount =
          readsDeletedRows() ? version.deleted().cardinality() : version.getLiveRowCount();
      if (rowCount > 0 && filter.mayMatch(version.file())) {
        this.files.add(version);
      }
    }
    if (readsDeletedRows()) {
      cache.loadVectors(this.files, storeBytes);
    }
    this.isLargeReplicatedScan =
        node.replicated()
            && !node.isReplicatedResidual()
            && files.stream().mapToLong(FileVersion::getLiveRowCount).sum()
                > Plans.MAX_REPLICATED_ROW_COUNT;
    this.rowRanges = rowRanges;
    this.morsels = planMorsels(this.files);
    this.claims = new MorselClaims(morsels, System::nanoTime);
    this.admitsSmallFiles =
        !context.modifiesRows()
            || node.columns().size() <= BundleColumns.MAX_EAGER_COLUMN_COUNT
            || this.files.size() <= MAX_ADMITTED_COPY_FILES;
  }

  /** No commit warms a replicated residual on all workers, so its larger files are cold too. */
  long getMaxOverlappedFileBytes() {
    return node.isReplicatedResidual()
        ? MAX_OVERLAPPED_RESIDUAL_BYTES
        : ParquetFooter.SMALL_FILE_BYTES;
  }

  boolean readsDeletedRows() {
    return node.version() instanceof ScanVersion.Deleted;
  }

  /** Returns whether the scan may add the footer and columns of {@code file} to the cache. */
  boolean admitsFile(DataFile file) {
    return admitsColumns && (admitsSmallFiles || !FileBundler.isSmall(file));
  }

  /** A bundle has neither system columns nor a key index. */
  private List<FileVersion> bundleSmallFiles(List<FileVersion> listedFiles) {
    if (filter.getFields().size() > BundleColumns.MAX_COLUMN_COUNT
        || filter.getFields().stream().anyMatch(Field::isSystemField)) {
      return listedFiles;
    }
    List<FileVersion> result = new ArrayList<>();
    List<FileVersion> smallFiles = new ArrayList<>();
    for (FileVersion version : listedFiles) {
      boolean isBundled =
          FileBundler.canBundle(version) && filter.findIndexProbe(version.file()) == null;
      (isBundled ? smallFiles : result).add(version);
    }
    for (FileBundler.Selection selection : cache.getBundler().bundleFiles(smallFiles, result)) {
      selectionsByBundleId.put(selection.bundle.getId(), selection);
      result.add(cache.describeBundle(selection, filter.getFields(), storeBytes));
    }
    return result;
  }

  /** Returns null unless {@code version}, one of {@link #getFiles}, stands for a bundle. */
  FileBundler.@Nullable Selection findSelection(FileVersion version) {
    long id = version.file().id();
    return id < 0 ? selectionsByBundleId.get(id) : null;
  }

  private int countFiles(FileVersion version) {
    FileBundler.Selection selection = findSelection(version);
    return selection == null ? 1 : selection.getFileCount();
  }

  /** Returns the files that statistics did not prune. A bundle of small files counts as one. */
  public List<FileVersion> getFiles() {
    return files;
  }

  /** Returns null unless the statistics of all files bound {@code field}, and one has a value. */
  public @Nullable Bounds findBounds(Field field) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (FileVersion version : files) {
      ColumnStatistics statistics = PackedStatistics.findAndRetain(version.file(), field);
      if (statistics != null
          && statistics.minimum() instanceof Value.LongValue(long low)
          && statistics.maximum() instanceof Value.LongValue(long high)) {
        minimum = Math.min(minimum, low);
        maximum = Math.max(maximum, high);
      } else if (statistics == null || statistics.nullCount() != version.file().rowCount()) {
        return null;
      }
    }
    return minimum <= maximum ? new Bounds(minimum, maximum) : null;
  }

  public boolean readsWholeFile(DataFile file) {
    return rowRanges.isEmpty() || !rowRanges.containsKey(file.id());
  }

  /** Returns the claims on the morsels that are read by their index. */
  public MorselClaims getClaims() {
    return claims;
  }

  public ByteBoundedCache getJoinTableCache() {
    return cache.getJoinTables();
  }

  public ByteBoundedCache getResultCache() {
    return cache.getResults();
  }

  /**
   * Returns the conjuncts of the filter that the statistics of {@code file} do not prove for all of
   * its rows.
   */
  public List<Expression> listUnprovenConjuncts(DataFile file) {
    return filter.listUnprovenConjuncts(file);
  }

  /** Returns the rows of some results of {@link #planMorsels}. */
  public BatchSource selectMorsels(List<Morsel> selected) {
    return selectMorsels(selected, ScanThresholds.NONE);
  }

  BatchSource selectMorsels(List<Morsel> selected, ScanThresholds thresholds) {
    return new MorselSource(
        selected.size(),
        () -> {
          MorselReader reader = new MorselReader(this, thresholds);
          return (index, sink) -> reader.read(selected.get(index), sink);
        });
  }

  /**
   * Returns the rows of {@code version} that were deleted since {@code earlier}, or null if they
   * are unknown.
   */
  public @Nullable Morsel planDeletedRows(FileVersion version, DeletionVector earlier) {
    RoaringBitmap positions = cache.findAddedPositions(earlier, version.deleted(), storeBytes);
    return positions == null ? null : new Morsel(List.of(version), 0, Long.MAX_VALUE, positions);
  }

  /** Divides some of {@link #getFiles} into morsels. */
  public List<Morsel> planMorsels(List<FileVersion> plannedFiles) {
    List<Morsel> planned = new ArrayList<>();
    List<FileVersion> group = new ArrayList<>();
    long groupWeight = 0;
    for (FileVersion version : plannedFiles) {
      DataFile file = version.file();
      int weight =
          filter.findIndexProbe(file) != null
              ? PROBED_FILE_WEIGHT
              : Math.max(file.rowCount(), MIN_FILE_WEIGHT);
      if (weight >= MORSEL_ROWS || !readsWholeFile(file)) {
        RowRange range = rowRanges.getOrDefault(file.id(), RowRange.ALL);
        long end = Math.min(range.end(), file.rowCount());
        for (long start = range.start(); start < end; start += MORSEL_ROWS) {
          planned.add(
              new Morsel(List.of(version), (int) start, Math.min(end, start + MORSEL_ROWS), null));
        }
        continue;
      }
      if (group.isEmpty() || groupWeight + weight > MORSEL_ROWS) {
        group = new ArrayList<>();
        groupWeight = 0;
        planned.add(new Morsel(group, 0, Long.MAX_VALUE, null));
      }
      group.add(version);
      groupWeight += weight;
    }
    return planned;
  }

  @Override
  public int getMorselCount() {
    return morsels.size();
  }

  /** Returns whether the scan may output fewer rows than its files have. */
  public boolean hasFilter() {
    return !filter.getConjuncts().isEmpty();
  }

  /** Reads one morsel for an estimate, without claiming it or counting its rows. */
  public long measureOutputBytes(int morselIndex) {
    long[] byteCount = {0};
    boolean _ =
        MorselReader.createSampler(this)
            .read(
                morsels.get(morselIndex),
                batch -> {
                  for (ColumnVector column : batch.columns()) {
                    byteCount[0] +=
                        column instanceof BytesColumn strings
                            ? new ByteRanges(strings).sumLengths(batch.rowCount())
                            : (long) Integer.BYTES * batch.rowCount();
                  }
                  byteCount[0] += batch.rowCount();
                  return true;
                });
    return byteCount[0];
  }

  /** Assumes that every live row passes the filter. */
  @Override
  public long estimateByteCount() {
    return readsDeletedRows()
        ? Long.MAX_VALUE
        : files.stream().mapToLong(FileVersion::getLiveRowCount).sum()
            * Long.BYTES
            * Math.max(1, outputIndexes.length);
  }

  @Override
  public MorselReader openReader() {
    return new MorselReader(this, ScanThresholds.NONE);
  }

  /** Returns the work of the morsels that have been read. */
  public ScanStatistics getStatistics() {
    return new ScanStatistics(
        files.stream().mapToLong(this::countFiles).sum(),
        scannedRowCount.sum(),
        outputRowCount.sum(),
        storeBytes.sum(),
        cachedFileCount.sum(),
        updatedFileCount.sum(),
        0,
        0,
        0);
  }

  /**
   * Counts a file whose partial result was cached, and {@code updated} if deleted rows were removed
   * from it.
   */
  public void recordCacheHit(FileVersion version, boolean updated) {
    cachedFileCount.add(countFiles(version));
    updatedFileCount.add(updated ? 1 : 0);
  }

  Morsel getMorsel(int morselIndex) {
    return morsels.get(morselIndex);
  }

  List<Type> getOutputTypes() {
    return Expressions.getTypes(node.outputs());
  }

  void addRowCounts(int scannedCount, int outputCount) {
    scannedRowCount.add(scannedCount);
    outputRowCount.add(outputCount);
  }

  /** Returns whether a statement that modifies rows reads the column without filtering by it. */
  boolean isCopiedColumn(int columnIndex) {
    return context.modifiesRows() && !filter.readsColumn(columnIndex);
  }

  /** Reports that a cached column served many rows. A race only repeats the report. */
  void markHot(int columnIndex) {
    if (!hotColumns[columnIndex]) {
      hotColumns[columnIndex] = true;
      hotFields.addField(node.columns().get(columnIndex).field());
    }
  }

  /**
   * Returns whether a column may be cached on behalf of a few rows. One load for each morsel keeps
   * a point lookup from paying for all of its columns at once.
   */
  boolean tryAcquireLookupAdmission() {
    return lookupAdmissionCount.incrementAndGet() <= Math.min(morsels.size(), files.size());
  }

  /** Returns whether this scan may build one more block filter, of {@code rowCount} rows. */
  boolean tryAcquireFilterBuild(int rowCount) {
    return filterBuildRowCount.getAndAdd(rowCount)
        <= (long) morsels.size() * MORSEL_ROWS / FILTER_BUILD_RATIO;
  }
}
