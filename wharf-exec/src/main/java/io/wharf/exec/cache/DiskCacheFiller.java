package io.wharf.exec.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the objects that queries have read a part of into the disk cache, so that the first lookup
 * of any other row or column does not wait for the store. Thread-safe.
 *
 * <p>It sends one request at a time, and then pauses for as long as that took, so it slows down
 * with the store. It sends none while the store is busy, and uses only the first half of the cache.
 */
final class DiskCacheFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCacheFiller.class);
  private static final int REQUEST_BYTES = 2 << 20;
  private static final int MAX_QUEUED_OBJECTS = 16_384;
  private static final Duration BUSY_PAUSE = Duration.ofMillis(100);

  private final ObjectStore store;
  private final DiskCache cache;
  private final BooleanSupplier isStoreBusy;
  private final Executor executor;

  /** An object stays here until it is copied, so that a purge can cancel its remaining requests. */
  @GuardedBy("this")
  private final LinkedHashSet<ObjectVersion> queue = new LinkedHashSet<>();

  @GuardedBy("this")
  private boolean isRunning;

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
        && queue.add(object)
        && !isRunning) {
      isRunning = true;
      executor.execute(this::copyObjects);
    }
  }

  synchronized void cancelObjects(Predicate<ObjectVersion> isCanceled) {
    queue.removeIf(isCanceled);
  }

  private synchronized boolean isQueued(ObjectVersion object) {
    return queue.contains(object);
  }

  /** Returns the object that follows {@code copied}, or null if the filler has stopped. */
  private synchronized @Nullable ObjectVersion advanceQueue(@Nullable ObjectVersion copied) {
    queue.remove(copied);
    isRunning = !queue.isEmpty();
    return isRunning ? queue.getFirst() : null;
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
      if (offset == object.size() || !isQueued(object) || !cache.isHalfEmpty()) {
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
