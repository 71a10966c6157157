package io.wharf.exec.scan;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.ColumnBuffers;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.type.Value;
import io.wharf.vector.ColumnBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The columns of one segment, each opened at its first use. Not thread-safe. */
final class SegmentColumns implements ScanColumns, AutoCloseable {
  private static final long MAX_PREFETCHED_BYTES = 2L * ChunkPrefetch.MAX_BYTES;
  private static final int MAX_PREFETCH_COUNT = 64;

  /** The buffers of more readers must not outlive their reservation. */
  private static final int MAX_REUSED_READER_COUNT = 8;

  /** The buffers of a reader that do not depend on the size of its pages. */
  private static final int READER_BYTES = 96 << 10;

  final TableScan scan;
  final ScanWorkspace workspace;
  final FileVersion version;
  final CachedFile.Segment segment;
  private final CachedFile file;
  private final @Nullable ColumnCursor[] cursors;
  private final List<ChunkPrefetch> prefetches = new ArrayList<>();
  private long prefetchedBytes;
  private int pagedColumnCount;

  /** The rows that this read covers. Other reads of the scan cover the rest of the segment. */
  private int sliceRowCount;

  private int openedReaderCount;

  /** Null until {@link #reserveDecoders} has reserved memory. */
  private DecoderMemory.@Nullable Lease decoderLease;

  /** Null until the file is opened, which cached columns do not need. */
  private @Nullable RangeReader input;

  SegmentColumns(
      TableScan scan,
      ScanWorkspace workspace,
      FileVersion version,
      CachedFile file,
      CachedFile.Segment segment,
      @Nullable RangeReader input) {
    this.input = input;
    this.scan = scan;
    this.workspace = workspace;
    this.version = version;
    this.file = file;
    this.segment = segment;
    this.sliceRowCount = segment.rowCount();
    this.cursors = new ColumnCursor[scan.filter.getFields().size()];
  }

  DataCache.ColumnKey getKey(Field field) {
    return DataCache.ColumnKey.of(version.file().id(), segment.firstPosition(), field);
  }

  @Override
  public void recordSelection(int columnIndex, int scannedCount, int matchCount) {
    SegmentLookup.recordSelection(this, columnIndex, scannedCount, matchCount);
  }

  void setSliceRowCount(int rowCount) {
    sliceRowCount = Math.max(1, rowCount);
  }

  /** Returns the rows that the scan needs of the segment, if this read needs {@code rowCount}. */
  int extrapolateRowCount(int rowCount) {
    return (int) Math.min(segment.rowCount(), (long) rowCount * segment.rowCount() / sliceRowCount);
  }

  RangeReader openInput() {
    if (input == null) {
      input = scan.cache.openFile(version.file(), scan.storeBytes);
    }
    return input;
  }

  /**
   * Returns a reader of the file that is fetching rows [startRow, endRow) of the segment if they
   * are remote. If {@code isDense}, the scan reads most of their pages.
   */
  RangeReader openChunk(ColumnChunk chunk, int startRow, int endRow, boolean isDense) {
    RangeReader content = openInput();
    long byteCount = chunk.estimateFetchedBytes(endRow - startRow);
    if (prefetches.size() == MAX_PREFETCH_COUNT
        || prefetchedBytes + byteCount > MAX_PREFETCHED_BYTES
        || !chunk.needsNetwork(content)) {
      return content;
    }
    prefetchedBytes += byteCount;
    prefetches.add(
        new ChunkPrefetch(
            content,
            chunk,
            segment.firstRow() + startRow,
            segment.firstRow() + endRow,
            isDense && endRow - startRow > segment.rowCount() / 2));
    return prefetches.getLast();
  }

