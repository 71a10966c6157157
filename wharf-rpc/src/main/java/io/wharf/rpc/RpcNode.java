package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's RPC client and server. Thread-safe.
 *
 * <p>Each request is handled on its own virtual thread, so handlers may block and requests are not
 * ordered. A request is delivered at most once. A call to the node's own address skips
 * serialization. The non-blocking variants save a thread hand-off, about 0.1 ms on an idle node.
 */
public final class RpcNode implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcNode.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int MIN_BULK_REQUEST_BYTES = 256 << 10;

  /** Decoding a larger reply on a network thread would delay its other connections. */
  private static final int MAX_NON_BLOCKING_REPLY_BYTES = 64 << 10;

  /** The warehouse id of a command-line tool, which may call the nodes of any warehouse. */
  public static final UUID ANY_WAREHOUSE = new UUID(0, 0);

  private final NodeAddress address;
  private final UUID warehouseId;
  private final String secret;
  private final @Nullable NodeTls tls;
  private final EventLoopGroup eventLoops;
  private final Executor handlerThreads = Thread::startVirtualThread;
  private final Map<String, Handler<?>> handlers = new ConcurrentHashMap<>();
  private final Set<String> nonBlockingNames = ConcurrentHashMap.newKeySet();
  private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();

  private record Route(NodeAddress target, boolean isBulk) {}

  private record Handler<Q>(Class<Q> requestClass, Function<Q, ?> function) {
    Object handle(Object request) {
      return requireNonNull(function.apply(requestClass.cast(request)));
    }
  }

  /**
   * Creates a node that can make calls; {@link #listen} lets it receive them.
   *
   * @param warehouseId that of the node's store; it refuses the nodes of other warehouses
   * @param secret shared by all nodes; it may be empty only if they listen on loopback
   * @param tls null for unencrypted connections; otherwise all use mutual TLS
   */
  public RpcNode(NodeAddress address, UUID warehouseId, String secret, @Nullable NodeTls tls) {
    this.warehouseId = warehouseId;
    this.tls = tls;
    this.address = address;
    this.secret = secret;
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("rpc", true), NioIoHandler.newFactory());
  }

  public UUID getWarehouseId() {
    return warehouseId;
  }

  @Override
  public @Nullable NodeTls getTls() {
    return tls;
  }

  @Override
  public NodeAddress getAddress() {
    return address;
  }

  @Override
  public <Q extends Request<R>, R> void register(Class<Q> requestClass, Function<Q, R> handler) {
    if (handlers.putIfAbsent(
            MessageSchema.getLabel(requestClass), new Handler<>(requestClass, handler))
        != null) {
      throw new IllegalStateException(
          "a handler for " + requestClass.getSimpleName() + " is already registered");
    }
  }

  @Override
  public <Q extends Request<R>, R> void registerNonBlocking(
      Class<Q> requestClass, Function<Q, R> handler) {
    register(requestClass, handler);
    nonBlockingNames.add(MessageSchema.getLabel(requestClass));
  }

  /** Starts to accept calls on {@code bindAddress}. */
  public void listen(InetSocketAddress bindAddress) {
    if (secret.isEmpty() && !bindAddress.getAddress().isLoopbackAddress()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "a node secret is required to listen on %s, which is not a loopback address",
          bindAddress);
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    () -> new InboundConnection(this::selectExecutor, this::decodeRequest), null))
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw WharfException.format(
          SqlState.IO_ERROR, "cannot listen on %s: %s", bindAddress, binding.cause().getMessage());
    }
  }

  @Override
  public <R> CompletableFuture<R> call(NodeAddress target, Request<R> request) {
    return call(target, request, -1);
  }

  @Override
  public <R> CompletableFuture<R> callNonBlocking(NodeAddress target, Request<R> request) {
    return call(target, request, MAX_NON_BLOCKING_REPLY_BYTES);
  }

  private <R> CompletableFuture<R> call(
      NodeAddress target, Request<R> request, int maxInlineReplyBytes) {
    if (target.equals(address)) {
      return CompletableFuture.supplyAsync(() -> callLocally(request), handlerThreads);
    }
    byte[] payload = MessageCodec.encode(request);
    CompletableFuture<Frame> reply =
        getConnection(target, request.isBulk() || payload.length >= MIN_BULK_REQUEST_BYTES)
            .send(MessageSchema.getLabel(request.getClass()), payload);
    Executor decoder =
        action -> {
          if (!reply.isCompletedExceptionally()
              && reply.join().payload().length <= maxInlineReplyBytes) {
            action.run();
          } else {
            handlerThreads.execute(action);
          }
        };
    return reply.handleAsync(
        (frame, failure) -> {
          if (failure != null) {
            throw WharfException.from(failure);
          }
          if (frame.kind() == Frame.Kind.FAILURE) {
            throw new WharfException(
                SqlState.valueOf(frame.label()), new String(frame.payload(), UTF_8));
          }
          return MessageCodec.decodeReply(frame.payload(), request);
        },
        decoder);
  }

  @Override
  public void notify(NodeAddress target, Request<?> request) {
    sendNotification(target, request, true);
  }

  @Override
  public void notifyLater(NodeAddress target, Request<?> request) {
    sendNotification(target, request, false);
  }

  private void sendNotification(NodeAddress target, Request<?> request, boolean flushes) {
    if (target.equals(address)) {
      var _ = callNonBlocking(target, request);
    } else {
      getConnection(target, request.isBulk())
          .sendNotification(
              MessageSchema.getLabel(request.getClass()), MessageCodec.encode(request), flushes);
    }
  }

  @Override
  public void discardConnections(NodeAddress target) {
    for (Route route : List.of(new Route(target, false), new Route(target, true))) {
      OutboundConnection connection = connections.remove(route);
      if (connection != null) {
        connection.closeWhenIdle();
      }
    }
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @SuppressWarnings("unchecked") // register() ties a handler's result type to its request's R.
  private <R> R callLocally(Request<R> request) {
    return (R) getHandler(MessageSchema.getLabel(request.getClass())).handle(request);
  }

  private Handler<?> getHandler(String requestName) {
    Handler<?> handler = handlers.get(requestName);
    if (handler == null) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW,
          "node %s does not handle %s: it is starting, or runs another version",
          address,
          requestName);
    }
    return handler;
  }

  private OutboundConnection getConnection(NodeAddress target, boolean isBulk) {
    return connections.compute(
        new Route(target, isBulk),
        (_, current) -> current == null || current.isClosed() ? connect(target) : current);
  }

  private OutboundConnection connect(NodeAddress target) {
    OutboundConnection connection = new OutboundConnection(target);
    // A stopped event loop would notify no listener, so the calls would never end.
    if (eventLoops.isShuttingDown()) {
      connection.refuseCalls("node " + address + " has stopped");
      return connection;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(eventLoops)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // The local port may be one that a starting node on this host is about to bind.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(createInitializer(() -> connection, target))
            .connect(target.host(), target.port());
    var _ =
        connecting.addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.handleFailure(
                    connecting.channel(), String.valueOf(result.cause().getMessage()));
              }
            });
    return connection;
  }

  /** {@code target} is the node that is dialed, or null for accepted connections. */
  private ChannelInitializer<Channel> createInitializer(
      Supplier<FrameHandler> handlerFactory, @Nullable NodeAddress target) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          tls.install(channel, target);
        }
        handlerFactory.get().install(channel, secret, warehouseId, target != null);
      }
    };
  }

  private Executor selectExecutor(Frame request) {
    return nonBlockingNames.contains(request.label()) ? Runnable::run : handlerThreads;
  }

  /** Returns the call that replies to {@code frame}, and does not retain it. */
  private Supplier<ByteBuf> decodeRequest(Frame frame) {
    long callId = frame.callId();
    String label = frame.label();
    try {
      Handler<?> handler = getHandler(label);
      Object request = MessageCodec.decode(frame.payload(), handler.requestClass());
      return () -> createReply(callId, label, handler, request);
    } catch (RuntimeException | Error e) {
      return () -> createFailureReply(callId, label, e);
    }
  }

  private static ByteBuf createReply(
      long callId, String label, Handler<?> handler, Object request) {
    try {
      byte[] reply = MessageCodec.encodeReply(handler.handle(request), handler.requestClass());
      return new Frame(Frame.Kind.REPLY, callId, "", reply).toBuffer();
    } catch (RuntimeException | Error e) {
      return createFailureReply(callId, label, e);
    }
  }

  private static ByteBuf createFailureReply(long callId, String label, Throwable cause) {
    WharfException failure = WharfException.from(cause);
    if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("{} failed", label, cause);
    }
    return new Frame(
            Frame.Kind.FAILURE,
            callId,
            failure.getSqlState().name(),
            String.valueOf(failure.getMessage()).getBytes(UTF_8))
        .toBuffer();
  }
}
