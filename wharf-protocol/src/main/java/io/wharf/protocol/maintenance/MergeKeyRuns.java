package io.wharf.protocol.maintenance;

import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import java.util.List;

/**
 * Stores the keys in [low, high] of the serialized, stored key sets {@code runs} as one object of a
 * table. The reply is that set, serialized.
 */
public record MergeKeyRuns(
    StatementContext statement, long tableId, List<byte[]> runs, long low, long high)
    implements Request<byte[]> {}
