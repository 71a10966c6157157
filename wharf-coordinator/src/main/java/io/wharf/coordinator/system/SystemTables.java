package io.wharf.coordinator.system;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.Catalog;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.KeyRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of the schema {@code system}. */
public final class SystemTables {
  private record FileRow(TableDefinition table, FileVersion version, boolean showsLocation) {}

  private record CommitRow(CommitRecord commit, @Nullable String visibleKey) {}

  private record RewriteRow(
      CommitRecord commit, Change.Rewrite rewrite, @Nullable TableState table) {}

  private final CatalogTables catalogTables;
  private final Map<String, SystemTable<?>> tablesByName;

  public SystemTables(
      CommitService commits,
      Monitoring monitoring,
      SessionDirectory sessions,
      MaterializedViews views) {
    catalogTables =
        new CatalogTables(
            List.of(
                ResourceTables.createNodes(monitoring.nodes()),
                ResourceTables.createTables(monitoring.tables()),
                ActivityTables.createQueries(monitoring.queries()),
                ActivityTables.createStages(monitoring.queries()),
                ActivityTables.createConflicts(monitoring.queries()),
                AccessTables.createRoles(),
                AccessTables.createMembers(),
                AccessTables.createPrivileges(),
                AccessTables.createSessions(sessions),
                createCommits(commits),
                createFiles(),
                SpanningIndexesTable.create(),
                MaterializedViewsTable.create(views),
                FunctionsTable.create(),
                ErasuresTable.create(),
                ErasuresTable.createResidualCopies(),
                DomainTables.createDomains(),
                DomainTables.createMembers(),
                HistoryRetentionTable.create(),
                createIdempotencyRuns(),
                createRejectedRows(),
                createCompactions(commits)));
    tablesByName =
        Stream.concat(
                catalogTables.getTables().stream(),
                Stream.of(
                    DomainTables.createAuditedDomains(), ErasuresTable.createRequestBatches()))
            .collect(Collectors.toMap(SystemTable::qualifiedName, table -> table));
  }

  /** Returns the relations by name, or null unless {@code schemaName} is built in. */
  public @Nullable Map<String, Catalog.Relation> findRelations(String schemaName) {
    return catalogTables.findRelations(schemaName);
  }

  /** Returns null if there is no system table with this name. */
  public @Nullable SystemTable<?> findTable(String qualifiedName) {
    return tablesByName.get(qualifiedName);
  }

  private static SystemTable<CommitRow> createCommits(CommitService commits) {
    return new SystemTable<>(
        "system.commits",
        session ->
            commits.getRecentCommits().stream()
                .filter(commit -> commit.refusal() == null)
                .filter(
                    commit -> commit.changes().stream().allMatch(session.getAccessPolicy()::canSee))
                .map(commit -> new CommitRow(commit, findVisibleKey(commit, session)))
                .toList(),
        List.of(
            Column.ofBigint("sequence", row -> row.commit().sequence()),
            Column.ofTimestamp("committed_at", row -> row.commit().timestampMillis()),
            Column.ofText("statement_id", row -> row.commit().summary().id()),
            Column.ofText("command", row -> row.commit().summary().commandTag()),
            Column.ofBigint("row_count", row -> row.commit().summary().rowCount()),
            Column.ofText("idempotency_key", CommitRow::visibleKey)));
  }

  private static @Nullable String findVisibleKey(CommitRecord commit, SessionView session) {
    IdempotencyKey key = commit.summary().idempotencyKey();
    return key != null
            && !key.aborted()
            && session.getAccessPolicy().canSeeKey(key, session.getSessionUserName())
        ? key.name()
        : null;
  }

