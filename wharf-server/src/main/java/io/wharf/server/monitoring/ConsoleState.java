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
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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
    Page<QueryRow> recent,
    Page<QueryRow> slow,
    Page<QueryRow> conflicts,
    Page<TableStatus> tables,
    Page<NodeStatus> nodes,
    long reachableNodeCount) {
  private static final int PAGE_LENGTH = 10;

  /**
   * The rows of the 0-based page {@code index}. A history's {@code totalCount} is a lower bound.
   */
  record Page<T>(List<T> rows, int index, boolean hasNext, int totalCount) {
    /** Returns the last page if {@code requestedIndex} is beyond it. */
    static <T> Page<T> of(List<T> rows, long requestedIndex) {
      int index = Math.clamp(requestedIndex, 0, (rows.size() - 1) / PAGE_LENGTH);
      int end = Math.min(rows.size(), (index + 1) * PAGE_LENGTH);
      return new Page<>(
          rows.subList(index * PAGE_LENGTH, end), index, end < rows.size(), rows.size());
    }
  }

  /** A write of the transaction that a statement waits for or lost to. */
  record OpposingWrite(long id, int processId, String user, String text, boolean running) {}

  /** A {@link QueryStatus} with its derived values, each of which is null where that is. */
  record QueryRow(
      long id,
      int processId,
      String user,
      String text,
      Phase phase,
      double elapsedMillis,
      long endMillis,
      @Nullable Double progress,
      @Nullable NodeAddress slowestWorker,
      List<OpposingWrite> opposingWrites,
      @Nullable String sqlState,
      @Nullable String conflictMessage,
      List<StageStatus> stages) {
    static QueryRow of(QueryStatus query, QueryListing listing) {
      return new QueryRow(
          query.id(),
          query.processId(),
          query.user(),
          query.text(),
          query.phase(),
          query.elapsedNanos() / 1e6,
          query.getEndMillis(),
          query.estimateProgress(),
          query.findSlowestWorker(),
          listing.listOpposingWrites(query).stream()
              .map(
                  write ->
                      new OpposingWrite(
                          write.id(),
                          write.processId(),
                          write.user(),
                          write.text(),
                          write.isRunning()))
              .toList(),
          query.findSqlStateCode(),
          query.findConflictMessage(),
          query.stages());
    }
  }

  /**
   * Collects the state that {@code call}'s user may see, with the points after {@code afterMillis}.
   *
   * @param pageIndexes gives the requested page of each list, by its component name
   */
  static ConsoleState collect(
      Coordinator coordinator,
      HttpCall call,
      long afterMillis,
      ToLongFunction<String> pageIndexes) {
    Monitoring monitoring = coordinator.getMonitoring();
    Authorizer user = coordinator.getAuthorizer(call.user());
    // Each of these may wait a second for a node that does not answer.
    CompletableFuture<List<NodeStatus>> nodes = startThread(monitoring.nodes()::listNodes);
    CompletableFuture<Optional<String>> problem = startThread(monitoring.readiness()::findProblem);
    CompletableFuture<List<ActivityHistory.Point>> points =
        startThread(() -> monitoring.activity().listPoints(afterMillis));
    long lastPageIndex =
        Stream.of("recent", "slow", "conflicts").mapToLong(pageIndexes).max().orElseThrow();
    QueryListing listing =
        monitoring
            .queries()
            .listQueries(Math.clamp((lastPageIndex + 1) * PAGE_LENGTH + 1, 1, Integer.MAX_VALUE))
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
                .toList(),
            pageIndexes.applyAsLong("running")),
        listHistory(listing, _ -> true, pageIndexes.applyAsLong("recent")),
        listHistory(listing, QueryStatus::isSlow, pageIndexes.applyAsLong("slow")),
        listHistory(
            listing,
            query -> query.findConflictMessage() != null,
            pageIndexes.applyAsLong("conflicts")),
        Page.of(
            monitoring.tables().listTables(snapshot).stream()
                .filter(table -> user.canMonitor(table.schemaName(), table.tableName()))
                .sorted(
                    Comparator.comparingLong(TableStatus::deletedRowCount)
                        .thenComparingLong(TableStatus::byteSize)
                        .reversed())
                .toList(),
            pageIndexes.applyAsLong("tables")),
        Page.of(
            nodes.join().stream().sorted(Comparator.comparing(NodeStatus::reachable)).toList(),
            pageIndexes.applyAsLong("nodes")),
        nodes.join().stream().filter(NodeStatus::reachable).count());
  }

  private static Page<QueryRow> listHistory(
      QueryListing listing, Predicate<QueryStatus> filter, long pageIndex) {
    return Page.of(
        listing.queries().stream()
            .filter(query -> !query.isRunning() && filter.test(query))
            .sorted(Comparator.comparingLong(QueryStatus::getEndMillis).reversed())
            .map(query -> QueryRow.of(query, listing))
            .toList(),
        pageIndex);
  }

  private static <T> CompletableFuture<T> startThread(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
  }
}
