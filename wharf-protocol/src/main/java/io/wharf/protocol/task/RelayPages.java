package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.List;

/** Asks a coordinator to fetch pages from a producer that the sender cannot reach. */
public record RelayPages(NodeAddress producer, FetchPages request)
    implements Request<List<byte[]>> {
  @Override
  public boolean isBulk() {
    return true;
  }
}
