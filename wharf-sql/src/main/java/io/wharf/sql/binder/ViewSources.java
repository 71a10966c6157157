package io.wharf.sql.binder;

import io.wharf.schema.ViewDefinition;
import io.wharf.sql.collection.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Makes each FROM entry of a view show the columns that it had when the view was created, in that
 * order. So {@code *}, NATURAL, column aliases and unqualified names resolve as they did then. Not
 * thread-safe.
 */
final class ViewSources {
  private final Map<Integer, ViewDefinition.Source> sourcesByOffset = new TreeMap<>();

  ViewSources(ViewDefinition view) {
    if (view.sources() != null) {
      view.sources().forEach(source -> sourcesByOffset.put(source.offset(), source));
    }
  }

  /**
   * Returns the recorded columns of the FROM entry at {@code position}, after recording {@code
   * columns} if there are none. A column that is gone keeps its name, so that the name cannot
   * resolve to another relation, and fails when it is used.
   */
  List<NamedValue> selectColumns(int position, String relationName, List<NamedValue> columns) {
    ViewDefinition.Source source =
        sourcesByOffset.computeIfAbsent(
            position - 1,
            offset -> new ViewDefinition.Source(offset, List.copyOf(NamedValue.getNames(columns))));
    Map<String, NamedValue> columnsByName = new HashMap<>();
    columns.forEach(column -> columnsByName.put(column.name(), column));
    return Lists.mapAll(
        source.columnNames(),
        name ->
            Objects.requireNonNullElseGet(
                columnsByName.get(name), () -> NamedValue.createMissing(name, relationName)));
  }

  List<ViewDefinition.Source> getSources() {
    return List.copyOf(sourcesByOffset.values());
  }
}
