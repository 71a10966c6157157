package io.wharf.server.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.wharf.coordinator.access.ScramVerifier;
import io.wharf.coordinator.client.LoginService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.RoleAttribute;
import io.wharf.server.ldap.LdapDirectory;
import io.wharf.table.model.Role;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may log in, over SQL and over HTTP. Thread-safe.
 *
 * <p>A role with a password must prove it. The built-in administrator has the configured one until
 * it stores another. Any other role is trusted if no password is configured, which is possible only
 * on loopback, and refused otherwise. A role with the attribute LDAP is never trusted. The
 * directory checks it, and also every name that has no role.
 */
public final class Authenticator {
  /**
   * A client that wants to log in as {@code user}.
   *
   * @param isAttempt false for a request without a password, with which a browser gets its
   *     challenge
   */
  public record Client(String user, String address, boolean isHttp, boolean isAttempt) {}

  private final LoginService logins;
  private final boolean ignoresStoredPassword;
  private final String mockSaltKey = UUID.randomUUID().toString();

  /** Null if no password is configured. */
  private final @Nullable ScramVerifier configuredVerifier;

  /** Null unless a directory is configured. */
  private final @Nullable LdapLogins ldapLogins;

  public Authenticator(
      ServerOptions options, LoginService logins, @Nullable LdapDirectory directory) {
    if (directory != null && options.tlsContext() == null) {
      throw new IllegalArgumentException("LDAP passwords need TLS");
    }
    this.ldapLogins = directory == null ? null : new LdapLogins(directory, logins);
    this.logins = logins;
    this.ignoresStoredPassword = options.ignoresStoredPassword();
    this.configuredVerifier =
        options.password() == null ? null : ScramVerifier.create(options.password());
  }

  public static String getClientAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "unknown";
  }

  public boolean trustsClients() {
    return configuredVerifier == null;
  }

  /**
   * Returns the role of {@code client}, or throws 28P01 or 28000. Only a failure is recorded, so
   * the caller must {@link #recordLogin} once it has admitted or refused that role.
   *
   * @param passwordCheck returns whether the client knows the password of a verifier
   * @param passwordReader asks the client for the password itself
   */
  public Role authenticate(
      Client client, Predicate<ScramVerifier> passwordCheck, Supplier<String> passwordReader) {
    Role role = logins.findRole(client.user());
    LoginService.Method method = chooseMethod(role);
    try {
      if (method == LoginService.Method.LDAP) {
        role = checkDirectory(client, role, passwordReader);
      } else if (method != LoginService.Method.TRUST) {
        checkPassword(client.user(), role, passwordCheck);
      }
      if (role == null || !role.canLogin()) {
        throw WharfException.format(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "role \"%s\" %s",
            client.user(),
            role == null ? "does not exist" : "is not permitted to log in");
      }
    } catch (WharfException e) {
      if (client.isAttempt() && e.getSqlState().getCode().startsWith("28")) {
        logins.recordLogin(
            new LoginService.Login(
                role, client.address(), client.isHttp(), method, e.getSqlState()));
      }
      throw e;
    }
    return role;
  }

  /**
   * Records the login of an authenticated {@code role}. {@code failure} is null if it succeeded.
   */
  public void recordLogin(Client client, Role role, @Nullable SqlState failure) {
    logins.recordLogin(
        new LoginService.Login(
            role, client.address(), client.isHttp(), chooseMethod(role), failure));
  }

  static WharfException createPasswordError(String user) {
    return WharfException.format(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", user);
  }

  private LoginService.Method chooseMethod(@Nullable Role role) {
    if (role == null ? ldapLogins != null : role.attributes().contains(RoleAttribute.LDAP)) {
      return LoginService.Method.LDAP;
    }
    if (trustsClients() && (role == null || findVerifier(role) == null)) {
      return LoginService.Method.TRUST;
    }
    return role != null && isOverridden(role)
        ? LoginService.Method.PASSWORD_OVERRIDE
        : LoginService.Method.PASSWORD;
  }

  private Role checkDirectory(Client client, @Nullable Role role, Supplier<String> passwordReader) {
    if (ldapLogins == null) {
      throw WharfException.format(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" logs in through LDAP, and this coordinator has no --ldap-file",
          client.user());
    }
    Role proven = ldapLogins.authenticate(client, role, passwordReader.get());
    if (hasExpiredPassword(proven)) {
      throw createPasswordError(client.user());
    }
    return proven;
  }

  /** The exchange runs for a missing role too, so that a client cannot tell which ones exist. */
  private void checkPassword(
      String user, @Nullable Role role, Predicate<ScramVerifier> passwordCheck) {
    ScramVerifier verifier = role == null ? null : findVerifier(role);
    boolean isProven = passwordCheck.test(verifier != null ? verifier : createMockVerifier(user));
    if (!isProven || role == null || verifier == null || hasExpiredPassword(role)) {
      throw createPasswordError(user);
    }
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
