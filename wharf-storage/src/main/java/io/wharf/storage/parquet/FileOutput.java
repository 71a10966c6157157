package io.wharf.storage.parquet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The finished parts of a file, which are never copied into one array. */
final class FileOutput {
  private final List<ByteBuffer> parts = new ArrayList<>();
  private long size;
  private long takenSize;

  void append(byte[] part) {
    parts.add(ByteBuffer.wrap(part));
    size += part.length;
  }

  void appendAll(List<ByteBuffer> otherParts) {
    parts.addAll(otherParts);
    otherParts.forEach(part -> size += part.remaining());
  }

  /** Removes and returns the parts that were appended since the last call. */
  List<ByteBuffer> takeParts() {
    List<ByteBuffer> taken = List.copyOf(parts);
    parts.clear();
    takenSize = size;
    return taken;
  }

  long getRetainedBytes() {
    return size - takenSize;
  }

  long getSize() {
    return size;
  }
}
