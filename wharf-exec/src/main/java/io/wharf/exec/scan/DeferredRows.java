package io.wharf.exec.scan;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates of a top-N whose other columns are not in memory. Later rows displace most of
 * them, so they are noted by position, and the survivors are read after the scan. Thread-safe.
 *
 * <p>Invariant: a deferred row has passed the scan's filter, and is output exactly once unless the
 * final threshold excludes it.
 */
public final class DeferredRows {
  /** Bounds the memory, since ties and ascending input keep every row a candidate. */
  private static final int MAX_ROW_COUNT = 1 << 17;

  private record Candidates(FileVersion version, int[] positions, long[] ranks) {}

  /** A scan whose output is complete only with the rows of {@link DeferredRows#openSurvivors}. */
  public record Source(BatchSource scannedRows, DeferredRows deferredRows) implements BatchSource {
    @Override
    public int getMorselCount() {
      return scannedRows.getMorselCount();
    }

    @Override
    public Reader openReader() {
      return scannedRows.openReader();
    }
  }

  private final TableScan scan;
  private final RankThreshold threshold;
  private final boolean isWorthwhile;
  private final Queue<Candidates> segments = new ConcurrentLinkedQueue<>();
  private final AtomicLong rowCount = new AtomicLong();

  DeferredRows(TableScan scan, RankThreshold threshold) {
    this.scan = scan;
    this.threshold = threshold;
    this.isWorthwhile =
        !scan.readsDeletedRows()
            && FastPath.DEFERRED_TOP_ROWS.admits(
                scan.getFiles().stream().mapToLong(FileVersion::getLiveRowCount).sum());
  }

  /** Notes the mask's {@code count} rows, or returns false if the caller should output them. */
  boolean tryDefer(ScanColumns columns, ScanWorkspace workspace, int count) {
    if (!(columns instanceof SegmentColumns stored)
        || !isWorthwhile
        || !lacksOutputColumn(stored)
        || rowCount.get() + count > MAX_ROW_COUNT) {
      return false;
    }
    FastPath.DEFERRED_TOP_ROWS.recordUse();
    rowCount.addAndGet(count);
    int[] positions = new int[count];
    long[] ranks = new long[count];
    threshold.listRows(stored, workspace, positions, ranks);
    for (int i = 0; i < count; i++) {
      positions[i] += stored.segment.firstPosition();
    }
    segments.add(new Candidates(stored.version, positions, ranks));
    return true;
  }

  /** Returns the rows that are still needed, once the scan has ended. */
  public BatchSource openSurvivors() {
    List<TableScan.Morsel> morsels = new ArrayList<>();
    for (Candidates candidates : segments) {
      RoaringBitmap positions = new RoaringBitmap();
      for (int i = 0; i < candidates.positions().length; i++) {
        if (!threshold.excludes(candidates.ranks()[i])) {
          positions.add(candidates.positions()[i]);
        }
      }
      if (!positions.isEmpty()) {
        morsels.add(
            new TableScan.Morsel(List.of(candidates.version()), 0, Long.MAX_VALUE, positions));
      }
    }
    return new MorselSource(
        morsels.size(),
        () -> {
          MorselReader reader = MorselReader.createUnfiltered(scan);
          return (index, sink) -> reader.read(morsels.get(index), sink);
        });
  }

  private boolean lacksOutputColumn(SegmentColumns columns) {
    for (int index : scan.outputIndexes) {
      if (index != threshold.columnIndex
          && columns.getCursor(index) instanceof StoredColumn column
          && column.findPacked() == null) {
        return true;
      }
    }
    return false;
  }
}
