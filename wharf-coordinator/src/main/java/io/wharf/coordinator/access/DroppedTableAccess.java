package io.wharf.coordinator.access;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the reads of tables that {@code pinned} has, and that other transactions have dropped
 * by {@code newest}, as a rebuild does. The newest privileges say nothing about those.
 *
 * <p>Invariant: a role reads such a table only if it could without interruption until the drop, and
 * can read the table that now has its name, both without row policies.
 */
record DroppedTableAccess(LaterRestrictions restrictions, Snapshot pinned, Snapshot newest) {
  boolean isDropped(TableDefinition table) {
    return newest.findTable(table.id()) == null && pinned.findTable(table.id()) != null;
  }

  /** {@code column} is null for the whole of {@code table}, which must be dropped. */
  boolean hasGrant(Role role, TableDefinition table, Privilege privilege, @Nullable Field column) {
    TableDefinition dropped = requireNonNull(pinned.findTable(table.id())).getDefinition();
    TableState successor = newest.findTable(dropped.schemaName(), dropped.name());
    Role pinnedRole = pinned.getAccess().findRole(role.name());
    return privilege == Privilege.SELECT
        && successor != null
        && pinnedRole != null
        && keepsRoles(pinnedRole, role)
        && canSelect(pinned, pinnedRole, dropped, column)
        && canSelect(newest, role, successor.getDefinition(), findNamesake(successor, column))
        && !restrictions.hasRestriction(table.id(), newest.getSequence());
  }

  /** A retry is decided by the privileges on the table that then has the name. */
  static WharfException createConflict(TableDefinition table) {
    return WharfException.format(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: table \"%s\" was replaced or dropped concurrently",
        table.name());
  }

  /** Another membership could have ended a privilege, or brought a row policy. */
  private boolean keepsRoles(Role pinnedRole, Role role) {
    return pinnedRole.id() == role.id()
        && pinnedRole.attributes().equals(role.attributes())
        && pinned
            .getAccess()
            .listInheritedRoles(pinnedRole)
            .equals(newest.getAccess().listInheritedRoles(role));
  }

  private static @Nullable Field findNamesake(TableState table, @Nullable Field column) {
    return table.getDefinition().fields().stream()
        .filter(field -> column != null && field.name().equals(column.name()))
        .findFirst()
        .orElse(null);
  }

  private static boolean canSelect(
      Snapshot snapshot, Role role, TableDefinition table, @Nullable Field column) {
    return snapshot
            .getAccess()
            .hasPrivilege(role, Securable.ofSchema(table.schemaName()), Privilege.USAGE)
        && snapshot
            .getAccess()
            .hasPrivilege(role, Authorizer.identifyColumn(table, column), Privilege.SELECT)
        && snapshot.getAccess().findPolicies(role, table.id()) == null;
  }
}
