package io.wharf.protocol.admin;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.Map;
import java.util.UUID;

/**
 * Asks a node for the CPU nanoseconds that each plan of {@code coordinator} has used there since
 * the previous request.
 */
public record TakeCpuTimes(NodeAddress coordinator) implements Request<Map<UUID, Long>> {}
