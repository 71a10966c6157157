package io.wharf.server.cli;

import io.wharf.coordinator.access.SecretFiles;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeTls;
import io.wharf.rpc.RpcNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a process authenticates to the nodes of a cluster. */
final class PeerOptions {
  private static final String SECRET_VARIABLE_NAME = "WHARF_NODE_SECRET";

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "Holds the secret that all nodes share. Default: $WHARF_NODE_SECRET. Required off loopback.")
  Optional<Path> secretFile = Optional.empty();

  @Option(
      names = "--node-tls-certificate",
      paramLabel = "FILE",
      description = "A PEM certificate chain for the host of --address. Nodes then use mutual TLS.")
  Optional<Path> certificateFile = Optional.empty();

  @Option(
      names = "--node-tls-key",
      paramLabel = "FILE",
      description = "That certificate's private key, in PKCS #8 PEM.")
  Optional<Path> keyFile = Optional.empty();

  @Option(
      names = "--node-tls-ca",
      paramLabel = "FILE",
      description = "The PEM certificates of the authorities that sign the nodes' certificates.")
  Optional<Path> authorityFile = Optional.empty();

  /** Returns null if TLS between nodes is not configured. */
  @Nullable NodeTls loadTls() {
    if (certificateFile.isEmpty() && keyFile.isEmpty() && authorityFile.isEmpty()) {
      return null;
    }
    if (certificateFile.isEmpty() || keyFile.isEmpty() || authorityFile.isEmpty()) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR,
          "--node-tls-certificate, --node-tls-key and --node-tls-ca must be given together");
    }
    return NodeTls.load(
        certificateFile.get(), SecretFiles.register(keyFile.get()), authorityFile.get());
  }

  boolean hasSecret() {
    return secretFile.isPresent() || System.getenv(SECRET_VARIABLE_NAME) != null;
  }

  String readSecret() throws IOException {
    return Secrets.read(secretFile, SECRET_VARIABLE_NAME).orElse("");
  }

  /** Returns an endpoint that makes calls and receives none. */
  RpcNode createClient() throws IOException {
    return new RpcNode(
        new NodeAddress("client", 0), RpcNode.ANY_WAREHOUSE, readSecret(), loadTls());
  }
}
