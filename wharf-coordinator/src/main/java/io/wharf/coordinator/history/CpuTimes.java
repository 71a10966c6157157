package io.wharf.coordinator.history;

import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.protocol.admin.TakeCpuTimes;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The CPU time that the nodes have reported for this coordinator's plans. Not thread-safe. */
final class CpuTimes {
  private final NodeAddress address;
  private final Membership membership;
  private final Monitoring monitoring;
  private final Map<UUID, Long> nanosByPlanId = new HashMap<>();

  CpuTimes(NodeAddress address, Membership membership, Monitoring monitoring) {
    this.address = address;
    this.membership = membership;
    this.monitoring = monitoring;
  }

  /** Sends one request to each node. The time of a node that does not answer is missing. */
  void fetchTimes() {
    List<NodeAddress> nodes =
        Stream.concat(
                membership.getReachableMembers().stream().map(Membership.Member::address),
                Stream.of(address))
            .distinct()
            .toList();
    monitoring
        .peers()
        .callNodes(nodes, new TakeCpuTimes(address))
        .values()
        .forEach(
            reply ->
                reply.forEach((planId, nanos) -> nanosByPlanId.merge(planId, nanos, Long::sum)));
  }

  long sumNanos(StatementProgress statement) {
    return statement.listPlanIds().stream()
        .mapToLong(id -> nanosByPlanId.getOrDefault(id, 0L))
        .sum();
  }

  /** Keeps the times of the running statements and of {@code ended}, which is read after those. */
  void retainTimes(Supplier<List<StatementProgress>> ended) {
    Set<UUID> planIds = new HashSet<>();
    monitoring
        .registry()
        .listRunning()
        .forEach(query -> planIds.addAll(query.getProgress().listPlanIds()));
    ended.get().forEach(statement -> planIds.addAll(statement.listPlanIds()));
    nanosByPlanId.keySet().retainAll(planIds);
  }
}
