package io.wharf.storage;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;

/**
 * An open local directory, in which an export creates, moves and deletes files.
 *
 * <p>Invariant: it was reached from a trusted root without a symbolic link, and its operations are
 * relative to its descriptor. So a link that replaces a part of its path redirects none of them.
 */
final class LinkFreeDirectory implements Closeable {
  private final Path path;
  private final SecureDirectoryStream<Path> stream;

  private LinkFreeDirectory(Path path, SecureDirectoryStream<Path> stream) {
    this.path = path;
    this.stream = stream;
  }

  /** Opens {@code directory}, or throws 42501 if it has a symbolic link below {@code root}. */
  static LinkFreeDirectory open(Path root, Path directory) throws IOException {
    return openBelow(root, directory, /* createsMissing= */ false);
  }

  /** Like {@link #open}, but creates the missing directories. */
  static LinkFreeDirectory create(Path root, Path directory) throws IOException {
    Files.createDirectories(root);
    return openBelow(root, directory, /* createsMissing= */ true);
  }

  @SuppressWarnings("StreamResourceLeak") // The result closes the stream.
  private static LinkFreeDirectory openBelow(Path root, Path directory, boolean createsMissing)
      throws IOException {
    if (directory.equals(root)) {
      return new LinkFreeDirectory(
          root, (SecureDirectoryStream<Path>) Files.newDirectoryStream(root));
    }
    try (LinkFreeDirectory parent = openBelow(root, getParent(directory), createsMissing)) {
      if (createsMissing) {
        try {
          // The JDK lacks mkdirat. A concurrent link can misplace only this empty directory.
          Files.createDirectory(directory);
        } catch (FileAlreadyExistsException _) {
          // openChild checks its type.
        }
      }
      return parent.openChild(directory.getFileName());
    }
  }

  static Path getParent(Path path) {
    return requireNonNull(path.getParent());
  }

  private LinkFreeDirectory openChild(Path name) throws IOException {
    Path child = path.resolve(name);
    BasicFileAttributes attributes = readAttributes(name);
    if (attributes.isSymbolicLink()) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for \"%s\": it is a symbolic link",
          child);
    }
    if (!attributes.isDirectory()) {
      throw new NotDirectoryException(child.toString());
    }
    return new LinkFreeDirectory(child, stream.newDirectoryStream(name, LinkOption.NOFOLLOW_LINKS));
  }

  private BasicFileAttributes readAttributes(Path name) throws IOException {
    return stream
        .getFileAttributeView(name, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
        .readAttributes();
  }

  /** Throws {@link FileAlreadyExistsException} if {@code name} is taken, even by a link. */
  FileChannel createFile(Path name) throws IOException {
    return (FileChannel)
        stream.newByteChannel(
            name, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
  }

  void moveFile(Path name, LinkFreeDirectory target, Path targetName) throws IOException {
    stream.move(name, target.stream, targetName);
  }

  /** Deletes a file, a link or an empty directory. */
  void deleteIfExists(Path name) throws IOException {
    try {
      if (readAttributes(name).isDirectory()) {
        stream.deleteDirectory(name);
      } else {
        stream.deleteFile(name);
      }
    } catch (NoSuchFileException _) {
      // The name is already absent.
    }
  }

  void syncEntries() throws IOException {
    try (FileChannel channel =
        (FileChannel) stream.newByteChannel(Path.of("."), Set.of(StandardOpenOption.READ))) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
