package io.wharf.storage;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/** Operations on local files that hold table data. */
public final class LocalFiles {
  /** The JDK stages each transfer in a native buffer of the same size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private static final FileAttribute<?> PRIVATE_DIRECTORY_MODE = parseMode("rwx------");

  /** The mode of the store's root decides whether its group reaches these. */
  private static final FileAttribute<?> STORE_DIRECTORY_MODE = parseMode("rwxr-x---");

  private static final FileAttribute<?> STORE_FILE_MODE = parseMode("rw-r-----");

  private LocalFiles() {}

  /** Creates {@code directory}, which only its owner may enter. An existing one keeps its mode. */
  public static Path createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory.toAbsolutePath().resolve("..").normalize());
    return Files.createDirectories(directory, PRIVATE_DIRECTORY_MODE);
  }

  /** Returns the absolute {@code path} without the symbolic links of its part that exists. */
  public static Path resolveExistingPart(Path path) throws IOException {
    Path existing = path;
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    return existing.toRealPath().resolve(existing.relativize(path));
  }

  static void createStoreDirectory(Path directory) throws IOException {
    Files.createDirectories(directory, STORE_DIRECTORY_MODE);
  }

  private static FileAttribute<?> parseMode(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }

  /**
   * Reads exactly {@code length} bytes. Opening the file for each read takes microseconds, and
   * unlike a cached channel it neither keeps deleted data on disk nor breaks when a reader is
   * interrupted.
   */
  static void readRange(Path path, long offset, int length, byte[] target) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      readFully(channel, offset, target, 0, length);
    } catch (EOFException _) {
      throw Ranges.createPastEndError(path.toString(), offset, length);
    }
  }

  /** Copies {@code length} bytes at {@code offset} to {@code target} at {@code targetIndex}. */
  public static void readFully(
      FileChannel channel, long offset, byte[] target, int targetIndex, int length)
      throws IOException {
    for (int position = 0; position < length; ) {
      int requested = Math.min(length - position, MAX_TRANSFER_BYTES);
      int count =
          channel.read(
              ByteBuffer.wrap(target, targetIndex + position, requested), offset + position);
      if (count < 0) {
        throw new EOFException("file ends before offset " + (offset + length));
      }
      position += count;
    }
  }

  /** Creates a file whose content, but not yet its name, is durable. */
  static void writeSynced(Path path, List<ByteBuffer> parts) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            STORE_FILE_MODE)) {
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
