package io.wharf.coordinator.access;

import static java.util.Objects.requireNonNullElse;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.RoleAttribute;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.table.commit.DefinitionLimit;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the statements on roles, and returns their changes. Any user may change their own
 * password and defaults. As in PostgreSQL 16, a role with CREATEROLE manages the roles on which it
 * has the admin option, which it gets on those that it creates.
 *
 * @param timestampParser returns the epoch milliseconds of VALID UNTIL
 */
public record RoleCommands(Authorizer user, ToLongFunction<String> timestampParser) {
  private static final Set<String> RESERVED_NAMES =
      Set.of(Role.PUBLIC, "none", AccessCommand.CURRENT_USER);

  /** PostgreSQL's built-in objects have lower OIDs. */
  private static final long FIRST_ID = 16384;

  /** Returns the id of a new role, or throws if no role may have this {@code name}. */
  public static long allocateId(String name) {
    if (RESERVED_NAMES.contains(name) || name.startsWith("pg_")) {
      throw WharfException.format(SqlState.RESERVED_NAME, "role name \"%s\" is reserved", name);
    }
    return ThreadLocalRandom.current().nextLong(FIRST_ID, Integer.MAX_VALUE);
  }

  public List<Change> planCreate(AccessCommand.CreateRole command) {
    user.requireAuthority(RoleAttribute.CREATEROLE, null, "create a role");
    String name = command.name();

    Role defaults =
        new Role(
            allocateId(name),
            name,
            -1,
            false,
            command.isUser(),
            null,
            Long.MAX_VALUE,
            Role.UNLIMITED,
            command.groupNames().stream()
                .map(groupName -> resolveGroup(groupName).name())
                .collect(Collectors.toSet()),
            Map.of(),
            Set.of(),
            user.role().isAdministrator() ? Set.of() : Set.of(user.role().name()));
    return List.of(applyOptions(defaults, command.options()));
  }

  public List<Change> planAlter(AccessCommand.AlterRole command) {
    Role role = user.resolveRole(command.name());
    AccessCommand.RoleOptions options = command.options();
    if (!isOwn(role)
        || !options.equals(
            new AccessCommand.RoleOptions(null, null, options.password(), null, null, Map.of()))) {
      requireManagement(role, "alter");
    }
    return List.of(applyOptions(role, options));
  }

  /**
   * Sets a default or a limit of a role.
   *
   * @param settingName null to remove all that the user may
   * @param value null to remove the setting
   * @param limitNames the settings that only an administrator may change
   */
  public List<Change> planSetting(
      String roleName,
      @Nullable String settingName,
      @Nullable String value,
      Set<String> limitNames) {
    Role role = user.resolveRole(roleName);
    if (settingName != null && limitNames.contains(settingName)) {
      user.requireAdministrator("change limits");
    } else if (!isOwn(role)) {
      requireManagement(role, "change the defaults of");
    }
    Map<String, String> settings = new HashMap<>(role.settings());
    if (settingName == null) {
      settings.keySet().retainAll(user.role().isAdministrator() ? Set.of() : limitNames);
    } else {
      settings.compute(settingName, (_, _) -> value);
    }
    return List.of(new Change.PutRole(role.withGroupsAndSettings(role.groupNames(), settings)));
  }

  public List<Change> planDrop(AccessCommand.DropRoles command) {
    user.requireAuthority(RoleAttribute.CREATEROLE, null, "drop a role");
    List<Change> changes = new ArrayList<>();
    for (String name : command.names()) {
      if (!command.ifExists() || user.getAccess().findRole(name) != null) {
        if (isOwn(user.resolveRole(name))) {
          throw new WharfException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        }
        requireManagement(user.resolveRole(name), "drop");
        changes.add(new Change.DropRole(name));
      }
    }
    return changes.stream().distinct().toList();
  }

