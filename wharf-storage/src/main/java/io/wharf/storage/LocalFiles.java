package io.wharf.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** File operations that the directory store and COPY share. */
final class LocalFiles {
  /** The JDK stages each transfer in a native buffer of the same size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private LocalFiles() {}

  /**
   * Reads exactly {@code length} bytes. Opening the file for each read takes microseconds, and
   * unlike a cached channel it neither keeps deleted data on disk nor breaks when a reader is
   * interrupted.
   */
  static void readRange(Path path, long offset, int length, byte[] target) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      for (int position = 0; position < length; ) {
        int requested = Math.min(length - position, MAX_TRANSFER_BYTES);
        int count = channel.read(ByteBuffer.wrap(target, position, requested), offset + position);
        if (count < 0) {
          throw Ranges.createPastEndError(path.toString(), offset, length);
        }
        position += count;
      }
    }
  }

  /** Creates a file whose content, but not yet its name, is durable. */
  static void writeSynced(Path path, List<ByteBuffer> parts) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      Ranges.forEachBlock(
          parts,
          MAX_TRANSFER_BYTES,
          (block, length) -> Channels.newOutputStream(channel).write(block, 0, length));
      channel.force(false);
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
