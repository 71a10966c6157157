package io.wharf.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.gc.LeaseTime;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Publishes tables on demand, so that commits do no work for it. Thread-safe. */
final class PublicationService {
  /** Bounds the CPU time that publication takes from the coordinator's sessions. */
  private static final int WRITER_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

  private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);

  private static final class TableSlot {
    /** Null before the first request and after a failure. Guarded by this. */
    @Nullable Publisher publisher;

    /** The table's last purge when the publisher began. Written under this lock. */
    volatile long purgeSequence;
  }

  private final CommitService commits;
  private final ObjectStore store;
  private final String storeLocation;
  private final Executor executor =
      Executors.newFixedThreadPool(
          WRITER_THREAD_COUNT, Thread.ofPlatform().name("publisher-", 0).daemon().factory());
  private final LoadingCache<Long, TableSlot> slotsByTableId =
      Caffeine.newBuilder().expireAfterAccess(IDLE_TIMEOUT).build(_ -> new TableSlot());

  PublicationService(CommitService commits, ObjectStore store, String storeLocation) {
    this.commits = commits;
    this.store = store;
    this.storeLocation = storeLocation;
    commits.addListener(entry -> dropPurgedPublishers(entry.snapshot()));
  }

  /** A publisher holds the bounds of the files that it last published. */
  private void dropPurgedPublishers(Snapshot snapshot) {
    for (long tableId : snapshot.getErasures().keySet()) {
      TableSlot slot = slotsByTableId.policy().getIfPresentQuietly(tableId);
      if (slot != null && slot.purgeSequence < getPurgeSequence(snapshot, tableId)) {
        slotsByTableId.invalidate(tableId);
      }
    }
  }

  private static long getPurgeSequence(Snapshot snapshot, long tableId) {
    return snapshot.getErasures(tableId).stream()
        .mapToLong(ErasureBatch::purgeSequence)
        .max()
        .orElse(0);
  }

  /** Publishes the newest state that this node knows, or returns null if the table is dropped. */
  Publisher.@Nullable Publication publishTable(long tableId) throws IOException {
    TableSlot slot = slotsByTableId.get(tableId);
    synchronized (slot) {
      Publisher publisher = slot.publisher;
      slot.publisher = null;
      while (true) {
        Snapshot snapshot = commits.getLastKnownSnapshot();
        TableState table = snapshot.findTable(tableId);
        if (table == null) {
          return null;
        }
        LeaseTime now = commits.getMaintenance().readLeaseTime();
        // Older metadata holds bounds of erased rows, so a purge starts a new series.
        long purgeSequence = getPurgeSequence(snapshot, tableId);
        if (publisher == null
            || !publisher.isUsable(snapshot, table, now)
            || slot.purgeSequence != purgeSequence) {
          slot.purgeSequence = purgeSequence;
          publisher = new Publisher(store, storeLocation, tableId, executor);
        }
        // A collector that raised the watermark past the snapshot may not have seen the new lease.
        if (publisher.renewLease(table, snapshot.getSequence(), now)
            && commits.getFreshSnapshot().getWatermark(tableId).snapshotSequence()
                > snapshot.getSequence()) {
          publisher = null;
          continue;
        }
        Publisher.Publication publication = publisher.publish(snapshot, table, now);
        slot.publisher = publisher;
        return publication;
      }
    }
  }
}
