package io.wharf.table.backup;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Envelope;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.LogStore;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new warehouse from a backup.
 *
 * <p>Invariant: the first log slot holds a marker, which nodes refuse, until all else is written.
 */
public final class Restore {
  private Restore() {}

  /**
   * Runs or resumes a restore.
   *
   * @param erasureSource a warehouse or a newer backup whose erasures are repeated, or null
   * @param allowsUnprovenErasures whether to proceed although an erased row may return
   */
  public static CopyReport run(
      ObjectStore backup,
      ObjectStore target,
      @Nullable ObjectStore erasureSource,
      boolean allowsUnprovenErasures)
      throws IOException {
    StoreContent content = StoreContent.identify(backup);
    if (content != StoreContent.BACKUP) {
      throw content.createError("the source", "a backup");
    }
    Snapshot saved = StoreContent.readBackupSnapshot(backup);
    if (erasureSource == null && !allowsUnprovenErasures) {
      requireNoEraseKey(saved);
    }
    ObjectStores.verifyPutIfAbsent(target);
    boolean isRerun = StoreContent.identify(target) != StoreContent.NOTHING;
    StoreContent.claim(target, Envelope.RESTORE_MARKER, saved.getWarehouseId());
    Set<String> storedNames = ObjectPass.listTableObjects(target);
    ReachableObjects objects = ReachableObjects.of(saved);
    ObjectPass pass = new ObjectPass(backup);
    List<Corruption> corruptions = pass.copyObjects(objects, Map.of(), target, storedNames);
    if (!corruptions.isEmpty()) {
      throw ObjectPass.createCorruptionError("restore", corruptions);
    }
    byte[] savedBytes = backup.getExisting(StoreContent.getSnapshotName(saved.getSequence()));
    List<String> warnings = new ArrayList<>();
    Snapshot erased =
        erasureSource == null
            ? saved
            : LaterErasures.apply(
                saved,
                savedBytes,
                erasureSource,
                target,
                storedNames,
                allowsUnprovenErasures,
                warnings);
    if (Envelope.getVersion(savedBytes) < LaterErasures.FORMAT_WITH_ORIGINALS) {
      erased = UnknownOriginals.addPlaceholders(saved, erased, warnings);
    }
    Environment environment = StoreContent.createEnvironment(target);
    Snapshot restored =
        PortableSnapshots.rebase(erased, environment.createId(), erased.getSequence());
    // Another run may have finished meanwhile, and nodes may be using its result.
    byte[] marker = StoreContent.claim(target, Envelope.RESTORE_MARKER, saved.getWarehouseId());
    registerResidualDirectories(target, restored);
    FormerNodes.copyNodes(erasureSource == null ? backup : erasureSource, target);
    DirectoryRecords.copyRecords(backup, target);
    if (erasureSource != null) {
      DirectoryRecords.copyRecords(erasureSource, target);
    }
    if (isRerun) {
      // A missing permission must end the run while it can still be repeated.
      target.deleteNoncurrentVersions(ObjectNames.DATA_PREFIX);
    }
    LogStore.createLog(environment, restored, marker);
    // Until now, another run could have finished with these objects.
    storedNames.removeAll(ReachableObjects.of(restored).getNames());
    environment.runInParallel(List.copyOf(storedNames), target::delete);
    if (isRerun) {
      // An earlier run may have copied an older backup, with rows that this one lists as purged.
      new CheckpointParts(environment)
          .deleteObsoleteParts(
              restored.getSequence(),
              LogStore.CHECKPOINT_PREFIX + LogStore.pad(restored.getSequence()),
              () -> restored);
      target.deleteNoncurrentVersions(ObjectNames.DATA_PREFIX);
      target.deleteNoncurrentVersions(CheckpointParts.PREFIX);
      target.deleteNoncurrentVersions(LogStore.CHECKPOINT_PREFIX);
    }
    return new CopyReport(restored, objects.getNames().size(), pass.getByteCount(), warnings);
  }

  /** Without its registration, a purge would take a node's directory for wiped. */
  private static void registerResidualDirectories(ObjectStore target, Snapshot restored)
      throws IOException {
    for (long tableId : restored.getErasures().keySet()) {
      for (ResidualCopy copy : restored.getResidualCopies().getSequences(tableId).keySet()) {
        if (copy.kind() == ResidualCopy.Kind.LOCAL_DIRECTORY) {
          target.put(copy.location(), List.of());
        }
      }
    }
  }

  private static void requireNoEraseKey(Snapshot saved) {
    List<String> tableNames =
        saved.getTables().stream()
            .map(TableState::getDefinition)
            .filter(table -> TableKeys.findEraseKey(table) != null)
            .map(TableDefinition::name)
            .sorted()
            .toList();
    if (!tableNames.isEmpty()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "keys that were erased from %s after %s would return: name the original store or its"
              + " newest backup with --erasures-from, or add --ignore-later-erasures",
          tableNames,
          Instant.ofEpochMilli(saved.getTimestampMillis()));
    }
  }
}
