package io.wharf.server.cli;

import io.wharf.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;

/** Checks, as a client, that every coordinator accepts SQL and reaches every worker. */
final class ReadinessProbe {
  private static final int TIMEOUT_SECONDS = 10;

  private final List<LocalNode> nodes;
  private final Properties properties = new Properties();

  ReadinessProbe(List<LocalNode> nodes, Optional<String> password) {
    this.nodes = nodes;
    properties.setProperty("user", "wharf");
    properties.setProperty("loginTimeout", Integer.toString(TIMEOUT_SECONDS));
    properties.setProperty("socketTimeout", Integer.toString(TIMEOUT_SECONDS));
    password.ifPresent(value -> properties.setProperty("password", value));
  }

  /** Returns why the cluster is not ready, or nothing if it is. */
  Optional<String> findProblem() {
    // A coordinator may still list a restarted worker as reachable, so its port is checked too.
    return nodes.stream()
        .flatMap(node -> checkPeerPort(node).stream())
        .findFirst()
        .or(
            () ->
                nodes.stream()
                    .flatMap(node -> node.clientAddress().flatMap(this::checkCoordinator).stream())
                    .findFirst());
  }

  static boolean isListening(NodeAddress address) {
    try (Socket socket = new Socket()) {
      // The local port may be one that a starting node is about to bind, even the probed one.
      socket.setReuseAddress(true);
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_SECONDS * 1000);
      return !socket.getLocalSocketAddress().equals(socket.getRemoteSocketAddress());
    } catch (IOException e) {
      return false;
    }
  }

  private static Optional<String> checkPeerPort(LocalNode node) {
    return isListening(node.peerAddress())
        ? Optional.empty()
        : Optional.of(node.getName() + " does not listen on " + node.peerAddress());
  }

  private Optional<String> checkCoordinator(NodeAddress address) {
    Set<String> reachableAddresses = new HashSet<>();
    try (Connection connection =
            DriverManager.getConnection("jdbc:postgresql://" + address + "/wharf", properties);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM system.nodes")) {
      while (rows.next()) {
        if (rows.getBoolean("reachable")) {
          reachableAddresses.add(rows.getString("address"));
        }
      }
    } catch (SQLException e) {
      return Optional.of(
          "the coordinator on " + address + " does not accept SQL: " + e.getMessage());
    }
    return nodes.stream()
        .filter(
            node ->
                node.clientAddress().isEmpty()
                    && !reachableAddresses.contains(node.peerAddress().toString()))
        .findFirst()
        .map(worker -> "the coordinator on " + address + " does not reach " + worker.getName());
  }
}
