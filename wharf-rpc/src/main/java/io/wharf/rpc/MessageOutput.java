package io.wharf.rpc;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of one message while it is written. Not thread-safe. */
final class MessageOutput {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int FIRST_CHUNK_BYTES = 512;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** A larger array is copied only once, into the result. */
  private static final int MAX_BUFFERED_ARRAY_BYTES = 256;

  private final List<ByteBuffer> parts = new ArrayList<>();
  private byte[] chunk = new byte[FIRST_CHUNK_BYTES];

  /** The bytes [partStart, position) of the chunk follow {@link #parts}. */
  private int partStart;

  private int position;

  /** Writes seven bits a byte, after moving the sign to the lowest bit. */
  void writeLong(long value) {
    reserve(MAX_VARINT_BYTES);
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
      chunk[position++] = (byte) (bits | 0x80);
    }
    chunk[position++] = (byte) bits;
  }

  /** {@code bytes} must not change until {@link #toByteArray}. */
  void writeBytes(byte[] bytes) {
    writeLong(bytes.length);
    if (bytes.length > MAX_BUFFERED_ARRAY_BYTES) {
      endPart();
      parts.add(ByteBuffer.wrap(bytes));
    } else {
      reserve(bytes.length);
      System.arraycopy(bytes, 0, chunk, position, bytes.length);
      position += bytes.length;
    }
  }

  /** {@code value} may be null. */
  void writeNullable(@Nullable Object value, ComponentCodec codec) {
    writeLong(value == null ? 0 : 1);
    if (value != null) {
      codec.write(value, this);
    }
  }

  byte[] toByteArray() {
    endPart();
    long byteCount = 0;
    for (ByteBuffer part : parts) {
      byteCount += part.remaining();
    }
    if (byteCount > Frame.MAX_BYTES) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of %d bytes exceeds the limit of %d",
          byteCount,
          Frame.MAX_BYTES);
    }
    ByteBuffer result = ByteBuffer.allocate((int) byteCount);
    parts.forEach(result::put);
    return result.array();
  }

  private void reserve(int byteCount) {
    if (chunk.length - position < byteCount) {
      endPart();
      chunk = new byte[Math.min(MAX_CHUNK_BYTES, 2 * chunk.length)];
      partStart = 0;
      position = 0;
    }
  }

  private void endPart() {
    parts.add(ByteBuffer.wrap(chunk, partStart, position - partStart));
    partStart = position;
  }
}
