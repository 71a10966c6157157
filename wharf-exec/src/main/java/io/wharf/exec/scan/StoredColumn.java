package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.ColumnBuffers;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.DiskColumns;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.PackedIntegers;
import io.wharf.exec.cache.RowMask;
import io.wharf.exec.cache.RowSelection;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.PageIndex;
import io.wharf.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/**
 * A column of a segment that is read from the cache, or else from just the pages with selected
 * rows.
 */
final class StoredColumn implements ColumnCursor {
  /** A column is cached at once if a scan needs at least one in this many of its rows. */
  private static final int DENSE_ROW_RATIO = 4;

  /** So many rows usually decode every page, and are cached at once while that evicts nothing. */
  private static final int MIN_ROWS_IN_ALL_PAGES = 512;

  /**
   * Loading this many packed bytes from disk costs about as much as decoding one compressed byte.
   */
  private static final int DECODE_COST_RATIO = 16;

  private final SegmentColumns owner;
  private final int columnIndex;
  private final Field field;
  private final ColumnChunk chunk;
  private final DataCache.ColumnKey key;
  private @Nullable PackedColumn packed;
  private @Nullable ColumnReader pageReader;

  /** Null until {@link #startFetch} has decided {@code isAdmitted}. */
  private @Nullable RangeReader input;

  private boolean isAdmitted;

  /** Null unless a decoded column should also be kept on disk. */
  private DiskColumns.@Nullable Slot diskSlot;

  StoredColumn(SegmentColumns owner, int columnIndex, Field field, ColumnChunk chunk) {
    this.owner = owner;
    this.columnIndex = columnIndex;
    this.field = field;
    this.chunk = chunk;
    this.key = owner.getKey(field);
    this.packed = owner.scan.cache.findColumn(key);
  }

  @Override
  public void prune(ScanFilter.Restriction restriction, RowMask mask) {
    if (packed == null) {
      prunePages(restriction, mask);
    } else if (packed instanceof PackedColumn.Longs(PackedIntegers values)
        && !(restriction instanceof ScanFilter.DomainRestriction domain && domain.hasKernel())) {
      values.retainBlocks(
          field.id(),
          statistics -> restriction.mayMatch(statistics, owner.segment.rowCount()),
          mask);
    }
  }

  /** Returns null unless the column is in memory. */
  @Nullable PackedColumn findPacked() {
    return packed;
  }

  boolean mayReadPages() {
    return packed == null && !isAdmitted;
  }

  ColumnChunk getChunk() {
    return chunk;
  }

  private void prunePages(ScanFilter.Restriction restriction, RowMask mask) {
    PageIndex pages = chunk.getPageIndex(owner.openInput());
    for (int page = 0; page < pages.getPageCount(); page++) {
      int startRow = pages.getFirstRow(page) - owner.segment.firstRow();
      int endRow = startRow + pages.getRowCount(page);
      if (endRow > 0
          && startRow < owner.segment.rowCount()
          && !restriction.mayMatch(
              pages.getStatistics(page).convertTo(field.type().getPhysicalType()),
              pages.getRowCount(page))) {
        mask.removeRange(startRow, endRow);
      }
    }
  }

  @Override
  public void startFetch(int selectedRowCount) {
    if (packed != null || input != null) {
      return;
    }
    int rowCount = owner.extrapolateRowCount(selectedRowCount);
    DataCache cache = owner.scan.cache;
    boolean isCacheable = owner.scan.admitsFile(owner.version.file()) && !isCopied(rowCount);
    boolean readsMostPages = rowCount >= DataCache.FULL_READ_COST;
    isAdmitted = isCacheable && shouldCache(rowCount);
    DiskColumns.Slot slot = cache.openDiskSlot(owner.version.file(), key);
    if (slot != null
        && (isAdmitted
            || readsMostPages
            || slot.getStoredBytes() <= DECODE_COST_RATIO * chunk.estimateFetchedBytes(rowCount))) {
      PackedColumn stored = slot.tryRead(owner.workspace.getDecoders().codec);
      if (stored != null) {
        packed = isAdmitted ? cache.getColumn(key, () -> stored) : stored;
        return;
      }
      if (isCacheable && (isAdmitted || (readsMostPages && !mustRecur())) && cache.isFull()) {
        diskSlot = slot;
        isAdmitted |= slot.accepts(owner.segment.rowCount());
      }
    }
    RowMask mask = owner.workspace.mask;
    input =
        isAdmitted
            ? owner.openChunk(chunk, 0, owner.segment.rowCount(), readsMostPages)
            : owner.openChunk(chunk, mask.getFirstRow(), mask.getEndRow(), readsMostPages);
  }

  @Override
  public @Nullable PackedColumn prepare(int rowCount) {
    startFetch(rowCount);
    if (packed == null && pageReader == null) {
      RangeReader pages = requireNonNull(input);
      if (pages instanceof ChunkPrefetch prefetch) {
        prefetch.awaitLocations();
      }
      if (isAdmitted) {
        packed =
            owner.loadColumn(
                chunk, () -> owner.scan.cache.getColumn(key, () -> decodeColumn(pages)));
      } else {
        owner.reserveDecoders();
        pageReader = owner.workspace.getDecoders().getReader(columnIndex);
        pageReader.open(pages, chunk, field);
      }
    }
    if (packed != null
        && owner.version.firstRowId() != FileVersion.UNASSIGNED
        && rowCount >= DataCache.FULL_READ_COST
        && !isCopied(rowCount)) {
      owner.scan.markHot(columnIndex);
    }
    return packed;
  }

  private PackedColumn decodeColumn(RangeReader pages) {
    PackedColumn column =
        owner.workspace.getDecoders().decodeSegment(pages, owner.segment, chunk, field);
    if (diskSlot != null) {
      diskSlot.offer(column);
    }
    return column;
  }

  /** A bulk change copies each column once, and must not evict the columns of queries. */
  private boolean isCopied(int rowCount) {
    return rowCount >= DataCache.FULL_READ_COST && owner.scan.isCopiedColumn(columnIndex);
  }

  /** The scan may read a column that nothing else does, such as the join key of a MERGE. */
  private boolean mustRecur() {
    return (owner.scan.context.modifiesRows() || owner.scan.isLargeReplicatedScan)
        && !owner.scan.cache.isHalfEmpty();
  }

  private boolean shouldCache(int rowCount) {
    return (rowCount >= owner.segment.rowCount() / DENSE_ROW_RATIO && !mustRecur())
        || (rowCount >= MIN_ROWS_IN_ALL_PAGES && owner.scan.cache.isHalfEmpty())
        || (owner.scan.cache.recordPartialRead(key, rowCount)
            && (rowCount >= DataCache.FULL_READ_COST || owner.scan.tryAcquireLookupAdmission()));
  }

  @Override
  public ColumnVector read(RowSelection selection) {
    ColumnBuffers buffers = owner.workspace.getBuffers(columnIndex);
    if (packed != null) {
      return packed.unpack(selection, buffers);
    }
    int[] rows = selection.getRows();
    int[] groupRows = buffers.getStarts();
    int count = selection.getCount();
    int firstRow = owner.segment.firstRow();
    for (int i = 0; i < count; i++) {
      groupRows[i] = firstRow + rows[i];
    }
    owner.startRead();
    ColumnReader reader = requireNonNull(pageReader);
    return rows[count - 1] - rows[0] == count - 1
        ? reader.readRange(groupRows[0], count)
        : reader.readSelected(groupRows, 0, count);
  }
}
