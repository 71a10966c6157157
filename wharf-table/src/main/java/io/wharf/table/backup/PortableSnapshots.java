package io.wharf.table.backup;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.ErasureActivity;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.ErasureCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.LogFormat;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Detaches snapshots from their cluster and store. It edits the checkpoint message, so whatever
 * else a checkpoint holds is kept.
 */
final class PortableSnapshots {
  private static final String OBJECT_NAME = "snapshot";

  private PortableSnapshots() {}

  /**
   * Returns {@code snapshot} without coordinators, reservations, temporary tables and history, and
   * with its adopted files under names of the store's own.
   *
   * @param locationsByName receives the location of each renamed file
   */
  static Snapshot detach(Snapshot snapshot, Map<String, String> locationsByName) {

    Stored.Checkpoint.Builder checkpoint =
        toBuilder(snapshot.removeTemporaryRelations())
            .clearCommitter()
            .clearCoordinators()
            .clearReservations();
    for (Stored.Checkpoint.Table.Builder table : checkpoint.getTablesBuilderList()) {
      List<ResidualCopy> originals = new ArrayList<>();
      for (Stored.Checkpoint.File.Builder file : table.getFilesBuilderList()) {
        String location = file.getFile().getObjectName();
        if (ExternalFiles.isLocation(location)) {
          // A purge takes a name's sequence for that of the snapshot before the file's commit.
          String name =
              ObjectNames.format(
                  table.getDefinition().getId(),
                  file.getDataSequence() - 1,
                  0,
                  file.getFile().getId(),
                  ObjectNames.Kind.PARQUET);
          file.getFileBuilder().setObjectName(name);
          locationsByName.put(name, location);
          originals.add(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location));
        }
      }
      if (!originals.isEmpty()) {
        // The originals have left the table, and hold the rows of every later purge.
        checkpoint.addResidualCopies(
            ErasureCodec.encodeCopies(
                table.getDefinition().getId(), snapshot.getSequence() + 1, originals));
      }
    }
    return build(checkpoint);
  }

  /**
   * Returns {@code saved}, an earlier release's backup, with the originals of its adopted files
   * that {@code newer} knows. They include those that left the table before the backup, which the
   * first release did not record.
   */
  static Snapshot addOriginals(Snapshot saved, Snapshot newer) {
    Stored.Checkpoint.Builder checkpoint = toBuilder(saved);
    for (TableState table : saved.getTables()) {
      long tableId = table.getDefinition().id();
      TableState present = newer.findTable(tableId);
      Set<ResidualCopy> originals = new TreeSet<>();
      for (FileVersion version : table.getFiles()) {
        if (version.file().adoption() != null) {
          FileVersion live = present == null ? null : present.findFile(version.file().id());
          if (live != null && ExternalFiles.isLocation(live.file().objectName())) {
            originals.add(
                new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, live.file().objectName()));
          }
        }
      }
      Map<ResidualCopy, Long> copies = newer.getResidualCopies().getSequences(tableId);
      for (Map.Entry<ResidualCopy, Long> entry : copies.entrySet()) {
        ResidualCopy copy = entry.getKey();
        if (copy.kind() != ResidualCopy.Kind.ADOPTED_FILE
            || LocationAliases.isAlias(copy.location())) {
          continue;
        }
        if (entry.getValue() <= saved.getSequence()) {
          checkpoint.addResidualCopies(
              ErasureCodec.encodeCopies(tableId, entry.getValue(), List.of(copy)));
        } else if (!wasAdoptedLater(copy.location(), tableId, saved, newer)) {
          originals.add(copy);
        }
      }
      if (!originals.isEmpty()) {
        checkpoint.addResidualCopies(
            ErasureCodec.encodeCopies(tableId, saved.getSequence() + 1, List.copyOf(originals)));
      }
    }
    return build(checkpoint);
  }

  /**
   * A path that only {@code newer} has adopted may still be the target of a link that {@code saved}
   * stored.
   */
  private static boolean wasAdoptedLater(
      String location, long tableId, Snapshot saved, Snapshot newer) {
    return newer.getFileLedger().hasAdopted(tableId, location)
        && !saved.getFileLedger().hasAdopted(tableId, location)
        && !newer.getFileLedger().hasAdopted(tableId, LocationAliases.formatLinkTarget(location));
  }

  /** Returns {@code snapshot} as the oldest version, {@code sequence}, of another warehouse. */
  static Snapshot rebase(Snapshot snapshot, UUID warehouseId, long sequence) {
    // By the former id, ADD FILES recognizes the source's exports, and a restore its descendants.
    Stored.Checkpoint.Builder checkpoint =
        toBuilder(
            snapshot.getFileLedger().contains(snapshot.getWarehouseId())
                ? snapshot
                : snapshot.overlay(
                    List.of(
                        new Change.AddLedgerDigests(
                            0, ErasureSources.listBranchDigests(snapshot)))));
    if (sequence > snapshot.getSequence()) {
      // The tables that the skipped versions created are gone, with their erasures.
      checkpoint
          .getErasureActivityBuilder()
          .addTablesBuilder()
          .setTableId(ErasureActivity.DROPPED_TABLES_ID)
          .setErasureSequence(sequence)
          .setReassignmentSequence(sequence);
      checkpoint.getLineageBuilder().setStartSequence(sequence);
    }
    return build(
        checkpoint
            .setWarehouseId(ValueCodec.encodeUuid(warehouseId))
            .setSequence(sequence)
            .setFormatVersion(LogFormat.CURRENT_VERSION)
            .setLastFlatSequence(0));
  }

  /** Returns whether the first release may have written log entries after a backup's snapshot. */
  static boolean followsFormatOne(byte[] bytes) {
    return Envelope.getVersion(bytes) == 1
        || Envelope.CHECKPOINT
            .unwrap(OBJECT_NAME, bytes, Stored.Checkpoint.parser())
            .getFollowsFormatOne();
  }

  private static Stored.Checkpoint.Builder toBuilder(Snapshot snapshot) {
    return CheckpointCodec.encodeMessage(snapshot, Set.of());
  }

  private static Snapshot build(Stored.Checkpoint.Builder checkpoint) {
    GcWatermark watermark = new GcWatermark(checkpoint.getSequence(), checkpoint.getSequence());
    Set<Long> tableIds =
        checkpoint.getTablesList().stream()
            .map(table -> table.getDefinition().getId())
            .collect(Collectors.toCollection(TreeSet::new));
    tableIds.retainAll(Set.copyOf(checkpoint.getDroppedTables().getIdsAfterErasuresList()));
    checkpoint
        .setDroppedTables(
            Stored.Checkpoint.DroppedTables.newBuilder().addAllIdsAfterErasures(tableIds))
        .clearFences()
        .addFences(ChangeCodec.encodeWatermark(new Change.RaiseWatermark(null, watermark)));
    return CheckpointCodec.decodeMessage(
        checkpoint.build(), Envelope.CHECKPOINT.getCurrentVersion(), Map.of());
  }
}
