package io.wharf.protocol.task;

import io.wharf.rpc.Request;

/**
 * Like {@link FetchFiles}, for files of which the node knows another version. The reply has the
 * form of {@link FileList#addedPositions}, and omits the files with many inline positions.
 */
public record FetchDeletedPositions(AttemptId attempt, int scanId, int[] indexes)
    implements Request<long[]> {}
