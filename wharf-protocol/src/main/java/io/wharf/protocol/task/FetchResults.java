package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;

/**
 * Waits for an attempt's rows for the client, from the page {@code firstPage} on, and acknowledges
 * the earlier pages. It may be repeated.
 */
public record FetchResults(AttemptId attempt, long firstPage)
    implements Request<FetchResults.Reply> {
  /** Errors of the attempt itself are thrown instead. */
  public sealed interface Reply {}

  public record Pages(TaskOutput.Results results) implements Reply {}

  /** The attempt has failed, because it could not read the exchange output on {@code producer}. */
  public record InputLost(NodeAddress producer) implements Reply {}
}
