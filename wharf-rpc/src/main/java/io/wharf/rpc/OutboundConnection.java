package io.wharf.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The calling end of a connection. When it closes, every pending call fails. */
final class OutboundConnection extends FrameHandler {
  /** Notifications are dropped while a peer has this much unread, since no timeout watches them. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private final NodeAddress peer;
  private final CompletableFuture<Channel> authenticatedChannel = new CompletableFuture<>();
  private final Map<Long, CompletableFuture<Frame>> pendingCalls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong();
  private volatile @Nullable String failureReason;
  private volatile boolean closesWhenIdle;

  /** For how long calls have been pending without a byte from the peer. */
  private int unresponsiveSeconds;

  OutboundConnection(NodeAddress peer) {
    this.peer = peer;
  }

  boolean isClosed() {
    return failureReason != null;
  }

  /** Makes the calls of a connection that is never opened fail with {@code reason}. */
  void refuseCalls(String reason) {
    failureReason = reason;
  }

  /** Lets the pending calls end first. */
  void closeWhenIdle() {
    closesWhenIdle = true;
  }

  /** Returns the reply or failure frame. The future completes on a network thread. */
  CompletableFuture<Frame> send(String requestName, byte[] payload) {
    long callId = nextCallId.incrementAndGet();
    ByteBuf request = new Frame(Frame.Kind.REQUEST, callId, requestName, payload).toBuffer();
    CompletableFuture<Frame> reply = new CompletableFuture<>();
    pendingCalls.put(callId, reply);
    String reason = failureReason;
    if (reason != null) {
      failPendingCalls(reason, false);
    } else {
      var _ = authenticatedChannel.thenAccept(channel -> writeFrame(channel, request));
    }
    return reply;
  }

  /** Sends a request that gets no reply: at once if {@code flushes}, else with the next call. */
  void sendNotification(String requestName, byte[] payload, boolean flushes) {
    ByteBuf request = new Frame(Frame.Kind.NOTIFICATION, 0, requestName, payload).toBuffer();
    var _ =
        authenticatedChannel.thenAccept(
            channel -> {
              if (channel.bytesBeforeWritable() < MAX_UNSENT_BYTES) {
                var _ = channel.write(request, channel.voidPromise());
              }
              if (flushes) {
                channel.flush();
              }
            });
  }

  @Override
  IdleStateHandler createIdleTimer() {
    return new IdleStateHandler(1, 0, 0);
  }

  @Override
  void handleIdleSecond(ChannelHandlerContext context, boolean isFirst) {
    boolean awaitsPeer = !pendingCalls.isEmpty() || !authenticatedChannel.isDone();
    unresponsiveSeconds = !awaitsPeer ? 0 : isFirst ? 1 : unresponsiveSeconds + 1;
    if (unresponsiveSeconds >= HEARTBEAT_TIMEOUT_SECONDS) {
      fail(context, "no data for " + HEARTBEAT_TIMEOUT_SECONDS + " s");
    } else if (closesWhenIdle && !awaitsPeer && !isFirst) {
      fail(context, "the connection was replaced");
    }
  }

  @Override
  void handleAuthentication(Channel channel) {
    authenticatedChannel.complete(channel);
  }

  @Override
  void handleFrame(Channel channel, Frame frame) {
    CompletableFuture<Frame> reply = pendingCalls.remove(frame.callId());
    if (reply != null) {
      reply.complete(frame);
    }
  }

  @Override
  void handleFailure(Channel channel, String reason) {
    failureReason = reason;
    failPendingCalls(
        reason, authenticatedChannel.isDone() && unresponsiveSeconds < HEARTBEAT_TIMEOUT_SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!isClosed()) {
      handleFailure(context.channel(), "connection closed");
    }
  }

  private void failPendingCalls(String reason, boolean isDisconnection) {
    pendingCalls.forEach(
        (callId, reply) -> {
          pendingCalls.remove(callId);
          reply.completeExceptionally(new NodeUnreachableException(peer, reason, isDisconnection));
        });
  }
}
