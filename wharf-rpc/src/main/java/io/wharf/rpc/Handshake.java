package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge and response over the shared secret. Each side sends a nonce, then a keyed hash
 * of its role and both nonces. No frame is decoded before the peer's hash is verified.
 */
final class Handshake extends ByteToMessageDecoder {
  private static final String PROTOCOL = "wharf-rpc-1:";
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String secret;
  private final boolean isClient;
  private final Runnable onSuccess;
  private final byte[] nonce = new byte[TOKEN_BYTES];
  private byte @Nullable [] expectedProof;

  Handshake(String secret, boolean isClient, Runnable onSuccess) {
    this.secret = secret;
    this.isClient = isClient;
    this.onSuccess = onSuccess;
    RANDOM.nextBytes(nonce);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(nonce), context.voidPromise());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws GeneralSecurityException {
    if (input.readableBytes() < TOKEN_BYTES) {
      return;
    }
    byte[] token = ByteBufUtil.getBytes(input.readSlice(TOKEN_BYTES));
    if (expectedProof == null) {
      expectedProof = computeProof(!isClient, token, nonce);
      var _ =
          context.writeAndFlush(
              Unpooled.wrappedBuffer(computeProof(isClient, nonce, token)), context.voidPromise());
    } else if (MessageDigest.isEqual(token, expectedProof)) {
      context.pipeline().remove(this);
      onSuccess.run();
    } else {
      input.skipBytes(input.readableBytes());
      throw new GeneralSecurityException(
          "the peer has a different node secret or protocol version");
    }
  }

  private byte[] computeProof(boolean fromClient, byte[] senderNonce, byte[] receiverNonce)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(new SecretKeySpec((PROTOCOL + secret).getBytes(UTF_8), ALGORITHM));
    mac.update((byte) (fromClient ? 1 : 0));
    mac.update(senderNonce);
    return mac.doFinal(receiverNonce);
  }
}
