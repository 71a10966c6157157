package io.wharf.server.monitoring;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.monitoring.ActivityHistory;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.monitoring.NodeStatus;
import io.wharf.coordinator.monitoring.QueryListing;
import io.wharf.coordinator.monitoring.TableStatus;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.QueryStatus.Phase;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.http.HttpCall;
import io.wharf.table.Snapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the console's page shows. Its size does not grow with the cluster.
 *
 * @param problem why the coordinator is not ready, or null if it is
 */
record ConsoleState(
    long sequence,
    @Nullable String problem,
    List<NodeAddress> missingCoordinators,
    long intervalMillis,
    List<ActivityHistory.Point> points,
    Page<QueryRow> running,
    List<QueryRow> slow,
    List<QueryRow> conflicts,
    Page<TableStatus> tables,
    Page<NodeStatus> nodes,
    long reachableNodeCount) {
  private static final int MAX_PAGE_LENGTH = 30;
  private static final int MAX_HISTORY_LENGTH = 5;

  /** The first rows of {@code totalCount}. */
  record Page<T>(List<T> rows, int totalCount) {
    static <T> Page<T> of(List<T> rows) {
      return new Page<>(rows.subList(0, Math.min(rows.size(), MAX_PAGE_LENGTH)), rows.size());
    }
  }

  /** A {@link QueryStatus} with its derived values, each of which is null where that is. */
  record QueryRow(
      int processId,
      String user,
      String text,
      Phase phase,
      double elapsedMillis,
      long endMillis,
      @Nullable Double progress,
      @Nullable NodeAddress slowestWorker,
      @Nullable Integer blockedBy,
      @Nullable String sqlState,
      @Nullable String conflictMessage,
      List<StageStatus> stages) {
    static QueryRow of(QueryStatus query, QueryListing listing) {
      return new QueryRow(
          query.processId(),
          query.user(),
          query.text(),
          query.phase(),
          query.elapsedNanos() / 1e6,
          query.getEndMillis(),
          query.estimateProgress(),
          query.findSlowestWorker(),
          listing.findBlockingProcessId(query),
          query.findSqlStateCode(),
          query.findConflictMessage(),
          query.stages());
    }
  }

  /**
   * Collects the state that {@code call}'s user may see, with the points after {@code afterMillis}.
   */
  static ConsoleState collect(Coordinator coordinator, HttpCall call, long afterMillis) {
    Monitoring monitoring = coordinator.getMonitoring();
    Authorizer user = coordinator.getAuthorizer(call.user());
    // Each of these may wait a second for a node that does not answer.
    CompletableFuture<List<NodeStatus>> nodes = startThread(monitoring.nodes()::listNodes);
    CompletableFuture<Optional<String>> problem = startThread(monitoring.readiness()::findProblem);
    CompletableFuture<List<ActivityHistory.Point>> points =
        startThread(() -> monitoring.activity().listPoints(afterMillis));
    QueryListing listing =
        monitoring
            .queries()
            .listQueries(MAX_HISTORY_LENGTH)
            .restrictTo(call.user(), user.canMonitor());
    Snapshot snapshot = coordinator.getCommits().getLastKnownSnapshot();
    return new ConsoleState(
        snapshot.getSequence(),
        problem.join().orElse(null),
        listing.missingCoordinators(),
        ActivityHistory.INTERVAL_MILLIS,
        points.join(),
        Page.of(
            listing.queries().stream()
                .filter(QueryStatus::isRunning)
                .map(query -> QueryRow.of(query, listing))
                .toList()),
        listHistory(listing, QueryStatus::isSlow),
        listHistory(listing, query -> query.findConflictMessage() != null),
        Page.of(
            monitoring.tables().listTables(snapshot).stream()
                .filter(table -> user.canMonitor(table.schemaName(), table.tableName()))
                .sorted(
                    Comparator.comparingLong(TableStatus::deletedRowCount)
                        .thenComparingLong(TableStatus::byteSize)
                        .reversed())
                .toList()),
        Page.of(nodes.join().stream().sorted(Comparator.comparing(NodeStatus::reachable)).toList()),
        nodes.join().stream().filter(NodeStatus::reachable).count());
  }

  private static List<QueryRow> listHistory(QueryListing listing, Predicate<QueryStatus> filter) {
    return listing.queries().stream()
        .filter(query -> !query.isRunning() && filter.test(query))
        .sorted(Comparator.comparingLong(QueryStatus::getEndMillis).reversed())
        .limit(MAX_HISTORY_LENGTH)
        .map(query -> QueryRow.of(query, listing))
        .toList();
  }

  private static <T> CompletableFuture<T> startThread(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
  }
}
