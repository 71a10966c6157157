package io.wharf.coordinator.statement;

import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.table.DroppedTables;
import io.wharf.table.Snapshot;
import io.wharf.table.access.AccessControl;
import io.wharf.table.access.AccessList;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.RowSecurity;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Sets the privileges and the row security of a table that RESTORE has created.
 *
 * <p>Invariant: no role may do more with that table than it could with the dropped one.
 */
final class RestoredAccess {
  private RestoredAccess() {}

  /** Call it after the statement has recorded the new table. */
  static void restrictTable(StatementScope scope, BoundStatement.RestoreDropped restore) {
    long sourceId = restore.source().id();
    Snapshot present = scope.keepSnapshot().catalog().getSnapshot();
    DroppedTables.Entry drop = present.getDroppedTables().findEntry(sourceId);
    AccessControl former =
        scope
            .catalog()
            .getPastSnapshot(
                drop == null
                    ? restore.sequence()
                    : Math.max(restore.sequence(), drop.dropSequence() - 1))
            .getAccess();
    TableDefinition table = restore.getTable();
    List<Change> changes = planRevocations(former, sourceId, present.getAccess(), table.id());
    RowSecurity security = former.getRowSecurity(sourceId);
    if (security.isEnabled() || !security.policies().isEmpty()) {
      // A subset of the policies could lack a restrictive one.
      boolean keepsPolicies =
          security.policies().stream()
              .allMatch(policy -> isApplicable(policy, table, former, present.getAccess()));
      changes.add(
          new Change.SetRowSecurity(
              table.id(),
              new RowSecurity(
                  RowSecurity.INITIAL.version() + 1,
                  security.isEnabled(),
                  security.isForced(),
                  keepsPolicies ? security.policies() : List.of())));
      if (!keepsPolicies) {
        scope
            .binding()
            .sendNotice(
                "table \"%s\" keeps its row security but no policy, because one names a role or a column that no longer exists: create the policies again"
                    .formatted(table.name()));
      }
    }
    scope.transactions().recordChanges(List.of(), changes);
  }

  /** Revokes the default privileges that the dropped table did not grant. */
  private static List<Change> planRevocations(
      AccessControl former, long sourceId, AccessControl present, long tableId) {
    List<Change> changes = new ArrayList<>();
    Securable table = Securable.ofTable(tableId);
    AccessList formerList = former.getList(Securable.ofTable(sourceId));
    present
        .getList(table)
        .grants()
        .forEach(
            (name, held) -> {
              Set<Privilege> excess = EnumSet.copyOf(held);
              if (isSameRole(name, former, present)) {
                excess.removeAll(formerList.getPrivileges(name));
              }
              if (!excess.isEmpty()) {
                changes.add(new Change.Grant(table, List.of(name), excess, false));
              }
            });
    return changes;
  }

  private static boolean isApplicable(
      RowPolicy policy, TableDefinition table, AccessControl former, AccessControl present) {
    return policy.roleNames().stream().allMatch(name -> isSameRole(name, former, present))
        && policy
            .streamConditions()
            .flatMap(condition -> condition.fieldIds().stream())
            .allMatch(table::hasField);
  }

  private static boolean isSameRole(String name, AccessControl former, AccessControl present) {
    Role formerRole = former.findRole(name);
    Role presentRole = present.findRole(name);
    return name.equals(Role.PUBLIC)
        || (formerRole != null && presentRole != null && formerRole.id() == presentRole.id());
  }
}
