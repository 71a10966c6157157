package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Asks for single statements, running or ended.
 *
 * @param queryId of the statement to return with its full text, or null
 * @param statementIds of the transactions whose writes to return
 */
public record FindQueries(@Nullable Long queryId, List<UUID> statementIds)
    implements Request<List<QueryStatus>> {}
