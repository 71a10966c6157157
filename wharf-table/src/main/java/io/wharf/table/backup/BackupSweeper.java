package io.wharf.table.backup;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CheckpointParts;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends one run of a backup by deleting what the target's newest snapshot does not need, which may
 * hold purged rows. Each run sweeps after its last write, so of two overlapping runs at least one
 * sees the writes of both.
 *
 * <p>Invariant: an object that the newest snapshot lacks is deleted only if no later one can name
 * it: either a snapshot at least as old has named it, or a watermark bars its commit.
 */
final class BackupSweeper {
  private final ObjectStore target;

  /** By object name, a version at or after the object's commit. */
  private final Map<String, Long> sequencesByName = new HashMap<>();

  /** The run's first snapshot of the source, or {@link Long#MAX_VALUE} if it has read none. */
  private long firstSequence = Long.MAX_VALUE;

  /** The run's last snapshot of the source, with its watermarks. Null if it has read none. */
  private @Nullable Snapshot original;

  BackupSweeper(ObjectStore target) {
    this.target = target;
  }

  /** Notes objects that were committed no later than {@code snapshot}, which is the source's. */
  void addNames(Snapshot snapshot, Collection<String> names) {
    original = snapshot;
    firstSequence = Math.min(firstSequence, snapshot.getSequence());
    names.forEach(name -> sequencesByName.putIfAbsent(name, snapshot.getSequence()));
  }

  /** Ends a run that has written the snapshot {@code written}. */
  void sweepAfterCompletion(Snapshot written) throws IOException {
    sweepTarget(
        hasSnapshotAfter(written.getSequence())
            ? StoreContent.readBackupSnapshot(target)
            : written);
    target.removeAbandonedWrites(Duration.ZERO);
  }

  /** Ends a shard or a failed run, which may have written after the sweep of a newer one. */
  void sweepIfOvertaken() throws IOException {
    if (hasSnapshotAfter(firstSequence)) {
      sweepTarget(StoreContent.readBackupSnapshot(target));
    }
  }

  private boolean hasSnapshotAfter(long sequence) throws IOException {
    Long newestSequence = StoreContent.findBackupSequence(target);
    return newestSequence != null && newestSequence > sequence;
  }

  private void sweepTarget(Snapshot newest) throws IOException {
    String snapshotName = StoreContent.getSnapshotName(newest.getSequence());
    for (ObjectStore.ObjectInfo older : target.list(StoreContent.SNAPSHOT_PREFIX)) {
      if (older.name().compareTo(snapshotName) < 0) {
        target.delete(older.name());
      }
    }
    Set<String> neededNames = ReachableObjects.of(newest).getNames();
    List<String> obsoleteNames =
        ObjectPass.listTableObjects(target).stream()
            .filter(name -> !neededNames.contains(name) && cannotAppearAfter(name, newest))
            .toList();
    StoreContent.createEnvironment(target).runInParallel(obsoleteNames, target::delete);
    new CheckpointParts(StoreContent.createEnvironment(target))
        .deleteObsoleteParts(newest.getSequence(), snapshotName, () -> newest);
    target.deleteNoncurrentVersions(ObjectNames.DATA_PREFIX);
    target.deleteNoncurrentVersions(CheckpointParts.PREFIX);
    target.deleteNoncurrentVersions(StoreContent.SNAPSHOT_PREFIX);
  }

  private boolean cannotAppearAfter(String name, Snapshot newest) {
    if (sequencesByName.getOrDefault(name, Long.MAX_VALUE) <= newest.getSequence()) {
      return true;
    }
    ObjectNames.ParsedName parsed = ObjectNames.parse(name);
    return parsed != null
        && parsed.kind() != ObjectNames.Kind.IDEMPOTENCY
        && original != null
        && original.getSequence() <= newest.getSequence()
        && parsed.startSequence() < original.getWatermark(parsed.tableId()).statementSequence();
  }
}
