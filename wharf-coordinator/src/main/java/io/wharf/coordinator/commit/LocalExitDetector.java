package io.wharf.coordinator.commit;

import io.wharf.table.model.ProcessIdentity;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves the exit of a process that held the directory lock that this one now holds, or whose PID
 * is unused or reused in the same kernel boot and PID namespace. A free port proves nothing,
 * because an address can move to another host.
 */
final class LocalExitDetector implements ExitDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalExitDetector.class);

  /** Null if the local directory could not be locked. */
  private final @Nullable DirectoryLock lock;

  private final ProcessIdentity identity;

  /**
   * Locks {@code localDirectory}.
   *
   * @param host distinguishes virtual machines that were resumed from one memory image, and so
   *     share a boot id
   */
  LocalExitDetector(Path localDirectory, String host) {
    lock = tryLock(localDirectory);
    identity =
        new ProcessIdentity(
            lock == null ? "" : lock.getId(),
            findPidNamespace(host),
            ProcessHandle.current().pid(),
            LinuxProcesses.findStartTime(ProcessHandle.current().pid()));
  }

  @Override
  public ProcessIdentity getOwnIdentity() {
    return identity;
  }

  @Override
  public boolean hasExited(ProcessIdentity other) {
    return isKnownAndEqual(identity.lockFileId(), other.lockFileId())
        || (isKnownAndEqual(identity.pidNamespace(), other.pidNamespace())
            && LinuxProcesses.hasExited(other.pid(), other.startTime()));
  }

  @Override
  public void close() {
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot unlock --local-directory: {}", e.toString());
    }
  }

  private static boolean isKnownAndEqual(String own, String other) {
    return !own.isEmpty() && own.equals(other);
  }

  private static @Nullable DirectoryLock tryLock(Path localDirectory) {
    try {
      return DirectoryLock.acquire(localDirectory);
    } catch (IOException e) {
      LOGGER.warn("--local-directory cannot prove the exit of a coordinator: {}", e.toString());
      return null;
    }
  }

  private static String findPidNamespace(String host) {
    try {
      return host + "/" + LinuxProcesses.readPidNamespace();
    } catch (IOException e) {
      LOGGER.warn("a PID cannot prove the exit of a coordinator: {}", e.toString());
      return "";
    }
  }
}
