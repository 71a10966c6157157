package io.wharf.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serving end of a connection. It pings every second while the caller may be waiting, and
 * otherwise rarely: after a shuffle, each worker has a connection from every other.
 */
final class InboundConnection extends FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  /** These pings keep the state of firewalls alive, and reveal a caller that has vanished. */
  private static final int IDLE_PING_SECONDS = 15;

  private final Function<Frame, Executor> executorSelector;
  private final Function<Frame, Supplier<ByteBuf>> requestDecoder;
  private final AtomicInteger runningCount = new AtomicInteger();

  /** Whether bytes have arrived since the last ping or whole request. */
  private boolean receivesRequest;

  private boolean hasReadFrame;
  private int idleSeconds;

  /** {@code requestDecoder} returns the call that handles a request and encodes its reply. */
  InboundConnection(
      Function<Frame, Executor> executorSelector,
      Function<Frame, Supplier<ByteBuf>> requestDecoder) {
    this.executorSelector = executorSelector;
    this.requestDecoder = requestDecoder;
  }

  @Override
  void handleFrame(Channel channel, Frame request) {
    hasReadFrame = true;
    runningCount.incrementAndGet();
    boolean needsReply = request.kind() != Frame.Kind.NOTIFICATION;
    // Nothing refers to the payload while the handler runs: that of a commit can have 100 MB.
    AtomicReference<@Nullable Frame> undecoded = new AtomicReference<>(request);
    executorSelector
        .apply(request)
        .execute(
            () -> {
              ByteBuf reply = requestDecoder.apply(requireNonNull(undecoded.getAndSet(null))).get();
              if (needsReply) {
                writeFrame(channel, reply);
              }
              runningCount.decrementAndGet();
            });
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    receivesRequest = !hasReadFrame;
    hasReadFrame = false;
  }

  @Override
  IdleStateHandler createIdleTimer() {
    return new IdleStateHandler(0, 1, 0);
  }

  @Override
  void handleIdleSecond(ChannelHandlerContext context, boolean isFirst) {
    idleSeconds = isFirst ? 1 : idleSeconds + 1;
    if (context.pipeline().get(Handshake.class) != null) {
      if (idleSeconds >= HEARTBEAT_TIMEOUT_SECONDS) {
        fail(context, "no handshake for " + HEARTBEAT_TIMEOUT_SECONDS + " s");
      }
    } else if (runningCount.get() > 0 || receivesRequest || idleSeconds >= IDLE_PING_SECONDS) {
      receivesRequest = false;
      writeFrame(context.channel(), Frame.PING.toBuffer());
    }
  }

  @Override
  void handleFailure(Channel channel, String reason) {
    LOGGER.debug("closing the connection from {}: {}", channel.remoteAddress(), reason);
  }
}
