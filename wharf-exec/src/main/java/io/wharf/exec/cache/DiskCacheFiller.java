package io.wharf.exec.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies new objects, and those that queries have read a part of, into the disk cache, so that the
 * first lookup of any other row or column does not wait for the store. Thread-safe.
 *
 * <p>While queries miss the cache, or none arrives, it copies at full speed: a few large requests
 * cost far less than the small ones that they prevent. Beside queries that hit, it sends smaller
 * requests and pauses after each. It always backs off when requests are slow, sends none while the
 * store throttles, and uses only three quarters of the cache.
 */
final class DiskCacheFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCacheFiller.class);

  /** The garbage collector gives a larger array pages of its own. */
  private static final int REQUEST_BYTES = (4 << 20) - (64 << 10);

  private static final int PACED_REQUEST_BYTES = 2 << 20;

  /** A request continues over a smaller cached range. */
  private static final int MIN_SKIPPED_BYTES = 1 << 20;

  private static final int MAX_CONCURRENT_COPIES =
      Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 6, 32);

  /** The average number of running requests of paced copies. */
  private static final int PACED_REQUEST_COUNT = 3;

  /** Slower requests show an overloaded store or network, so pauses grow with their square. */
  private static final Duration CONGESTED_REQUEST_DURATION = Duration.ofMillis(500);

  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
  private static final int MAX_QUEUED_OBJECTS = 16_384;
  private static final Duration THROTTLED_PAUSE = Duration.ofMillis(100);
  private static final long ACTIVITY_NANOS = Duration.ofSeconds(3).toNanos();

  private final ObjectStore store;
  private final DiskCache cache;
  private final Executor executor;

  @GuardedBy("this")
  private final LinkedHashSet<ObjectVersion> queue = new LinkedHashSet<>();

  /** A purge removes an object from here to cancel its remaining requests. */
  @GuardedBy("this")
  private final Set<ObjectVersion> runningCopies = new HashSet<>();

  @GuardedBy("this")
  private int threadCount;

  private volatile long lastMissNanos = System.nanoTime() - ACTIVITY_NANOS;
  private volatile long lastScanNanos = System.nanoTime() - ACTIVITY_NANOS;

  DiskCacheFiller(ObjectStore store, DiskCache cache, Executor executor) {
    this.store = store;
    this.cache = cache;
    this.executor = executor;
  }

  synchronized void addObject(ObjectVersion object) {
    if (queue.size() < MAX_QUEUED_OBJECTS
        && cache.admitsCopies()
        && !runningCopies.contains(object)
        && queue.add(object)
        && threadCount < MAX_CONCURRENT_COPIES) {
      threadCount++;
      executor.execute(this::copyObjects);
    }
  }

  /**
   * Adds an object that a query has missed. That of any but a bulk job precedes the queued ones.
   */
  synchronized void addMissedObject(ObjectVersion object) {
    lastMissNanos = System.nanoTime();
    addObject(object);
    if (!StoreThrottle.isBulkJob() && queue.contains(object)) {
      queue.addFirst(object);
    }
  }

  void recordScan() {
    lastScanNanos = System.nanoTime();
  }

  private boolean isPaced() {
    long nowNanos = System.nanoTime();
    return nowNanos - lastScanNanos < ACTIVITY_NANOS && nowNanos - lastMissNanos >= ACTIVITY_NANOS;
  }

  synchronized void cancelObjects(Predicate<ObjectVersion> isCanceled) {
    queue.removeIf(isCanceled);
    runningCopies.removeIf(isCanceled);
  }

  private synchronized boolean isRunning(ObjectVersion object) {
    return runningCopies.contains(object);
  }

  /** Returns the object that follows {@code copied}, or null if the calling thread must end. */
  private synchronized @Nullable ObjectVersion advanceQueue(@Nullable ObjectVersion copied) {
    runningCopies.remove(copied);
    if (queue.isEmpty()) {
      threadCount--;
      return null;
    }
    ObjectVersion next = queue.removeFirst();
    runningCopies.add(next);
    return next;
  }

  private void copyObjects() {
    byte[] buffer = {};
    long byteCount = 0;
    for (ObjectVersion object = advanceQueue(null); object != null; object = advanceQueue(object)) {
      try {
        buffer =
            buffer.length < Math.min(REQUEST_BYTES, object.size())
                ? new byte[(int) Math.min(REQUEST_BYTES, object.size())]
                : buffer;
        byteCount += copyObject(object, buffer);
      } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
        // Compaction may have replaced the object. A query that still needs it queues it again.
        LOGGER.debug("could not copy object {} into the disk cache", object.name(), e);
      }
    }
    LOGGER.debug("copied {} bytes into the disk cache", byteCount);
  }

  /** Returns the pause after a request that took {@code duration} to succeed or fail. */
  static Duration computePause(Duration duration, boolean isPaced) {
    long ratio =
        Math.max(
            isPaced ? MAX_CONCURRENT_COPIES / PACED_REQUEST_COUNT - 1 : 0,
            2 * duration.dividedBy(CONGESTED_REQUEST_DURATION));
    return Collections.min(List.of(duration.multipliedBy(ratio), MAX_PAUSE));
  }

  private long copyObject(ObjectVersion object, byte[] buffer)
      throws IOException, InterruptedException {
    long byteCount = 0;
    for (long offset = 0; ; ) {
      // Opened before the check of the queue, so that any later purge discards the write.
      DiskCache.Entry entry = object.openEntry(cache);
      offset = entry.findGapStart(offset, object.size());
      if (offset == object.size() || !isRunning(object) || !cache.admitsCopies()) {
        return byteCount;
      }
      if (store.isThrottled()) {
        Thread.sleep(THROTTLED_PAUSE);
        continue;
      }
      boolean isPaced = isPaced();
      long endOffset =
          Math.min(object.size(), offset + (isPaced ? PACED_REQUEST_BYTES : REQUEST_BYTES));
      int length = (int) (entry.findGapEnd(offset, endOffset, MIN_SKIPPED_BYTES) - offset);
      long startNanos = System.nanoTime();
      try {
        store.readRange(object.name(), offset, length, buffer);
        entry.write(offset, length, buffer);
      } finally {
        Thread.sleep(computePause(Duration.ofNanos(System.nanoTime() - startNanos), isPaced));
      }
      offset += length;
      byteCount += length;
    }
  }
}
