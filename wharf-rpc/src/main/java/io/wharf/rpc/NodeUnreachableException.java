package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** A call got no reply. The peer may have executed the request, or may still do so. */
public final class NodeUnreachableException extends WharfException {
  private static final long serialVersionUID = 1;

  public NodeUnreachableException(NodeAddress address, String reason) {
    super(SqlState.CONNECTION_FAILURE, "node " + address + " is unreachable: " + reason);
  }
}
