package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.List;

/** Asks a coordinator for the node on which it would scan each file. */
public record LocateFiles(long[] fileIds) implements Request<List<NodeAddress>> {}
