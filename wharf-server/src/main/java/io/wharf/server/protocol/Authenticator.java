package io.wharf.server.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.coordinator.access.ScramVerifier;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.Role;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may log in, over SQL and over HTTP. Thread-safe.
 *
 * <p>A role with a password must prove it. The built-in administrator has the configured one until
 * it stores another. Any other role is trusted if no password is configured, which is possible only
 * on loopback, and refused otherwise.
 */
public final class Authenticator {
  private final Function<String, @Nullable Role> roleFinder;
  private final boolean ignoresStoredPassword;
  private final String mockSaltKey = UUID.randomUUID().toString();

  /** Null if no password is configured. */
  private final @Nullable ScramVerifier configuredVerifier;

  public Authenticator(ServerOptions options, Function<String, @Nullable Role> roleFinder) {
    this.roleFinder = roleFinder;
    this.ignoresStoredPassword = options.ignoresStoredPassword();
    this.configuredVerifier =
        options.password() == null ? null : ScramVerifier.create(options.password());
  }

  public boolean trustsClients() {
    return configuredVerifier == null;
  }

  /**
   * Returns the role of {@code user}, or throws 28P01 or 28000.
   *
   * @param passwordCheck returns whether the client knows the password of a verifier
   */
  public Role authenticate(String user, Predicate<ScramVerifier> passwordCheck) {
    Role role = roleFinder.apply(user);
    ScramVerifier verifier = role == null ? null : findVerifier(role);
    if (verifier != null || !trustsClients()) {
      // The exchange runs for a missing role too, so that a client cannot tell which ones exist.
      boolean isProven = passwordCheck.test(verifier != null ? verifier : createMockVerifier(user));
      if (!isProven || role == null || verifier == null || hasExpiredPassword(role)) {
        throw WharfException.format(
            SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", user);
      }
    }
    if (role == null || !role.canLogin()) {
      throw WharfException.format(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" %s",
          user,
          role == null ? "does not exist" : "is not permitted to log in");
    }
    return role;
  }

  private @Nullable ScramVerifier findVerifier(Role role) {
    if (role.verifier() == null || isOverridden(role)) {
      return role.isBuiltIn() ? configuredVerifier : null;
    }
    return ScramVerifier.parse(role.verifier());
  }

  private boolean hasExpiredPassword(Role role) {
    return !isOverridden(role) && role.validUntilMillis() < System.currentTimeMillis();
  }

  private boolean isOverridden(Role role) {
    return ignoresStoredPassword && role.isBuiltIn();
  }

  private ScramVerifier createMockVerifier(String user) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest((mockSaltKey + user).getBytes(UTF_8));
      return new ScramVerifier(
          ScramVerifier.DEFAULT_ITERATION_COUNT,
          Arrays.copyOf(digest, ScramVerifier.SALT_BYTES),
          digest,
          digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
