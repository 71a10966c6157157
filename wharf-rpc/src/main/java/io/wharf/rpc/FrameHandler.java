package io.wharf.rpc;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection. The serving end sends pings while a call is pending, so silence means
 * that it is paused or cut off, and the calling end closes the connection.
 */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  static final int HEARTBEAT_TIMEOUT_SECONDS = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(FrameHandler.class);

  /** Peers reconnect several times a second, so each refusal is logged once a minute. */
  private static final Cache<String, Boolean> LOGGED_REFUSALS =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).executor(Runnable::run).build();

  /** Returns the timer that calls {@link #handleIdleSecond}. */
  abstract IdleStateHandler createIdleTimer();

  abstract void handleIdleSecond(ChannelHandlerContext context, boolean isFirst);

  abstract void handleFrame(Channel channel, Frame frame);

  abstract void handleFailure(Channel channel, String reason);

  void handleAuthentication(Channel channel) {}

  /** Sends a frame. A failure closes the connection. */
  static void writeFrame(Channel channel, ByteBuf frame) {
    var _ = channel.writeAndFlush(frame, channel.voidPromise());
  }

  final void install(Channel channel, String secret, UUID warehouseId, boolean isClient) {
    ByteToMessageDecoder decoder =
        new LengthFieldBasedFrameDecoder(Frame.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    channel
        .pipeline()
        .addLast(
            // The messages of concurrent statements share system calls and packets.
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            createIdleTimer(),
            new Handshake(secret, warehouseId, isClient, () -> handleAuthentication(channel)),
            decoder,
            this);
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    Frame frame = Frame.read(input);
    if (frame.kind() != Frame.Kind.PING) {
      handleFrame(context.channel(), frame);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      handleIdleSecond(context, idle.isFirst());
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String reason = String.valueOf(cause.getMessage());
    if (cause.getCause() instanceof Handshake.RefusalException refusal) {
      reason = String.valueOf(refusal.getMessage());
      if (LOGGED_REFUSALS.asMap().putIfAbsent(reason, true) == null) {
        LOGGER.warn(
            "refusing the connection with {}: {}", context.channel().remoteAddress(), reason);
      }
    }
    fail(context, reason);
  }

  final void fail(ChannelHandlerContext context, String reason) {
    handleFailure(context.channel(), reason);
    var _ = context.close();
  }
}
