package io.wharf.exec.scan;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.FileBundle;
import io.wharf.exec.cache.FileBundler;
import io.wharf.exec.cache.OverlappedReads;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.PackedIntegers;
import io.wharf.exec.cache.RowMask;
import io.wharf.exec.cache.RowSelection;
import io.wharf.exec.cache.TinyFile;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.KeyIndex;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the morsels of one scan. The rows of a file are output in the order of their positions. */
public final class MorselReader implements BatchSource.Reader {
  /** In a morsel of several files, results with fewer rows are coalesced into shared batches. */
  private static final int MIN_DIRECT_ROW_COUNT = 64;

  /** With at most one live row in this many, as in a commit's check, a file is read by position. */
  private static final int MIN_SPARSE_RATIO = 1024;

  private final TableScan scan;

  /** Null if the rows to read have passed it already. */
  private final @Nullable SegmentFilter filter;

  private final ScanThresholds thresholds;
  private boolean countsRows = true;
  private @Nullable TinyFileRows tinyRows;
  private @Nullable BatchBuilder pendingRows;

  MorselReader(TableScan scan, ScanThresholds thresholds) {
    this(scan, thresholds, new SegmentFilter(scan));
  }

  private MorselReader(TableScan scan, ScanThresholds thresholds, @Nullable SegmentFilter filter) {
    this.thresholds = thresholds;
    this.scan = scan;
    this.filter = filter;
  }

  /** Returns a reader whose rows the scan's statistics omit, because they are read again. */
  static MorselReader createSampler(TableScan scan) {
    MorselReader reader = new MorselReader(scan, ScanThresholds.NONE);
    reader.countsRows = false;
    return reader;
  }

  /** Returns a reader of morsels whose positions an earlier reader has selected. */
  static MorselReader createUnfiltered(TableScan scan) {
    return new MorselReader(scan, ScanThresholds.NONE, null);
  }

  @Override
  public boolean read(int morselIndex, BatchSink sink) {
    return !scan.getClaims().tryClaim(morselIndex) || read(scan.getMorsel(morselIndex), sink);
  }

  /** Returns false if {@code sink} needs no more input. */
  public boolean read(TableScan.Morsel morsel, BatchSink sink) {
    ScanWorkspace workspace = ScanWorkspace.acquire();
    boolean needsInput = new MorselRead(morsel, null, workspace, sink).readFiles();
    workspace.release();
    return needsInput;
  }

