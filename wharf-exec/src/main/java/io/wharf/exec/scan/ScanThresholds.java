package io.wharf.exec.scan;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.sql.plan.SortKey;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSource;
import io.wharf.vector.PrefixKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a scan skip the rows that cannot change the top-N, minima or maxima that consume its output.
 * A row is skipped only if every threshold excludes it. Thread-safe.
 */
public final class ScanThresholds {
  static final ScanThresholds NONE = new ScanThresholds(List.of(), false, null);

  /** Each segment merges this many ranks at most. */
  private static final int MAX_ROW_LIMIT = 16_384;

  private final List<RankThreshold> thresholds;

  /** Whether the consumer counts rows, so that a row of NULLs must replace each skipped one. */
  final boolean keepsRowCount;

  /** Null unless the consumer is a top-N. */
  private final @Nullable DeferredRows deferredRows;

  private ScanThresholds(
      List<RankThreshold> thresholds, boolean keepsRowCount, @Nullable DeferredRows deferredRows) {
    this.deferredRows = deferredRows;
    this.thresholds = thresholds;
    this.keepsRowCount = keepsRowCount;
  }

  /**
   * Returns at least the rows of {@code scan} that are, or tie with, its first {@code rowLimit}.
   */
  public static BatchSource selectFirstRows(TableScan scan, SortKey key, long rowLimit) {
    if (rowLimit > MAX_ROW_LIMIT
        || scan.getFiles().isEmpty()
        || !isTableColumn(scan, key)
        || !FastPath.SCAN_THRESHOLD.tryUse()) {
      return scan;
    }
    RankThreshold threshold = new RankThreshold(scan.filter, key, (int) rowLimit, true);
    DeferredRows deferredRows = new DeferredRows(scan, threshold);
    ScanThresholds thresholds = new ScanThresholds(List.of(threshold), false, deferredRows);
    List<FileVersion> files = sortFiles(scan, threshold);
    // Every file of an unclustered table is read, and in the scan's order other tasks can help.
    BatchSource rows =
        files.size() > 1 && !threshold.precedes(files.getFirst().file(), files.getLast().file())
            ? new MorselSource(scan.getMorselCount(), () -> new MorselReader(scan, thresholds))
            : scan.selectMorsels(planMorsels(scan, files, key), thresholds);
    return new DeferredRows.Source(rows, deferredRows);
  }

  /**
   * Returns rows of {@code scan} that have its first non-null value in each order of {@code keys}.
   *
   * @param keepsRowCount whether rows of NULLs replace the others
   */
  public static BatchSource selectExtrema(
      TableScan scan, List<SortKey> keys, boolean keepsRowCount) {
    if (scan.getFiles().isEmpty()
        || !scan.filter.getConjuncts().isEmpty()
        || !keys.stream().allMatch(key -> isTableColumn(scan, key))
        || !FastPath.SCAN_THRESHOLD.tryUse()) {
      return scan;
    }
    List<RankThreshold> thresholds =
        keys.stream()
            .map(
                key ->
                    new RankThreshold(
                        scan.filter, key, 1, !PrefixKeys.isExact(key.variable().type())))
            .toList();
    Map<Long, FileVersion> filesById = new LinkedHashMap<>();
    Stream.concat(
            thresholds.stream().map(threshold -> sortFiles(scan, threshold).getFirst()),
            sortFiles(scan, thresholds.getFirst()).stream())
        .forEach(version -> filesById.putIfAbsent(version.file().id(), version));
    return scan.selectMorsels(
        planMorsels(scan, List.copyOf(filesById.values()), keys.getFirst()),
        new ScanThresholds(thresholds, keepsRowCount, null));
  }

  private static boolean isTableColumn(TableScan scan, SortKey key) {
    return scan.filter.isTableColumn(scan.filter.getColumnIndexes(List.of(key.variable()))[0]);
  }

  private static List<FileVersion> sortFiles(TableScan scan, RankThreshold threshold) {
    return scan.getFiles().stream()
        .map(version -> Map.entry(threshold.computeLeastRank(version.file()), version))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Reads a file backward for a descending key, since values more often ascend through a file. */
  private static List<TableScan.Morsel> planMorsels(
      TableScan scan, List<FileVersion> files, SortKey key) {
    List<TableScan.Morsel> morsels = scan.planMorsels(files);
    for (int start = 0, end = 1; key.descending() && start < morsels.size(); end++) {
      if (end == morsels.size() || getFileId(morsels.get(end)) != getFileId(morsels.get(start))) {
        Collections.reverse(morsels.subList(start, end));
        start = end;
      }
    }
    return morsels;
  }

  private static long getFileId(TableScan.Morsel morsel) {
    return morsel.files().getFirst().file().id();
  }

  boolean excludesFile(DataFile file) {
    return !thresholds.isEmpty()
        && !keepsRowCount
        && thresholds.stream()
            .allMatch(threshold -> threshold.excludes(threshold.computeLeastRank(file)));
  }

  boolean excludesSegment(SegmentColumns columns) {
    return !thresholds.isEmpty()
        && thresholds.stream()
            .allMatch(
                threshold ->
                    threshold.excludes(
                        threshold.computeLeastRank(
                            columns.getStatistics(threshold.columnIndex),
                            columns.segment.rowGroup().getRowCount())));
  }

  /** Removes unneeded rows from the mask where that is cheaper than filtering them. */
  void pruneRows(ScanColumns columns, ScanWorkspace workspace) {
    if (removesRows()) {
      thresholds.getFirst().pruneCachedRows(columns, workspace);
    }
  }

  /**
   * Narrows the mask's {@code matchCount} rows to the needed ones, prepares their {@code
   * outputIndexes}, and returns their count. If that is 0, the mask is unspecified.
   */
  int prepareRows(
      ScanColumns columns, int[] outputIndexes, ScanWorkspace workspace, int matchCount) {
    long[][] ranks = new long[thresholds.size()][];
    Arrays.setAll(
        ranks, i -> thresholds.get(i).selectRows(columns, workspace, matchCount, removesRows()));
    int rowCount = removesRows() ? workspace.mask.countRows() : matchCount;
    if (rowCount > 0
        && deferredRows != null
        && deferredRows.tryDefer(columns, workspace, rowCount)) {
      rowCount = 0;
    } else if (rowCount > 0) {
      columns.prepare(outputIndexes, rowCount);
    }
    // The rows of a bundle that fails to load are read again, and must not count twice.
    for (int i = 0; i < ranks.length; i++) {
      thresholds.get(i).addRanks(ranks[i]);
    }
    return rowCount;
  }

  private boolean removesRows() {
    return thresholds.size() == 1 && !keepsRowCount;
  }
}
