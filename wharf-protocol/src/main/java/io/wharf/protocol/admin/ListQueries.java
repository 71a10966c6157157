package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.List;

/** Asks for the running statements, and at most {@code endedLimit} of each kind of history. */
public record ListQueries(int endedLimit) implements Request<List<QueryStatus>> {}
