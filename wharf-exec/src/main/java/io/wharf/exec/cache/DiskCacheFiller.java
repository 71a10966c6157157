package io.wharf.exec.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies new objects, and those that queries have read a part of, into the disk cache, so that the
 * first lookup of any other row or column does not wait for the store. Thread-safe.
 *
 * <p>It copies few objects at a time. After each request it pauses for as long as that took, so it
 * slows down with the store. It sends none while the store is busy, and uses only the first half of
 * the cache.
 */
final class DiskCacheFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCacheFiller.class);
  private static final int REQUEST_BYTES = 2 << 20;
  private static final int MAX_CONCURRENT_COPIES = 6;
  private static final int MAX_QUEUED_OBJECTS = 16_384;
  private static final Duration BUSY_PAUSE = Duration.ofMillis(100);

  private final ObjectStore store;
  private final DiskCache cache;
  private final BooleanSupplier isStoreBusy;
  private final Executor executor;

  @GuardedBy("this")
  private final LinkedHashSet<ObjectVersion> queue = new LinkedHashSet<>();

  /** A purge removes an object from here to cancel its remaining requests. */
  @GuardedBy("this")
  private final Set<ObjectVersion> runningCopies = new HashSet<>();

  @GuardedBy("this")
  private int threadCount;

  DiskCacheFiller(
      ObjectStore store, DiskCache cache, BooleanSupplier isStoreBusy, Executor executor) {
    this.store = store;
    this.cache = cache;
    this.isStoreBusy = isStoreBusy;
    this.executor = executor;
  }

  synchronized void addObject(ObjectVersion object) {
    if (queue.size() < MAX_QUEUED_OBJECTS
        && cache.isHalfEmpty()
        && !runningCopies.contains(object)
        && queue.add(object)
        && threadCount < MAX_CONCURRENT_COPIES) {
      threadCount++;
      executor.execute(this::copyObjects);
    }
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
    long byteCount = 0;
    for (ObjectVersion object = advanceQueue(null); object != null; object = advanceQueue(object)) {
      try {
        byteCount += copyObject(object);
      } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
        // Compaction may have replaced the object. A query that still needs it queues it again.
        LOGGER.debug("could not copy object {} into the disk cache", object.name(), e);
      }
    }
    LOGGER.debug("copied {} bytes into the disk cache", byteCount);
  }

  private long copyObject(ObjectVersion object) throws IOException, InterruptedException {
    byte[] buffer = {};
    long byteCount = 0;
    for (long offset = 0; ; ) {
      // Opened before the check of the queue, so that any later purge discards the write.
      DiskCache.Entry entry = object.openEntry(cache);
      offset = entry.findGapStart(offset, object.size());
      if (offset == object.size() || !isRunning(object) || !cache.isHalfEmpty()) {
        return byteCount;
      }
      if (isStoreBusy.getAsBoolean()) {
        Thread.sleep(BUSY_PAUSE);
        continue;
      }
      int length = (int) Math.min(REQUEST_BYTES, object.size() - offset);
      buffer = buffer.length < length ? new byte[length] : buffer;
      long startNanos = System.nanoTime();
      store.readRange(object.name(), offset, length, buffer);
      entry.write(offset, length, buffer);
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
      offset += length;
      byteCount += length;
    }
  }
}
