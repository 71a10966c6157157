package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * A call got no reply. The peer may have executed the request, or may still do so. The SQLSTATE is
 * not of class 08, which would make a driver close the client's healthy connection.
 */
public final class NodeUnreachableException extends WharfException {
  private static final long serialVersionUID = 1;

  private final boolean isDisconnection;
  private final boolean isOtherWarehouse;

  public NodeUnreachableException(NodeAddress address, String reason, boolean isDisconnection) {
    super(SqlState.IO_ERROR, "node " + address + " is unreachable: " + reason);
    this.isDisconnection = isDisconnection;
    this.isOtherWarehouse = reason.startsWith(Handshake.OTHER_WAREHOUSE_PREFIX);
  }

  /**
   * Returns whether the peer ended a working connection during the call, as it does when its
   * process exits. Otherwise it was unresponsive, or no connection could be made.
   */
  public boolean isDisconnection() {
    return isDisconnection;
  }

  /** Returns whether the peer knows the node secret, but serves another warehouse. */
  public boolean isOtherWarehouse() {
    return isOtherWarehouse;
  }
}
