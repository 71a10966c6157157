package io.wharf.rpc;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link MessageOutput} has written. Not thread-safe. */
final class MessageInput {
  private final byte[] bytes;
  private int position;

  MessageInput(byte[] bytes) {
    this.bytes = bytes;
  }

  long readLong() {
    long bits = 0;
    byte next;
    int shift = 0;
    do {
      next = bytes[position++];
      bits |= (next & 0x7FL) << shift;
      shift += 7;
    } while (next < 0);
    return (bits >>> 1) ^ -(bits & 1);
  }

  int readInt() {
    return Math.toIntExact(readLong());
  }

  /** Reads the length of an array or collection, each element of which takes at least one byte. */
  int readLength() {
    int length = readInt();
    Objects.checkFromIndexSize(position, length, bytes.length);
    return length;
  }

  byte[] readBytes() {
    int length = readLength();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  @Nullable Object readNullable(ComponentCodec codec) {
    return readLong() == 0 ? null : codec.read(this);
  }

  void requireEnd() {
    if (position != bytes.length) {
      throw new IllegalArgumentException(
          "a message of %d bytes has its end at byte %d".formatted(bytes.length, position));
    }
  }
}
