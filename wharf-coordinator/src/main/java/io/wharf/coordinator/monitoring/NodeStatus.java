package io.wharf.coordinator.monitoring;

import io.wharf.protocol.admin.NodeReport;
import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * One node, as {@code system.nodes} shows it.
 *
 * @param role {@code coordinator} or {@code worker}
 * @param hasDrained whether a worker was draining when it last answered
 * @param report null if the node did not answer
 */
public record NodeStatus(
    NodeAddress address,
    String role,
    boolean reachable,
    boolean hasDrained,
    @Nullable NodeReport report) {}
