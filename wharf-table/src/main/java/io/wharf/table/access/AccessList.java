package io.wharf.table.access;

import io.wharf.schema.Privilege;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * An object's owner, who has every privilege, and the privileges of others.
 *
 * @param grants by role name or {@link Role#PUBLIC}; no set is empty
 */
public record AccessList(String ownerName, Map<String, Set<Privilege>> grants) {
  private static final AccessList PRIVATE = new AccessList(Role.BUILT_IN.name(), Map.of());
  private static final AccessList OF_DATABASE =
      PRIVATE.withPrivileges(Role.PUBLIC, Set.of(Privilege.CONNECT, Privilege.TEMPORARY), true);
  private static final AccessList OF_PUBLIC_SCHEMA =
      PRIVATE.withPrivileges(Role.PUBLIC, Set.of(Privilege.USAGE), true);

  /** Returns the list of an object for which none is stored. */
  static AccessList getDefault(Securable object) {
    return switch (object.kind()) {
      case DATABASE -> OF_DATABASE;
      case SCHEMA -> object.schemaName().equals("public") ? OF_PUBLIC_SCHEMA : PRIVATE;
      case TABLE, COLUMN, VIEW, FUTURE_RELATIONS, ERASE_DOMAIN, LOCATION -> PRIVATE;
    };
  }

  public Set<Privilege> getPrivileges(String granteeName) {
    return grants.getOrDefault(granteeName, Set.of());
  }

  public AccessList withPrivileges(
      String granteeName, Set<Privilege> privileges, boolean areGranted) {
    Set<Privilege> held = EnumSet.noneOf(Privilege.class);
    held.addAll(getPrivileges(granteeName));
    if (areGranted) {
      held.addAll(privileges);
    } else {
      held.removeAll(privileges);
    }
    Map<String, Set<Privilege>> newGrants = new TreeMap<>(grants);
    newGrants.compute(
        granteeName, (_, _) -> held.isEmpty() ? null : Collections.unmodifiableSet(held));
    return new AccessList(ownerName, Collections.unmodifiableMap(newGrants));
  }
}