  public List<Change> planMembership(AccessCommand.GrantRoles command) {
    List<Role> groups = command.groupNames().stream().map(this::resolveGroup).distinct().toList();
    List<Role> members = command.memberNames().stream().map(user::resolveRole).distinct().toList();
    DefinitionLimit.requireChangeCount((long) groups.size() * members.size());
    List<String> groupNames = groups.stream().map(Role::name).toList();
    List<String> memberNames = members.stream().map(Role::name).toList();
    boolean isGranted = command.isGranted();
    Map<String, Role> changedRoles = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    BiConsumer<Role, UnaryOperator<Role>> planner =
        (role, update) -> {
          Role changed = update.apply(changedRoles.getOrDefault(role.name(), role));
          changedRoles.put(role.name(), changed);
          changes.add(new Change.PutRole(changed));
        };
    if (isGranted || !command.namesAdminOption()) {
      for (Role member : members) {
        planner.accept(
            member,
            role ->
                role.withGroupsAndSettings(
                    Role.updateNames(role.groupNames(), groupNames, isGranted), role.settings()));
      }
    }
    for (Role group : groups) {
      if (isGranted
          ? command.namesAdminOption()
          : memberNames.stream().anyMatch(group.adminNames()::contains)) {
        planner.accept(
            group,
            role ->
                role.withAdminNames(Role.updateNames(role.adminNames(), memberNames, isGranted)));
      }
    }
    return changes;
  }

  private Role resolveGroup(String name) {
    Role group = user.resolveRole(name);
    user.requireAuthority(null, group, "grant or revoke role \"" + group.name() + "\"");
    return group;
  }

  private void requireManagement(Role role, String verb) {
    user.requireAuthority(RoleAttribute.CREATEROLE, role, verb + " role \"" + role.name() + "\"");
  }

  /** Nobody gives a role more than they have. */
  private Set<RoleAttribute> resolveAttributes(Role role, AccessCommand.RoleOptions options) {
    if (options.isAdministrator() != null && options.isAdministrator() != role.isAdministrator()) {
      user.requireAdministrator("change the SUPERUSER attribute");
    }
    Set<RoleAttribute> attributes = new HashSet<>(role.attributes());
    options
        .attributes()
        .forEach(
            (attribute, isOn) -> {
              if (isOn ? attributes.add(attribute) : attributes.remove(attribute)) {
                String action = "change the " + attribute + " attribute";
                // The role's manager could otherwise take over the groups that the directory gives
                // it.
                if (attribute == RoleAttribute.LDAP) {
                  user.requireAdministrator(action);
                }
                user.requireAuthority(attribute, null, action);
              }
            });
    return attributes;
  }

  private boolean isOwn(Role role) {
    return role.name().equals(user.role().name());
  }

  private Change applyOptions(Role role, AccessCommand.RoleOptions options) {
    int connectionLimit = requireNonNullElse(options.connectionLimit(), role.connectionLimit());
    if (connectionLimit < Role.UNLIMITED) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: %d", connectionLimit);
    }
    if (role.connectionLimit() != Role.UNLIMITED
        && (connectionLimit == Role.UNLIMITED || connectionLimit > role.connectionLimit())) {
      user.requireAdministrator("raise or remove a CONNECTION LIMIT");
    }
    String verifier = role.verifier();
    if (options.password() != null) {
      String text = options.password().text();
      verifier = text.isEmpty() ? null : ScramVerifier.fromArgument(text).format();
    }
    Set<RoleAttribute> attributes = resolveAttributes(role, options);
    if (attributes.contains(RoleAttribute.LDAP)) {
      if (role.isBuiltIn() || (options.password() != null && verifier != null)) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            role.isBuiltIn()
                ? "role \"%s\" is built in, and must be able to log in without LDAP"
                : "role \"%s\" logs in through LDAP, so it cannot have a password",
            role.name());
      }
      verifier = null;
    }
    return new Change.PutRole(
        new Role(
            role.id(),
            role.name(),
            role.version() + 1,
            requireNonNullElse(options.isAdministrator(), role.isAdministrator()),
            requireNonNullElse(options.canLogin(), role.canLogin()),
            verifier,
            options.validUntil() == null
                ? role.validUntilMillis()
                : timestampParser.applyAsLong(options.validUntil()),
            connectionLimit,
            role.groupNames(),
            role.settings(),
            attributes,
            role.adminNames()));
  }
}
