package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class CommitRuntimeTest {
  /** A bound socket that does not listen refuses connections, as a rejecting firewall does. */
  @Test
  void refusedConnectionDoesNotProveThatProcessHasStopped() throws IOException {
    try (RpcNode rpc = new RpcNode(new NodeAddress("test", 0), RpcNode.ANY_WAREHOUSE, "", null)) {
      CommitRuntime runtime = CommitRuntime.createSystem(rpc);
      NodeAddress address;
      try (Socket socket = new Socket()) {
        socket.setReuseAddress(false);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        address = new NodeAddress("127.0.0.1", socket.getLocalPort());
        assertThat(runtime.isStopped().test(address)).isFalse();
      }
      assertThat(runtime.isStopped().test(address)).isTrue();
    }
  }
}
