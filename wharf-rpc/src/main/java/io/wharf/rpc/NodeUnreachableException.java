package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * A call got no reply. The peer may have executed the request, or may still do so. The SQLSTATE is
 * not of class 08, which would make a driver close the client's healthy connection.
 */
public final class NodeUnreachableException extends WharfException {
  private static final long serialVersionUID = 1;

  public NodeUnreachableException(NodeAddress address, String reason) {
    super(SqlState.IO_ERROR, "node " + address + " is unreachable: " + reason);
  }
}
