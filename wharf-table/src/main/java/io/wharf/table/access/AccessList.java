package io.wharf.table.access;

import io.wharf.schema.Privilege;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * An object's owner, who has every privilege, and the privileges of others.
 *
 * @param grants by role name or {@link Role#PUBLIC}; no set is empty
 */
public record AccessList(String ownerName, PMap<String, Set<Privilege>> grants) {
  /** All grants of the same privileges share one set. */
  private static final Map<Set<Privilege>, Set<Privilege>> SHARED_SETS = new ConcurrentHashMap<>();

  public static final AccessList PRIVATE = new AccessList(Role.BUILT_IN.name(), TreePMap.empty());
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

  /** Returns this instance if nothing changes. */
  public AccessList withPrivileges(
      String granteeName, Set<Privilege> privileges, boolean areGranted) {
    Set<Privilege> held = EnumSet.noneOf(Privilege.class);
    held.addAll(getPrivileges(granteeName));
    if (areGranted) {
      held.addAll(privileges);
    } else {
      held.removeAll(privileges);
    }
    if (held.equals(getPrivileges(granteeName))) {
      return this;
    }
    return new AccessList(
        ownerName,
        held.isEmpty()
            ? grants.minus(granteeName)
            : grants.plus(
                granteeName, SHARED_SETS.computeIfAbsent(held, Collections::unmodifiableSet)));
  }

  /** Returns one change on {@code object} for each set of privileges that some grantees hold. */
  public List<Change.Grant> describeGrants(Securable object, boolean isGranted) {
    Map<Set<Privilege>, List<String>> namesByPrivileges = new LinkedHashMap<>();
    grants.forEach(
        (name, held) -> namesByPrivileges.computeIfAbsent(held, _ -> new ArrayList<>()).add(name));
    return namesByPrivileges.entrySet().stream()
        .map(entry -> new Change.Grant(object, entry.getValue(), entry.getKey(), isGranted))
        .toList();
  }
}
