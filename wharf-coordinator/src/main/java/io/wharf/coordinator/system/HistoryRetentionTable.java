package io.wharf.coordinator.system;

import static java.util.Objects.requireNonNullElse;

import io.wharf.schema.HistoryTables;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import java.util.List;

/** {@code system.history_retention}. */
final class HistoryRetentionTable {
  private record Row(TableDefinition table, int dayCount) {}

  private HistoryRetentionTable() {}

  static SystemTable<?> create() {
    return new SystemTable<Row>(
        "system.history_retention",
        session -> {
          TableDefinition holder =
              session.getCatalog().findDefinition(HistoryTables.QUERY_HISTORY.id());
          return Lists.mapAll(
              HistoryTables.ALL,
              table ->
                  new Row(
                      table,
                      requireNonNullElse(holder, HistoryTables.QUERY_HISTORY)
                          .getProperty(HistoryTables.getRetentionProperty(table))));
        },
        List.of(
            SystemTable.Column.ofText("table_name", row -> row.table().name()),
            SystemTable.Column.ofBigint("retention_days", Row::dayCount)));
  }
}
