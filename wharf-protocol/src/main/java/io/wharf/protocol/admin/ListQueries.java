package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the running statements, and at most {@code endedLimit} of each kind of history.
 *
 * @param endedUser whose ended statements to list, or null for those of all users
 */
public record ListQueries(int endedLimit, @Nullable String endedUser)
    implements Request<List<QueryStatus>> {}
