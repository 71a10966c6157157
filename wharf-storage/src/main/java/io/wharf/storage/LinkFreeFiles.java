package io.wharf.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads local files without following a symbolic link. Each component is opened relative to its
 * parent, so a link that replaces one after a check of the path is not followed either.
 */
final class LinkFreeFiles {
  private LinkFreeFiles() {}

  /** Returns the version that was read, or null if {@code file} changed during the read. */
  static SingleVersionReader.@Nullable Version readVersionedRange(
      Path root, Path file, long offset, int length, byte[] target) throws IOException {
    try (DirectoryStream<Path> directory = Files.newDirectoryStream(root)) {
      return readBelow(
          (SecureDirectoryStream<Path>) directory, root.relativize(file), offset, length, target);
    }
  }

  private static SingleVersionReader.@Nullable Version readBelow(
      SecureDirectoryStream<Path> directory, Path path, long offset, int length, byte[] target)
      throws IOException {
    if (path.getNameCount() > 1) {
      try (SecureDirectoryStream<Path> child =
          directory.newDirectoryStream(path.getName(0), LinkOption.NOFOLLOW_LINKS)) {
        return readBelow(child, path.subpath(1, path.getNameCount()), offset, length, target);
      }
    }
    BasicFileAttributeView attributes =
        directory.getFileAttributeView(
            path, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    SingleVersionReader.Version version =
        ExternalFiles.describeVersion(attributes.readAttributes());
    try (FileChannel channel =
        (FileChannel)
            directory.newByteChannel(
                path, Set.of(StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS))) {
      LocalFiles.readFully(channel, offset, target, 0, length);
    }
    return version.equals(ExternalFiles.describeVersion(attributes.readAttributes()))
        ? version
        : null;
  }
}
