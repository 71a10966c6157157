package io.wharf.table.backup;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.ColumnSources;
import io.wharf.table.ColumnSources.Source;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the columns of a table whose values may have reached a column of another table. */
final class KeyColumns {
  /** Unless {@code isComputed}, the values of {@code field} can be tested against tombstones. */
  record KeyColumn(Field field, boolean isComputed) {}

  private final ColumnSources lineage;
  private final Map<Source, Set<Source>> sourcesByColumn = new HashMap<>();

  KeyColumns(ColumnSources lineage) {
    this.lineage = lineage;
  }

  /** Returns every column from which a client may have taken a key. */
  static List<KeyColumn> listAll(TableDefinition table) {
    return table.fields().stream()
        .filter(field -> TableKeys.isKeyType(field.type()))
        .map(field -> new KeyColumn(field, false))
        .toList();
  }

  /** Returns the columns of {@code table} that may have filled {@code column} of {@code target}. */
  List<KeyColumn> listSources(TableDefinition table, Name target, String column) {
    Set<Source> sources = findSources(target, column);
    Name name = Name.of(table);
    List<KeyColumn> columns = new ArrayList<>();
    for (Field field : table.fields()) {
      boolean isKeyType = TableKeys.isKeyType(field.type());
      if (sources.contains(new Source(name, field.name(), true))
          || sources.contains(new Source(name, ColumnSources.ANY_COLUMN, true))) {
        columns.add(new KeyColumn(field, true));
      } else if (sources.contains(new Source(name, field.name(), false))) {
        // Another table under this name may have had the column with another type.
        columns.add(new KeyColumn(field, !isKeyType));
      } else if (isKeyType && sources.contains(new Source(name, ColumnSources.ANY_COLUMN, false))) {
        columns.add(new KeyColumn(field, false));
      }
    }
    return columns;
  }

  /** Returns whether {@code column} of {@code target} is recorded to continue {@code field}. */
  boolean hasUnchangedCopy(TableDefinition table, Field field, Name target, String column) {
    return findSources(target, column).contains(new Source(Name.of(table), field.name(), false));
  }

  private Set<Source> findSources(Name table, String column) {
    return sourcesByColumn.computeIfAbsent(
        new Source(table, column, false), _ -> lineage.findSources(table, List.of(column)));
  }
}
