package io.wharf.protocol.task;

import io.wharf.rpc.Request;

/** Waits for the next rows of an attempt that sends its rows to the client. */
public record FetchResults(AttemptId attempt) implements Request<TaskOutput.Results> {}
