package io.wharf.table.backup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.SlotNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the newest snapshot of a warehouse to another store. It pins nothing: if a collector
 * deletes an object first, it moves to a newer snapshot and copies the difference.
 *
 * <p>Invariant: a snapshot object is written after every object that it names. An object is deleted
 * only if a snapshot at least as old as the written one named it, and the written one does not, so
 * no later snapshot needs it. Concurrent and interrupted runs therefore need no lock.
 */
public final class Backup {
  private static final int MAX_ROUND_COUNT = 50;

  /**
   * How a run treats its target.
   *
   * @param replacesBackup whether the target may hold a complete backup of the same warehouse
   * @param sampleBytes how much of the objects that the target already has is read and verified
   * @param shardCount if above 1, the run copies only the objects of {@code shardIndex}, and leaves
   *     the backup to be completed by a run without shards
   */
  public record Options(boolean replacesBackup, long sampleBytes, int shardIndex, int shardCount) {
    public static final long DEFAULT_SAMPLE_BYTES = 1L << 30;

    public Options {
      if (shardIndex < 0 || shardIndex >= shardCount) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "shard %d of %d does not exist: --shard-index must be at least 0, and below --shard-count",
            shardIndex,
            shardCount);
      }
    }

    boolean includesObject(String name) {
      return Math.floorMod(name.hashCode(), shardCount) == shardIndex;
    }
  }

  private Backup() {}

  /** Creates or resumes a backup with the default sample, and without shards. */
  public static CopyReport run(ObjectStore source, ObjectStore target, boolean replacesBackup)
      throws IOException {
    return run(source, target, new Options(replacesBackup, Options.DEFAULT_SAMPLE_BYTES, 0, 1));
  }

  /**
   * Creates or resumes a backup, or one shard of it.
   *
   * @param source also reads adopted files
   */
  public static CopyReport run(ObjectStore source, ObjectStore target, Options options)
      throws IOException {
    StoreContent content = StoreContent.identify(source);
    if (content != StoreContent.WAREHOUSE) {
      throw content.createError("the store", "a warehouse");
    }
    CommitLog log = StoreContent.openLog(source);
    StoreContent.claim(target, Envelope.BACKUP_MARKER, log.getLatest().getWarehouseId());
    Map<String, Long> storedSizes = KeptObjects.listSizes(target);
    Set<String> storedNames = ConcurrentHashMap.newKeySet();
    storedNames.addAll(storedSizes.keySet());
    requireReplaceable(
        StoreContent.findBackupSequence(target), log.readToTail(), options.replacesBackup());
    ObjectPass pass = new ObjectPass(source);
    Set<Corruption> previousCorruptions = Set.of();
    List<String> warnings = new ArrayList<>();
    for (int round = 1; ; round++) {
      Map<String, String> sourceNames = new HashMap<>();
      Snapshot snapshot = PortableSnapshots.detach(log.readToTail(), sourceNames);
      ReachableObjects objects = ReachableObjects.of(snapshot);
      objects.getNames().removeIf(name -> !options.includesObject(name));
      if (round == 1) {
        storedSizes.keySet().retainAll(objects.getNames());
        Set<String> verifiedNames =
            KeptObjects.selectForVerification(source, objects, storedSizes, options.sampleBytes());
        for (Corruption corruption :
            new ObjectPass(target).checkObjects(objects, verifiedNames::contains)) {
          storedNames.remove(corruption.objectName());
        }
        long damagedCount =
            verifiedNames.stream().filter(name -> !storedNames.contains(name)).count();
        if (damagedCount > 0 && verifiedNames.size() < storedSizes.size()) {
          warnings.add(
              "%d objects of the backup were damaged and have been copied again, but only %d of %d were read: run it again with --verify-all"
                  .formatted(damagedCount, verifiedNames.size(), storedSizes.size()));
        }
      }
      List<Corruption> corruptions = pass.copyObjects(objects, sourceNames, target, storedNames);
      if (corruptions.isEmpty()) {
        if (options.shardCount() == 1) {
          storedNames.removeAll(objects.getNames());
          completeBackup(source, target, snapshot, storedNames);
        }
        return new CopyReport(snapshot, objects.getNames().size(), pass.getByteCount(), warnings);
      }
      // An object that fails again in a later snapshot was not collected.
      if (round == MAX_ROUND_COUNT
          || corruptions.stream().anyMatch(previousCorruptions::contains)) {
        throw ObjectPass.createCorruptionError("backup", corruptions);
      }
      previousCorruptions = Set.copyOf(corruptions);
    }
  }

  private static void requireReplaceable(
      @Nullable Long previousSequence, Snapshot current, boolean replacesBackup) {
    if (previousSequence != null && !replacesBackup) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the target holds a complete backup of version %d: choose another, or add --update",
          previousSequence);
    }
    if (previousSequence != null && previousSequence > current.getSequence()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the target holds a backup of version %d, but the store's log ends at version %d",
          previousSequence,
          current.getSequence());
    }
  }

  private static void completeBackup(
      ObjectStore source, ObjectStore target, Snapshot snapshot, Set<String> obsoleteNames)
      throws IOException {
    String snapshotName = StoreContent.getSnapshotName(snapshot.getSequence());
    FormerNodes.copyNodes(source, target);
    DirectoryRecords.copyRecords(source, target);
    CheckpointParts parts = new CheckpointParts(StoreContent.createEnvironment(target));
    Stored.Checkpoint checkpoint =
        parts
            .writeParts(snapshot)
            .setFollowsFormatOne(
                StoreContent.hasFormatOneEntry(
                    source, SlotNames.of(snapshot), snapshot.getSequence()))
            .build();
    target.put(snapshotName, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint))));
    for (ObjectStore.ObjectInfo older : target.list(StoreContent.SNAPSHOT_PREFIX)) {
      if (older.name().compareTo(snapshotName) < 0) {
        target.delete(older.name());
      }
    }
    StoreContent.createEnvironment(target)
        .runInParallel(List.copyOf(obsoleteNames), target::delete);
    parts.deleteObsoleteParts(snapshot.getSequence(), snapshotName, () -> snapshot);
    target.removeAbandonedWrites(Duration.ZERO);
    // The deleted objects may hold rows that have been purged since.
    target.deleteNoncurrentVersions(ObjectNames.DATA_PREFIX);
    target.deleteNoncurrentVersions(CheckpointParts.PREFIX);
    target.deleteNoncurrentVersions(StoreContent.SNAPSHOT_PREFIX);
  }
}
