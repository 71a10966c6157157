package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.table.ColumnLineage.Edge;
import io.wharf.table.ErasureActivity.LastEvents;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.Change;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds the events of one committed statement to the {@link TableLineage} of an editor. */
final class LineageRecorder {
  private final SnapshotEditor editor;
  private final TableLineage initial;
  private final List<Name> lostNames = new ArrayList<>();
  private final List<Long> filledTableIds = new ArrayList<>();

  /** The target of each write of rows that no exhaustive {@link Change.CopyRows} has followed. */
  private final List<Name> loadedNames = new ArrayList<>();

  LineageRecorder(SnapshotEditor editor) {
    this.editor = editor;
    initial = editor.lineage;
  }

  /** Must be called before the editor applies {@code change}. */
  void recordChange(Change change) {
    if (change instanceof Change.CopyRows copy) {
      recordCopy(copy);
    } else if (change instanceof Change.WriteRows write) {
      TableDefinition table = findUserTable(write.tableId());
      if (table != null && !write.addedFiles().isEmpty()) {
        loadedNames.add(TableLineage.getName(table));
      }
    } else if (change instanceof Change.AlterTable(TableDefinition altered)) {
      TableDefinition table = findUserTable(altered.id());
      if (table != null) {
        recordColumnRenames(table, altered);
      }
      if (table != null && !Name.of(table).equals(Name.of(altered))) {
        Name name = TableLineage.getName(table);
        lostNames.add(name);
        addEvent(
            new Event(name, Kind.RENAME, TableLineage.getName(altered), 0, ""), editor.sequence);
      }
    } else if (change instanceof Change.DropTable(long tableId)) {
      TableDefinition table = findUserTable(tableId);
      if (table != null) {
        recordDrop(table);
      }
    }
  }

  /** Must be called after the editor has applied all changes. */
  void finishStatement() {
    loadedNames.forEach(name -> addEvent(Event.of(name, Kind.LOAD), editor.sequence));
    for (Name name : lostNames) {
      Long holderId =
          editor
              .namespace
              .tableIds()
              .get(new RelationNames.RelationName(name.schemaName(), name.name()));
      TableState holder = holderId == null ? null : editor.tables.get(holderId);
      if (holder == null
          || (holder.nextRowId == 0 && !filledTableIds.contains(holder.definition.id()))) {
        addEvent(Event.of(name, Kind.REMOVAL), editor.sequence);
      }
    }
    int eventCount = editor.lineage.sequencesByEvent().size();
    if (eventCount > Math.max(TableLineage.MAX_EVENT_COUNT, initial.sequencesByEvent().size())) {
      editor.lineage = editor.lineage.removeOldestEvents(collectLiveNames());
    }
    if (editor.lineage.startSequence() != initial.startSequence()
        || editor.lineage.columns().copyCount() > ColumnLineage.MAX_COPY_COUNT) {
      editor.lineage = editor.lineage.removeOldestColumns(collectLiveNames(), editor.sequence);
    }
  }

  private Set<Name> collectLiveNames() {
    return editor.tables.values().stream()
        .map(table -> TableLineage.getName(table.definition))
        .collect(Collectors.toSet());
  }

  private void recordCopy(Change.CopyRows copy) {
    Name target = findName(copy.tableId());
    if (copy.isExhaustive() && !loadedNames.isEmpty() && loadedNames.getLast().equals(target)) {
      loadedNames.removeLast();
    }
    filledTableIds.add(copy.tableId());
    if (target == null) {
      return;
    }
    for (long sourceId : copy.sourceIds()) {
      Name source = findName(sourceId);
      if (source != null) {
        if (sourceId != copy.tableId()) {
          addEvent(Event.ofCopy(source, target), editor.sequence);
        }
        Edge edge = new Edge(source, target);
        List<ColumnCopy> copies = copy.columnsBySourceId().get(sourceId);
        updateColumns(
            columns ->
                copies == null
                    ? columns.removeEdge(edge, editor.sequence)
                    : columns.addCopies(edge, copies, editor.sequence));
      }
    }
  }

  private void recordColumnRenames(TableDefinition table, TableDefinition altered) {
    Map<Integer, String> oldNames =
        table.fields().stream().collect(Collectors.toMap(Field::id, Field::name));
    for (Field field : altered.fields()) {
      String oldName = oldNames.getOrDefault(field.id(), field.name());
      if (!oldName.equals(field.name())) {
        updateColumns(
            columns ->
                columns.renameColumn(
                    TableLineage.getName(table), oldName, field.name(), editor.sequence));
      }
    }
  }

  private void updateColumns(UnaryOperator<ColumnLineage> update) {
    if (editor.lineage.startSequence() != TableLineage.NOT_STARTED) {
      editor.lineage = editor.lineage.withColumns(update.apply(editor.lineage.columns()));
    }
  }

  private void recordDrop(TableDefinition table) {
    Name name = TableLineage.getName(table);
    lostNames.add(name);
    if (TableDefinition.isTemporarySchema(table.schemaName())) {
      return;
    }
    LastEvents events = editor.erasureActivity.getEvents(table.id());
    addEvent(Event.of(name, Kind.ERASURE), events.erasureSequence());
    Field key = TableKeys.findEraseKey(table);
    if (key == null) {
      return;
    }
    addEvent(Event.of(name, Kind.REASSIGNMENT), events.reassignmentSequence());
    if (EraseDomains.isMember(table)) {
      addEvent(
          new Event(name, Kind.MEMBERSHIP, name, EraseDomains.getDomainId(table), key.name()),
          editor.sequence);
    }
  }

  private void addEvent(Event event, long sequence) {
    if (editor.lineage.startSequence() != TableLineage.NOT_STARTED) {
      editor.lineage = editor.lineage.addEvent(event, sequence);
    }
  }

  /** A statement may read a past version of a dropped table. */
  private @Nullable Name findName(long tableId) {
    TableDefinition table = findUserTable(tableId);
    if (table != null) {
      return TableLineage.getName(table);
    }
    DroppedTables.Entry dropped = editor.droppedTables.findEntry(tableId);
    return dropped == null ? null : TableLineage.getName(dropped.schemaName(), dropped.name());
  }

  private @Nullable TableDefinition findUserTable(long tableId) {
    TableState table = editor.tables.get(tableId);
    return table != null && TableKind.of(table.definition) == TableKind.USER
        ? table.definition
        : null;
  }
}
