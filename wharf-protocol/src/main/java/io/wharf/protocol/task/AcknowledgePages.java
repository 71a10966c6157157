package io.wharf.protocol.task;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;

/**
 * Tells a producer that its reply to the bulk {@code request} has left the network. It frees no
 * page, and its loss only delays the producer's next replies.
 */
public record AcknowledgePages(FetchPages request) implements Request<Acknowledgement> {
  /** The connection of the fetch is open already. */
  @Override
  public boolean isBulk() {
    return true;
  }
}
