package io.wharf.table.backup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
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
 * <p>Invariant: a snapshot object is written after every object that it names, and only the newest
 * one counts. Concurrent and interrupted runs need no lock, because {@link BackupSweeper} deletes
 * nothing that a later snapshot can name.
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
    BackupSweeper sweeper = new BackupSweeper(target);
    CopyReport report;
    try {
      report = copySnapshot(source, log, target, options, sweeper);
    } catch (IOException | RuntimeException e) {
      try {
        sweeper.sweepIfOvertaken();
      } catch (IOException | RuntimeException sweepFailure) {
        e.addSuppressed(sweepFailure);
      }
      throw e;
    }
    if (options.shardCount() == 1) {
      sweeper.sweepAfterCompletion(report.snapshot());
    } else {
      sweeper.sweepIfOvertaken();
    }
    return report;
  }

  private static CopyReport copySnapshot(
      ObjectStore source, CommitLog log, ObjectStore target, Options options, BackupSweeper sweeper)
      throws IOException {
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
      Snapshot original = log.readToTail();
      Snapshot snapshot = PortableSnapshots.detach(original, sourceNames);
      ReachableObjects objects = ReachableObjects.of(snapshot);
      objects.getNames().removeIf(name -> !options.includesObject(name));
      sweeper.addNames(original, storedNames);
      sweeper.addNames(original, objects.getNames());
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
          requireNotOvertaken(target, snapshot, options.replacesBackup());
          completeBackup(source, target, snapshot);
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

  private static void requireNotOvertaken(
      ObjectStore target, Snapshot snapshot, boolean replacesBackup) throws IOException {
    Long otherSequence = StoreContent.findBackupSequence(target);
    if (otherSequence != null && (!replacesBackup || otherSequence > snapshot.getSequence())) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "another run has meanwhile completed a backup of version %d in the target, which is kept",
          otherSequence);
    }
  }

  private static void completeBackup(ObjectStore source, ObjectStore target, Snapshot snapshot)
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
  }
}
