package io.wharf.exec.scan;

import io.wharf.exec.cache.RowSelection;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One task's share of a scan, as the {@link BucketSlice}s of its buckets. Thread-safe. */
public final class BucketSliceScan implements BatchSource {
  /** The rows that a short slice counts for in a morsel. */
  private static final int MIN_CHUNK_WEIGHT = 512;

  private record SliceChunk(BucketSlice slice, int index, int rowCount) {}

  /** The slices that the cache lacks. */
  public interface MissingSlices {
    /**
     * Passes each slice to {@code consumer} as soon as it is complete, and retains none. Returns
     * false as soon as {@code consumer} does.
     */
    boolean readSlices(Predicate<BucketSlice> consumer);
  }

  private final TableScan scan;
  private final ScanStatistics sliceStatistics;

  /** Null if there are none. They are the first morsel, since it takes the longest. */
  private final @Nullable MissingSlices missingSlices;

  private final List<List<SliceChunk>> morsels = new ArrayList<>();

  /**
   * Creates a scan of complete {@code slices} and of {@code missingSlices}, which have the fields
   * of all of its columns.
   *
   * @param scan has no files, and provides the filter
   * @param sliceStatistics the counts and sizes of all slices
   */
  public BucketSliceScan(
      TableScan scan,
      List<BucketSlice> slices,
      @Nullable MissingSlices missingSlices,
      ScanStatistics sliceStatistics) {
    this.scan = scan;
    this.missingSlices = missingSlices;
    this.sliceStatistics = sliceStatistics;
    if (missingSlices != null) {
      morsels.add(List.of());
    }
    int morselWeight = BucketSlice.CHUNK_ROWS;
    for (BucketSlice slice : slices) {
      for (SliceChunk chunk : listChunks(slice)) {
        if (morselWeight + chunk.rowCount() > BucketSlice.CHUNK_ROWS) {
          morsels.add(new ArrayList<>());
          morselWeight = 0;
        }
        morsels.getLast().add(chunk);
        morselWeight += Math.max(MIN_CHUNK_WEIGHT, chunk.rowCount());
      }
    }
  }

  private static List<SliceChunk> listChunks(BucketSlice slice) {
    List<SliceChunk> chunks = new ArrayList<>(1);
    for (int index = 0; (long) index * BucketSlice.CHUNK_ROWS < slice.getRowCount(); index++) {
      int rowCount =
          Math.min(BucketSlice.CHUNK_ROWS, slice.getRowCount() - index * BucketSlice.CHUNK_ROWS);
      chunks.add(new SliceChunk(slice, index, rowCount));
    }
    return chunks;
  }

  @Override
  public int getMorselCount() {
    return morsels.size();
  }

  @Override
  public Reader openReader() {
    SegmentFilter filter = new SegmentFilter(scan);
    return (morselIndex, sink) ->
        (morselIndex == 0 && missingSlices != null)
            ? missingSlices.readSlices(slice -> readChunks(listChunks(slice), filter, sink))
            : readChunks(morsels.get(morselIndex), filter, sink);
  }

  private boolean readChunks(List<SliceChunk> chunks, SegmentFilter filter, BatchSink sink) {
    scan.context.checkCanceled();
    ScanWorkspace workspace = ScanWorkspace.acquire();
    boolean needsInput = true;
    for (SliceChunk chunk : chunks) {
      needsInput = needsInput && readChunk(chunk, filter, workspace, sink);
    }
    workspace.release();
    return needsInput;
  }

  /** Returns the work of the morsels that have been read. */
  public ScanStatistics getStatistics() {
    return scan.getStatistics().add(sliceStatistics);
  }

  private boolean readChunk(
      SliceChunk chunk, SegmentFilter filter, ScanWorkspace workspace, BatchSink sink) {
    ScanColumns columns = new ChunkColumns(chunk, workspace);
    workspace.mask.selectAll(chunk.rowCount());
    workspace.mask.removePositions(
        chunk.slice().getDeletedRows(), chunk.index() * BucketSlice.CHUNK_ROWS);
    int liveCount = workspace.mask.countRows();
    int matchCount = filter.apply(columns, workspace, liveCount);
    scan.addRowCounts(liveCount, matchCount);
    RowSelection selection = workspace.selection;
    for (selection.start(workspace.mask); matchCount > 0 && selection.advance(workspace.mask); ) {
      if (!sink.accept(columns.read(scan.outputIndexes, selection))) {
        return false;
      }
    }
    return true;
  }

  private final class ChunkColumns implements ScanColumns {
    private final SliceChunk chunk;
    private final ScanWorkspace workspace;

    ChunkColumns(SliceChunk chunk, ScanWorkspace workspace) {
      this.chunk = chunk;
      this.workspace = workspace;
    }

    @Override
    public ColumnCursor getCursor(int columnIndex) {
      BucketSlice.Chunk values = chunk.slice().getChunk(columnIndex, chunk.index());
      return values.packed() == null
          ? new ColumnCursor.Linear(values.constant(), 0, workspace.getBuffers(columnIndex))
          : new ColumnCursor.Resident(values.packed(), workspace.getBuffers(columnIndex));
    }

    @Override
    public boolean isCoveredBy(int columnIndex, Domain domain) {
      BucketSlice.Chunk values = chunk.slice().getChunk(columnIndex, chunk.index());
      if (values.packed() != null) {
        return false;
      }
      Value constant = Value.of(values.constant());
      int fieldId = scan.filter.getFields().get(columnIndex).id();
      return ScanFilter.covers(
          domain, new ColumnStatistics(fieldId, constant, constant, 0, 0, null), chunk.rowCount());
    }
  }
}
