package io.wharf.coordinator.commit;

import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the past snapshots that statements hold. One that comes from a checkpoint is a whole copy
 * of the warehouse's metadata. Statements share each version, and it counts until the JVM has
 * collected it, because plans and cursors keep it for no fixed time. Thread-safe.
 */
final class PastSnapshotMemory {
  /** A change feed compares two versions, so that many are never refused. */
  private static final int MIN_SNAPSHOT_COUNT = 2;

  /** A load also holds the checkpoint's bytes and its parsed message. */
  private static final int COPIES_PER_LOAD = 3;

  private static final int BYTES_PER_PERMIT = 1 << 10;

  private record LiveSnapshot(WeakReference<Snapshot> reference, long byteCount) {}

  private final long limitBytes;
  private final Supplier<Snapshot> latest;
  private final Runnable cacheEviction;
  private final int loadPermitCount;
  private final Semaphore loadPermits;

  /** Changed under the lock. {@link #measureLiveBytes} reads it without, on the commit thread. */
  private final NavigableMap<Long, LiveSnapshot> snapshotsBySequence =
      new ConcurrentSkipListMap<>();

  private volatile long largestSnapshotBytes;

  /** {@code cacheEviction} drops the references to past snapshots that no statement needs. */
  PastSnapshotMemory(long limitBytes, Supplier<Snapshot> latest, Runnable cacheEviction) {
    this.limitBytes = limitBytes;
    this.latest = latest;
    this.cacheEviction = cacheEviction;
    loadPermitCount = Math.toIntExact(limitBytes / BYTES_PER_PERMIT);
    loadPermits = new Semaphore(loadPermitCount, true);
  }

  /** Returns the live snapshot at {@code sequence} or that of {@code loader}, or throws 53200. */
  Snapshot getSnapshot(long sequence, Supplier<Snapshot> loader) {
    Snapshot live = findSnapshot(sequence);
    if (live != null) {
      return live;
    }
    long expectedBytes =
        Math.max(largestSnapshotBytes, HeapSizes.estimateFileMetadata(latest.get()));
    int permitCount =
        Math.clamp(COPIES_PER_LOAD * expectedBytes / BYTES_PER_PERMIT, 1, loadPermitCount);
    Completions.acquirePermits(loadPermits, permitCount, CancellationScope::throwIfCanceled);
    try {
      Snapshot loadedMeanwhile = findSnapshot(sequence);
      return loadedMeanwhile != null ? loadedMeanwhile : addSnapshot(loader.get());
    } finally {
      loadPermits.release(permitCount);
    }
  }

  /** Returns the bytes of the past snapshots that the JVM has not collected. */
  long measureLiveBytes() {
    return snapshotsBySequence.values().stream()
        .filter(live -> !live.reference().refersTo(null))
        .mapToLong(LiveSnapshot::byteCount)
        .sum();
  }

  /** Stops sharing the snapshots, which may hold what a purge has removed. */
  synchronized void clear() {
    snapshotsBySequence.clear();
  }

  private synchronized @Nullable Snapshot findSnapshot(long sequence) {
    LiveSnapshot live = snapshotsBySequence.get(sequence);
    return live == null ? null : live.reference().get();
  }

  private Snapshot addSnapshot(Snapshot snapshot) {
    long byteCount = HeapSizes.estimatePastSnapshot(snapshot, latest.get());
    largestSnapshotBytes = Math.max(largestSnapshotBytes, byteCount);
    if (!tryAddSnapshot(snapshot, byteCount)) {
      cacheEviction.run();
      System.gc();
      if (!tryAddSnapshot(snapshot, measureAgain(snapshot))) {
        throw WharfException.format(
            SqlState.OUT_OF_MEMORY,
            "out of memory: the %d bytes of metadata of version %d do not fit beside the other past versions that statements are reading, and the coordinator's heap allows %d: read fewer versions at once",
            byteCount,
            snapshot.getSequence(),
            limitBytes);
      }
    }
    return snapshot;
  }

  private synchronized boolean tryAddSnapshot(Snapshot snapshot, long byteCount) {
    snapshotsBySequence.values().removeIf(live -> live.reference().refersTo(null));
    if (measureLiveBytes() + byteCount > limitBytes
        && snapshotsBySequence.size() >= MIN_SNAPSHOT_COUNT) {
      return false;
    }
    snapshotsBySequence.put(
        snapshot.getSequence(), new LiveSnapshot(new WeakReference<>(snapshot), byteCount));
    return true;
  }

  /**
   * Counts for each live snapshot only what it does not share with the next newer one, and returns
   * the bytes that {@code added} shares with none.
   */
  private synchronized long measureAgain(Snapshot added) {
    Snapshot newer = latest.get();
    long addedBytes = HeapSizes.estimatePastSnapshot(added, newer);
    for (Map.Entry<Long, LiveSnapshot> entry : snapshotsBySequence.descendingMap().entrySet()) {
      WeakReference<Snapshot> reference = entry.getValue().reference();
      Snapshot snapshot = reference.get();
      if (snapshot != null) {
        long byteCount =
            Math.min(entry.getValue().byteCount(), HeapSizes.estimatePastSnapshot(snapshot, newer));
        snapshotsBySequence.put(entry.getKey(), new LiveSnapshot(reference, byteCount));
        addedBytes = Math.min(addedBytes, HeapSizes.estimatePastSnapshot(added, snapshot));
        newer = snapshot;
      }
    }
    return addedBytes;
  }
}
