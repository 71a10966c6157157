package io.wharf.coordinator.commit;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.memory.HeapBudget;
import io.wharf.memory.HeapShare;
import io.wharf.memory.ManagedCache;
import io.wharf.storage.file.DataFile;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the past snapshots and changes that the log retains. Thread-safe; calls block. */
public final class PastVersions implements ManagedCache {
  /** Holds 8 small snapshots, or fewer large ones, and at least one. */
  private static final int OLD_SNAPSHOT_BYTES = Math.toIntExact(CommitLog.DEFAULT_HISTORY_BYTES);

  private static final int MIN_SNAPSHOT_WEIGHT_BYTES = OLD_SNAPSHOT_BYTES / 8;

  private final CommitLog log;
  private final LogSummaries summaries;
  private final LoadingCache<Long, Snapshot> oldSnapshots;
  private final PastSnapshotMemory pastSnapshots;

  PastVersions(CommitLog log, LogSummaries summaries) {
    this.log = log;
    this.summaries = summaries;
    oldSnapshots =
        Caffeine.newBuilder()
            .maximumWeight(OLD_SNAPSHOT_BYTES)
            .<Long, Snapshot>weigher(
                (_, snapshot) ->
                    Math.clamp(
                        HeapSizes.estimateUnshared(snapshot, log.getLatest()),
                        MIN_SNAPSHOT_WEIGHT_BYTES,
                        OLD_SNAPSHOT_BYTES))
            .build(log::loadSnapshot);
    pastSnapshots =
        new PastSnapshotMemory(
            HeapShare.PAST_VERSIONS.getBytes(), log::getLatest, oldSnapshots::invalidateAll);
    recordMetadataBytes(log.getLatest());
    log.addListener(entry -> recordMetadataBytes(entry.snapshot()));
  }

  private void recordMetadataBytes(Snapshot latest) {
    HeapBudget.PROCESS.setMetadataBytes(
        HeapSizes.estimateFileMetadata(latest)
            + latest.getDroppedTables().byteCount()
            + pastSnapshots.measureLiveBytes());
  }

  /**
   * Returns the snapshot at {@code sequence}, or throws 72000 or 53200. A table's history may be
   * shorter than the warehouse's: see {@link Snapshot#requireRetained}.
   */
  public Snapshot getSnapshot(long sequence) {
    Snapshot known = log.getLatest();
    if (sequence == known.getSequence()) {
      return known;
    }
    if (sequence < known.getWarehouseWatermark().snapshotSequence()) {
      oldSnapshots.invalidate(sequence);
      return StoreCalls.call(() -> log.loadSnapshot(sequence));
    }
    Snapshot _ = oldSnapshots.getIfPresent(sequence); // Keeps a frequently read version cached.
    return pastSnapshots.getSnapshot(
        sequence, () -> StoreCalls.call(() -> oldSnapshots.get(sequence)));
  }

  /** Returns the last known snapshot that was committed by {@code time}, or throws 72000. */
  public Snapshot getSnapshot(Instant time) {
    return CommitLog.requireCommittedBy(
        getSnapshot(StoreCalls.call(() -> log.findSequenceAt(time))), time);
  }

  /** See {@link CommitLog#requireKnownTime}. */
  public void requireKnownTime(Instant time) {
    log.requireKnownTime(log.getLatest(), time);
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> forgetHistory(purge);
      case Drop _ -> {}
    }
  }

  /** Drops the commits that {@code purge} concerns, and all past snapshots, from memory. */
  private void forgetHistory(Purge purge) {
    log.forgetHistory(purge.sequence(), purge.isUnaffectedTable());
    oldSnapshots.invalidateAll();
    pastSnapshots.clear();
  }

  /** See {@link LogSummaries#listAdoptedLocations}. */
  public Set<String> listAdoptedLocations(long startSequence, long endSequence) {
    return StoreCalls.call(() -> summaries.listAdoptedLocations(startSequence, endSequence));
  }

  /** See {@link CommitLog#readChanges}. */
  public List<Change> readChanges(long sequence) {
    return StoreCalls.call(() -> log.readChanges(sequence)).changes();
  }

  /** See {@link CommitLog#visitCommits}. */
  public void visitCommits(long startSequence, long endSequence, Consumer<CommitRecord> visitor) {
    StoreCalls.run(() -> log.visitCommits(startSequence, endSequence, visitor));
  }

  /** See {@link CommitLog#replayCommits}. */
  public AppliedEntry replayCommits(Snapshot previous, int maxCommitCount) {
    return StoreCalls.call(() -> log.replayCommits(previous, maxCommitCount));
  }

  /** See {@link CommitLog#readWrittenFiles}. */
  public List<DataFile> readWrittenFiles(long tableId, List<Long> sequences) {
    return StoreCalls.call(() -> log.readWrittenFiles(tableId, sequences));
  }
}
