package io.wharf.coordinator.system;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@code system.erasures}: one row for each batch of ERASE statements. */
final class ErasuresTable {
  /** {@code table} is null if it was dropped. */
  private record Row(ErasureBatch batch, @Nullable TableDefinition table) {}

  private ErasuresTable() {}

  static SystemTable<?> create() {
    return new SystemTable<Row>(
        "system.erasures",
        session -> listRows(session.getSnapshot(), session.getAccessPolicy()),
        List.of(
            Column.ofText(
                "schema_name", row -> row.table() == null ? null : row.table().schemaName()),
            Column.ofText(
                "table_name",
                row -> row.table() == null ? row.batch().tableName() : row.table().name()),
            Column.ofBigint("first_sequence", row -> row.batch().firstSequence()),
            Column.ofBigint("last_sequence", row -> row.batch().lastSequence()),
            Column.ofBigint("key_count", row -> row.batch().keyCount()),
            Column.ofText("state", row -> row.batch().state().name().toLowerCase(Locale.ROOT)),
            Column.ofTimestamp("first_erased_at", row -> row.batch().firstMillis()),
            new Column<>(
                "purge_deadline",
                Type.TIMESTAMPTZ,
                row ->
                    row.table() == null
                        ? Value.NULL
                        : toTimestamp(row.batch().getDeadlineMillis(row.table()))),
            new Column<>(
                "purged_at",
                Type.TIMESTAMPTZ,
                row ->
                    row.batch().state() == ErasureBatch.State.PURGED
                        ? toTimestamp(row.batch().stateMillis())
                        : Value.NULL),
            Column.ofBigint("written_bytes", row -> row.batch().writtenBytes())));
  }

  private static List<Row> listRows(Snapshot snapshot, Authorizer user) {
    List<Row> rows = new ArrayList<>();
    snapshot
        .getErasures()
        .forEach(
            (tableId, batches) -> {
              TableState table = snapshot.findTable(tableId);
              batches.forEach(
                  batch -> rows.add(new Row(batch, table == null ? null : table.getDefinition())));
            });
    rows.removeIf(
        row ->
            row.table() == null
                ? !user.role().isAdministrator()
                : !user.canAuditErasures(row.table()));
    return rows;
  }

  private static Value toTimestamp(long epochMillis) {
    return Value.of(TimeUnit.MILLISECONDS.toMicros(epochMillis));
  }
}
