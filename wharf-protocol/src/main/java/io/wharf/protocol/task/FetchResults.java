package io.wharf.protocol.task;

import io.wharf.rpc.Request;

/**
 * Waits for an attempt's rows for the client, from the page {@code firstPage} on, and acknowledges
 * the earlier pages. It may be repeated.
 */
public record FetchResults(AttemptId attempt, long firstPage)
    implements Request<TaskOutput.Results> {}
