package io.wharf.table.log;

import io.wharf.table.Snapshot;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Past snapshots, bounded in count and in the bytes that each does not share with its successor.
 * The oldest are dropped first, and the newest always stays. Not thread-safe.
 */
final class RetainedSnapshots {
  private static final int MAX_COUNT = 64;

  private record Retained(Snapshot snapshot, long unsharedBytes) {}

  private final NavigableMap<Long, Retained> snapshots = new TreeMap<>();
  private final long maxBytes;
  private long totalBytes;

  RetainedSnapshots(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds {@code snapshot}, which must be newer than all others. */
  void add(Snapshot snapshot, long unsharedBytes) {
    snapshots.put(snapshot.getSequence(), new Retained(snapshot, unsharedBytes));
    totalBytes += unsharedBytes;
    while (snapshots.size() > MAX_COUNT || (totalBytes > maxBytes && snapshots.size() > 1)) {
      removeOldest();
    }
  }

  /** Returns the newest snapshot at or before {@code sequence}, or null if there is none. */
  @Nullable Snapshot findFloor(long sequence) {
    Map.Entry<Long, Retained> floor = snapshots.floorEntry(sequence);
    return floor == null ? null : floor.getValue().snapshot();
  }

  void removeBefore(long sequence) {
    while (!snapshots.isEmpty() && snapshots.firstKey() < sequence) {
      removeOldest();
    }
  }

  private void removeOldest() {
    totalBytes -= snapshots.pollFirstEntry().getValue().unsharedBytes();
  }
}