  private static SystemTable<KeyRun> createIdempotencyRuns() {
    return new SystemTable<>(
        "system.idempotency_runs",
        session ->
            session.isAdministrator()
                ? session.getSnapshot().getIdempotencyKeys().getRuns()
                : List.of(),
        List.of(
            Column.ofBigint("last_sequence", KeyRun::lastSequence),
            Column.ofBigint("key_count", KeyRun::keyCount),
            Column.ofBigint("filter_byte_size", run -> (long) run.partCount() * run.indexBytes()),
            Column.ofText("object_names", run -> String.join(",", run.listPartNames()))));
  }

  private static SystemTable<RejectedRow> createRejectedRows() {
    return new SystemTable<>(
        "system.rejected_rows",
        SessionView::listRejectedRows,
        List.of(
            Column.ofText("file", RejectedRow::inputName),
            Column.ofBigint("line", RejectedRow::lineNumber),
            Column.ofText("column_name", RejectedRow::columnName),
            Column.ofText("sqlstate", row -> row.sqlState().getCode()),
            Column.ofText("message", RejectedRow::message),
            Column.ofText("fields", RejectedRow::fields)));
  }

  private static SystemTable<FileRow> createFiles() {
    return SystemTable.ofStream(
        "system.files",
        SystemTables::streamFiles,
        List.of(
            Column.ofText("schema_name", row -> row.table().schemaName()),
            Column.ofText("table_name", row -> row.table().name()),
            Column.ofBigint("file_id", row -> row.version().file().id()),
            Column.ofText(
                "object_name",
                row -> row.showsLocation() ? row.version().file().objectName() : null),
            Column.ofBigint("row_count", row -> row.version().file().rowCount()),
            Column.ofBigint("deleted_row_count", row -> row.version().deleted().cardinality()),
            Column.ofBigint(
                "stored_vector_count", row -> row.version().deleted().storedVectors().size()),
            Column.ofBigint("byte_size", row -> row.version().file().byteSize()),
            Column.ofBigint("added_sequence", row -> row.version().dataSequence()),
            Column.ofBoolean("is_inline", row -> row.version().file().inlineContent() != null)));
  }

  private static Stream<FileRow> streamFiles(SessionView session) {
    boolean showsLocation = session.isAdministrator();
    List<TableState> tables =
        session.getSnapshot().getTables().stream()
            .filter(table -> session.getAccessPolicy().canSelect(table.getDefinition()))
            .toList();
    return tables.stream()
        .flatMap(
            table ->
                table.getFiles().stream()
                    .map(version -> new FileRow(table.getDefinition(), version, showsLocation)));
  }

  private static SystemTable<RewriteRow> createCompactions(CommitService commits) {
    return new SystemTable<>(
        "system.compactions",
        session -> listRewrites(commits, session),
        List.of(
            Column.ofBigint("sequence", row -> row.commit().sequence()),
            Column.ofTimestamp("committed_at", row -> row.commit().timestampMillis()),
            Column.ofText(
                "table_name",
                row -> row.table() == null ? null : row.table().getDefinition().name()),
            Column.ofBigint("input_file_count", row -> row.rewrite().inputFileIds().size()),
            Column.ofBigint("output_file_count", row -> row.rewrite().outputs().size()),
            Column.ofBigint(
                "output_row_count",
                row -> row.rewrite().outputs().stream().mapToLong(DataFile::rowCount).sum()),
            Column.ofBigint(
                "output_byte_size",
                row -> row.rewrite().outputs().stream().mapToLong(DataFile::byteSize).sum()),
            Column.ofText(
                "schema_name",
                row -> row.table() == null ? null : row.table().getDefinition().schemaName())));
  }

  private static List<RewriteRow> listRewrites(CommitService commits, SessionView session) {
    Snapshot snapshot = session.getSnapshot();
    List<RewriteRow> rows = new ArrayList<>();
    for (CommitRecord commit : commits.getRecentCommits()) {
      for (Change change : commit.changes()) {
        if (change instanceof Change.Rewrite rewrite && session.getAccessPolicy().canSee(change)) {
          rows.add(new RewriteRow(commit, rewrite, snapshot.findTable(rewrite.tableId())));
        }
      }
    }
    return rows;
  }
}
