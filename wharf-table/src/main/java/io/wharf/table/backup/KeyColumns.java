package io.wharf.table.backup;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.ColumnSources;
import io.wharf.table.ColumnSources.Source;
import io.wharf.table.Snapshot;
import io.wharf.table.TableLineage;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the columns of a table whose values may have reached a column of another table. */
final class KeyColumns {
  /** Unless {@code isComputed}, the values of {@code field} can be tested against tombstones. */
  record KeyColumn(Field field, boolean isComputed) {}

  private record Column(Name table, String name) {}

  private final ColumnSources allCopies;

  /** Omits the earlier copies to tables that were gone at the backup. */
  private final ColumnSources laterCopies;

  /** Also follows the renames and updates before the backup. */
  private final ColumnSources allEvents;

  private final Snapshot saved;
  private final Map<Column, Set<Source>> sourcesByColumn = new HashMap<>();
  private final Map<Column, Set<Source>> directSourcesByColumn = new HashMap<>();

  KeyColumns(Snapshot saved, TableLineage lineage) {
    this.saved = saved;
    allEvents = new ColumnSources(lineage, 0, _ -> true);
    allCopies = new ColumnSources(lineage, saved.getSequence(), _ -> true);
    laterCopies =
        new ColumnSources(
            lineage,
            saved.getSequence(),
            name ->
                TableDefinition.isTemporarySchema(name.schemaName())
                    || saved.findTable(name.schemaName(), name.name()) != null);
  }

  /** Returns every column from which a client may have taken a key. */
  static List<KeyColumn> listAll(TableDefinition table) {
    return table.fields().stream()
        .filter(field -> TableKeys.isKeyType(field.type()))
        .map(field -> new KeyColumn(field, false))
        .toList();
  }

  /**
   * Returns the columns of {@code table} whose values {@code column} of {@code target} may have.
   */
  List<KeyColumn> listSources(TableDefinition table, Name target, String column) {
    return selectColumns(table, findSources(target, column));
  }

  /** Like {@link #listSources}, also for copies under any of {@code formerNames}. */
  List<KeyColumn> listSourcesOfAnyAge(
      TableDefinition table, Set<Name> formerNames, Name target, String column) {
    return selectColumns(
        table,
        allEvents.findSources(target, List.of(column)).stream()
            .filter(source -> formerNames.contains(source.table()))
            .map(source -> new Source(Name.of(table), source.column(), false, source.isDirect()))
            .collect(Collectors.toSet()));
  }

  private Set<Source> findSources(Name table, String column) {
    return sourcesByColumn.computeIfAbsent(
        new Column(table, column), _ -> allCopies.findSources(table, List.of(column)));
  }

  /**
   * Returns those of {@link #listSources} from which statements may have taken the values. A column
   * that they only compared is a reason for a test, but shows no continuation.
   */
  List<KeyColumn> listDirectSources(TableDefinition table, Name target, String column) {
    return selectColumns(table, findDirectSources(target, column));
  }

  /**
   * Returns whether all recorded values of {@code column} lead back to {@code table}. A column that
   * was only compared with it, or with a literal, shows that they may not. So does a copy without
   * recorded columns.
   */
  boolean isFilledOnlyFrom(TableDefinition table, Name target, String column) {
    Set<Source> directSources = findDirectSources(target, column);
    // Another table of the backup may have had values of its own.
    return directSources.stream()
            .map(Source::table)
            .filter(name -> !name.equals(Name.of(table)) && !name.equals(target))
            .allMatch(name -> saved.findTable(name.schemaName(), name.name()) == null)
        && directSources.stream()
            .noneMatch(
                source -> listDirectSources(table, source.table(), source.column()).isEmpty())
        && findSources(target, column).stream()
            .allMatch(
                source ->
                    !source.column().equals(ColumnSources.ANY_COLUMN)
                        && directSources.contains(
                            new Source(
                                source.table(), source.column(), source.isComputed(), true)));
  }

  /** Returns whether {@code column} of {@code target} is recorded to continue {@code field}. */
  boolean hasUnchangedCopy(TableDefinition table, Field field, Name target, String column) {
    return findDirectSources(target, column)
        .contains(new Source(Name.of(table), field.name(), false, true));
  }

  private Set<Source> findDirectSources(Name table, String column) {
    return directSourcesByColumn.computeIfAbsent(
        new Column(table, column),
        _ ->
            laterCopies.findSources(table, List.of(column)).stream()
                .filter(Source::isDirect)
                .collect(Collectors.toSet()));
  }

  private static List<KeyColumn> selectColumns(TableDefinition table, Set<Source> sources) {
    Map<String, Boolean> isComputedByName =
        sources.stream()
            .filter(source -> source.table().equals(Name.of(table)))
            .collect(Collectors.toMap(Source::column, Source::isComputed, Boolean::logicalOr));
    Boolean isAnyComputed = isComputedByName.get(ColumnSources.ANY_COLUMN);
    List<KeyColumn> columns = new ArrayList<>();
    for (Field field : table.fields()) {
      boolean isKeyType = TableKeys.isKeyType(field.type());
      Boolean isComputed = isComputedByName.get(field.name());
      if (Boolean.TRUE.equals(isAnyComputed)) {
        columns.add(new KeyColumn(field, true));
      } else if (isComputed != null) {
        // Another table under this name may have had the column with another type.
        columns.add(new KeyColumn(field, isComputed || !isKeyType));
      } else if (isAnyComputed != null && isKeyType) {
        columns.add(new KeyColumn(field, false));
      }
    }
    return columns;
  }
}
