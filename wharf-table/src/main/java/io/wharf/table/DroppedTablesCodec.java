package io.wharf.table;

import io.wharf.schema.TableKind;
import io.wharf.table.format.Stored;
import java.util.Set;
import java.util.TreeSet;

/** The form of {@link DroppedTables} in a checkpoint. */
final class DroppedTablesCodec {
  private static final int FIRST_VERSION_WITH_FORMER_NAMES = 3;

  private DroppedTablesCodec() {}

  static Stored.Checkpoint.DroppedTables encode(DroppedTables tables) {
    Stored.Checkpoint.DroppedTables.Builder stored =
        Stored.Checkpoint.DroppedTables.newBuilder()
            .addAllIdsAfterErasures(tables.idsAfterErasures());
    for (DroppedTables.Entry entry : tables.listEntries()) {
      stored
          .addEntriesBuilder()
          .setTableId(entry.tableId())
          .setSchemaName(entry.schemaName())
          .setName(entry.name())
          .setOwnerName(entry.ownerName())
          .setEndSequence(entry.dropSequence())
          .setPurgeDeadlineDays(entry.purgeDeadlineDays());
    }
    return stored.build();
  }

  /** {@code editor} has the tables, erasures and watermarks of {@code checkpoint}. */
  static DroppedTables decode(Stored.Checkpoint checkpoint, int version, SnapshotEditor editor) {
    if (!checkpoint.hasDroppedTables()) {
      return migrateCheckpoint(checkpoint, version, editor);
    }
    DroppedTables tables = DroppedTables.EMPTY;
    for (Stored.Checkpoint.FormerName entry : checkpoint.getDroppedTables().getEntriesList()) {
      tables = tables.recordDrop(decodeEntry(entry));
    }
    for (long tableId : checkpoint.getDroppedTables().getIdsAfterErasuresList()) {
      tables = tables.recordCreation(tableId);
    }
    return tables;
  }

  /** Every table of an earlier format counts as created before the first ERASE. */
  private static DroppedTables migrateCheckpoint(
      Stored.Checkpoint checkpoint, int version, SnapshotEditor editor) {
    DroppedTables tables = DroppedTables.EMPTY;
    for (Stored.Checkpoint.FormerName name : checkpoint.getFormerNamesList()) {
      if (!editor.tables.containsKey(name.getTableId())) {
        tables = tables.recordDrop(decodeEntry(name));
      }
    }
    // A redaction raises a checkpoint's version, so only version 3 proves an empty list complete.
    if (version != FIRST_VERSION_WITH_FORMER_NAMES
        && checkpoint.getFormerNamesCount() == 0
        && editor.warehouseWatermark.snapshotSequence() < checkpoint.getSequence()) {
      tables =
          tables.recordDrop(
              new DroppedTables.Entry(
                  DroppedTables.UNRECORDED_ID, "", "", "", checkpoint.getSequence(), 0));
    }
    Set<Long> tableIds = new TreeSet<>(tables.entriesById().keySet());
    editor.tables.values().stream()
        .filter(table -> TableKind.of(table.definition) == TableKind.USER)
        .forEach(table -> tableIds.add(table.definition.id()));
    for (long tableId : tableIds) {
      if (Set.of(tableId).containsAll(editor.erasures.keySet())) {
        tables = tables.recordCreation(tableId);
      }
    }
    return tables;
  }

  private static DroppedTables.Entry decodeEntry(Stored.Checkpoint.FormerName stored) {
    return new DroppedTables.Entry(
        stored.getTableId(),
        stored.getSchemaName(),
        stored.getName(),
        stored.getOwnerName(),
        stored.getEndSequence(),
        stored.getPurgeDeadlineDays());
  }
}
