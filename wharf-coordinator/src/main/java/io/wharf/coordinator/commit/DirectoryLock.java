package io.wharf.coordinator.commit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * An exclusive lock on a file in a coordinator's local directory.
 *
 * <p>Invariant: two open locks have different ids, unless a disk was cloned, or taken from a
 * running host. The id includes the file's inode number and creation time, so a copy of the file
 * has another id.
 */
final class DirectoryLock implements AutoCloseable {
  static final String FILE_NAME = "incarnation.lock";

  private static final int TOKEN_BYTES = 16;

  /** The server of such a file system can give the lock away while its holder still runs. */
  private static final Pattern NETWORK_FILE_SYSTEM =
      Pattern.compile("(nfs|cifs|smb|ceph|fuse|9p|virtiofs|lustre|gpfs|gfs|ocfs|afs|beegfs).*");

  /** Closing any descriptor of a file releases the process's POSIX lock, so none opens twice. */
  private static final Set<Path> LOCKED_PATHS = new HashSet<>();

  private final Path path;
  private final FileChannel channel;
  private final String id;

  private DirectoryLock(Path path, FileChannel channel, String id) {
    this.path = path;
    this.channel = channel;
    this.id = id;
  }

  /** Throws if another coordinator holds the lock of {@code directory}, or another host could. */
  static DirectoryLock acquire(Path directory) throws IOException {
    String fileSystemType = Files.getFileStore(directory).type();
    if (NETWORK_FILE_SYSTEM.matcher(fileSystemType).matches()) {
      throw new IOException(
          "%s is on a shared file system of type %s".formatted(directory, fileSystemType));
    }
    Path path = directory.toRealPath().resolve(FILE_NAME);
    synchronized (LOCKED_PATHS) {
      if (LOCKED_PATHS.contains(path)) {
        throw new IOException("another coordinator of this process has locked " + path);
      }
      FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE);
      try {
        if (channel.tryLock() == null) {
          throw new IOException("another process has locked " + path);
        }
        String id =
            "%s/%s/%s"
                .formatted(
                    readOrCreateToken(channel),
                    Files.getAttribute(path, "unix:ino"),
                    Files.getAttribute(path, "creationTime"));
        LOCKED_PATHS.add(path);
        return new DirectoryLock(path, channel, id);
      } catch (IOException | RuntimeException e) {
        channel.close();
        throw e;
      }
    }
  }

  String getId() {
    return id;
  }

  @Override
  public void close() throws IOException {
    synchronized (LOCKED_PATHS) {
      if (channel.isOpen()) {
        LOCKED_PATHS.remove(path);
        channel.close();
      }
    }
  }

  private static String readOrCreateToken(FileChannel channel) throws IOException {
    byte[] token = new byte[TOKEN_BYTES];
    if (channel.read(ByteBuffer.wrap(token), 0) < TOKEN_BYTES) {
      new SecureRandom().nextBytes(token);
      channel.write(ByteBuffer.wrap(token), 0);
      channel.force(true);
    }
    return HexFormat.of().formatHex(token);
  }
}
