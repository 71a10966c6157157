package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.List;

/** Asks a coordinator for the files at {@code indexes} in a running attempt's {@link FileList}. */
public record FetchFiles(AttemptId attempt, int scanId, int[] indexes)
    implements Request<List<FileDescriptor>> {}
