package io.wharf.table.model;

import io.wharf.schema.RoleAttribute;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A user, or a group of users.
 *
 * @param id the OID, which distinguishes the role from a dropped one of the same name
 * @param version increases with every change, so that concurrent changes conflict
 * @param verifier the password's SCRAM verifier in PostgreSQL's notation; null without a password
 * @param validUntilMillis when the password expires
 * @param connectionLimit {@link #UNLIMITED}, or the most sessions on all coordinators together
 * @param groupNames the roles whose privileges this role inherits directly
 * @param settings the values of ALTER ROLE ... SET, by parameter name
 * @param adminNames the roles that have the admin option on this one
 */
public record Role(
    long id,
    String name,
    int version,
    boolean isAdministrator,
    boolean canLogin,
    @Nullable String verifier,
    long validUntilMillis,
    int connectionLimit,
    Set<String> groupNames,
    Map<String, String> settings,
    Set<RoleAttribute> attributes,
    Set<String> adminNames) {
  public static final int UNLIMITED = -1;

  /** The grantee that stands for every role. */
  public static final String PUBLIC = "public";

  /** Exists in every warehouse, and is always an administrator that can log in. */
  public static final Role BUILT_IN =
      new Role(
          10,
          "wharf",
          0,
          true,
          true,
          null,
          Long.MAX_VALUE,
          UNLIMITED,
          Set.of(),
          Map.of(),
          Set.of(),
          Set.of());

  /** Exists in every warehouse. Its members see all statements and all statistics, but no rows. */
  public static final Role MONITOR =
      new Role(
          3373,
          "pg_monitor",
          0,
          false,
          false,
          null,
          Long.MAX_VALUE,
          UNLIMITED,
          Set.of(),
          Map.of(),
          Set.of(),
          Set.of());

  public Role {
    groupNames = Collections.unmodifiableSet(new TreeSet<>(groupNames));
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
    attributes = Collections.unmodifiableSet(new TreeSet<>(attributes));
    adminNames = Collections.unmodifiableSet(new TreeSet<>(adminNames));
  }

  public boolean isBuiltIn() {
    return name.equals(BUILT_IN.name);
  }

  /** Returns the next version of this role. */
  public Role withGroupsAndSettings(Set<String> newGroupNames, Map<String, String> newSettings) {
    return new Role(
        id,
        name,
        version + 1,
        isAdministrator,
        canLogin,
        verifier,
        validUntilMillis,
        connectionLimit,
        newGroupNames,
        newSettings,
        attributes,
        adminNames);
  }

  /**
   * Returns the next version of this role, on which {@code adminName} has the admin option if
   * {@code isAdmin}.
   */
  public Role withAdmin(String adminName, boolean isAdmin) {
    return withAdminNames(updateNames(adminNames, List.of(adminName), isAdmin));
  }

  /** Returns the next version of this role. */
  public Role withAdminNames(Set<String> newAdminNames) {
    return new Role(
        id,
        name,
        version + 1,
        isAdministrator,
        canLogin,
        verifier,
        validUntilMillis,
        connectionLimit,
        groupNames,
        settings,
        attributes,
        newAdminNames);
  }

  /** Returns the next version of this role, which is in {@code groupName} if {@code isMember}. */
  public Role withMembership(String groupName, boolean isMember) {
    return withGroupsAndSettings(updateNames(groupNames, List.of(groupName), isMember), settings);
  }

  /** Returns {@code names} with {@code changedNames} if {@code areIncluded}, else without them. */
  public static Set<String> updateNames(
      Set<String> names, List<String> changedNames, boolean areIncluded) {
    Set<String> updated = new TreeSet<>(names);
    changedNames.forEach(areIncluded ? updated::add : updated::remove);
    return updated;
  }

  /** Omits the verifier. */
  @Override
  public String toString() {
    return name;
  }
}
