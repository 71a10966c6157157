package io.wharf.server.cli;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.wharf.coordinator.access.SecretFiles;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.server.ldap.LdapConfiguration;
import io.wharf.server.ldap.LdapDirectory;
import io.wharf.server.protocol.ServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How clients reach a coordinator. */
final class ClientOptions {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Accepts clients on this interface. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "Holds the initial password of the user wharf. Default: $WHARF_PASSWORD. Required off loopback.")
  Optional<Path> passwordFile = Optional.empty();

  @Option(
      names = "--ignore-stored-password",
      description =
          "Lets wharf log in with --password-file, after losing the one set by ALTER USER.")
  boolean ignoresStoredPassword;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "A PEM certificate chain. Clients must then use TLS.")
  Optional<Path> certificateFile = Optional.empty();

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The certificate's private key, in PKCS #8 PEM.")
  Optional<Path> keyFile = Optional.empty();

  @Option(
      names = "--ldap-file",
      paramLabel = "FILE",
      description = "Describes an LDAP directory whose users may log in. Needs --tls-certificate.")
  Optional<Path> ldapFile = Optional.empty();

  @Option(
      names = "--max-connections",
      converter = IntegerConverters.Positive.class,
      paramLabel = "COUNT",
      description = "Sessions of a coordinator. Default: ${DEFAULT-VALUE}.")
  int maxConnections = 2000;

  @Option(
      names = "--drain-grace-period",
      converter = IntegerConverters.NonNegative.class,
      paramLabel = "SECONDS",
      description =
          "A draining coordinator then ends the sessions that are outside a transaction. Default: ${DEFAULT-VALUE}.")
  int drainGraceSeconds = 60;

  @Option(
      names = "--max-running-statements",
      paramLabel = "COUNT",
      description =
          "Statements that a coordinator runs at once. Default: one for each 16 MiB of its heap, from 32 to 256.")
  int maxRunningStatements = AdmissionLimits.DEFAULT.maxRunningCount();

  @Option(
      names = "--max-queued-statements",
      paramLabel = "COUNT",
      description = "Statements of one user that wait on a coordinator. Default: ${DEFAULT-VALUE}.")
  int maxQueuedStatements = AdmissionLimits.DEFAULT.maxQueuedCount();

  @Option(
      names = "--queue-timeout",
      paramLabel = "SECONDS",
      description = "The longest wait of a queued statement. Default: ${DEFAULT-VALUE}.")
  long queueTimeoutSeconds = AdmissionLimits.DEFAULT.queueTimeout().toSeconds();

  AdmissionLimits toAdmissionLimits() {
    return new AdmissionLimits(
        maxRunningStatements, maxQueuedStatements, Duration.ofSeconds(queueTimeoutSeconds));
  }

  Optional<String> readPassword() throws IOException {
    return Secrets.read(passwordFile, "WHARF_PASSWORD");
  }

  ServerOptions toServerOptions(int port) throws IOException {
    return new ServerOptions(
        new InetSocketAddress(host, port),
        readPassword().orElse(null),
        ignoresStoredPassword,
        createTlsContext(),
        maxConnections);
  }

  /** Returns null if LDAP is not configured. */
  @Nullable LdapDirectory openDirectory() throws IOException {
    if (ldapFile.isEmpty()) {
      return null;
    }
    if (certificateFile.isEmpty()) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR,
          "--ldap-file needs --tls-certificate, because clients then send their passwords");
    }
    return new LdapDirectory(LdapConfiguration.read(ldapFile.get()));
  }

  /** Returns null if TLS is not configured. */
  private @Nullable SslContext createTlsContext() throws IOException {
    if (certificateFile.isEmpty() && keyFile.isEmpty()) {
      return null;
    }
    if (certificateFile.isEmpty() || keyFile.isEmpty()) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR, "--tls-certificate and --tls-key must be given together");
    }
    try {
      return SslContextBuilder.forServer(
              certificateFile.get().toFile(), SecretFiles.register(keyFile.get()).toFile())
          .build();
    } catch (IllegalArgumentException e) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR, "cannot configure TLS: " + e.getMessage(), e);
    }
  }
}
