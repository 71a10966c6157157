package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge and response over the shared secret. Each side sends a greeting with its
 * protocol version, its warehouse and a nonce, then a keyed hash of its role and both greetings. No
 * frame is decoded before the peer's hash is verified and its warehouse accepted.
 */
final class Handshake extends ByteToMessageDecoder {
  /**
   * Covers the handshake and the frames, and rises with the log format, which {@link ReleaseProbe}
   * relies on. Each message type has its own {@link MessageSchema}.
   */
  static final int PROTOCOL_VERSION = 4;

  static final String OTHER_WAREHOUSE_PREFIX = "the peer serves warehouse";

  private static final String KEY_PREFIX = "wharf-rpc:";
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TOKEN_BYTES = 32;
  private static final int GREETING_BYTES = Integer.BYTES + 2 * Long.BYTES + TOKEN_BYTES;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The peer works, but this node must not talk to it. */
  static final class RefusalException extends GeneralSecurityException {
    private static final long serialVersionUID = 1;

    RefusalException(String message) {
      super(message);
    }
  }

  private final String secret;
  private final UUID warehouseId;
  private final boolean isClient;
  private final Runnable onSuccess;
  private final byte[] greeting;
  private byte @Nullable [] peerGreeting;

  Handshake(String secret, UUID warehouseId, boolean isClient, Runnable onSuccess) {
    this.secret = secret;
    this.warehouseId = warehouseId;
    this.isClient = isClient;
    this.onSuccess = onSuccess;
    byte[] nonce = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(nonce);
    this.greeting =
        ByteBuffer.allocate(GREETING_BYTES)
            .putInt(PROTOCOL_VERSION)
            .putLong(warehouseId.getMostSignificantBits())
            .putLong(warehouseId.getLeastSignificantBits())
            .put(nonce)
            .array();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    send(context, greeting);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws GeneralSecurityException {
    if (peerGreeting == null) {
      if (input.readableBytes() >= Integer.BYTES
          && input.getInt(input.readerIndex()) != PROTOCOL_VERSION) {
        throw refuse(input, "the peer does not use protocol version " + PROTOCOL_VERSION);
      }
      if (input.readableBytes() >= GREETING_BYTES) {
        peerGreeting = ByteBufUtil.getBytes(input.readSlice(GREETING_BYTES));
        send(context, computeProof(isClient, greeting, peerGreeting));
      }
    } else if (input.readableBytes() >= TOKEN_BYTES) {
      byte[] proof = ByteBufUtil.getBytes(input.readSlice(TOKEN_BYTES));
      if (!MessageDigest.isEqual(proof, computeProof(!isClient, peerGreeting, greeting))) {
        throw refuse(input, "the peer has a different node secret");
      }
      ByteBuffer fields = ByteBuffer.wrap(peerGreeting).position(Integer.BYTES);
      UUID peerId = new UUID(fields.getLong(), fields.getLong());
      if (!peerId.equals(warehouseId)
          && !peerId.equals(RpcNode.ANY_WAREHOUSE)
          && !warehouseId.equals(RpcNode.ANY_WAREHOUSE)) {
        throw refuse(
            input,
            "%s %s, and this node %s: check --store on both"
                .formatted(OTHER_WAREHOUSE_PREFIX, peerId, warehouseId));
      }
      context.pipeline().remove(this);
      onSuccess.run();
    }
  }

  private static void send(ChannelHandlerContext context, byte[] bytes) {
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(bytes), context.voidPromise());
  }

  private static RefusalException refuse(ByteBuf input, String reason) {
    input.skipBytes(input.readableBytes());
    return new RefusalException(reason);
  }

  private byte[] computeProof(boolean fromClient, byte[] senderGreeting, byte[] receiverGreeting)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(new SecretKeySpec((KEY_PREFIX + secret).getBytes(UTF_8), ALGORITHM));
    mac.update((byte) (fromClient ? 1 : 0));
    mac.update(senderGreeting);
    return mac.doFinal(receiverGreeting);
  }
}
