package io.wharf.exec.scan;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.ColumnCodec;
import io.wharf.exec.cache.ColumnPacker;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.memory.HeapShare;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ColumnReader;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * The decoders of the columns that a morsel does not find in memory. Their buffers take megabytes
 * for each column, and every blocked task has a thread, so threads share them through a pool that
 * is bounded by the cores and the heap. An instance is not thread-safe.
 */
final class ColumnDecoders {
  private static final long HEAP_BYTES_PER_INSTANCE = 512 << 20;

  /**
   * At most one for each slot of both lanes of the scheduler, and one for a task that is blocked.
   */
  private static final Deque<ColumnDecoders> POOL =
      new LinkedBlockingDeque<>(
          Math.clamp(
              HeapShare.HEAP_BYTES / HEAP_BYTES_PER_INSTANCE,
              1,
              2 * Runtime.getRuntime().availableProcessors() + 1));

  final ColumnCodec codec = new ColumnCodec();

  private final ColumnReader segmentReader = new ColumnReader();
  private final ColumnPacker packer = new ColumnPacker();
  private final List<ColumnReader> readers = new ArrayList<>();

  private ColumnDecoders() {}

  static ColumnDecoders acquire() {
    ColumnDecoders decoders = POOL.pollFirst();
    return decoders != null ? decoders : new ColumnDecoders();
  }

  /** Returns the decoders to the pool, unless it is full or wide values have enlarged them. */
  void release() {
    if (readers.size() > ScanWorkspace.MAX_NARROW_COLUMN_COUNT) {
      readers.subList(ScanWorkspace.MAX_NARROW_COLUMN_COUNT, readers.size()).clear();
    }
    if (!segmentReader.hasLargeBuffers()
        && readers.stream().noneMatch(ColumnReader::hasLargeBuffers)) {
      boolean _ = POOL.offerFirst(this);
    }
  }

  ColumnReader getReader(int columnIndex) {
    while (readers.size() <= columnIndex) {
      readers.add(new ColumnReader());
    }
    return readers.get(columnIndex);
  }

  PackedColumn decodeSegment(
      RangeReader input, CachedFile.Segment segment, ColumnChunk chunk, Field field) {
    segmentReader.open(input, chunk, field);
    return packer.pack(
        segmentReader.readRange(segment.firstRow(), segment.rowCount()), segment.rowCount());
  }
}
