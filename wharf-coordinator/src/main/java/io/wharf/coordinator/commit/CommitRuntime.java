package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * The network, time and threads of this package. It waits only through {@code clock}, so that it
 * runs under deterministic simulation.
 *
 * @param executor runs work that blocks
 * @param committerExecutor runs the one task that writes log entries
 * @param isStopped whether an address is known to run no coordinator
 */
record CommitRuntime(
    Transport transport,
    Clock clock,
    Executor executor,
    Executor committerExecutor,
    Predicate<NodeAddress> isStopped) {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  static CommitRuntime createSystem(Transport transport) {
    return new CommitRuntime(
        transport,
        SystemClock.INSTANCE,
        Thread::startVirtualThread,
        Thread.ofPlatform().daemon().name("committer")::start,
        CommitRuntime::refusesConnections);
  }

  /** A host that refuses the connection runs no coordinator, and a new one reads the log first. */
  private static boolean refusesConnections(NodeAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
