package io.wharf.coordinator.monitoring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.protocol.admin.NodeReport;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists the nodes with their reports. Thread-safe. */
public final class NodeMonitor {
  /** However many clients ask, a worker gets about one request in this time. */
  private static final Duration WORKER_REPORT_RETENTION = Duration.ofSeconds(1);

  private final Membership membership;
  private final Peers peers;
  private final Cache<NodeAddress, NodeReport> workerReports =
      Caffeine.newBuilder().expireAfterWrite(WORKER_REPORT_RETENTION).build();

  NodeMonitor(Membership membership, Peers peers) {
    this.membership = membership;
    this.peers = peers;
  }

  /** Returns the coordinators, and then the workers by address. */
  public List<NodeStatus> listNodes() {
    return listNodes(peers.getCoordinators());
  }

  /** Returns {@code coordinators}, and then the workers by address. */
  List<NodeStatus> listNodes(List<NodeAddress> coordinators) {
    List<Membership.MemberStatus> workers =
        membership.getStatuses().stream()
            .sorted(Comparator.comparing(worker -> worker.member().address().toString()))
            .toList();
    List<NodeAddress> reachableWorkers =
        workers.stream()
            .filter(Membership.MemberStatus::reachable)
            .map(worker -> worker.member().address())
            .toList();
    Map<NodeAddress, NodeReport> reports =
        new HashMap<>(workerReports.getAllPresent(reachableWorkers));
    List<NodeAddress> targets = new ArrayList<>(coordinators);
    reachableWorkers.stream().filter(worker -> !reports.containsKey(worker)).forEach(targets::add);
    Map<NodeAddress, NodeReport> replies =
        peers.callNodes(targets, _ -> new NodeReport.FetchNodeReport(), Peers.TIMEOUT);
    workerReports.putAll(replies);
    reports.putAll(replies);

    List<NodeStatus> nodes = new ArrayList<>();
    for (NodeAddress address : coordinators) {
      NodeReport report = replies.get(address);
      String zone = report == null ? null : toNullable(report.zone());
      nodes.add(new NodeStatus(address, "coordinator", report != null, false, zone, false, report));
    }
    for (Membership.MemberStatus worker : workers) {
      NodeAddress address = worker.member().address();
      nodes.add(
          new NodeStatus(
              address,
              "worker",
              worker.reachable(),
              worker.member().draining(),
              toNullable(worker.member().zone()),
              membership.isSlow(address),
              reports.get(address)));
    }
    return nodes;
  }

  private static @Nullable String toNullable(String zone) {
    return zone.isEmpty() ? null : zone;
  }
}
