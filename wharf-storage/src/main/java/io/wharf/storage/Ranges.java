package io.wharf.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Operations on byte ranges that all object stores share. */
public final class Ranges {
  /** Consumes {@code block[0, length)}, which is valid only during the call. */
  interface BlockConsumer {
    void accept(byte[] block, int length) throws IOException;
  }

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

  /** Passes the bytes of {@code parts} on in blocks of {@code blockSize}, but for the last one. */
  static void forEachBlock(List<ByteBuffer> parts, int blockSize, BlockConsumer consumer)
      throws IOException {
    ByteBuffer block = ByteBuffer.allocate(Math.clamp(computeSize(parts), 1, blockSize));
    for (List<ByteBuffer> group : split(parts, blockSize)) {
      group.forEach(block::put);
      consumer.accept(block.array(), block.position());
      block.clear();
    }
  }

  /** Returns views of {@code parts} in groups of {@code groupSize} bytes, but for the last one. */
  static List<List<ByteBuffer>> split(List<ByteBuffer> parts, int groupSize) {
    List<List<ByteBuffer>> groups = new ArrayList<>();
    int freeBytes = 0;
    for (ByteBuffer part : parts) {
      for (int position = part.position(); position < part.limit(); ) {
        if (freeBytes == 0) {
          groups.add(new ArrayList<>());
          freeBytes = groupSize;
        }
        int length = Math.min(freeBytes, part.limit() - position);
        groups.getLast().add(part.slice(position, length));
        position += length;
        freeBytes -= length;
      }
    }
    return groups;
  }

  static EOFException createPastEndError(String name, long offset, int length) {
    return new EOFException(
        "object \"%s\" does not have %d bytes at offset %d".formatted(name, length, offset));
  }
}
