package io.wharf.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.io.EOFException;

/** Operations on byte ranges that all object stores share. */
public final class Ranges {
  private Ranges() {}

  /** Returns the total number of remaining bytes. */
  public static long computeSize(List<ByteBuffer> parts) {
    long size = 0;
    for (ByteBuffer part : parts) {
      size += part.remaining();
    }
    return size;
  }

  /** Copies the remaining bytes of {@code parts}, whose positions stay unchanged. */
  public static byte[] concatenate(List<ByteBuffer> parts) {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(computeSize(parts)));
    for (ByteBuffer part : parts) {
      content.put(part.duplicate());
    }
    return content.array();
  }

  static EOFException createPastEndError(String name, long offset, int length) {
    return new EOFException(
        "object \"%s\" does not have %d bytes at offset %d".formatted(name, length, offset));
  }
}
