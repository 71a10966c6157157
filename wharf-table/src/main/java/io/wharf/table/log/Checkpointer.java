package io.wharf.table.log;

import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.io.IOException;

/**
 * Writes a checkpoint when the entries since the last one are many or large, which bounds the
 * requests and the work of a restart. Both limits grow with the snapshot, so that checkpoints cost
 * a constant factor of the log. Not thread-safe.
 */
public final class Checkpointer {
  private static final int MIN_INTERVAL_ENTRIES = 1000;
  private static final long MIN_INTERVAL_BYTES = 16 << 20;

  /** A byte of position deletes takes about this much longer to apply than one of a checkpoint. */
  private static final int INTERVALS_PER_SNAPSHOT_SIZE = 16;

  /** Queries need the CPU right after a bulk change, which invalidates their cached results. */
  private static final long BULK_CHANGE_DEFERRAL_MILLIS = 15_000;

  private static final int MAX_DEFERRED_INTERVALS = 8;

  private final CommitLog log;
  private long previousNewBytes;
  private long deferralEndMillis;
  private long checkpointSequence;
  private long appliedBytesAtCheckpoint;
  private long intervalBytes = MIN_INTERVAL_BYTES;

  public Checkpointer(CommitLog log) {
    this.log = log;
  }

  /** Returns whether it wrote a checkpoint of the newest snapshot. */
  public boolean writeIfDue() throws IOException {
    long appliedBytes = log.getAppliedBytes();
    Snapshot snapshot = log.getLatest();
    if (!isDueByBytes(snapshot, appliedBytes - appliedBytesAtCheckpoint)
        && !isDueByEntries(snapshot)) {
      return false;
    }
    log.getLogStore().writeCheckpoint(snapshot);
    checkpointSequence = snapshot.getSequence();
    appliedBytesAtCheckpoint = appliedBytes;
    return true;
  }

  /** The estimate visits every file, so it is repeated only when the last one has been reached. */
  private boolean isDueByBytes(Snapshot snapshot, long newBytes) {
    long nowMillis = log.getEnvironment().clockMillis().getAsLong();
    if (newBytes - previousNewBytes >= intervalBytes / 2) {
      deferralEndMillis = nowMillis + BULK_CHANGE_DEFERRAL_MILLIS;
    }
    previousNewBytes = newBytes;
    if (nowMillis < deferralEndMillis && newBytes < MAX_DEFERRED_INTERVALS * intervalBytes) {
      return false;
    }
    if (newBytes >= intervalBytes) {
      intervalBytes =
          Math.max(
              MIN_INTERVAL_BYTES,
              HeapSizes.estimateSnapshot(snapshot) / INTERVALS_PER_SNAPSHOT_SIZE);
    }
    return newBytes >= intervalBytes;
  }

  private boolean isDueByEntries(Snapshot snapshot) throws IOException {
    long fileCount = snapshot.getTables().stream().mapToLong(TableState::getFileCount).sum();
    long dueSequence =
        snapshot.getSequence()
            - Math.max(MIN_INTERVAL_ENTRIES, fileCount / CommitLog.FILES_PER_ENTRY);
    if (checkpointSequence > dueSequence) {
      return false;
    }
    Long recent = log.getLogStore().listCheckpoints().higher(dueSequence);
    if (recent != null) {
      checkpointSequence = recent;
    }
    return recent == null;
  }
}
