package io.wharf.coordinator.statement;

import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.AdoptionHistory;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import java.util.List;

/** Passes a table's {@link AdoptionHistory} to the table that restores or replaces it. */
final class InheritedAdoptions {
  private InheritedAdoptions() {}

  /** A table replaces the committed one whose name it takes, which this transaction has freed. */
  static void recordRename(StatementScope scope, TableDefinition renamed) {
    long sequence = scope.catalog().getSnapshot().getSequence();
    TableState replaced =
        scope.catalog().getPastSnapshot(sequence).findTable(renamed.schemaName(), renamed.name());
    if (replaced != null && replaced.getDefinition().id() != renamed.id()) {
      recordInheritance(scope, replaced.getDefinition().id(), sequence, renamed.id());
    }
  }

  /** A RESTORE may undo a TRUNCATE, which has reset the adopted locations. */
  static void recordRestore(StatementScope scope, LogicalStatement.Modification restore) {
    long restoredSequence = scope.catalog().getSnapshot().getSequence();
    for (PlanNode.Scan scan : PlanNodes.collect(restore.root(), PlanNode.Scan.class)) {
      ScanVersion version =
          scan.version() instanceof ScanVersion.Difference difference
              ? difference.included()
              : scan.version();
      if (version instanceof ScanVersion.Past past) {
        restoredSequence = Math.min(restoredSequence, past.sequence());
      }
    }
    recordInheritance(scope, restore.table().id(), restoredSequence, restore.table().id());
  }

  static void recordInheritance(StatementScope scope, long sourceId, long sequence, long targetId) {
    Snapshot source = scope.catalog().getPastSnapshot(sequence);
    TableState target = scope.catalog().getSnapshot().findTable(targetId);
    scope
        .transactions()
        .getTransaction()
        .record(List.of(), AdoptionHistory.planInheritance(source, sourceId, targetId, target));
  }
}