  /**
   * Precedes the opening of each page reader, and reserves memory for all columns that may need
   * one. Wharf's own pages are small, so only many readers of a wide scan need that.
   */
  void reserveDecoders() {
    boolean isWide =
        ++openedReaderCount > MAX_REUSED_READER_COUNT
            && cursors.length > ScanWorkspace.MAX_NARROW_COLUMN_COUNT;
    if (decoderLease != null || (version.file().adoption() == null && !isWide)) {
      return;
    }
    List<ColumnChunk> chunks = new ArrayList<>();
    for (int index = 0; index < cursors.length; index++) {
      if (getCursor(index) instanceof StoredColumn column && column.mayReadPages()) {
        chunks.add(column.getChunk());
      }
    }
    pagedColumnCount = chunks.size();
    decoderLease = scan.decoderMemory.reserveChunks(chunks, (long) READER_BYTES * chunks.size());
  }

  /** Precedes each read of a column's pages. */
  void startRead() {
    if (decoderLease != null) {
      decoderLease.startRead();
    }
  }

  /** Runs {@code loader}, which may decode {@code chunk}, with memory reserved for that. */
  PackedColumn loadColumn(ColumnChunk chunk, Supplier<PackedColumn> loader) {
    if (decoderLease != null || version.file().adoption() == null) {
      startRead();
      return loader.get();
    }
    try (DecoderMemory.Lease lease = scan.decoderMemory.reserveChunks(List.of(chunk))) {
      lease.startRead();
      PackedColumn column = loader.get();
      workspace.releaseDecoders();
      return column;
    }
  }

  @Override
  public void close() {
    if (decoderLease != null) {
      if (pagedColumnCount > MAX_REUSED_READER_COUNT) {
        workspace.discardDecoders();
      }
      decoderLease.close();
    }
    prefetches.forEach(ChunkPrefetch::releaseBuffers);
  }

  /** Returns false only if the row group's statistics exclude all of its rows. */
  boolean mayMatch(ScanFilter.Restriction restriction) {
    return restriction.mayMatch(
        getStatistics(restriction.columnIndex()), segment.rowGroup().getRowCount());
  }

  @Override
  public boolean isCoveredBy(int columnIndex, Domain domain) {
    return ScanFilter.covers(domain, getStatistics(columnIndex), segment.rowGroup().getRowCount());
  }

  @Override
  public ColumnCursor getCursor(int columnIndex) {
    ColumnCursor cursor = cursors[columnIndex];
    if (cursor == null) {
      cursor = openCursor(columnIndex);
      cursors[columnIndex] = cursor;
    }
    return cursor;
  }

  ColumnStatistics getStatistics(int columnIndex) {
    Field field = scan.filter.getFields().get(columnIndex);
    ColumnChunk chunk = file.findChunk(segment, field);
    return chunk != null
        ? chunk.getStatistics().convertTo(field.type().getPhysicalType())
        : ColumnStatistics.ofConstant(
            field.id(), version.file().getConstant(field), segment.rowGroup().getRowCount());
  }

  private ColumnCursor openCursor(int columnIndex) {
    Field field = scan.filter.getFields().get(columnIndex);
    ColumnChunk chunk = file.findChunk(segment, field);
    ColumnBuffers buffers = workspace.getBuffers(columnIndex);
    long base = SystemColumns.getBase(field, version);
    if (base != FileVersion.UNASSIGNED) {
      long step = SystemColumns.getStep(field);
      ColumnCursor.Linear inherited =
          new ColumnCursor.Linear(base + step * segment.firstPosition(), step, buffers);
      return chunk == null
          ? inherited
          : new ColumnCursor.Inheriting(
              new StoredColumn(this, columnIndex, field, chunk), inherited);
    }
    if (chunk == null) {
      return switch (version.file().getConstant(field)) {
        case Value.NullValue() -> ColumnCursor.Absent.of(field.type().getPhysicalType());
        case Value.LongValue(long value) -> new ColumnCursor.Linear(value, 0, buffers);
        case Value value -> new ColumnCursor.Repeated(value, new ColumnBuilder(field.type()));
      };
    }
    return chunk.getStatistics().convertTo(field.type().getPhysicalType()).isConstantLong()
        ? new ColumnCursor.Linear(
            ((Value.LongValue) chunk.getStatistics().minimum()).value(), 0, buffers)
        : new StoredColumn(this, columnIndex, field, chunk);
  }
}
