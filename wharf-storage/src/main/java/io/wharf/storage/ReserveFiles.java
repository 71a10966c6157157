package io.wharf.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * Files that hold space for a few small objects of a {@link DirectoryObjectStore} whose disk is
 * full. Thread-safe, also between processes.
 *
 * <p>Invariant: a reserve file is overwritten and becomes the object. Its space is never free in
 * between, so no other writer can take it.
 */
public final class ReserveFiles {
  private static final int FILE_COUNT = 16;
  private static final int FILE_BYTES = 64 << 10;

  /** A refill leaves the space that a collection has just freed to that collection. */
  private static final long MIN_FREE_BYTES = 4L * FILE_COUNT * FILE_BYTES;

  private static final ScopedValue<Boolean> IS_ALLOWED = ScopedValue.newInstance();

  private final Path directory;
  private final Path temporaryDirectory;

  ReserveFiles(Path directory, Path temporaryDirectory) {
    this.directory = directory;
    this.temporaryDirectory = temporaryDirectory;
  }

  /** Like {@link ObjectStore#putIfAbsent}, but a full directory store then uses a reserve file. */
  public static boolean putIfAbsent(ObjectStore store, String name, byte[] content)
      throws IOException {
    return ScopedValue.where(IS_ALLOWED, true).call(() -> store.putIfAbsent(name, content));
  }

  boolean exists() {
    return Files.isDirectory(directory);
  }

  /** Creates the missing files, as far as there is space. */
  void refillFiles() {
    Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
    try {
      try {
        LocalFiles.createStoreDirectory(directory);
        for (int index = 0; index < FILE_COUNT; index++) {
          if (Files.notExists(getPath(index))
              && Files.getFileStore(directory).getUsableSpace() >= MIN_FREE_BYTES) {
            // Another process may take the file as soon as it has its name.
            LocalFiles.writeSynced(temporaryFile, List.of(ByteBuffer.allocate(FILE_BYTES)));
            Files.move(temporaryFile, getPath(index), StandardCopyOption.ATOMIC_MOVE);
          }
        }
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException _) {
      // A node must start on a full disk or quota. The next collection tries again.
    }
  }

  /**
   * Moves a reserve file to {@code path}, and durably replaces its content. Returns false outside
   * {@link #putIfAbsent}, if {@code content} does not fit, or if no file is left.
   */
  boolean tryWriteFile(Path path, byte[] content) throws IOException {
    if (!IS_ALLOWED.isBound() || content.length > FILE_BYTES) {
      return false;
    }
    for (int index = 0; index < FILE_COUNT; index++) {
      try {
        Files.move(getPath(index), path, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
          for (ByteBuffer remaining = ByteBuffer.wrap(content); remaining.hasRemaining(); ) {
            channel.write(remaining);
          }
          channel.truncate(content.length).force(true);
        }
        return true;
      } catch (NoSuchFileException _) {
        // The file is used, or was deleted as an abandoned write.
      }
    }
    return false;
  }

  /** Deletes the last half of the files. Another writer may take their space, so the rest stays. */
  void releaseFiles() throws IOException {
    for (int index = FILE_COUNT / 2; index < FILE_COUNT; index++) {
      Files.deleteIfExists(getPath(index));
    }
  }

  private Path getPath(int index) {
    return directory.resolve(String.valueOf(index));
  }
}
