package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeTls;
import io.wharf.rpc.ReleaseProbe;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade recognizes an earlier release that greets only after a mutual TLS handshake. */
class ReleaseProbeTest {
  private static final int EARLIER_PROTOCOL_VERSION = 3;

  @TempDir Path directory;

  @Test
  void recognizesEarlierReleaseBehindTls() throws Exception {
    createCertificate();
    Path certificate = directory.resolve("node.pem");
    Path key = directory.resolve("node.key");
    NodeTls tls = NodeTls.load(certificate, key, certificate);
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.toFile())
                .build();
    UUID warehouseId = UUID.randomUUID();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        SSLServerSocket server =
            (SSLServerSocket)
                context
                    .context()
                    .getServerSocketFactory()
                    .createServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      server.setNeedClientAuth(true);
      var _ = executor.submit(() -> sendGreetings(server, warehouseId));
      NodeAddress address = new NodeAddress("127.0.0.1", server.getLocalPort());

      assertThat(ReleaseProbe.isEarlierRelease(address, warehouseId, tls)).isTrue();
    }
  }

  private static void sendGreetings(SSLServerSocket server, UUID warehouseId) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept();
          DataOutputStream greeting = new DataOutputStream(socket.getOutputStream())) {
        greeting.writeInt(EARLIER_PROTOCOL_VERSION);
        greeting.writeLong(warehouseId.getMostSignificantBits());
        greeting.writeLong(warehouseId.getLeastSignificantBits());
      } catch (IOException _) {
        // The server has been closed, or the client has ended the connection.
      }
    }
  }

  private void createCertificate() throws Exception {
    List<String> command =
        new ArrayList<>(List.of(ClientPrograms.TOOLS.resolve("bin/openssl").toString()));
    command.addAll(
        List.of(
            ("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=node"
                    + " -addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.pem")
                .split(" ")));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }
}
