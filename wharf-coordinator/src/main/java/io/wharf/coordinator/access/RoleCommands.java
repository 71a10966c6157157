package io.wharf.coordinator.access;

import static java.util.Objects.requireNonNullElse;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the statements on roles, and returns their changes. Any user may change their own
 * password and defaults; all else needs an administrator.
 *
 * @param timestampParser returns the epoch milliseconds of VALID UNTIL
 */
public record RoleCommands(Authorizer user, ToLongFunction<String> timestampParser) {
  private static final Set<String> RESERVED_NAMES =
      Set.of(Role.PUBLIC, "none", AccessCommand.CURRENT_USER);

  /** PostgreSQL's built-in objects have lower OIDs. */
  private static final long FIRST_ID = 16384;

  public List<Change> planCreate(AccessCommand.CreateRole command) {
    user.requireAdministrator("create roles");
    String name = command.name();
    if (RESERVED_NAMES.contains(name) || name.startsWith("pg_")) {
      throw WharfException.format(SqlState.RESERVED_NAME, "role name \"%s\" is reserved", name);
    }
    Role defaults =
        new Role(
            ThreadLocalRandom.current().nextLong(FIRST_ID, Integer.MAX_VALUE),
            name,
            -1,
            false,
            command.isUser(),
            null,
            Long.MAX_VALUE,
            Role.UNLIMITED,
            command.groupNames().stream()
                .map(groupName -> user.resolveRole(groupName).name())
                .collect(Collectors.toSet()),
            Map.of());
    return List.of(applyOptions(defaults, command.options()));
  }

  public List<Change> planAlter(AccessCommand.AlterRole command) {
    Role role = user.resolveRole(command.name());
    AccessCommand.RoleOptions options = command.options();
    if (!isOwn(role)
        || !options.equals(
            new AccessCommand.RoleOptions(null, null, options.password(), null, null))) {
      user.requireAdministrator("alter roles, except for a user's own password and defaults");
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
    if (!isOwn(role) || (settingName != null && limitNames.contains(settingName))) {
      user.requireAdministrator("change limits, or the defaults of another role");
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
    user.requireAdministrator("drop roles");
    List<Change> changes = new ArrayList<>();
    for (String name : command.names()) {
      if (!command.ifExists() || user.getAccess().findRole(name) != null) {
        if (isOwn(user.resolveRole(name))) {
          throw new WharfException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        }
        changes.add(new Change.DropRole(name));
      }
    }
    return changes.stream().distinct().toList();
  }

  public List<Change> planMembership(AccessCommand.GrantRoles command) {
    user.requireAdministrator("grant and revoke roles");
    List<Change> changes = new ArrayList<>();
    for (Role member : command.memberNames().stream().map(user::resolveRole).distinct().toList()) {
      Role changed = member;
      for (String groupName : command.groupNames()) {
        changed = changed.withMembership(user.resolveRole(groupName).name(), command.isGranted());
        changes.add(new Change.PutRole(changed));
      }
    }
    return changes;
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
    String verifier = role.verifier();
    if (options.password() != null) {
      String text = options.password().text();
      verifier = text.isEmpty() ? null : ScramVerifier.fromArgument(text).format();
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
            role.settings()));
  }
}
