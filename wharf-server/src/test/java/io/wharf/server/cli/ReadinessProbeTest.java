package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadinessProbeTest {
  /** Another process's connection may share a probe's local port, and then blocks it too. */
  @Test
  void nodeCanListenOnLocalPortOfEarlierProbe() throws IOException {
    assertThat(
            List.of(
                canListenAfterProbe(),
                canListenAfterProbe(),
                canListenAfterProbe(),
                canListenAfterProbe()))
        .contains(true);
  }

  private static boolean canListenAfterProbe() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket probed = new ServerSocket(0, 1, loopback)) {
      assertThat(
              ReadinessProbe.isListening(
                  new NodeAddress(loopback.getHostAddress(), probed.getLocalPort())))
          .isTrue();

      try (Socket probe = probed.accept();
          ServerSocket node = new ServerSocket(probe.getPort(), 1, loopback)) {
        return node.isBound();
      } catch (BindException _) {
        return false;
      }
    }
  }
}
