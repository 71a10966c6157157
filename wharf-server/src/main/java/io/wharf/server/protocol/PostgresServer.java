package io.wharf.server.protocol;

import io.netty.channel.Channel;
import io.wharf.coordinator.client.SessionService;
import io.wharf.server.ldap.LdapDirectory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Accepts clients, and runs each on a virtual thread. */
public final class PostgresServer implements AutoCloseable {
  /**
   * Sockets beyond the session limit, so that a full server still reports 53300 and accepts cancel
   * requests.
   */
  private static final int SPARE_SOCKET_COUNT = 1000;

  private final ServerOptions options;
  private final SessionService sessions;
  private final SessionLimit sessionLimit;
  private final SessionDrain drain = new SessionDrain();
  private final Authenticator authenticator;
  private final Semaphore socketPermits;
  private final SocketListener listener;

  /** Starts to accept clients, without LDAP. */
  public PostgresServer(ServerOptions options, SessionService sessions) {
    this(options, sessions, null);
  }

  /** Starts to accept clients. {@code directory} is null without LDAP. */
  public PostgresServer(
      ServerOptions options, SessionService sessions, @Nullable LdapDirectory directory) {
    this.options = options;
    this.sessions = sessions;
    sessionLimit = new SessionLimit(options.maxConnections());
    authenticator = new Authenticator(options, sessions, directory);
    socketPermits = new Semaphore(options.maxConnections() + SPARE_SOCKET_COUNT);
    listener =
        new SocketListener(
            "client-io",
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
            options.bindAddress(),
            this::acceptClient);
  }

  public int getPort() {
    return listener.getPort();
  }

  private void acceptClient(Channel channel) {
    if (!socketPermits.tryAcquire()) {
      var _ = channel.close();
      return;
    }
    InboundQueue queue = new InboundQueue(channel.config());
    ClientMemory memory = new ClientMemory();
    FrameDecoder decoder =
        new FrameDecoder(queue, memory, options.tlsContext(), authenticator.trustsClients());
    channel.pipeline().addLast(decoder);
    ClientConnection connection =
        new ClientConnection(
            channel, decoder, queue, memory, authenticator, sessionLimit, drain, sessions);
    Thread.ofVirtual()
        .name("session")
        .start(
            () -> {
              try {
                connection.run();
              } finally {
                socketPermits.release();
              }
            });
  }

  /**
   * Refuses new sessions, and waits for the others to end. After {@code gracePeriod} it ends each
   * as soon as it is outside a transaction. Returns the number that remain after {@code timeout}.
   */
  public int drain(Duration gracePeriod, Duration timeout) throws InterruptedException {
    return drain.drain(gracePeriod, timeout);
  }

  /** Disconnects every client, which cancels its statement and rolls back its transaction. */
  @Override
  public void close() {
    listener.close();
  }
}
