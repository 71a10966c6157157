package io.wharf.server.protocol;

import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.Utf8;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from a client, read from front to back. A malformed body fails with 08P01. */
final class FrontendMessage {
  /** The type of the first message, which has no type byte. */
  static final char STARTUP = 0;

  private final char type;
  private final ByteBuffer body;
  private final MemoryCharge charge;
  private final @Nullable WharfException refusal; // Null unless the body was discarded.

  FrontendMessage(char type, byte[] body, MemoryCharge charge) {
    this(type, body, charge, null);
  }

  private FrontendMessage(
      char type, byte[] body, MemoryCharge charge, @Nullable WharfException refusal) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
    this.charge = charge;
    this.refusal = refusal;
  }

  /** Returns a message whose body was discarded. Every read of it throws {@code refusal}. */
  static FrontendMessage createRefused(char type, WharfException refusal) {
    return new FrontendMessage(type, new byte[0], MemoryCharge.NONE, refusal);
  }

  /** Returns a message that reads the remaining fields independently of this one. */
  FrontendMessage duplicate() {
    FrontendMessage copy = new FrontendMessage(type, body.array(), MemoryCharge.NONE, refusal);
    copy.body.position(body.position());
    return copy;
  }

  int getRetainedBytes() {
    return body.capacity();
  }

  MemoryCharge getCharge() {
    return charge;
  }

  boolean isRefused() {
    return refusal != null;
  }

  private void throwIfRefused() {
    if (refusal != null) {
      throw refusal;
    }
  }

  char getType() {
    return type;
  }

  byte[] getBody() {
    throwIfRefused();
    return body.array();
  }

  char readByte() {
    return (char) (body.get(skipBytes(1)) & 0xFF);
  }

  int readUnsignedShort() {
    return body.getShort(skipBytes(2)) & 0xFFFF;
  }

  int readInt() {
    return body.getInt(skipBytes(4));
  }

  /** Reads a zero-terminated UTF-8 string. */
  String readString() {
    byte[] bytes = getBody();
    int end = body.position();
    while (end < bytes.length && bytes[end] != 0) {
      end++;
    }
    int start = skipBytes(end + 1 - body.position());
    Utf8.validate(bytes, start, end);
    return Utf8.decode(bytes, start, end);
  }

  /** Returns the index in {@link #getBody} of the first skipped byte. */
  int skipBytes(int byteCount) {
    throwIfRefused();
    if (byteCount < 0 || byteCount > body.remaining()) {
      throw WharfException.format(
          SqlState.PROTOCOL_VIOLATION,
          "invalid message format: a field of %d bytes does not fit the remaining %d",
          byteCount,
          body.remaining());
    }
    int start = body.position();
    body.position(start + byteCount);
    return start;
  }

  void requireEnd() {
    if (body.hasRemaining()) {
      throw WharfException.format(
          SqlState.PROTOCOL_VIOLATION,
          "invalid message format: %d bytes follow the last field",
          body.remaining());
    }
  }
}
