package io.wharf.coordinator.monitoring;

import io.wharf.protocol.admin.NodeReport;
import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * One node, as {@code system.nodes} shows it.
 *
 * @param role {@code coordinator} or {@code worker}
 * @param hasDrained whether a worker was draining when it last answered
 * @param zone null if the node has none, or is a coordinator that did not answer
 * @param slow whether the node is a worker that this coordinator avoids, because it answers late
 * @param report null if the node did not answer
 */
public record NodeStatus(
    NodeAddress address,
    String role,
    boolean reachable,
    boolean hasDrained,
    @Nullable String zone,
    boolean slow,
    @Nullable NodeReport report) {}
