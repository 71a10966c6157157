package io.wharf.coordinator.system;

import io.wharf.coordinator.monitoring.QueryListing;
import io.wharf.coordinator.monitoring.QueryMonitor;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The system tables about the statements of all coordinators. */
final class ActivityTables {
  private record QueryRow(QueryStatus query, @Nullable Integer blockingProcessId) {}

  private record StageRow(QueryStatus query, StageStatus stage) {}

  private ActivityTables() {}

  static SystemTable<?> createQueries(QueryMonitor monitor) {
    return new SystemTable<QueryRow>(
        "system.queries",
        session -> {
          QueryListing listing = listQueries(monitor, session);
          return listing.queries().stream()
              .map(query -> new QueryRow(query, listing.findBlockingProcessId(query)))
              .toList();
        },
        List.of(
            Column.ofBigint("query_id", row -> row.query().id()),
            Column.ofBigint("pid", row -> row.query().processId()),
            Column.ofText("user_name", row -> row.query().user()),
            Column.ofText("state", row -> row.query().getState()),
            Column.ofText("sqlstate", row -> row.query().findSqlStateCode()),
            Column.ofTimestamp("started_at", row -> row.query().startMillis()),
            Column.ofDouble("elapsed_ms", row -> row.query().elapsedNanos() / 1e6),
            Column.ofText("query", row -> row.query().text()),
            Column.ofText("coordinator", row -> row.query().coordinator()),
            Column.ofText("statement_id", row -> row.query().statementId()),
            Column.ofText("phase", row -> row.query().phase().name().toLowerCase(Locale.ROOT)),
            Column.ofDouble("progress", row -> row.query().estimateProgress()),
            Column.ofText("slowest_worker", row -> row.query().findSlowestWorker()),
            Column.ofNullableBigint("blocked_by", QueryRow::blockingProcessId),
            Column.ofBigint("store_round_trips", row -> row.query().storeRoundTripCount())));
  }

  static SystemTable<?> createStages(QueryMonitor monitor) {
    return new SystemTable<StageRow>(
        "system.stages",
        session ->
            listQueries(monitor, session).queries().stream()
                .flatMap(query -> query.stages().stream().map(stage -> new StageRow(query, stage)))
                .toList(),
        List.of(
            Column.ofBigint("query_id", row -> row.query().id()),
            Column.ofBigint("plan_number", row -> row.stage().planNumber()),
            Column.ofBigint("stage_id", row -> row.stage().stageId()),
            Column.ofText("description", row -> row.stage().description()),
            Column.ofBigint("task_count", row -> row.stage().taskCount()),
            Column.ofBigint("finished_task_count", row -> row.stage().finishedTaskCount()),
            Column.ofDouble("progress", row -> row.stage().progress()),
            Column.ofBigint("scanned_row_count", row -> row.stage().scannedRowCount()),
            Column.ofText("slowest_node", row -> row.stage().slowestNode()),
            Column.ofDouble("slowest_task_ms", row -> row.stage().slowestNanos() / 1e6)));
  }

  static SystemTable<QueryStatus> createConflicts(QueryMonitor monitor) {
    return new SystemTable<>(
        "system.conflicts",
        session ->
            listQueries(monitor, session).queries().stream()
                .filter(query -> query.findConflictMessage() != null)
                .toList(),
        List.of(
            Column.ofTimestamp("failed_at", QueryStatus::getEndMillis),
            Column.ofBigint("query_id", QueryStatus::id),
            Column.ofText("user_name", QueryStatus::user),
            Column.ofText("statement_id", QueryStatus::statementId),
            Column.ofText("winner_statement_id", QueryStatus::findWinnerId),
            Column.ofText("message", QueryStatus::findConflictMessage),
            Column.ofText("query", QueryStatus::text)));
  }

  private static QueryListing listQueries(QueryMonitor monitor, SessionView session) {
    QueryListing listing =
        monitor
            .listQueries(Integer.MAX_VALUE)
            .restrictTo(session.getSessionUserId(), session.getAccessPolicy().canMonitor());
    for (NodeAddress coordinator : listing.missingCoordinators()) {
      session.sendNotice(
          "coordinator %s did not answer; its statements are missing".formatted(coordinator));
    }
    return listing;
  }
}
