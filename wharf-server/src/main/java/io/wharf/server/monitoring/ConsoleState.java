package io.wharf.server.monitoring;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.monitoring.ActivityHistory;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.monitoring.NodeStatus;
import io.wharf.coordinator.monitoring.QueryListing;
import io.wharf.coordinator.monitoring.TableStatus;
import io.wharf.coordinator.system.ErasuresTable;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.QueryStatus.Phase;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.http.HttpCall;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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
    String user,
    boolean seesAllUsers,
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
    Page<ErasuresTable.Summary> erasures,
    Page<NodeStatus> nodes,
    long reachableNodeCount,
    long drainedNodeCount) {
  private static final int PAGE_LENGTH = 10;
  private static final int RUNNING_PAGE_LENGTH = 25;

  /**
   * The rows of the 0-based page {@code index}. A history's {@code totalCount} is a lower bound.
   */
  record Page<T>(List<T> rows, int index, boolean hasNext, int totalCount) {
    /** Returns the last page if {@code requestedIndex} is beyond it. */
    static <T> Page<T> of(List<T> rows, long requestedIndex) {
      return of(rows, requestedIndex, PAGE_LENGTH);
    }

    static <T> Page<T> of(List<T> rows, long requestedIndex, int length) {
      int index = Math.clamp(requestedIndex, 0, (rows.size() - 1) / length);
      int end = Math.min(rows.size(), (index + 1) * length);
      return new Page<>(rows.subList(index * length, end), index, end < rows.size(), rows.size());
    }
  }

  /** A write of a statement's own transaction, or of the one that it waits for or lost to. */
  record Write(long id, int processId, String user, String text, boolean running) {
    static Write of(QueryStatus write) {
      return new Write(
          write.id(), write.processId(), write.user(), write.text(), write.isRunning());
    }
  }

  /**
   * A {@link QueryStatus} with its derived values, each of which is null where that is.
   *
   * @param lostWrites the other writes of its transaction, if it lost a conflict
   * @param errorMessage the name of the SQLSTATE if the viewer may not see the message
   */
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
      List<Write> opposingWrites,
      List<Write> lostWrites,
      @Nullable Double blockedMillis,
      boolean rolledBack,
      @Nullable String sqlState,
      @Nullable String errorMessage,
      @Nullable String conflictMessage,
      List<StageStatus> stages) {
    static QueryRow of(QueryStatus query, QueryListing listing, Role viewer) {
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
          listing.listOpposingWrites(query).stream().map(Write::of).toList(),
          listing.opposingWrites().stream()
              .filter(
                  write ->
                      query.findConflictMessage() != null
                          && write.statementId().equals(query.statementId())
                          && write.id() != query.id())
              .map(Write::of)
              .toList(),
          query.endedWait() == null ? null : query.endedWait().nanos() / 1e6,
          query.isRolledBack(),
          query.findSqlStateCode(),
          findErrorMessage(query, viewer),
          query.findConflictMessage(),
          query.stages());
    }

    /** A message may quote a row, and a member of pg_monitor may see none. */
    private static @Nullable String findErrorMessage(QueryStatus query, Role viewer) {
      QueryStatus.Failure failure = query.failure();
      if (failure == null) {
        return null;
      }
      return failure.privateMessage() != null
              && (viewer.isAdministrator() || viewer.id() == query.userId())
          ? failure.privateMessage()
          : failure.sqlState().name().toLowerCase(Locale.ROOT).replace('_', ' ');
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
            .listQueries(
                Math.clamp((lastPageIndex + 1) * PAGE_LENGTH + 1, 1, Integer.MAX_VALUE),
                user.canMonitor() ? null : call.user())
            .restrictTo(user.role().id(), user.canMonitor());
    Snapshot snapshot = coordinator.getCommits().getLastKnownSnapshot();
    return new ConsoleState(
        call.user(),
        user.canMonitor(),
        snapshot.getSequence(),
        problem.join().orElse(null),
        listing.missingCoordinators(),
        ActivityHistory.INTERVAL_MILLIS,
        points.join(),
        Page.of(
            listing.queries().stream()
                .filter(
                    query ->
                        query.isRunning()
                            && (user.canMonitor() || query.user().equals(call.user())))
                .map(query -> QueryRow.of(query, listing, user.role()))
                .toList(),
            pageIndexes.applyAsLong("running"),
            RUNNING_PAGE_LENGTH),
        listHistory(listing, user.role(), _ -> true, pageIndexes.applyAsLong("recent")),
        listHistory(listing, user.role(), QueryStatus::isSlow, pageIndexes.applyAsLong("slow")),
        listHistory(
            listing,
            user.role(),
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
            ErasuresTable.listSummaries(
                snapshot,
                user,
                nodes.join().stream()
                    .filter(node -> !node.reachable())
                    .map(NodeStatus::address)
                    .toList()),
            pageIndexes.applyAsLong("erasures")),
        Page.of(
            nodes.join().stream().sorted(Comparator.comparing(NodeStatus::reachable)).toList(),
            pageIndexes.applyAsLong("nodes")),
        nodes.join().stream().filter(NodeStatus::reachable).count(),
        nodes.join().stream().filter(node -> !node.reachable() && node.hasDrained()).count());
  }

  private static Page<QueryRow> listHistory(
      QueryListing listing, Role viewer, Predicate<QueryStatus> filter, long pageIndex) {
    return Page.of(
        listing.queries().stream()
            .filter(query -> !query.isRunning() && filter.test(query))
            .sorted(Comparator.comparingLong(QueryStatus::getEndMillis).reversed())
            .map(query -> QueryRow.of(query, listing, viewer))
            .toList(),
        pageIndex);
  }

  private static <T> CompletableFuture<T> startThread(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
  }
}
