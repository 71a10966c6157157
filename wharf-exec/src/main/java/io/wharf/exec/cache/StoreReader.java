package io.wharf.exec.cache;

import static java.util.Objects.requireNonNull;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.memory.ManagedCache;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Range reads of immutable objects from CPU threads. Remote objects pass through the disk cache.
 * Thread-safe.
 *
 * <p>A read releases the thread's CPU slot only while its source is slow: queueing for a slot again
 * takes longer than a read from the operating system's page cache.
 */
public final class StoreReader implements ManagedCache, AutoCloseable {
  private static final long SLOW_READ_NANOS = 1_000_000;
  private static final long MAX_SAMPLE_NANOS = 4 * SLOW_READ_NANOS;
  private static final int AVERAGED_READ_COUNT = 8;

  /**
   * A request costs as much as the transfer of a megabyte, and a file has several for each column.
   */
  private static final int MAX_WHOLE_OBJECT_BYTES = 2 << 20;

  /**
   * One in this many bytes at the end of a larger object come together, because they hold a file's
   * footer and two page indexes for each column chunk.
   */
  private static final int TAIL_RATIO = 128;

  /** A query waits for no copy, so these few large requests bound only their buffers. */
  private static final int MAX_CONCURRENT_COPIES = 8;

  private static final int COPY_REQUEST_BYTES = 8 << 20;

  private record Disk(DiskCache cache, DiskCacheFiller filler, Executor executor) {}

  private record Request(ObjectVersion object, long offset, int length) {}

  private final ObjectStore store;
  private final boolean isStoreRemote;
  private final @Nullable Disk disk;
  private final Semaphore copyPermits = new Semaphore(MAX_CONCURRENT_COPIES);
  private final AtomicLong averageStoreNanos = new AtomicLong();
  private final AtomicLong averageDiskNanos = new AtomicLong();

  /** The misses of the disk cache. An equal read waits for the running one, and then hits. */
  private final Map<Request, CompletableFuture<Boolean>> runningRequests =
      new ConcurrentHashMap<>();

  /**
   * Creates a reader of {@code store}, which also resolves the locations of adopted files.
   *
   * @param diskCache null if the node has none
   * @param fillExecutor runs the blocking jobs that fill {@code diskCache} in the background
   */
  public StoreReader(
      ObjectStore store,
      boolean isStoreRemote,
      @Nullable DiskCache diskCache,
      Executor fillExecutor) {
    this.store = store;
    this.isStoreRemote = isStoreRemote;
    this.disk =
        diskCache == null
            ? null
            : new Disk(
                diskCache, new DiskCacheFiller(store, diskCache, fillExecutor), fillExecutor);
  }

  public static StoreReader ofLocalStore(ObjectStore store) {
    return new StoreReader(store, false, null, Runnable::run);
  }

  /**
   * Returns a reader that adds the bytes that it reads from the store to {@code byteCounter}.
   *
   * @param fillsOnMiss whether a miss of the disk cache calls {@link #fillDiskCache}
   */
  public RangeReader open(ObjectVersion object, boolean fillsOnMiss, LongAdder byteCounter) {
    return new ObjectReader(object, fillsOnMiss, byteCounter);
  }

