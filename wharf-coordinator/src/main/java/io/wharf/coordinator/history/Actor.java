package io.wharf.coordinator.history;

import io.wharf.table.model.Role;
import org.jspecify.annotations.Nullable;

/**
 * Who did something. A component is null if it does not apply, such as the session of a login.
 *
 * @param login null if a client has named no existing role: the name may be a mistyped password
 * @param roleName that of SET ROLE, or else of the login
 */
public record Actor(
    @Nullable Role login,
    @Nullable String roleName,
    @Nullable String clientAddress,
    @Nullable String applicationName,
    @Nullable Integer processId) {
  public static Actor ofClient(@Nullable Role login, String clientAddress) {
    return new Actor(login, login == null ? null : login.name(), clientAddress, null, null);
  }
}
