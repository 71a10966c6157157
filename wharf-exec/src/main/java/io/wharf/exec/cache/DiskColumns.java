package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.storage.file.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * Keeps packed columns in the disk cache once memory is full, so that a miss costs a read instead
 * of a decode. Thread-safe.
 *
 * <p>A full disk takes only the columns that are decoded twice within its capacity, so a scan of
 * more than that writes nothing.
 */
public final class DiskColumns {
  /** Opening a file costs more than decoding a smaller column. */
  private static final int MIN_COLUMN_BYTES = 8 << 10;

  private static final int MAX_TRACKED_KEYS = 200_000;

  private final StoreReader store;
  private final DiskCache disk;
  private final Cache<DataCache.ColumnKey, Long> recentlyDecodedBytes;

  DiskColumns(StoreReader store, DiskCache disk) {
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
      return rowCount >= MIN_COLUMN_BYTES && disk.hasFreeSpace();
    }

    /** Returns null if the column is not on disk. */
    public @Nullable PackedColumn tryRead(ColumnCodec codec) {
      if (storedBytes == 0) {
        return null;
      }
      byte[] content = codec.reserveBuffer(storedBytes);
      return store.tryReadDisk(entry, 0, storedBytes, content) ? ColumnCodec.decode(content) : null;
    }

    /** Writes a column that was just decoded, if the disk admits it. */
    public void offer(PackedColumn column, ColumnCodec codec) {
      long byteCount = column.getRetainedBytes();
      if (byteCount >= MIN_COLUMN_BYTES
          && byteCount <= 2L * CachedFile.MAX_SEGMENT_STRING_BYTES
          && (disk.hasFreeSpace() || recentlyDecodedBytes.asMap().put(key, byteCount) != null)) {
        codec.encode(column, (content, length) -> entry.write(0, length, content));
      }
    }
  }

  Slot openSlot(DataFile file, DataCache.ColumnKey key) {
    return new Slot(file, key);
  }
}
