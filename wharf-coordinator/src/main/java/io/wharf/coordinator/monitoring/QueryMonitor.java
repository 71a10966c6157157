package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.progress.StageProgress.TaskTime;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.FindQueries;
import io.wharf.protocol.admin.ListQueries;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.QueryStatus.Phase;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.rpc.RpcNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the statements of all coordinators, with the progress that their workers report. */
public final class QueryMonitor {
  /** Ends well before the timeout of the coordinator that asks this one. */
  private static final Duration SCAN_PROGRESS_TIMEOUT = Duration.ofMillis(300);

  /** Workers are not asked about younger tasks, which are too many and end too soon. */
  private static final long MIN_POLLED_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_STATEMENTS_PER_TRANSACTION = 10;

  private final QueryRegistry registry;
  private final Peers peers;

  QueryMonitor(QueryRegistry registry, RpcNode rpc, Peers peers) {
    this.registry = registry;
    this.peers = peers;
    rpc.register(
        ListQueries.class,
        request ->
            mergeStatuses(
                registry.listRunning(),
                history -> history.listLatest(request.endedLimit(), request.endedUser())));
    rpc.register(
        FindQueries.class,
        request ->
            request.queryId() == null
                ? listLocalWrites(Set.copyOf(request.statementIds()))
                : findLocalQuery(request.queryId()));
  }

  /**
   * See {@link QueryHistory#listLatest} for {@code endedLimit}, which holds for each coordinator.
   */
  public QueryListing listQueries(int endedLimit) {
    return listQueries(endedLimit, null);
  }

  /** Lists only the ended statements of {@code endedUser}, unless that is null. */
  public QueryListing listQueries(int endedLimit, @Nullable String endedUser) {
    return collectListing(new ListQueries(endedLimit, endedUser));
  }

  /**
   * Lists the statement with {@code queryId} and its full text, or nothing if it is not recorded.
   */
  public QueryListing findQuery(long queryId) {
    return collectListing(new FindQueries(queryId, List.of()));
  }

  private QueryListing collectListing(Request<List<QueryStatus>> request) {
    Map<NodeAddress, List<QueryStatus>> replies = peers.callCoordinators(request);
    List<QueryStatus> queries =
        replies.values().stream()
            .flatMap(List::stream)
            .sorted(
                Comparator.comparingLong(QueryStatus::startMillis)
                    .thenComparingLong(QueryStatus::id))
            .toList();
    return new QueryListing(
        queries,
        listOpposingWrites(queries, replies.keySet()),
        peers.getCoordinators().stream().filter(node -> !replies.containsKey(node)).toList());
  }

  /** Returns one line about a running statement of this coordinator, for its client. */
  public String describeProgress(Query query) {
    QueryStatus status = measureQueries(List.of(query)).getFirst();
    String prefix = "running for " + TimeUnit.NANOSECONDS.toSeconds(status.elapsedNanos()) + " s";
    if (status.phase() == Phase.BLOCKED) {
      Integer processId = listQueries(0).findBlockingProcessId(status);
      return prefix
          + ": waiting for rows reserved by "
          + (processId == null ? "statement " + status.blockerId() : "pid " + processId);
    }
    if (status.phase() != Phase.EXECUTING) {
      return prefix + ": " + status.phase().name().toLowerCase(Locale.ROOT);
    }
    Double progress = status.estimateProgress();
    if (progress == null || status.hidesStages()) {
      return prefix;
    }
    List<String> parts = new ArrayList<>();
    parts.add("%s: about %d%% done".formatted(prefix, (int) (100 * progress)));
    for (StageStatus stage : status.stages()) {
      if (stage.isRunning()) {
        parts.add(
            "%s (%d of %d tasks)"
                .formatted(stage.description(), stage.finishedTaskCount(), stage.taskCount()));
      }
    }
    if (status.countScannedRows() > 0) {
      parts.add(String.format(Locale.ROOT, "%,d rows scanned", status.countScannedRows()));
    }
    NodeAddress slowest = status.findSlowestWorker();
    if (slowest != null) {
      parts.add("slowest worker " + slowest);
    }
    return String.join("; ", parts);
  }

