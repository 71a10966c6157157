package io.wharf.server.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.coordinator.access.ScramVerifier;
import io.wharf.coordinator.client.LoginService;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.RoleAttribute;
import io.wharf.server.ldap.LdapDirectory;
import io.wharf.table.model.Role;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Logs in the users of an LDAP directory. Thread-safe. */
final class LdapLogins {
  private static final int MAX_NAME_BYTES = 63;

  /** An HTTP client sends its password with each request. */
  private static final long HTTP_LOGIN_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record RecentLogin(ScramVerifier verifier, long roleId, long startNanos) {
    boolean hasExpired() {
      return System.nanoTime() - startNanos > HTTP_LOGIN_NANOS;
    }
  }

  private final LdapDirectory directory;
  private final LoginService logins;
  private final Map<String, RecentLogin> httpLoginsByUser = new ConcurrentHashMap<>();

  LdapLogins(LdapDirectory directory, LoginService logins) {
    this.directory = directory;
    this.logins = logins;
  }

  /**
   * Returns the role of {@code client}, or throws 28P01, 28000 or 57P03.
   *
   * @param role null before the user's first login
   */
  Role authenticate(Authenticator.Client client, @Nullable Role role, String password) {
    String user = client.user();
    RecentLogin recent = httpLoginsByUser.get(user);
    if (role != null
        && recent != null
        && recent.roleId() == role.id()
        && !recent.hasExpired()
        && recent.verifier().matches(password)) {
      return role;
    }

    Map<String, Boolean> memberships =
        user.getBytes(UTF_8).length > MAX_NAME_BYTES
            ? null
            : directory.findMemberships(user, password);
    if (memberships == null) {
      throw Authenticator.createPasswordError(user);
    }
    logins.synchronizeRole(user, memberships, client.address());
    Role current = logins.findRole(user);
    if (current == null
        || !current.attributes().contains(RoleAttribute.LDAP)
        || !memberships.containsValue(true)) {
      throw WharfException.format(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "user \"%s\" is in no LDAP group that is mapped to a role",
          user);
    }
    if (client.isHttp()) {
      httpLoginsByUser.values().removeIf(RecentLogin::hasExpired);
      httpLoginsByUser.put(
          user, new RecentLogin(ScramVerifier.create(password), current.id(), System.nanoTime()));
    }
    return current;
  }
}