  byte[] read(ObjectVersion object, long offset, long length, LongAdder byteCounter) {
    byte[] content = new byte[Math.toIntExact(length)];
    try {
      open(object, false, byteCounter).read(offset, content.length, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content;
  }

  /**
   * Starts to copy the first {@code object.size()} bytes of a remote object into the disk cache.
   */
  public void fillDiskCache(ObjectVersion object) {
    if (disk != null && isRemote(object.name())) {
      disk.filler().addObject(object);
    }
  }

  /** Returns the present limit of the disk cache, or 0 if there is none. */
  public long getDiskCacheBytes() {
    return disk == null ? 0 : disk.cache().getLimitBytes();
  }

  /** Reports that queries arrive, which copies into the disk cache must not delay. */
  public void recordScan() {
    if (disk != null) {
      disk.filler().recordScan();
    }
  }

  /** Returns whether {@code object} is on a local disk, or a miss would copy it there. */
  boolean keepsLocally(ObjectVersion object) {
    return (disk != null && disk.cache().admitsCopies()) || !needsNetwork(object);
  }

  private boolean needsNetwork(ObjectVersion object) {
    return open(object, false, new LongAdder()).needsNetwork(0, object.size());
  }

  /** Like {@link #fillDiskCache}, but returns after the copy, which may evict other objects. */
  void copyToDisk(ObjectVersion object, LongAdder byteCounter) {
    if (disk == null || !needsNetwork(object)) {
      return;
    }
    boolean _ =
        MorselScheduler.callBlocking(
            () -> {
              copyPermits.acquireUninterruptibly();
              return true;
            });
    try {
      for (long offset = 0; offset < object.size(); offset += COPY_REQUEST_BYTES) {
        byte[] _ =
            read(object, offset, Math.min(COPY_REQUEST_BYTES, object.size() - offset), byteCounter);
      }
    } finally {
      copyPermits.release();
    }
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> {
        if (disk != null) {
          disk.cache().fence.recordPurge();
        }
        retainObjects(purge.isLiveObject());
      }
      case Drop drop -> retainObjects(drop.isDroppedObject().negate());
    }
  }

  /** See {@link DiskCache#retainObjects}. */
  void retainObjects(LongPredicate isLive) {
    if (disk != null) {
      disk.filler().cancelObjects(object -> !isLive.test(DiskCache.hashObjectName(object.name())));
      disk.cache().retainObjects(isLive);
    }
  }

  /** See {@link DiskCache#refuseWrites}. */
  public void refuseDiskWrites() {
    if (disk != null) {
      disk.cache().refuseWrites();
    }
  }

  /** Stops filling the disk cache. It does not close the store. */
  @Override
  public void close() {
    if (disk != null) {
      disk.filler().cancelObjects(_ -> true);
    }
  }

  boolean isRemote(String name) {
    return ExternalFiles.isLocation(name) ? !name.startsWith("/") : isStoreRemote;
  }

  /** Returns null if the node has no disk cache. */
  @Nullable DiskColumns createDiskColumns() {
    return disk == null ? null : new DiskColumns(this, disk.cache(), disk.executor());
  }

  boolean tryReadDisk(DiskCache.Entry entry, long offset, int length, byte[] target) {
    return entry.findGapStart(offset, offset + length) == offset + length
        && callTimed(averageDiskNanos, () -> entry.tryRead(offset, length, target));
  }

  /** Runs {@code read}, and adds its duration to the moving average in {@code averageNanos}. */
  private static <T> T callTimed(AtomicLong averageNanos, Supplier<T> read) {
    long average = averageNanos.get();
    Supplier<T> timedRead =
        () -> {
          long startNanos = System.nanoTime();
          T result = read.get();
          long nanos = Math.min(System.nanoTime() - startNanos, MAX_SAMPLE_NANOS);
          averageNanos.set(average + (nanos - average) / AVERAGED_READ_COUNT);
          return result;
        };
    return average >= SLOW_READ_NANOS ? MorselScheduler.callBlocking(timedRead) : timedRead.get();
  }

  private final class ObjectReader implements RangeReader {
    private final ObjectVersion object;
    private final boolean fillsOnMiss;
    private final LongAdder byteCounter;

    ObjectReader(ObjectVersion object, boolean fillsOnMiss, LongAdder byteCounter) {
      this.object = object;
      this.fillsOnMiss = fillsOnMiss;
      this.byteCounter = byteCounter;
    }

    @Override
    public String getName() {
      return object.name();
    }

    @Override
    public long getSize() {
      return object.size();
    }

    @Override
    public boolean needsNetwork(long startOffset, long endOffset) {
      DiskCache.Entry entry = openEntry();
      return entry == null
          ? isRemote(object.name())
          : entry.findGapStart(startOffset, endOffset) < endOffset;
    }

    @Override
    public void read(long offset, int length, byte[] target) throws IOException {
      DiskCache.Entry entry = openEntry();
      try {
        if (!isRemote(object.name())) {
          byte[] _ = fetchRange(offset, length, target);
        } else if (entry == null) {
          byte[] _ = StoreThrottle.callRead(() -> fetchRange(offset, length, target));
        } else if (!FastPath.DISK_RANGE.recordUseIf(tryReadDisk(entry, offset, length, target))) {
          byte[] _ = StoreThrottle.callRead(() -> readThrough(entry, offset, length, target));
        }
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }

    /** Reads a range that {@code entry} lacked, and returns {@code target}. */
    private byte[] readThrough(DiskCache.Entry entry, long offset, int length, byte[] target) {
      long tailOffset =
          object.size() <= MAX_WHOLE_OBJECT_BYTES
              ? 0
              : object.size() - Math.min(object.size() / TAIL_RATIO, MAX_WHOLE_OBJECT_BYTES);
      boolean readsTail =
          fillsOnMiss
              && offset >= tailOffset
              && offset + length <= object.size()
              && requireNonNull(disk).cache().hasFreeSpace();
      Request request =
          readsTail
              ? new Request(object, tailOffset, (int) (object.size() - tailOffset))
              : new Request(object, offset, length);
      return callAfterEqualRequest(
          request,
          () -> {
            if (tryReadDisk(entry, offset, length, target)) {
              return target;
            }
            if (fillsOnMiss && request.length() < object.size()) {
              requireNonNull(disk).filler().addMissedObject(object);
            }
            if (readsTail) {
              byte[] content = fetchRange(tailOffset, request.length(), new byte[request.length()]);
              entry.write(tailOffset, content.length, content);
              System.arraycopy(content, (int) (offset - tailOffset), target, 0, length);
            } else {
              byte[] _ = fetchRange(offset, length, target);
              // A long scan would only replace content that short queries need.
              if (!fillsOnMiss
                  || requireNonNull(disk).cache().hasFreeSpace()
                  || !StoreThrottle.isBulkJob()) {
                entry.write(offset, length, target);
              }
            }
            return target;
          });
    }

    @Override
    public void prefetch(long offset, int length) throws IOException {
      DiskCache.Entry entry = openEntry();
      if (entry == null
          || !requireNonNull(disk).cache().hasFreeSpace()
          || (fillsOnMiss && object.size() <= MAX_WHOLE_OBJECT_BYTES)) {
        return;
      }
      Supplier<Boolean> copy =
          () -> {
            if (needsNetwork(offset, offset + length)) {
              entry.write(offset, length, fetchRange(offset, length, new byte[length]));
            }
            return true;
          };
      try {
        boolean _ =
            StoreThrottle.callRead(
                () -> callAfterEqualRequest(new Request(object, offset, length), copy));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      if (fillsOnMiss) {
        disk.filler().addMissedObject(object);
      }
    }

    /** Runs {@code read} after a running equal request, so that it finds that one's bytes. */
    private <T> T callAfterEqualRequest(Request request, Supplier<T> read) {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      CompletableFuture<Boolean> earlier = runningRequests.putIfAbsent(request, completion);
      try {
        if (earlier != null) {
          boolean _ =
              MorselScheduler.callBlocking(
                  () -> Completions.await(earlier, CancellationScope::throwIfCanceled));
        }
        return read.get();
      } finally {
        runningRequests.remove(request, completion);
        completion.complete(true);
      }
    }

    private byte[] fetchRange(long offset, int length, byte[] target) {
      byte[] _ = callTimed(averageStoreNanos, () -> readStore(offset, length, target));
      byteCounter.add(length);
      return target;
    }

    /** Returns null if the object does not pass through a disk cache. */
    private DiskCache.@Nullable Entry openEntry() {
      return disk != null && isRemote(object.name()) && FastPath.DISK_RANGE.isEnabled()
          ? object.openEntry(disk.cache())
          : null;
    }

    private byte[] readStore(long offset, int length, byte[] target) {
      try {
        store.readRange(object.name(), offset, length, target);
        return target;
      } catch (NoSuchFileException e) {
        throw new WharfException(
            SqlState.UNDEFINED_FILE,
            "object \"%s\" is missing from the store; the statement's snapshot may have expired"
                .formatted(object.name()),
            e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
