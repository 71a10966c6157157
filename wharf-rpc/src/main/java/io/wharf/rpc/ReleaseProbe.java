package io.wharf.rpc;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.UUID;

/** Recognizes a running node of an earlier release by its greeting, which needs no secret. */
public final class ReleaseProbe {
  private static final int TIMEOUT_MILLIS = 2000;

  /** Earlier greetings are only a nonce. */
  private static final int FIRST_VERSION_WITH_WAREHOUSE_ID = 3;

  private ReleaseProbe() {}

  /**
   * Returns false if nothing answers in time, or a node of this release or of another warehouse.
   */
  public static boolean isEarlierRelease(NodeAddress address, UUID warehouseId) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      DataInputStream greeting = new DataInputStream(socket.getInputStream());
      int version = greeting.readInt();
      UUID peerId = new UUID(greeting.readLong(), greeting.readLong());
      return version != Handshake.PROTOCOL_VERSION
          && (version != FIRST_VERSION_WITH_WAREHOUSE_ID || peerId.equals(warehouseId));
    } catch (IOException _) {
      return false;
    }
  }
}
