package io.wharf.coordinator.client;

import io.wharf.error.SqlState;
import io.wharf.table.model.Role;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a protocol needs from a coordinator to log a client in. Calls may block. Thread-safe. */
public interface LoginService {
  /**
   * An attempt to log in.
   *
   * @param role null if the client has named no existing role
   * @param method how the client was checked
   * @param failure null if it succeeded
   */
  record Login(
      @Nullable Role role,
      String clientAddress,
      boolean isHttp,
      Method method,
      @Nullable SqlState failure) {}

  /** How a client proves its identity. */
  enum Method {
    TRUST,
    PASSWORD,
    LDAP,

    /** The configured password of the built-in role holds instead of its stored one. */
    PASSWORD_OVERRIDE
  }

  /** Returns the role of a client that is about to log in, or null if there is none. */
  @Nullable Role findRole(String name);

  /**
   * Creates or updates the role of a user whom the directory has authenticated. A user who is in no
   * existing mapped role gets none.
   *
   * @param memberships for each mapped role, whether the user is in its group
   */
  default void synchronizeRole(
      String name, Map<String, Boolean> memberships, String clientAddress) {}

  /** Adds {@code login} to the audit log. */
  default void recordLogin(Login login) {}
}
