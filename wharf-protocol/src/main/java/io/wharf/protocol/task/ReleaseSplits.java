package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.Map;

/**
 * Asks a running attempt to leave a part of its scan to {@code helperCount} other tasks. The reply
 * is the attempt's {@link TaskReply.Succeeded#releasedPositions} so far.
 */
public record ReleaseSplits(AttemptId attempt, int helperCount)
    implements Request<Map<Long, Integer>> {}
