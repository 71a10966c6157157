package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.List;
import java.util.Set;

/** Asks a coordinator for the node on which it would scan each file, if not on {@code excluded}. */
public record LocateFiles(long[] fileIds, Set<NodeAddress> excluded)
    implements Request<List<NodeAddress>> {}