  /**
   * The positions of a read, and a hint that it needs only the rows whose LONG column at {@code
   * columnIndex} is in [low, high]. That column ascends, unless the range has all values.
   */
  record Slice(RowRange positions, int columnIndex, long low, long high) {
    static final Slice ALL = new Slice(RowRange.ALL, 0, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Like {@link #read}, for a {@code slice} of a file that is no bundle. */
  boolean readSlice(FileVersion version, Slice slice, BatchSink sink) {
    RowRange range = slice.positions();
    scan.context.checkCanceled();
    TableScan.Morsel morsel =
        new TableScan.Morsel(List.of(version), range.start(), range.end(), null);
    ScanWorkspace workspace = ScanWorkspace.acquire();
    boolean needsInput = new MorselRead(morsel, slice, workspace, sink).readFile(version);
    workspace.release();
    return needsInput;
  }

  /** The read of one morsel. Its methods return false if the sink needs no more input. */
  private final class MorselRead {
    private final TableScan.Morsel morsel;
    private final ScanWorkspace workspace;
    private final BatchSink sink;

    /** Null if the morsel's positions select whole segments by their start. */
    private final @Nullable Slice slice;

    MorselRead(
        TableScan.Morsel morsel, @Nullable Slice slice, ScanWorkspace workspace, BatchSink sink) {
      this.slice = slice;
      this.morsel = morsel;
      this.workspace = workspace;
      this.sink = sink;
    }

    boolean readFiles() {
      List<FileVersion> files = morsel.files();
      for (int index = 0; index < files.size(); index++) {
        FileVersion version = files.get(index);
        scan.context.checkCanceled();
        if (index % OverlappedReads.MAX_FILE_COUNT == 0 && files.size() > 1) {
          loadSmallFiles(
              files.subList(index, Math.min(files.size(), index + OverlappedReads.MAX_FILE_COUNT)));
        }
        if (thresholds.excludesFile(version.file())) {
          continue;
        }
        FileBundler.Selection selection = scan.findSelection(version);
        if (selection != null) {
          if (!readBundle(selection, version)) {
            return false;
          }
        } else if (scan.readsDeletedRows()) {
          List<RoaringBitmap> parts =
              scan.cache.getDeletedPositions(version.deleted(), scan.storeBytes);
          if (!readFile(
              version, parts.size() == 1 ? parts.getFirst() : RoaringBitmap.or(parts.iterator()))) {
            return false;
          }
        } else if (morsel.positions() == null && TinyFile.isTiny(version.file())) {
          FastPath.TINY_FILE.recordUse();
          tinyRows = tinyRows == null ? new TinyFileRows(scan) : tinyRows;
          if (!tinyRows.tryAppend(version, workspace.selectedRows) && !readFile(version)) {
            return false;
          }
        } else if (!readFile(version)) {
          return false;
        }
      }
      return flushTinyRows() && flushPendingRows();
    }

    /** Omits bundles, and the files that an index or a threshold may yet exclude. */
    private void loadSmallFiles(List<FileVersion> files) {
      if (thresholds.equals(ScanThresholds.NONE)) {
        scan.cache.loadSmallFiles(
            files.stream()
                .map(FileVersion::file)
                .filter(
                    file ->
                        file.id() > 0
                            && scan.admitsFile(file)
                            && scan.filter.findIndexProbe(file) == null),
            scan.getMaxOverlappedFileBytes(),
            scan.storeBytes);
      }
    }

    /** A file that the scan does not list may be gone, and then the others are read one by one. */
    private boolean readBundle(FileBundler.Selection selection, FileVersion version) {
      BundleColumns columns = new BundleColumns(scan, workspace, selection.bundle, version.file());
      if (!selection.isComplete() && !columns.tryOpenAll()) {
        scan.cache.getBundler().dissolve(selection.bundle);
        return readBundledFiles(selection);
      }
      RoaringBitmap positions = morsel.positions();
      if (positions != null) {
        workspace.mask.selectPositions(positions, 0, version.file().rowCount());
      } else {
        workspace.mask.selectAll(version.file().rowCount());
        workspace.mask.removePositions(version.deleted().inlinePositions(), 0);
      }
      try {
        return emitMatches(columns);
      } catch (FileBundle.ColumnTooLargeException _) {
        // Columns are loaded before the first row is emitted.
        return readBundledFiles(selection);
      }
    }

    /**
     * Reads the files one by one. Only a complete selection has positions, because the result cache
     * takes no other, so each position is in a listed file.
     */
    private boolean readBundledFiles(FileBundler.Selection selection) {
      RoaringBitmap positions = morsel.positions();
      return selection.listFiles().stream()
          .allMatch(
              file ->
                  readFile(
                      file,
                      positions == null
                          ? null
                          : selection.bundle.translatePositions(positions, file.file())));
    }

    private boolean readFile(FileVersion version) {
      return readFile(version, morsel.positions());
    }

    private boolean readFile(FileVersion version, @Nullable RoaringBitmap positions) {
      RoaringBitmap candidates = positions != null ? positions : findCandidates(version.file());
      if (candidates != null && candidates.isEmpty()) {
        return true;
      }
      List<RoaringBitmap> deletedParts =
          positions != null
              ? List.of()
              : scan.cache.getDeletedPositions(version.deleted(), scan.storeBytes);
      if (candidates == null
          && version.getLiveRowCount() <= version.file().rowCount() / MIN_SPARSE_RATIO) {
        candidates = RoaringBitmap.bitmapOfRange(0, version.file().rowCount());
      }
      if (candidates != null) {
        deletedParts.forEach(candidates::andNot);
      }
      RangeReader input =
          scan.admitsFile(version.file())
              ? null
              : scan.cache.openUncached(version.file(), scan.storeBytes);
      CachedFile file =
          input == null
              ? scan.cache.getFile(version.file(), scan.storeBytes)
              : scan.cache.readFile(version.file(), input);
      for (CachedFile.Segment segment : file.segments()) {
        int firstPosition = segment.firstPosition();
        if (firstPosition + (slice != null ? segment.rowCount() - 1 : 0) < morsel.startPosition()
            || firstPosition >= morsel.endPosition()) {
          continue;
        }
        if (candidates != null) {
          long nextCandidate = candidates.nextValue(firstPosition);
          if (nextCandidate < 0 || nextCandidate - firstPosition >= segment.rowCount()) {
            continue;
          }
        }
        try (SegmentColumns columns =
            new SegmentColumns(scan, workspace, version, file, segment, input)) {
          boolean isExcluded = thresholds.excludesSegment(columns);
          if ((!isExcluded || thresholds.keepsRowCount)
              && selectLiveRows(columns, candidates, deletedParts)
              && !(isExcluded ? emitNullRows(workspace.mask.countRows()) : emitMatches(columns))) {
            return false;
          }
        }
      }
      return true;
    }

    /** Returns the positions that the file's key index yields, or null if it is not used. */
    private @Nullable RoaringBitmap findCandidates(DataFile file) {
      IndexProbe probe = scan.filter.findIndexProbe(file);
      if (probe == null) {
        return null;
      }
      RoaringBitmap candidates = new RoaringBitmap();
      KeyIndex index =
          scan.cache.getIndex(file, probe.fieldId(), probe.keys().length, scan.storeBytes);
      for (long key : probe.keys()) {
        index.addCandidates(key, candidates);
      }
      return candidates;
    }

    /**
     * Fills the mask with the live rows that no bounds exclude, or returns false if statistics
     * exclude all.
     */
    private boolean selectLiveRows(
        SegmentColumns columns,
        @Nullable RoaringBitmap liveCandidates,
        List<RoaringBitmap> deletedParts) {
      for (ScanFilter.Restriction restriction : scan.filter.getRestrictions()) {
        if (!columns.mayMatch(restriction)) {
          return false;
        }
      }
      RowMask mask = workspace.mask;
      CachedFile.Segment segment = columns.segment;
      if (liveCandidates != null) {
        mask.selectPositions(liveCandidates, segment.firstPosition(), segment.rowCount());
        cutSegment(columns);
        return true;
      }
      mask.selectAll(segment.rowCount());
      cutSegment(columns);
      SegmentLookup.applyFilters(columns);
      if (mask.isKnownEmpty()) {
        return false;
      }
      for (ScanFilter.Restriction restriction : scan.filter.getRestrictions()) {
        if (!(restriction instanceof ScanFilter.DomainRestriction bounds
            && columns.isCoveredBy(bounds.columnIndex(), bounds.domain()))) {
          columns.getCursor(restriction.columnIndex()).prune(restriction, mask);
        }
      }
      for (RoaringBitmap positions : deletedParts) {
        mask.removePositions(positions, segment.firstPosition());
      }
      return true;
    }

    private void cutSegment(SegmentColumns columns) {
      if (slice == null) {
        return;
      }
      CachedFile.Segment segment = columns.segment;
      int start = Math.max(0, slice.positions().start() - segment.firstPosition());
      int end = Math.min(segment.rowCount(), slice.positions().end() - segment.firstPosition());
      if (columns.getCursor(slice.columnIndex()) instanceof StoredColumn column
          && column.findPacked() instanceof PackedColumn.Longs(PackedIntegers keys)) {
        start =
            slice.low() == Long.MIN_VALUE
                ? start
                : keys.findFirstAbove(start, end, slice.low() - 1);
        end = keys.findFirstAbove(start, end, slice.high());
      }
      workspace.mask.retainRange(start, end);
      columns.setSliceRowCount(end - start);
    }

    private boolean emitMatches(ScanColumns columns) {
      MorselScheduler.yieldIfPreempted();
      thresholds.pruneRows(columns, workspace);
      int matchCount = workspace.mask.countRows();
      if (filter != null) {
        int scannedCount = matchCount;
        matchCount = filter.apply(columns, workspace, scannedCount);
        if (countsRows) {
          scan.addRowCounts(scannedCount, matchCount);
        }
      }
      if (matchCount == 0) {
        return true;
      }
      if (scan.outputIndexes.length == 0) {
        return emitNullRows(matchCount);
      }
      matchCount = thresholds.prepareRows(columns, scan.outputIndexes, workspace, matchCount);
      if (matchCount == 0) {
        return true;
      }
      boolean coalescing = matchCount < MIN_DIRECT_ROW_COUNT && morsel.files().size() > 1;
      if (!coalescing && !flushPendingRows()) {
        return false;
      }
      RowSelection selection = workspace.selection;
      for (selection.start(workspace.mask); selection.advance(workspace.mask); ) {
        Batch batch = columns.read(scan.outputIndexes, selection);
        if (!(coalescing ? appendPendingRows(batch) : sink.accept(batch))) {
          return false;
        }
      }
      return true;
    }

    private boolean emitNullRows(int rowCount) {
      ColumnVector[] nulls =
          scan.getOutputTypes().stream()
              .map(type -> ColumnCursor.Absent.of(type.getPhysicalType()).nulls())
              .toArray(ColumnVector[]::new);
      for (int remaining = rowCount; remaining > 0; remaining -= Batch.MAX_ROWS) {
        if (!sink.accept(new Batch(Math.min(remaining, Batch.MAX_ROWS), nulls))) {
          return false;
        }
      }
      return true;
    }

    private boolean appendPendingRows(Batch batch) {
      pendingRows = pendingRows == null ? new BatchBuilder(scan.getOutputTypes()) : pendingRows;
      pendingRows.append(batch);
      return (pendingRows.getRowCount() <= Batch.MAX_ROWS - MIN_DIRECT_ROW_COUNT
              && pendingRows.getStringBytes() < Batch.MAX_STRING_BYTES)
          || flushPendingRows();
    }

    private boolean flushPendingRows() {
      BatchBuilder rows = pendingRows;
      if (rows == null || rows.getRowCount() == 0) {
        return true;
      }
      boolean needsInput = sink.accept(rows.getView());
      rows.reset();
      return needsInput;
    }

    private boolean flushTinyRows() {
      TinyFileRows rows = tinyRows;
      if (rows == null || rows.getRowCount() == 0) {
        return true;
      }
      workspace.mask.selectAll(rows.getRowCount());
      boolean needsInput = emitMatches(rows.getColumns(workspace));
      rows.reset();
      return needsInput;
    }
  }
}
