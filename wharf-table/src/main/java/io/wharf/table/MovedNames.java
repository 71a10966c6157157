package io.wharf.table;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.Change;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the column names that the writes in a {@link TableLineage} took from one column and gave to
 * another, on the way of their rows into a table. A file of the source then uses such a name as it
 * would after RENAME COLUMN.
 */
public final class MovedNames {
  private record Column(Name table, String name) {}

  /** The write at {@code sequence} took values from {@code source}. */
  private record Input(Column source, long sequence, boolean isComputed) {}

  private final TableLineage lineage;
  private final Name tableName;

  /** Earlier events of {@link #tableName} concern other tables. */
  private final long minSequence;

  private final Map<Name, List<Name>> formerTableNames = new HashMap<>();
  private final Map<Name, List<ColumnLineage.Edge>> edgesByTarget = new HashMap<>();
  private final Map<Name, Map<String, List<Input>>> inputsByTable = new HashMap<>();

  private MovedNames(TableLineage lineage, TableDefinition table) {
    this.lineage = lineage;
    tableName = TableLineage.getName(table);
    minSequence = lineage.sequencesByEvent().getOrDefault(Event.of(tableName, Kind.REMOVAL), 0L);
    lineage
        .sequencesByEvent()
        .forEach(
            (event, sequence) -> {
              if (event.kind() == Kind.RENAME && isRelevant(event.target(), sequence)) {
                formerTableNames
                    .computeIfAbsent(event.target(), _ -> new ArrayList<>())
                    .add(event.name());
              }
            });
    for (ColumnLineage.Edge edge : lineage.columns().copiesByEdge().keySet()) {
      if (!edge.isInternal()) {
        edgesByTarget.computeIfAbsent(edge.target(), _ -> new ArrayList<>()).add(edge);
      }
    }
  }

  /**
   * Returns, by the name of a column of {@code table}, another one that has had that name. It is
   * empty if {@code unknown_former_names} is set to false, which declares all names recorded.
   *
   * @param changes those of the open transaction, which {@code base} lacks
   */
  public static Map<String, Field> findMovedNames(
      Snapshot base, List<Change> changes, TableDefinition table) {
    if (table.properties().containsKey(TableProperty.UNKNOWN_FORMER_NAMES.name())
        && !table.getProperty(TableProperty.UNKNOWN_FORMER_NAMES)) {
      return Map.of();
    }
    return new MovedNames(computeLineage(base, changes), table).searchSources(table);
  }

  /** {@link Snapshot#overlay} leaves the lineage unchanged. */
  private static TableLineage computeLineage(Snapshot base, List<Change> changes) {
    int endIndex = changes.size();
    while (endIndex > 0
        && (changes.get(endIndex - 1) instanceof Change.WriteRows
            || changes.get(endIndex - 1) instanceof Change.LedgerChange)) {
      endIndex--;
    }
    SnapshotEditor editor = new SnapshotEditor(base);
    editor.sequence++;
    LineageRecorder recorder = new LineageRecorder(editor);
    for (Change change : changes.subList(0, endIndex)) {
      recorder.recordChange(change);
      editor.applyChange(change, FileVersion.UNASSIGNED, new HashMap<>());
    }
    recorder.finishStatement();
    return editor.lineage;
  }

  /** Visits the nearest sources first, because a rebuild leads back to the table's own name. */
  private Map<String, Field> searchSources(TableDefinition table) {
    Map<String, Field> fieldsByMovedName = new HashMap<>();
    Set<Column> visited = new HashSet<>();
    Queue<Map.Entry<Column, Field>> pending = new ArrayDeque<>();
    table
        .fields()
        .forEach(field -> pending.add(Map.entry(new Column(tableName, field.name()), field)));
    while (!pending.isEmpty()) {
      Map.Entry<Column, Field> next = pending.remove();
      Column column = next.getKey();
      Field field = next.getValue();
      if (!visited.add(column)) {
        continue;
      }
      for (Name former : formerTableNames.getOrDefault(column.table, List.of())) {
        pending.add(Map.entry(new Column(former, column.name), field));
      }
      List<Input> inputs = listInputs(column.table, column.name);
      for (Input input : inputs) {
        if (input.isComputed && !isOnlyInput(input, inputs)) {
          continue;
        }
        String name = input.source.name;
        if (!name.equals(field.name())
            && table.findField(name) != null
            && reassignsName(column.table, input)) {
          fieldsByMovedName.putIfAbsent(name, field);
        }
        pending.add(Map.entry(input.source, field));
      }
    }
    return fieldsByMovedName;
  }

  /** A cast counts as a computation, but a function of several columns continues none of them. */
  private static boolean isOnlyInput(Input input, List<Input> inputs) {
    return inputs.stream()
        .allMatch(other -> other.sequence != input.sequence || other.source.equals(input.source));
  }

  /**
   * Returns whether the write of {@code input} filled the column that has its source's name with
   * other values of the same table. The lookup of a foreign key leaves that column alone.
   */
  private boolean reassignsName(Name table, Input input) {
    List<Input> namesakeInputs =
        listInputs(table, input.source.name).stream()
            .filter(other -> other.sequence == input.sequence)
            .toList();
    return namesakeInputs.stream().anyMatch(other -> other.source.table.equals(input.source.table))
        && namesakeInputs.stream()
            .noneMatch(
                other ->
                    other.source.name.equals(input.source.name)
                        && (input.isComputed || !other.isComputed));
  }

  private List<Input> listInputs(Name table, String columnName) {
    return inputsByTable
        .computeIfAbsent(table, this::collectInputs)
        .getOrDefault(columnName, List.of());
  }

  private Map<String, List<Input>> collectInputs(Name table) {
    Map<String, List<Input>> inputsByColumn = new HashMap<>();
    for (ColumnLineage.Edge edge : edgesByTarget.getOrDefault(table, List.of())) {
      for (Map.Entry<ColumnCopy, Long> entry :
          new TreeMap<>(lineage.columns().copiesByEdge().getOrDefault(edge, Map.of())).entrySet()) {
        ColumnCopy copy = entry.getKey();
        if (copy.isDirect() && isRelevant(table, entry.getValue())) {
          inputsByColumn
              .computeIfAbsent(copy.targetColumn(), _ -> new ArrayList<>())
              .add(
                  new Input(
                      new Column(edge.source(), copy.sourceColumn()),
                      entry.getValue(),
                      copy.isComputed()));
        }
      }
    }
    return inputsByColumn;
  }

  private boolean isRelevant(Name target, long sequence) {
    return !target.equals(tableName) || sequence >= minSequence;
  }
}
