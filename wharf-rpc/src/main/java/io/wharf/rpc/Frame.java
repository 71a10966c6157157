package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.nio.ByteBuffer;

/**
 * One message on a connection, after a 4-byte length.
 *
 * @param label the request's class name, or a failure's SQLSTATE name
 */
record Frame(Kind kind, long callId, String label, byte[] payload) {
  static final int MAX_BYTES = 1 << 30;
  static final Frame PING = new Frame(Kind.PING, 0, "", new byte[0]);

  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    REQUEST,
    REPLY,
    FAILURE,
    PING,
    /** A request that gets no reply. */
    NOTIFICATION
  }

  static Frame read(ByteBuf input) {
    Kind kind = KINDS[input.readByte()];
    long callId = input.readLong();
    String label = input.readCharSequence(input.readUnsignedByte(), UTF_8).toString();
    return new Frame(kind, callId, label, ByteBufUtil.getBytes(input));
  }

  ByteBuf toBuffer() {
    byte[] labelBytes = label.getBytes(UTF_8);
    int headerLength = 1 + Long.BYTES + 1 + labelBytes.length;
    if (payload.length > MAX_BYTES - headerLength - Integer.BYTES) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of %d bytes exceeds the limit of %d",
          payload.length,
          MAX_BYTES);
    }
    ByteBuffer header =
        ByteBuffer.allocate(Integer.BYTES + headerLength)
            .putInt(headerLength + payload.length)
            .put((byte) kind.ordinal())
            .putLong(callId)
            .put((byte) labelBytes.length)
            .put(labelBytes);
    return Unpooled.wrappedBuffer(header.array(), payload);
  }
}
