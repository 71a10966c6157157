package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.progress.StageProgress.TaskTime;
import io.wharf.protocol.admin.ListQueries;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.QueryStatus.Phase;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Lists the statements of all coordinators, with the progress that their workers report. */
public final class QueryMonitor {
  /** Ends well before the timeout of the coordinator that asks this one. */
  private static final Duration SCAN_PROGRESS_TIMEOUT = Duration.ofMillis(300);

  /** Workers are not asked about younger tasks, which are too many and end too soon. */
  private static final long MIN_POLLED_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final QueryRegistry registry;
  private final Peers peers;

  QueryMonitor(QueryRegistry registry, RpcNode rpc, Peers peers) {
    this.registry = registry;
    this.peers = peers;
    rpc.register(ListQueries.class, request -> listLocalQueries(request.endedLimit()));
  }

  /**
   * See {@link QueryRegistry#listEnded} for {@code endedLimit}, which holds for each coordinator.
   */
  public QueryListing listQueries(int endedLimit) {
    Map<NodeAddress, List<QueryStatus>> replies =
        peers.callCoordinators(new ListQueries(endedLimit));
    return new QueryListing(
        replies.values().stream()
            .flatMap(List::stream)
            .sorted(
                Comparator.comparingLong(QueryStatus::startMillis)
                    .thenComparingLong(QueryStatus::id))
            .toList(),
        peers.getCoordinators().stream().filter(node -> !replies.containsKey(node)).toList());
  }

  /** Returns one line about a running statement of this coordinator, for its client. */
  public String describeProgress(Query query) {
    QueryStatus status = measureQueries(List.of(query)).getFirst();
    String prefix = "running for " + TimeUnit.NANOSECONDS.toSeconds(status.elapsedNanos()) + " s";
    if (status.phase() == Phase.BLOCKED) {
      Integer processId = listQueries(Integer.MAX_VALUE).findBlockingProcessId(status);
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

  /** A statement that ends meanwhile appears once, as ended. */
  private List<QueryStatus> listLocalQueries(int endedLimit) {
    Map<Long, QueryStatus> statusesById = new HashMap<>();
    measureQueries(registry.listRunning()).forEach(status -> statusesById.put(status.id(), status));
    registry.listEnded(endedLimit).forEach(status -> statusesById.put(status.id(), status));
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
