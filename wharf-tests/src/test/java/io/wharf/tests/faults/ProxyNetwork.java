package io.wharf.tests.faults;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * TCP proxies between named hosts on loopback. Each source resolves each target's name to an
 * address of its own, so a proxy knows both ends. A partition delays bytes until it heals, as TCP
 * would.
 */
final class ProxyNetwork implements AutoCloseable {
  private final Map<String, Integer> portsByHost;
  private final List<String> hosts;
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private BiPredicate<String, String> isBlocked = (_, _) -> false;

  /** Each host listens on its port of 127.0.0.1. */
  ProxyNetwork(Map<String, Integer> portsByHost) throws IOException {
    this.portsByHost = Map.copyOf(portsByHost);
    hosts = List.copyOf(portsByHost.keySet());
    for (String source : hosts) {
      for (String target : hosts) {
        ServerSocket listener =
            new ServerSocket(
                getPort(target), 512, InetAddress.ofLiteral(getProxyAddress(source, target)));
        sockets.add(listener);
        Thread.startVirtualThread(() -> acceptConnections(listener, source, target));
      }
    }
  }

  int getPort(String host) {
    return requireNonNull(portsByHost.get(host));
  }

  /** Returns the lines of the file that {@code source} takes as {@code jdk.net.hosts.file}. */
  List<String> formatHostsFile(String source) {
    return Stream.concat(
            Stream.of("127.0.0.1 localhost"),
            hosts.stream().map(target -> getProxyAddress(source, target) + " " + target))
        .toList();
  }

  /**
   * Replaces the partition. The predicate takes the sender and the receiver of bytes, whichever of
   * them connected.
   */
  synchronized void setPartition(BiPredicate<String, String> isBlocked) {
    this.isBlocked = isBlocked;
    notifyAll();
  }

  void heal() {
    setPartition((_, _) -> false);
  }

  @Override
  public void close() throws IOException {
    heal();
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private String getProxyAddress(String source, String target) {
    return "127.1." + hosts.indexOf(source) + "." + (hosts.indexOf(target) + 1);
  }

  private void acceptConnections(ServerSocket listener, String source, String target) {
    try {
      while (true) {
        Socket inbound = listener.accept();
        Thread.startVirtualThread(() -> relayConnection(inbound, source, target));
      }
    } catch (IOException _) {
      // The network is closed.
    }
  }

  private void relayConnection(Socket inbound, String source, String target) {
    sockets.add(inbound);
    try (inbound;
        Socket outbound = new Socket(InetAddress.getLoopbackAddress(), getPort(target))) {
      Thread.startVirtualThread(() -> copyBytes(outbound, inbound, target, source));
      copyBytes(inbound, outbound, source, target);
    } catch (IOException _) {
      // The target is down, and the source sees its connection close.
    } finally {
      sockets.remove(inbound);
    }
  }

  private void copyBytes(Socket input, Socket output, String sender, String receiver) {
    try (input;
        output) {
      output.setTcpNoDelay(true);
      byte[] buffer = new byte[32 * 1024];
      while (true) {
        int length = input.getInputStream().read(buffer);
        awaitUnblocked(sender, receiver);
        if (length < 0) {
          return;
        }
        output.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One end has closed the connection, and now both are closed.
    }
  }

  private synchronized void awaitUnblocked(String sender, String receiver)
      throws InterruptedException {
    while (!sender.equals(receiver) && isBlocked.test(sender, receiver)) {
      wait();
    }
  }
}
