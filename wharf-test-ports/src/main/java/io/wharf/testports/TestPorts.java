package io.wharf.testports;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reserves the ports that tests and their child processes bind by number. Thread-safe.
 *
 * <p>Invariant: a port is reserved for one caller until its JVM exits, and lies below Linux's
 * ephemeral range. So neither another test nor an outgoing connection takes it before its server
 * starts, or while that server is down. A socket that binds port 0 and stays open needs no
 * reservation.
 *
 * <p>The reservation of port N is a lock on byte N of a file that all test JVMs of a user share.
 */
public final class TestPorts {
  private static final int FIRST_PORT = 12_000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  /** Is never closed, which would release all locks of this JVM. */
  private static final FileChannel LOCK_FILE = openLockFile();

  private static int nextPort = FIRST_PORT;

  private TestPorts() {}

  /** Returns the first of {@code portCount} consecutive ports. */
  public static int reserveRange(int portCount) {
    return reserveRanges(portCount, 0);
  }

  /**
   * Returns a base port, and reserves {@code portCount} consecutive ports at each of {@code
   * offsets} from it. These ranges must not overlap.
   */
  public static synchronized int reserveRanges(int portCount, int... offsets) {
    int lastPort = FIRST_EPHEMERAL_PORT - portCount - Arrays.stream(offsets).max().orElseThrow();
    for (int attempt = FIRST_PORT; attempt <= lastPort; attempt++) {
      int port = nextPort <= lastPort ? nextPort : FIRST_PORT;
      nextPort = port + 1;
      try {
        if (tryReserveRanges(port, portCount, offsets)) {
          return port;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException(
        "no base port from %d to %d has %d free ports at each of the offsets %s"
            .formatted(FIRST_PORT, lastPort, portCount, Arrays.toString(offsets)));
  }

  private static boolean tryReserveRanges(int basePort, int portCount, int[] offsets)
      throws IOException {
    List<FileLock> locks = new ArrayList<>();
    for (int offset : offsets) {
      if (!tryLockRange(basePort + offset, portCount, locks)
          || !isRangeFree(basePort + offset, portCount)) {
        for (FileLock lock : locks) {
          lock.release();
        }
        return false;
      }
    }
    return true;
  }

  private static boolean tryLockRange(int firstPort, int portCount, List<FileLock> locks)
      throws IOException {
    try {
      FileLock lock = LOCK_FILE.tryLock(firstPort, portCount, /* shared= */ false);
      return lock != null && locks.add(lock);
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Detects programs that hold no reservation. */
  private static boolean isRangeFree(int firstPort, int portCount) throws IOException {
    for (int port = firstPort; port < firstPort + portCount; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (BindException _) {
        return false;
      }
    }
    return true;
  }

  private static FileChannel openLockFile() {
    // Ports belong to the machine, so the path must not follow java.io.tmpdir.
    Path path = Path.of("/tmp", "wharf-test-ports-" + System.getProperty("user.name") + ".lock");
    try {
      return FileChannel.open(path, CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
