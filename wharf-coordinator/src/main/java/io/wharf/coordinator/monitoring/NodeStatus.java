package io.wharf.coordinator.monitoring;

import io.wharf.protocol.admin.NodeReport;
import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * One node, as {@code system.nodes} shows it.
 *
 * @param role {@code coordinator} or {@code worker}
 * @param report null if the node did not answer
 */
public record NodeStatus(
    NodeAddress address, String role, boolean reachable, @Nullable NodeReport report) {}
