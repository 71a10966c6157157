package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The file locks of a cluster's directory. A command that starts or stops nodes holds the command
 * lock. {@code stop} first takes the stop lock, which makes the holder of the other give up.
 */
final class ClusterLocks {
  static final String COMMAND_LOCK_NAME = "lock";
  static final String STOP_LOCK_NAME = "stop.lock";

  /** A part of a command, which returns its exit code. */
  interface LockedAction {
    int run() throws IOException, InterruptedException;
  }

  private ClusterLocks() {}

  static int runLocked(Path lockFile, LockedAction action)
      throws IOException, InterruptedException {
    try (FileChannel channel = openChannel(lockFile);
        var _ = channel.lock()) {
      return action.run();
    }
  }

  /** Throws 57P01 while {@code cluster stop} runs. */
  static synchronized void requireNoStop(Path directory) throws IOException {
    try (FileChannel channel = openChannel(directory.resolve(STOP_LOCK_NAME));
        FileLock lock = channel.tryLock(0, Long.MAX_VALUE, true)) {
      if (lock != null) {
        return;
      }
    } catch (OverlappingFileLockException _) {
      // Another thread of this process holds the lock.
    }
    throw new WharfException(SqlState.ADMIN_SHUTDOWN, "interrupted by 'cluster stop'");
  }

  private static FileChannel openChannel(Path lockFile) throws IOException {
    return FileChannel.open(
        lockFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }
}
