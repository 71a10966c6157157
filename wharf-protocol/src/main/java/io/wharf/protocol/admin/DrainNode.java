package io.wharf.protocol.admin;

import io.wharf.rpc.Request;

/** Drains a node. The reply, at the end of the drain, counts the aborted sessions or tasks. */
public record DrainNode() implements Request<Integer> {}
