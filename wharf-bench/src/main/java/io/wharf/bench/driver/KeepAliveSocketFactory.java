package io.wharf.bench.driver;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Sockets that probe their peer every second. A machine that loses power closes no connection, so
 * without probes a client would wait for its timeout while the restarted coordinator serves others.
 * The JDBC driver creates this class by name, and asks only for unconnected sockets.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
  private static final int MAX_UNANSWERED_PROBE_COUNT = 60;

  @Override
  public Socket createSocket() throws IOException {
    return new Socket()
        .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1)
        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1)
        .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, MAX_UNANSWERED_PROBE_COUNT);
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
