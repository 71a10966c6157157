package io.wharf.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;

/**
 * One end of a connection. Both ends send pings while they have nothing else to send, so silence
 * means that the peer is paused or cut off, and the connection is closed.
 */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int PING_INTERVAL_SECONDS = 1;
  private static final int SILENCE_TIMEOUT_SECONDS = 10;

  abstract void handleFrame(Channel channel, Frame frame);

  abstract void handleFailure(Channel channel, String reason);

  void handleAuthentication(Channel channel) {}

  /** Sends a frame. A failure closes the connection. */
  static void writeFrame(Channel channel, ByteBuf frame) {
    var _ = channel.writeAndFlush(frame, channel.voidPromise());
  }

  final void install(Channel channel, String secret, boolean isClient) {
    ByteToMessageDecoder decoder =
        new LengthFieldBasedFrameDecoder(Frame.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(SILENCE_TIMEOUT_SECONDS, PING_INTERVAL_SECONDS, 0),
            new Handshake(secret, isClient, () -> handleAuthentication(channel)),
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
      if (idle.state() == IdleState.READER_IDLE) {
        fail(context, "no data for " + SILENCE_TIMEOUT_SECONDS + " s");
      } else if (context.pipeline().get(Handshake.class) == null) {
        writeFrame(context.channel(), Frame.PING.toBuffer());
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(context, String.valueOf(cause.getMessage()));
  }

  private void fail(ChannelHandlerContext context, String reason) {
    handleFailure(context.channel(), reason);
    var _ = context.close();
  }
}
