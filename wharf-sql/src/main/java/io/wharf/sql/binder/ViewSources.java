package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes each FROM entry of a view show the columns that it had when the view was created, in that
 * order. So {@code *}, NATURAL, column aliases and unqualified names resolve as they did then. Not
 * thread-safe.
 */
final class ViewSources {
  private final Map<Integer, ViewDefinition.Source> sourcesByOffset = new TreeMap<>();
  private final int dialectVersion;

  ViewSources(ViewDefinition view) {
    dialectVersion = view.dialectVersion();
    if (view.sources() != null) {
      view.sources().forEach(source -> sourcesByOffset.put(source.offset(), source));
    }
  }

  /**
   * Returns the recorded columns of the FROM entry at {@code position}, after recording {@code
   * columns} if there are none. A column that is gone keeps its name, so that the name cannot
   * resolve to another relation, and fails when it is used. So does one whose name a rename has
   * given to another column of the table, and one that has another type.
   *
   * @param table null unless the entry is a table
   */
  List<NamedValue> selectColumns(
      int position,
      String relationName,
      @Nullable TableDefinition table,
      List<NamedValue> columns) {
    ViewDefinition.Source source =
        sourcesByOffset.computeIfAbsent(
            position - 1,
            offset ->
                new ViewDefinition.Source(
                    offset,
                    List.copyOf(NamedValue.getNames(columns)),
                    List.copyOf(
                        Lists.mapAll(
                            NamedValue.getValues(columns),
                            value -> BlankPadding.toStoredType(value.type()))),
                    table == null ? 0 : table.id(),
                    table == null ? List.of() : Lists.mapAll(table.fields(), Field::id)));
    Map<String, NamedValue> columnsByName = new HashMap<>();
    columns.forEach(column -> columnsByName.put(column.name(), column));
    if (table != null && table.id() == source.tableId()) {
      columnsByName.keySet().removeAll(findReassignedNames(source, table));
    }
    for (int index = 0; index < source.columnTypes().size(); index++) {
      Type recordedType = source.columnTypes().get(index);
      columnsByName.computeIfPresent(
          source.columnNames().get(index),
          (_, column) ->
              hasSameOperators(recordedType, column.value().type())
                  ? column
                  : column.toMismatched(recordedType, relationName));
    }
    return Lists.mapAll(
        source.columnNames(),
        name ->
            Objects.requireNonNullElseGet(
                columnsByName.get(name), () -> NamedValue.createMissing(name, relationName)));
  }

  /** Returns whether the types differ at most in length, precision or the width of an integer. */
  private static boolean hasSameOperators(Type recorded, Type current) {
    return recorded.isString()
        ? current.isString()
            && recorded.isBlankPadded() == BlankPadding.toStoredType(current).isBlankPadded()
        : recorded.kind() == current.kind()
            || (recorded.isInteger() && current.isInteger())
            || (recorded.kind() == TypeKind.REAL && current.kind() == TypeKind.DOUBLE);
  }

  /** A name may pass only from a dropped column to a new one, which is how a column is replaced. */
  private static Set<String> findReassignedNames(
      ViewDefinition.Source source, TableDefinition table) {
    Map<String, Integer> idsByName = new HashMap<>();
    table.fields().forEach(field -> idsByName.put(field.name(), field.id()));
    Set<String> names = new HashSet<>();
    for (int index = 0; index < source.fieldIds().size(); index++) {
      String name = source.columnNames().get(index);
      int recordedId = source.fieldIds().get(index);
      int currentId = idsByName.getOrDefault(name, recordedId);
      if (currentId != recordedId
          && (idsByName.containsValue(recordedId) || source.fieldIds().contains(currentId))) {
        names.add(name);
      }
    }
    return names;
  }

  int getDialectVersion() {
    return dialectVersion;
  }

  List<ViewDefinition.Source> getSources() {
    return List.copyOf(sourcesByOffset.values());
  }
}
