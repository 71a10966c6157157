package io.wharf.coordinator.system;

import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code system.materialized_views}: this coordinator's views of the tables that the user may read.
 */
final class MaterializedViewsTable {
  /**
   * {@code schemaName} is null for an automatic view, and {@code table} for all but maintained
   * ones.
   */
  private record Row(
      @Nullable String schemaName,
      String name,
      String kind,
      @Nullable TableDefinition table,
      MaterializedViews.Status status) {}

  private MaterializedViewsTable() {}

  static SystemTable<?> create(MaterializedViews views) {
    return new SystemTable<Row>(
        "system.materialized_views",
        session -> listRows(views, session),
        List.of(
            Column.ofText("schema_name", Row::schemaName),
            Column.ofText("name", Row::name),
            Column.ofText("kind", Row::kind),
            Column.ofText("table_name", row -> row.table() == null ? null : row.table().name()),
            Column.ofBigint("partition_count", row -> row.status().partitionCount()),
            Column.ofBigint("covered_partition_count", row -> row.status().coveredCount()),
            Column.ofBigint("row_count", row -> row.status().groupCount()),
            Column.ofBigint("byte_size", row -> row.status().byteSize()),
            Column.ofBigint("hit_count", row -> row.status().hitCount()),
            Column.ofText("failure", row -> row.status().failure())));
  }

  private static List<Row> listRows(MaterializedViews views, SessionView session) {
    Snapshot snapshot = session.getSnapshot();
    List<Row> rows = new ArrayList<>();
    for (ViewDefinition view : snapshot.getViews()) {
      if (view.isMaterialized()) {
        addRow(
            rows, view.schemaName(), view.name(), "incremental", views.describeView(view), session);
      }
    }
    views
        .listAutomaticViews()
        .forEach(status -> addRow(rows, null, status.name(), "automatic", status, session));
    for (TableState state : snapshot.getTables()) {
      TableDefinition table = state.getDefinition();
      if (StoredViews.isStoredView(table) && session.getAccessPolicy().canSelect(table)) {
        long byteSize =
            state.getFiles().stream().mapToLong(version -> version.file().byteSize()).sum();
        rows.add(
            new Row(
                table.schemaName(),
                table.name(),
                "stored",
                null,
                new MaterializedViews.Status(
                    table.name(), List.of(), 0, 0, state.getLiveRowCount(), byteSize, 0, null)));
      }
    }
    return rows;
  }

  private static void addRow(
      List<Row> rows,
      @Nullable String schemaName,
      String name,
      String kind,
      MaterializedViews.Status status,
      SessionView session) {
    if (session.getAccessPolicy().canSelectAll(status.tableIds())) {
      TableState table =
          status.tableIds().isEmpty()
              ? null
              : session.getSnapshot().findTable(status.tableIds().getFirst());
      rows.add(
          new Row(schemaName, name, kind, table == null ? null : table.getDefinition(), status));
    }
  }
}
