package io.wharf.table.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.SlotNames;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a store holds, as its first log slot tells. A backup and an unfinished restore have a marker
 * there, so that no node takes them for a warehouse, or creates one over them.
 */
enum StoreContent {
  NOTHING("no warehouse or backup"),
  WAREHOUSE("a warehouse"),
  BACKUP("a backup"),
  UNFINISHED_RESTORE("an unfinished restore");

  static final String SNAPSHOT_PREFIX = "backup/";

  private final String description;

  StoreContent(String description) {
    this.description = description;
  }

  static StoreContent identify(ObjectStore store) throws IOException {
    byte[] slot = store.get(SlotNames.FIRST_NAME);
    if (slot == null) {
      return NOTHING;
    }
    if (Envelope.BACKUP_MARKER.hasMagic(slot)) {
      return BACKUP;
    }
    return Envelope.RESTORE_MARKER.hasMagic(slot) ? UNFINISHED_RESTORE : WAREHOUSE;
  }

  /** Returns the error for a store, named by {@code role}, that should hold {@code expected}. */
  WharfException createError(String role, String expected) {
    return WharfException.format(
        SqlState.CONFIG_FILE_ERROR, "%s holds %s: expected %s", role, description, expected);
  }

  /**
   * Marks an empty store, or checks that an earlier run marked it for the same warehouse. Returns
   * the first slot, to which {@link LogStore#createLog} may have appended.
   */
  @CanIgnoreReturnValue
  static byte[] claim(ObjectStore target, Envelope marker, UUID warehouseId) throws IOException {
    byte[] expected = marker.wrap(ValueCodec.encodeUuid(warehouseId));
    if (identify(target) == NOTHING) {
      List<ObjectStore.ObjectInfo> objects =
          target.list("").stream()
              .filter(object -> !object.name().startsWith(ObjectStores.CHECK_PREFIX))
              .toList();
      // A concurrent run writes its marker before any other object.
      if (!objects.isEmpty() && identify(target) == NOTHING) {
        throw WharfException.format(
            SqlState.CONFIG_FILE_ERROR,
            "the target is not empty: it holds \"%s\"",
            objects.getFirst().name());
      }
      target.putIfAbsent(SlotNames.FIRST_NAME, expected);
    }
    byte[] slot = target.get(SlotNames.FIRST_NAME);
    if (slot == null || !Arrays.equals(Arrays.copyOf(slot, expected.length), expected)) {
      throw identify(target)
          .createError(
              "the target",
              "an empty store, or this command's earlier output for warehouse " + warehouseId);
    }
    return slot;
  }

  /** Returns the sequence of a backup's snapshot, or null if the backup is incomplete. */
  static @Nullable Long findBackupSequence(ObjectStore store) throws IOException {
    return store.list(SNAPSHOT_PREFIX).stream()
        .map(object -> object.name().substring(SNAPSHOT_PREFIX.length()))
        .filter(suffix -> suffix.matches("00\\d{18}"))
        .map(Long::valueOf)
        .max(Long::compare)
        .orElse(null);
  }

  static String getSnapshotName(long sequence) {
    return SNAPSHOT_PREFIX + LogStore.pad(sequence);
  }

  /** Returns the missing and damaged objects that hold a backup's snapshot. */
  static List<Corruption> checkBackupParts(ObjectStore store) throws IOException {
    Long sequence = findBackupSequence(store);
    if (sequence == null) {
      return List.of();
    }
    String name = getSnapshotName(sequence);
    byte[] bytes = store.getExisting(name);
    try {
      return new CheckpointParts(createEnvironment(store))
          .checkParts(
              CheckpointParts.listNames(
                  Envelope.CHECKPOINT.unwrap(name, bytes, Stored.Checkpoint.parser())));
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return List.of(Corruption.of(name, e));
    }
  }

  static Snapshot readBackupSnapshot(ObjectStore store) throws IOException {
    Long sequence = findBackupSequence(store);
    if (sequence == null) {
      throw new WharfException(
          SqlState.DATA_CORRUPTED,
          "the backup is incomplete: run 'wharf backup' again to resume it");
    }
    String name = getSnapshotName(sequence);
    return new CheckpointParts(createEnvironment(store))
        .readSnapshot(name, store.getExisting(name));
  }

  /** Returns false if the entry is absent, or if a later release has expired or redacted it. */
  static boolean hasFormatOneEntry(ObjectStore store, SlotNames names, long sequence)
      throws IOException {
    byte[] bytes = store.get(names.getName(sequence));
    return bytes != null && Envelope.ENTRY.hasMagic(bytes) && Envelope.getVersion(bytes) == 1;
  }

  /** Opens the log of a store that has one; XX001 if a lost entry hides later ones. */
  static CommitLog openLog(ObjectStore store) throws IOException {
    return CommitLog.open(createEnvironment(store), CommitLog.DEFAULT_HISTORY_BYTES);
  }

  static Environment createEnvironment(ObjectStore store) {
    return Environment.createSystem(store, Thread::startVirtualThread);
  }
}
