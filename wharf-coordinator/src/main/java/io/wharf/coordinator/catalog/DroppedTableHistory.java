package io.wharf.coordinator.catalog;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Decides whether the version {@code past} of a dropped table may be read. An ERASE on a later
 * table of its name leaves no tombstone for the dropped table's rows, so it ends that history.
 */
record DroppedTableHistory(
    TableDefinition dropped,
    Snapshot past,
    Snapshot newest,
    LongFunction<Snapshot> snapshotLoader) {
  void requireNoLaterErasure() {
    for (Map.Entry<Long, List<ErasureBatch>> table : newest.getErasures().entrySet()) {
      for (ErasureBatch batch : table.getValue()) {
        if (table.getKey() != dropped.id()
            && batch.lastSequence() > past.getSequence()
            && hadDroppedName(table.getKey(), batch)) {
          throw WharfException.format(
              SqlState.SNAPSHOT_TOO_OLD,
              "version %d of the dropped table \"%s\" cannot be read, because it may hold rows that version %d erased from a later table of that name",
              past.getSequence(),
              dropped.name(),
              batch.lastSequence());
        }
      }
    }
  }

  /** A batch records only its table's last name, without the schema. */
  private boolean hadDroppedName(long tableId, ErasureBatch batch) {
    // Loading a snapshot is slow, so tables that have kept another name are excluded first.
    TableState earlier = past.findTable(tableId);
    TableState present = newest.findTable(tableId);
    if (earlier != null
        && Stream.of(earlier, present)
            .filter(Objects::nonNull)
            .allMatch(table -> table.getDefinition().name().equals(batch.tableName()))) {
      return false;
    }
    List<TableDefinition> definitions =
        Stream.of(
                snapshotLoader
                    .apply(Math.max(batch.firstSequence(), past.getSequence()))
                    .findTable(tableId),
                snapshotLoader.apply(batch.lastSequence()).findTable(tableId),
                present)
            .filter(Objects::nonNull)
            .map(TableState::getDefinition)
            .toList();
    return definitions.stream().allMatch(table -> table.schemaName().equals(dropped.schemaName()))
        && (batch.tableName().equals(dropped.name())
            || definitions.stream().anyMatch(table -> table.name().equals(dropped.name())));
  }
}
