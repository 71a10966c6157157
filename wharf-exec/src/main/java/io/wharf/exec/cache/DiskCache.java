package io.wharf.exec.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.wharf.exec.morsel.PurgeFence;
import io.wharf.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps byte ranges of remote objects on a local disk, across restarts, and serves any range that
 * they cover together. A corrupt file or a failure of the disk is only a miss. Thread-safe.
 *
 * <p>Invariant: bytes that were requested before a call of {@link #retainObjects} are not added
 * after it, so a read in progress cannot restore purged rows.
 */
public final class DiskCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);
  private static final int FILE_OVERHEAD_BYTES = 4096;

  /** Bounds how long a file's rows stay on this disk after their last read. */
  private static final Duration RETENTION = Duration.ofDays(1);

  /** A file's modification time records its last use this precisely, for the next start. */
  private static final Duration USE_RESOLUTION = Duration.ofHours(1);

  private final Path directory;
  private final String warehouseId;
  private final long maxBytes;
  private final LongSupplier freeBytes;
  private final Cache<Extent, Instant> useTimes;

  /** No extent contains another, except after a race, which can only cause a miss. */
  private final NavigableSet<Extent> extents = new ConcurrentSkipListSet<>();

  private final AtomicLong purgeCount = new AtomicLong();

  /** Writers of files share it, and {@link #refuseWrites} excludes them. */
  private final ReadWriteLock writeLock = new ReentrantReadWriteLock();

  private boolean refusesWrites;
  final PurgeFence fence = new PurgeFence();

  /** Opens the cache in {@code directory}, which it creates if necessary and then owns. */
  public DiskCache(Path directory, String warehouseId, long maxBytes) throws IOException {
    this(directory, warehouseId, maxBytes, directory.toFile()::getUsableSpace);
  }

  DiskCache(Path directory, String warehouseId, long maxBytes, LongSupplier freeBytes)
      throws IOException {
    this.freeBytes = freeBytes;
    this.directory = LocalFiles.createPrivateDirectory(directory);
    this.warehouseId = warehouseId;
    this.maxBytes = maxBytes;
    this.useTimes =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .<Extent, Instant>weigher(
                (extent, _) ->
                    Math.clamp((long) extent.length() + FILE_OVERHEAD_BYTES, 0, Integer.MAX_VALUE))
            .expireAfter(
                Expiry.<Extent, Instant>writing(
                    (_, useTime) -> Duration.between(Instant.now(), useTime.plus(RETENTION))))
            .<Extent, Instant>evictionListener(
                (extent, _, _) -> deleteExtent(requireNonNull(extent)))
            .build();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String fileName = file.getFileName().toString();
        Extent extent = Extent.parseFileName(fileName);
        if (extent != null) {
          extents.add(extent);
          // A file that has vanished gets the time 0, and so expires.
          useTimes.put(extent, Instant.ofEpochMilli(file.toFile().lastModified()));
        } else if (isCacheFile(fileName)) {
          // No purge would find a file of another format version.
          Files.delete(file);
        }
      }
    }
  }

  /** Returns whether any release may have written a file named {@code fileName}. */
  static boolean isCacheFile(String fileName) {
    return fileName.matches("[0-9a-f]{16}-.*");
  }

  /** Returns what the names of an object's cache files start with. */
  public static long hashObjectName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
  }

  /**
   * Deletes the content of all objects but those whose {@link #hashObjectName} {@code isLive}
   * accepts.
   */
  void retainObjects(LongPredicate isLive) {
    purgeCount.incrementAndGet();
    for (Extent extent : extents) {
      if (!isLive.test(extent.objectHash())) {
        removeExtent(extent);
      }
    }
  }

  /** Waits for the files that are being written. No file is created afterward. */
  void refuseWrites() {
    writeLock.writeLock().lock();
    try {
      refusesWrites = true;
    } finally {
      writeLock.writeLock().unlock();
    }
  }

  long getMaxBytes() {
    return maxBytes;
  }

  private long getUsedBytes() {
    return useTimes.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  long getLimitBytes() {
    return useTimes.policy().eviction().orElseThrow().getMaximum();
  }

  /**
   * Leaves at least as much of the disk free as the cache takes, for spill files and a local store.
   */
  private void updateLimit() {
    long limit = Math.min(maxBytes, (getUsedBytes() + freeBytes.getAsLong()) / 2);
    useTimes.policy().eviction().orElseThrow().setMaximum(limit);
  }

  boolean hasFreeSpace() {
    return getUsedBytes() < getLimitBytes() - getLimitBytes() / 10;
  }

  /** Returns whether it takes content that no query has asked for. */
  boolean admitsCopies() {
    return getUsedBytes() < getLimitBytes() - getLimitBytes() / 4;
  }

  boolean isHalfEmpty() {
    return getUsedBytes() < getLimitBytes() / 2;
  }

  /**
   * Opens an entry for one read, and for the write that follows a miss.
   *
   * @param variant distinguishes the versions of the object, and the data that is derived from it
   */
  Entry openEntry(String objectName, String variant) {
    return new Entry(
        hashObjectName(objectName),
        hashObjectName(warehouseId + "\n" + objectName + "\n" + variant));
  }

  /** The cached ranges of one immutable byte string. */
  final class Entry {
    private final long objectHash;
    private final long contentHash;
    private final long initialPurgeCount = purgeCount.get();

    private Entry(long objectHash, long contentHash) {
      this.objectHash = objectHash;
      this.contentHash = contentHash;
    }

    /**
     * Returns the first offset at or after {@code startOffset} that is not cached, up to {@code
     * endOffset}.
     */
    long findGapStart(long startOffset, long endOffset) {
      long offset = startOffset;
      while (offset < endOffset) {
        Extent extent = findExtent(offset);
        if (extent == null) {
          return offset;
        }
        offset = extent.getEndOffset();
      }
      return endOffset;
    }

    /**
     * Returns the start of the first extent after {@code startOffset} that has at least {@code
     * minLength} bytes, up to {@code endOffset}.
     */
    long findGapEnd(long startOffset, long endOffset, int minLength) {
      return extents
          .subSet(
              new Extent(objectHash, contentHash, startOffset + 1, 0),
              new Extent(objectHash, contentHash, endOffset, 0))
          .stream()
          .filter(extent -> extent.length() >= minLength)
          .mapToLong(Extent::offset)
          .findFirst()
          .orElse(endOffset);
    }

    /** Stores a range at the start of {@code target}, or returns false if a part is not cached. */
    boolean tryRead(long startOffset, int length, byte[] target) {
      long endOffset = startOffset + length;
      for (long offset = startOffset; offset < endOffset; ) {
        Extent extent = findExtent(offset);
        if (extent == null) {
          return false;
        }
        long partEnd = Math.min(endOffset, extent.getEndOffset());
        try {
          extent.readFile(directory, offset, partEnd, target, (int) (offset - startOffset));
          recordUse(extent);
        } catch (IOException e) {
          LOGGER.debug("could not read cache file {}", extent.getFileName(), e);
          removeExtent(extent);
          return false;
        }
        offset = partEnd;
      }
      return true;
    }

    /** Caches the first {@code length} bytes of {@code content} as the range at {@code offset}. */
    void write(long offset, int length, byte[] content) {
      Extent added = new Extent(objectHash, contentHash, offset, length);
      long endOffset = added.getEndOffset();
      if (findGapStart(offset, endOffset) == endOffset || purgeCount.get() != initialPurgeCount) {
        return;
      }
      updateLimit();
      writeLock.readLock().lock();
      try {
        if (refusesWrites) {
          return;
        }
        added.writeFile(directory, content);
      } catch (IOException e) {
        LOGGER.warn(
            "could not write cache file {} in {}: {}",
            added.getFileName(),
            directory,
            e.toString());
        removeExtent(added);
        return;
      } finally {
        writeLock.readLock().unlock();
      }
      extents.add(added);
      useTimes.put(added, Instant.now());
      if (purgeCount.get() != initialPurgeCount || fence.rejectsCurrentTask()) {
        removeExtent(added);
        return;
      }
      for (Extent other :
          extents.subSet(
              new Extent(objectHash, contentHash, offset, 0),
              new Extent(objectHash, contentHash, endOffset, 0))) {
        if (other.getEndOffset() <= endOffset && !other.equals(added)) {
          removeExtent(other);
        }
      }
    }

    /** Returns null if the byte at {@code offset} is not cached. */
    private @Nullable Extent findExtent(long offset) {
      Extent extent = extents.floor(new Extent(objectHash, contentHash, offset, Integer.MAX_VALUE));
      return extent != null
              && extent.objectHash() == objectHash
              && extent.contentHash() == contentHash
              && extent.getEndOffset() > offset
          ? extent
          : null;
    }
  }

  private void recordUse(Extent extent) throws IOException {
    Instant useTime = useTimes.getIfPresent(extent);
    Instant now = Instant.now();
    if (useTime != null
        && useTime.plus(USE_RESOLUTION).isBefore(now)
        && useTimes.asMap().replace(extent, useTime, now)) {
      Files.setLastModifiedTime(directory.resolve(extent.getFileName()), FileTime.from(now));
    }
  }

  private void removeExtent(Extent extent) {
    useTimes.invalidate(extent);
    deleteExtent(extent);
  }

  private void deleteExtent(Extent extent) {
    extents.remove(extent);
    try {
      Files.deleteIfExists(directory.resolve(extent.getFileName()));
    } catch (IOException e) {
      LOGGER.warn(
          "could not delete cache file {} in {}: {}",
          extent.getFileName(),
          directory,
          e.toString());
    }
  }
}
