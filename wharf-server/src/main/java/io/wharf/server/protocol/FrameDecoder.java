package io.wharf.server.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a client's bytes into messages, and answers its requests for encryption. Runs on the event
 * loop.
 *
 * <p>Invariant: memory grows with the bytes received, never with a length that the client declares.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  static final int CANCEL_REQUEST_CODE = 80877102;
  private static final int SSL_REQUEST_CODE = 80877103;
  private static final int GSS_REQUEST_CODE = 80877104;
  private static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
  private static final int HEADER_BYTES = 5;

  /** A greater length ends the connection, because the client has probably lost the framing. */
  private static final int MAX_DISCARDED_MESSAGE_BYTES = 1 << 30;

  /** Exceeds any receive buffer, so that later bytes had not arrived when a read began. */
  private static final int MAX_ARRIVED_BYTES = 64 << 20;

  private static final String MESSAGE_TYPES = "BCDEFHPQSXcdfp";
  private static final Logger LOG = LoggerFactory.getLogger(FrameDecoder.class);

  private final InboundQueue queue;
  private final ClientMemory memory;
  private final @Nullable SslContext tlsContext; // Null if TLS is refused.
  private final Set<Integer> answeredRequestCodes = new HashSet<>();
  private volatile boolean authenticated;
  private boolean startupReceived;
  private char type = FrontendMessage.STARTUP;
  private byte @Nullable [] body; // Null between messages.
  private int bodyLength;
  private int receivedLength;
  private MemoryCharge charge = MemoryCharge.NONE;
  private int bytesToDiscard;
  private long inputByteCount;

  /** Null unless a mark awaits the number of arrived messages, which a full queue hides. */
  private @Nullable AtomicLong pendingArrivedCount;

  FrameDecoder(
      InboundQueue queue,
      ClientMemory memory,
      @Nullable SslContext tlsContext,
      boolean authenticated) {
    this.memory = memory;
    this.queue = queue;
    this.tlsContext = tlsContext;
    this.authenticated = authenticated;
  }

  void markAuthenticated() {
    authenticated = true;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    queue.setResumeAction(() -> context.executor().execute(() -> resumeReading(context)));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    inputByteCount += ((ByteBuf) message).readableBytes();
    super.channelRead(context, message);
  }

  /**
   * Returns a test of whether any byte of the last taken message had reached the socket of {@code
   * channel} at this call. If the queue is full, the test also holds for the messages that arrive
   * until the socket is next empty. Blocks, so it must not be called on the event loop.
   */
  BooleanSupplier markArrivedMessages(Channel channel) {
    AtomicLong arrivedCount = new AtomicLong(Long.MAX_VALUE);
    Runnable count =
        () -> {
          pendingArrivedCount = arrivedCount;
          countArrivedMessages(channel);
        };
    try {
      channel.eventLoop().submit(count).awaitUninterruptibly();
    } catch (RejectedExecutionException e) {
      LOG.debug("the event loop has stopped, so no further message arrives", e);
    }
    return () -> queue.getTakenCount() <= arrivedCount.get();
  }

  /** Reads the socket until it is empty, and sets the pending count unless the queue fills. */
  private void countArrivedMessages(Channel channel) {
    AtomicLong arrivedCount = pendingArrivedCount;
    if (arrivedCount == null) {
      return;
    }
    long maxByteCount = inputByteCount + MAX_ARRIVED_BYTES;
    long previousByteCount;
    do {
      if (queue.isFull() || !channel.isActive()) {
        return;
      }
      previousByteCount = inputByteCount;
      // Channel.read() would only register an interest with the selector.
      ((AbstractNioChannel) channel).unsafe().read();
    } while (inputByteCount > previousByteCount && inputByteCount < maxByteCount);
    // A whole header stays undecoded only if the queue was full, and resumeReading then follows.
    if (actualReadableBytes() < HEADER_BYTES) {
      boolean hasPartialMessage = body != null || actualReadableBytes() > 0;
      arrivedCount.set(queue.getAddedCount() + (hasPartialMessage ? 1 : 0));
      pendingArrivedCount = null;
    }
  }

  /** The bytes that were left undecoded come first, and may fill the queue again. */
  private void resumeReading(ChannelHandlerContext context) {
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      discardSomeReadBytes();
      context.channel().config().setAutoRead(!queue.isFull());
      countArrivedMessages(context.channel());
    } catch (Exception e) {
      exceptionCaught(context, e);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (queue.isClosed()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (queue.isFull()) {
      return;
    }
    try {
      if (bytesToDiscard > 0) {
        int byteCount = Math.min(bytesToDiscard, input.readableBytes());
        input.skipBytes(byteCount);
        bytesToDiscard -= byteCount;
      } else if (body != null) {
        readBody(context, input, body);
      } else if (input.readableBytes() >= (startupReceived ? HEADER_BYTES : 4)) {
        readHeader(input);
        if (tryReserveBody()) {
          readBody(context, input, new byte[Math.min(bodyLength, input.readableBytes())]);
        }
      }
    } catch (WharfException e) {
      queue.close(e);
    }
  }

  private void readHeader(ByteBuf input) {
    if (startupReceived) {
      type = (char) input.readUnsignedByte();
      if (MESSAGE_TYPES.indexOf(type) < 0) {
        throw WharfException.format(
            SqlState.PROTOCOL_VIOLATION, "invalid frontend message type %d", (int) type);
      }
    }
    int length = input.readInt();
    if (length < (startupReceived ? 4 : 8)) {
      throw WharfException.format(SqlState.PROTOCOL_VIOLATION, "invalid message length %d", length);
    }
    if (!startupReceived || !authenticated) {
      requireLengthWithin(length, MAX_UNAUTHENTICATED_MESSAGE_BYTES);
    } else if (length > MAX_DISCARDED_MESSAGE_BYTES) {
      requireLengthWithin(length, MAX_MESSAGE_BYTES);
    }
    bodyLength = length - 4;
    receivedLength = 0;
  }

  private static void requireLengthWithin(int length, int limit) {
    if (length > limit) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of %d bytes exceeds the limit of %d",
          length,
          limit);
    }
  }

  /** A message that does not fit fails its statement, and the connection continues after it. */
  private boolean tryReserveBody() {
    try {
      requireLengthWithin(bodyLength + 4, MAX_MESSAGE_BYTES);
      charge = memory.reserveBytesIfLarge(bodyLength);
      return true;
    } catch (WharfException e) {
      bytesToDiscard = bodyLength;
      queue.add(FrontendMessage.createRefused(type, e));
      return false;
    }
  }

  private void readBody(ChannelHandlerContext context, ByteBuf input, byte[] received) {
    int byteCount = Math.min(input.readableBytes(), bodyLength - receivedLength);
    byte[] bytes =
        receivedLength + byteCount <= received.length
            ? received
            : Arrays.copyOf(
                received, Math.clamp(2L * received.length, receivedLength + byteCount, bodyLength));
    input.readBytes(bytes, receivedLength, byteCount);
    receivedLength += byteCount;
    body = receivedLength < bodyLength ? bytes : null;
    if (body == null
        && (startupReceived
            || !negotiateEncryption(context, input, ByteBuffer.wrap(bytes).getInt()))) {
      startupReceived = true;
      queue.add(new FrontendMessage(type, bytes, charge));
    }
  }

  /** Returns false if {@code code} starts a message for the session. */
  private boolean negotiateEncryption(ChannelHandlerContext context, ByteBuf input, int code) {
    if (code != SSL_REQUEST_CODE && code != GSS_REQUEST_CODE) {
      if (tlsContext != null
          && code != CANCEL_REQUEST_CODE
          && !answeredRequestCodes.contains(SSL_REQUEST_CODE)) {
        throw new WharfException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "this server requires TLS: connect with sslmode=require or stricter");
      }
      return false;
    }
    // Bytes that precede the handshake must never be taken for encrypted ones.
    if (input.isReadable() || !answeredRequestCodes.add(code)) {
      throw new WharfException(
          SqlState.PROTOCOL_VIOLATION,
          "an encryption request was repeated, or followed by data before its response");
    }
    byte response = 'N';
    if (code == SSL_REQUEST_CODE && tlsContext != null) {
      response = 'S';
      context
          .pipeline()
          .addFirst(new SslHandler(tlsContext.newEngine(context.alloc()), /* startTls= */ true))
          .addFirst(new EncryptedByteCounter());
    }
    context
        .writeAndFlush(Unpooled.wrappedBuffer(new byte[] {response}))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return true;
  }

  /**
   * The superclass would request another read, since no message goes down the pipeline, even if the
   * queue is full.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    queue.close(new WharfException(SqlState.CONNECTION_FAILURE, "the client disconnected"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the connection of {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  /** A read that ends inside a TLS record yields no plain text, but has not emptied the socket. */
  private final class EncryptedByteCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      inputByteCount += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
    }
  }
}