  private List<QueryStatus> listOpposingWrites(
      List<QueryStatus> queries, Set<NodeAddress> coordinators) {
    List<UUID> statementIds =
        queries.stream()
            // A COMMIT that lost a conflict is shown with the writes of its own transaction.
            .flatMap(
                query ->
                    Stream.concat(
                        Stream.ofNullable(query.findOpposingId()),
                        Stream.ofNullable(
                            query.findConflictMessage() == null ? null : query.statementId())))
            .distinct()
            .toList();
    return statementIds.isEmpty()
        ? List.of()
        : peers
            .callNodes(coordinators, _ -> new FindQueries(null, statementIds), Peers.TIMEOUT)
            .values()
            .stream()
            .flatMap(List::stream)
            .toList();
  }

  /**
   * Returns the longest writes of each transaction, which are the ones that reserve, in their
   * order.
   */
  private List<QueryStatus> listLocalWrites(Set<UUID> statementIds) {
    return mergeStatuses(
            registry.listRunning().stream()
                .filter(query -> statementIds.contains(query.statementId))
                .toList(),
            history -> history.listMatching(status -> statementIds.contains(status.statementId())))
        .stream()
        .filter(status -> status.command() != CommandKind.SELECT)
        .collect(Collectors.groupingBy(QueryStatus::statementId))
        .values()
        .stream()
        .flatMap(
            writes ->
                writes.stream()
                    .sorted(Comparator.comparingLong(QueryStatus::elapsedNanos).reversed())
                    .limit(MAX_STATEMENTS_PER_TRANSACTION))
        .sorted(Comparator.comparingLong(QueryStatus::id))
        .toList();
  }

  private List<QueryStatus> findLocalQuery(long queryId) {
    List<Query> running =
        registry.listRunning().stream().filter(query -> query.id == queryId).toList();
    return mergeStatuses(running, history -> history.listMatching(status -> status.id() == queryId))
        .stream()
        .map(
            status ->
                status.withContent(
                    status.stages(),
                    running.isEmpty() || running.getFirst().isUnaffectedTable != null
                        ? registry.getHistory().getFullText(status)
                        : running.getFirst().text))
        .toList();
  }

  /** Returns the statuses by id. A statement that ends meanwhile appears once, as ended. */
  private List<QueryStatus> mergeStatuses(
      List<Query> running, Function<QueryHistory, List<QueryStatus>> endedSelector) {
    Map<Long, QueryStatus> statusesById = new TreeMap<>();
    measureQueries(running).forEach(status -> statusesById.put(status.id(), status));
    endedSelector
        .apply(registry.getHistory())
        .forEach(status -> statusesById.put(status.id(), status));
    return List.copyOf(statusesById.values());
  }

  /** Sends one request to each node that runs an old task of any of {@code queries}. */
  private List<QueryStatus> measureQueries(List<Query> queries) {
    Map<NodeAddress, List<AttemptId>> attemptsByNode =
        queries.stream()
            .flatMap(query -> query.progress.listPlans().stream())
            .flatMap(List::stream)
            .flatMap(stage -> stage.runningTasks().stream())
            .filter(task -> task.nanos() >= MIN_POLLED_TASK_NANOS)
            .collect(
                Collectors.groupingBy(
                    TaskTime::node, Collectors.mapping(TaskTime::attempt, Collectors.toList())));
    Map<AttemptId, FetchScanProgress.Progress> scans = new HashMap<>();
    peers
        .callNodes(
            attemptsByNode.keySet(),
            node -> new FetchScanProgress(requireNonNull(attemptsByNode.get(node))),
            SCAN_PROGRESS_TIMEOUT)
        .values()
        .forEach(reply -> reply.forEach(scan -> scans.put(scan.attempt(), scan)));
    return queries.stream().map(query -> registry.describeRunning(query, scans)).toList();
  }
}
