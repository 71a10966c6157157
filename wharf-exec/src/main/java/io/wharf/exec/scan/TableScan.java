package io.wharf.exec.scan;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.task.TaskContext;
import io.wharf.schema.Field;
import io.wharf.sql.expression.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.DataFile;
import io.wharf.storage.FileVersion;
import io.wharf.type.Type;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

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

  private static final int PROBED_FILE_WEIGHT = MORSEL_ROWS / 8;

  /** The segments of {@code files} that start in [startPosition, endPosition). */
  record Morsel(List<FileVersion> files, int startPosition, long endPosition) {}

  final DataCache cache;
  final TaskContext context;
  final ScanFilter filter;
  final int[] outputIndexes;
  final boolean admitsColumns;
  final LongAdder storeBytes = new LongAdder();
  private final PlanNode.Scan node;
  private final Consumer<Field> hotFieldListener;
  private final boolean[] hotColumns;
  private final List<Morsel> morsels = new ArrayList<>();
  private final int fileCount;
  private final LongAdder scannedRowCount = new LongAdder();
  private final LongAdder outputRowCount = new LongAdder();
  private final AtomicInteger lookupAdmissionCount = new AtomicInteger();

  /** Creates a scan that adds columns to {@code cache} only if {@code admitsColumns}. */
  TableScan(
      DataCache cache,
      PlanNode.Scan node,
      List<FileVersion> files,
      Map<Integer, KeySet> keySets,
      TaskContext context,
      boolean admitsColumns,
      Consumer<Field> hotFieldListener) {
    this.cache = cache;
    this.node = node;
    this.context = context;
    this.admitsColumns = admitsColumns;
    this.hotFieldListener = hotFieldListener;
    this.filter = new ScanFilter(node, keySets);
    this.outputIndexes = filter.getColumnIndexes(node.outputs());
    this.hotColumns = new boolean[node.columns().size()];
    this.fileCount = planMorsels(files);
  }

  /** Returns the number of files that are not pruned. */
  private int planMorsels(List<FileVersion> files) {
    int plannedCount = 0;
    List<FileVersion> group = new ArrayList<>();
    long groupWeight = 0;
    for (FileVersion version : files) {
      DataFile file = version.file();
      if (version.getLiveRowCount() == 0 || !filter.mayMatch(file)) {
        continue;
      }
      plannedCount++;
      int weight =
          filter.findIndexProbe(file) != null
              ? PROBED_FILE_WEIGHT
              : Math.max(file.rowCount(), MIN_FILE_WEIGHT);
      if (weight >= MORSEL_ROWS) {
        for (long start = 0; start < file.rowCount(); start += MORSEL_ROWS) {
          morsels.add(new Morsel(List.of(version), (int) start, start + MORSEL_ROWS));
        }
        continue;
      }
      if (group.isEmpty() || groupWeight + weight > MORSEL_ROWS) {
        group = new ArrayList<>();
        groupWeight = 0;
        morsels.add(new Morsel(group, 0, Long.MAX_VALUE));
      }
      group.add(version);
      groupWeight += weight;
    }
    return plannedCount;
  }

  @Override
  public int getMorselCount() {
    return morsels.size();
  }

  @Override
  public Reader openReader() {
    return new MorselReader(this);
  }

  /** Returns the work of the morsels that have been read. */
  public ScanStatistics getStatistics() {
    return new ScanStatistics(
        fileCount, scannedRowCount.sum(), outputRowCount.sum(), storeBytes.sum());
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

  /** Reports that a cached column served many rows. A race only repeats the report. */
  void markHot(int columnIndex) {
    if (!hotColumns[columnIndex]) {
      hotColumns[columnIndex] = true;
      hotFieldListener.accept(node.columns().get(columnIndex).field());
    }
  }

  /**
   * Returns whether a column may be cached on behalf of a few rows. One load for each morsel keeps
   * a point lookup from paying for all of its columns at once.
   */
  boolean tryAcquireLookupAdmission() {
    return lookupAdmissionCount.incrementAndGet() <= Math.min(morsels.size(), fileCount);
  }
}
