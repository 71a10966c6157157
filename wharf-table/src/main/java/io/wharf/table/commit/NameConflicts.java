package io.wharf.table.commit;

import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conflicts on owners, and on the views, schemas and roles that changes identify by name. A change
 * was authorized for the object that had the name in its snapshot, so it must not apply to a later
 * one, or after a change of owner.
 */
final class NameConflicts {
  private NameConflicts() {}

  /** Returns whether {@code committed} redefines an object that one of {@code changes} names. */
  static boolean redefinesTarget(Change committed, List<Change> changes) {
    if (committed instanceof Change.DropRole(String name)) {
      return changes.stream().anyMatch(change -> namesRole(change, name));
    }
    Securable target =
        committed instanceof Change.Grant
                || committed instanceof Change.SetComment
                || committed instanceof Change.SetRowSecurity
            ? null
            : findTarget(committed);
    return target != null && changes.stream().anyMatch(change -> target.equals(findTarget(change)));
  }

  private static boolean namesRole(Change change, String roleName) {
    return switch (change) {
      case Change.DropRole(String name) -> name.equals(roleName);
      case Change.SetOwner set -> set.ownerName().equals(roleName);
      case Change.Grant grant -> grant.granteeNames().contains(roleName);
      case Change.PutRole(Role role) ->
          role.groupNames().contains(roleName) || role.adminNames().contains(roleName);
      case Change.SetRowSecurity set -> set.next().namesRole(roleName);
      case Change.CreateSchema _,
          Change.DropSchema _,
          Change.SetComment _,
          Change.CreateTable _,
          Change.AlterTable _,
          Change.DropTable _,
          Change.CreateView _,
          Change.ReplaceView _,
          Change.DropView _,
          Change.WriteRows _,
          Change.Truncate _,
          Change.Rewrite _,
          Change.Fold _,
          Change.RecordVerification _,
          Change.ReplaceIndexes _,
          Change.Reserve _,
          Change.Release _,
          Change.RaiseWatermark _,
          Change.ResetClock _,
          Change.ArchiveKeys _,
          Change.ReassignEraseKey _,
          Change.Erase _,
          Change.SetErasureGuard _,
          Change.AdvancePurge _,
          Change.LedgerChange _,
          Change.CopyRows _,
          Change.AddResidualCopies _,
          Change.RemoveResidualCopies _,
          Change.SetCoordinators _ ->
          false;
    };
  }

  private static @Nullable Securable findTarget(Change change) {
    return switch (change) {
      case Change.DropSchema(String name) -> Securable.ofSchema(name);
      case Change.DropView drop -> Securable.ofView(drop.schemaName(), drop.name());
      case Change.ReplaceView(String name, var view) -> Securable.ofView(view.schemaName(), name);
      case Change.DropTable(long tableId) -> Securable.ofTable(tableId);
      case Change.SetOwner set -> set.object();
      case Change.Grant grant -> grant.object();
      case Change.SetComment comment -> comment.object();
      case Change.SetRowSecurity set -> Securable.ofTable(set.tableId());
      case Change.CreateSchema _,
          Change.CreateTable _,
          Change.AlterTable _,
          Change.CreateView _,
          Change.PutRole _,
          Change.DropRole _,
          Change.WriteRows _,
          Change.Truncate _,
          Change.Rewrite _,
          Change.Fold _,
          Change.RecordVerification _,
          Change.ReplaceIndexes _,
          Change.Reserve _,
          Change.Release _,
          Change.RaiseWatermark _,
          Change.ResetClock _,
          Change.ArchiveKeys _,
          Change.ReassignEraseKey _,
          Change.Erase _,
          Change.SetErasureGuard _,
          Change.AdvancePurge _,
          Change.LedgerChange _,
          Change.CopyRows _,
          Change.AddResidualCopies _,
          Change.RemoveResidualCopies _,
          Change.SetCoordinators _ ->
          null;
    };
  }
}
