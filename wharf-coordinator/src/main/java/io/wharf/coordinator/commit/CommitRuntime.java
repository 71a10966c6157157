package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import java.io.IOException;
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

  static CommitRuntime createSystem(Transport transport) {
    return new CommitRuntime(
        transport,
        SystemClock.INSTANCE,
        Thread::startVirtualThread,
        Thread.ofPlatform().daemon().name("committer")::start,
        CommitRuntime::isUnusedLocalAddress);
  }

  /**
   * Returns whether {@code address} belongs to this host, and no socket holds it. A refused
   * connection would prove nothing, since a firewall may refuse for a running process.
   */
  private static boolean isUnusedLocalAddress(NodeAddress address) {
    try (Socket socket = new Socket()) {
      // With this option, only a listener conflicts, and a node that starts meanwhile can bind.
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
