package io.wharf.coordinator.access;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files from which this process has read a secret. No location grant covers them. Thread-safe.
 */
public final class SecretFiles {
  private static final Set<Path> FILES = ConcurrentHashMap.newKeySet();

  private SecretFiles() {}

  /** Records {@code file}, and returns it. */
  public static Path register(Path file) {
    FILES.add(file.toAbsolutePath());
    return file;
  }

  /** Compares the files' identities, so a hard link to a secret counts too. */
  static boolean contains(Path file) {
    try {
      for (Path secret : FILES) {
        if (Files.exists(secret) && Files.exists(file) && Files.isSameFile(secret, file)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
