package io.wharf.rpc;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Recognizes a running node of an earlier release by its greeting, which needs no secret. */
public final class ReleaseProbe {
  private static final int TIMEOUT_MILLIS = 2000;

  /** The first TLS handshake of a JVM loads many classes, on both sides. */
  private static final int TLS_TIMEOUT_MILLIS = 15_000;

  /** Earlier greetings are only a nonce. */
  private static final int FIRST_VERSION_WITH_WAREHOUSE_ID = 3;

  private ReleaseProbe() {}

  /**
   * Returns false if nothing answers in time, or a node of this release or of another warehouse.
   *
   * @param tls this node's, or null; the other node may run with or without it
   */
  public static boolean isEarlierRelease(
      NodeAddress address, UUID warehouseId, @Nullable NodeTls tls) {
    return (tls != null && hasEarlierGreeting(address, warehouseId, tls))
        || hasEarlierGreeting(address, warehouseId, null);
  }

  private static boolean hasEarlierGreeting(
      NodeAddress address, UUID warehouseId, @Nullable NodeTls tls) {
    try (Socket socket = tls == null ? new Socket() : tls.createSocket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(tls == null ? TIMEOUT_MILLIS : TLS_TIMEOUT_MILLIS);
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
