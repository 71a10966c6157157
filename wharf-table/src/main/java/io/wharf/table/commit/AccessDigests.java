package io.wharf.table.commit;

import io.wharf.table.access.AccessControl;
import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Summarizes what functions such as {@code pg_has_role} can return for a role. */
final class AccessDigests {
  private AccessDigests() {}

  /** {@code roleName} is null for all roles. So is a name that no role has, which may be an OID. */
  static String computeDigest(
      AccessControl access,
      @Nullable String roleName,
      boolean includesPrivileges,
      @Nullable List<Securable> relations) {
    Role subject = roleName == null ? null : access.findRole(roleName);
    if (subject != null && subject.isAdministrator()) {
      return "";
    }
    Set<String> names =
        subject != null
            ? access.listInheritedRoles(subject)
            : access.getRoles().stream().map(Role::name).collect(Collectors.toSet());
    Set<String> entries = new TreeSet<>();
    for (Role role : access.getRoles()) {
      if (subject == null) {
        entries.add(describeRole(role) + " " + role.groupNames() + " " + role.adminNames());
      } else {
        boolean isMember = names.contains(role.name());
        boolean isAdmin = !Collections.disjoint(role.adminNames(), names);
        if (isMember || isAdmin) {
          entries.add(describeRole(role) + " " + isMember + " " + isAdmin);
        }
      }
    }
    if (includesPrivileges) {
      access
          .getStoredLists()
          .forEach(
              (object, list) -> {
                if (relations != null && !mayAffectRelations(object, relations)) {
                  return;
                }
                if (names.contains(list.ownerName())) {
                  entries.add("OWNER " + object + " " + list.ownerName());
                }
                list.grants()
                    .forEach(
                        (name, held) -> {
                          if (name.equals(Role.PUBLIC) || names.contains(name)) {
                            entries.add(held + " " + object + " " + name);
                          }
                        });
              });
      // These have privileges of PUBLIC without a stored list.
      Stream.of(Securable.DATABASE, Securable.ofSchema("public"))
          .forEach(
              object ->
                  entries.add(
                      access.getList(object).getPrivileges(Role.PUBLIC) + " DEFAULT " + object));
    }
    return DigestBuilder.computeDigest(entries.toArray(String[]::new));
  }

  /** Returns what {@code pg_roles} shows of {@code role}. */
  private static String describeRole(Role role) {
    return "ROLE %d %b %b %d %d %s %s"
        .formatted(
            role.id(),
            role.isAdministrator(),
            role.canLogin(),
            role.validUntilMillis(),
            role.connectionLimit(),
            role.attributes(),
            role.settings());
  }

  private static boolean mayAffectRelations(Securable object, List<Securable> relations) {
    return switch (object.kind()) {
      case TABLE, VIEW -> relations.contains(object);
      case COLUMN -> relations.contains(Securable.ofTable(object.tableId()));
      case DATABASE, SCHEMA -> true;
      case FUTURE_RELATIONS, ERASE_DOMAIN, LOCATION -> false;
    };
  }
}
