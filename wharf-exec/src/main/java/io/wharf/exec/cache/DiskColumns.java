package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.storage.file.DataFile;
import io.wharf.tuning.FastPath;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps packed columns in the disk cache once memory is full, so that a miss costs a read instead
 * of a decode. Thread-safe.
 *
 * <p>A disk that is half full takes only the columns that are decoded twice within its capacity. So
 * a scan of more than that writes nothing, and leaves the space to ranges, whose miss costs more.
 */
public final class DiskColumns {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskColumns.class);

  private static final int MAX_TRACKED_KEYS = 200_000;

  /** Columns are not written while this much waits for the disk. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private record Write(DiskCache.Entry entry, PackedColumn column, long byteCount) {}

  private final Executor executor;

  /** The first write is running. */
  @GuardedBy("this")
  private final Queue<Write> writes = new ArrayDeque<>();

  @GuardedBy("this")
  private long queuedBytes;

  private final StoreReader store;
  private final DiskCache disk;
  private final Cache<DataCache.ColumnKey, Long> recentlyDecodedBytes;

  DiskColumns(StoreReader store, DiskCache disk, Executor executor) {
    this.executor = executor;
    this.store = store;
    this.disk = disk;
    long minWeight = disk.getMaxBytes() / MAX_TRACKED_KEYS;
    this.recentlyDecodedBytes =
        Caffeine.newBuilder()
            .maximumWeight(disk.getMaxBytes())
            .<DataCache.ColumnKey, Long>weigher(
                (_, bytes) -> Math.clamp(Math.max(bytes, minWeight), 0, Integer.MAX_VALUE))
            .executor(Runnable::run)
            .build();
  }

  /** The location of one column, for one read or one write. */
  public final class Slot {
    private final DataCache.ColumnKey key;
    private final DiskCache.Entry entry;
    private final int storedBytes;

    private Slot(DataFile file, DataCache.ColumnKey key) {
      this.key = key;
      this.entry =
          disk.openEntry(
              file.objectName(),
              key.fileId()
                  + " "
                  + key.firstPosition()
                  + " "
                  + key.fieldId()
                  + " "
                  + key.physicalType()
                  + " "
                  + ColumnCodec.FORMAT_VERSION);
      this.storedBytes = (int) entry.findGapStart(0, Integer.MAX_VALUE);
    }

    /** Returns 0 if the column is not on disk. */
    public int getStoredBytes() {
      return storedBytes;
    }

    /** Returns whether any column of {@code rowCount} rows would be written. */
    public boolean accepts(int rowCount) {
      return FastPath.DISK_COLUMN.admits(rowCount) && disk.isHalfEmpty() && hasQueueSpace();
    }

    /** Returns null if the column is not on disk. */
    public @Nullable PackedColumn tryRead(ColumnCodec codec) {
      if (storedBytes == 0) {
        return null;
      }
      byte[] content = codec.reserveBuffer(storedBytes);
      return FastPath.DISK_COLUMN.recordUseIf(store.tryReadDisk(entry, 0, storedBytes, content))
          ? ColumnCodec.decode(content)
          : null;
    }

    /** Writes a column that was just decoded in the background, if the disk admits it. */
    public void offer(PackedColumn column) {
      long byteCount = column.getRetainedBytes();
      if (FastPath.DISK_COLUMN.admits(byteCount)
          && byteCount <= 2L * CachedFile.MAX_SEGMENT_STRING_BYTES
          && hasQueueSpace()
          && !disk.fence.rejectsCurrentTask()
          && (disk.isHalfEmpty() || recentlyDecodedBytes.asMap().put(key, byteCount) != null)) {
        addWrite(new Write(entry, column, byteCount));
      }
    }
  }

  private synchronized boolean hasQueueSpace() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  private synchronized void addWrite(Write write) {
    queuedBytes += write.byteCount();
    writes.add(write);
    if (writes.size() == 1) {
      executor.execute(() -> writeColumns(write));
    }
  }

  /** Removes the finished write, and returns the next one, or null if the writer must end. */
  private synchronized @Nullable Write advanceQueue() {
    queuedBytes -= writes.remove().byteCount();
    return writes.peek();
  }

  /** An entry rejects its write if a purge has come since the scan opened it. */
  private void writeColumns(Write first) {
    ColumnCodec codec = new ColumnCodec();
    for (Write write = first; write != null; write = advanceQueue()) {
      DiskCache.Entry entry = write.entry();
      try {
        codec.encode(write.column(), (content, length) -> entry.write(0, length, content));
      } catch (RuntimeException | OutOfMemoryError e) {
        LOGGER.debug("could not write a column to the disk cache", e);
      }
    }
  }

  Slot openSlot(DataFile file, DataCache.ColumnKey key) {
    return new Slot(file, key);
  }
}
