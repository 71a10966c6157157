package io.wharf.server.cli;

import io.wharf.coordinator.access.SecretFiles;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Reads secrets from files and the environment, because every user of a machine can see arguments.
 */
final class Secrets {
  private static final int SECRET_BYTES = 32;

  private Secrets() {}

  /**
   * Returns the first line of {@code file} if it is given, else the environment variable if it is
   * set.
   */
  static Optional<String> read(Optional<Path> file, String variableName) throws IOException {
    Optional<String> secret =
        file.isPresent()
            ? Optional.of(
                Files.readString(SecretFiles.register(file.get())).lines().findFirst().orElse(""))
            : Optional.ofNullable(System.getenv(variableName));
    if (secret.isPresent() && secret.get().isEmpty()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the secret in %s is empty",
          file.map(Path::toString).orElse(variableName));
    }
    return secret;
  }

  /** Writes a random secret to {@code file}, which only its owner may read, unless it has one. */
  static void generateIfAbsent(Path file) throws IOException {
    if (Files.notExists(file)) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    if (Files.size(file) == 0) {
      byte[] secret = new byte[SECRET_BYTES];
      new SecureRandom().nextBytes(secret);
      Files.writeString(file, HexFormat.of().formatHex(secret) + "\n");
    }
  }
}
