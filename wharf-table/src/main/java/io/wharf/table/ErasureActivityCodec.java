package io.wharf.table;

import static io.wharf.table.ErasureActivity.DROPPED_TABLES_ID;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.table.ErasureActivity.LastEvents;
import io.wharf.table.format.Stored;
import io.wharf.table.model.ErasureBatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The form of {@link ErasureActivity} in a checkpoint. */
final class ErasureActivityCodec {
  private ErasureActivityCodec() {}

  static Stored.Checkpoint.ErasureActivity encode(ErasureActivity activity) {
    Stored.Checkpoint.ErasureActivity.Builder stored =
        Stored.Checkpoint.ErasureActivity.newBuilder();
    activity
        .eventsByTableId()
        .forEach(
            (tableId, events) ->
                stored
                    .addTablesBuilder()
                    .setTableId(tableId)
                    .setErasureSequence(events.erasureSequence())
                    .setReassignmentSequence(events.reassignmentSequence()));
    return stored.build();
  }

  /** {@code editor} has the tables, erasures and key reassignments of {@code checkpoint}. */
  static ErasureActivity decode(Stored.Checkpoint checkpoint, SnapshotEditor editor) {
    if (!checkpoint.hasErasureActivity()) {
      return computeUpperBounds(editor.build());
    }
    ErasureActivity activity = ErasureActivity.EMPTY;
    for (Stored.Checkpoint.ErasureActivity.Table table :
        checkpoint.getErasureActivity().getTablesList()) {
      activity =
          activity.addEvents(
              table.getTableId(),
              new LastEvents(table.getErasureSequence(), table.getReassignmentSequence()));
    }
    return activity;
  }

  /** Log formats 1 to 4 keep the batches of dropped tables, but not their key reassignments. */
  private static ErasureActivity computeUpperBounds(Snapshot snapshot) {
    ErasureActivity activity =
        ErasureActivity.EMPTY.addEvents(
            DROPPED_TABLES_ID,
            new LastEvents(
                ErasureRetention.mayOmitDroppedTables(snapshot) ? snapshot.sequence : 0,
                snapshot.sequence));
    // The batches under a member's name are those of its earlier builds, and the domain has them.
    Set<String> memberNames =
        snapshot.getTables().stream()
            .map(TableState::getDefinition)
            .filter(EraseDomains::isMember)
            .map(TableDefinition::name)
            .collect(Collectors.toSet());
    for (Map.Entry<Long, List<ErasureBatch>> entry : snapshot.getErasures().entrySet()) {
      TableState table = snapshot.findTable(entry.getKey());
      for (ErasureBatch batch : entry.getValue()) {
        if (isRepetition(batch)) {
          continue;
        }
        if (table != null) {
          activity = activity.recordErasure(table.definition, batch.lastSequence());
        } else if (!memberNames.contains(batch.tableName())) {
          activity = activity.addEvents(DROPPED_TABLES_ID, new LastEvents(batch.lastSequence(), 0));
        }
      }
    }
    for (TableState table : snapshot.getTables()) {
      List<Long> bounds = snapshot.getKeyReassignments(table.definition.id(), 0).bounds();
      if (!bounds.isEmpty()) {
        activity = activity.recordReassignment(table.definition, bounds.getLast());
      }
    }
    return activity;
  }

  private static boolean isRepetition(ErasureBatch batch) {
    return batch.originSequence() < batch.firstSequence()
        && batch.firstSequence() == batch.lastSequence();
  }
}
