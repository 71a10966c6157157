package io.wharf.server.protocol;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts clients, and runs each on a virtual thread. */
public final class PostgresServer implements AutoCloseable {
  /**
   * Sockets beyond the session limit, so that a full server still reports 53300 and accepts cancel
   * requests.
   */
  private static final int SPARE_SOCKET_COUNT = 1000;

  private final ServerOptions options;
  private final SessionFactory sessionFactory;
  private final SessionRegistry registry;
  private final @Nullable ScramAuthenticator authenticator; // Null if clients are trusted.
  private final Semaphore socketPermits;
  private final EventLoopGroup eventLoops;
  private final int port;

  /** Starts to accept clients. */
  public PostgresServer(ServerOptions options, SessionFactory sessionFactory) {
    this.options = options;
    this.sessionFactory = sessionFactory;
    registry = new SessionRegistry(options.maxConnections());
    authenticator = options.password() == null ? null : new ScramAuthenticator(options.password());
    socketPermits = new Semaphore(options.maxConnections() + SPARE_SOCKET_COUNT);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
            new DefaultThreadFactory("client-io"),
            NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptClient(channel);
                  }
                })
            .bind(options.bindAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
      throw WharfException.format(
          SqlState.IO_ERROR,
          "cannot listen on %s: %s",
          options.bindAddress(),
          binding.cause().getMessage());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public int getPort() {
    return port;
  }

  private void acceptClient(Channel channel) {
    if (!socketPermits.tryAcquire()) {
      var _ = channel.close();
      return;
    }
    InboundQueue queue = new InboundQueue(channel.config());
    FrameDecoder decoder = new FrameDecoder(queue, options.tlsContext(), authenticator == null);
    channel.pipeline().addLast(decoder);
    ClientConnection connection =
        new ClientConnection(channel, decoder, queue, authenticator, registry, sessionFactory);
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

  /** Disconnects every client, which cancels its statement and rolls back its transaction. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
