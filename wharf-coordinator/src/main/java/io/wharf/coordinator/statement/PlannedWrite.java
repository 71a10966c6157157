package io.wharf.coordinator.statement;

import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.table.model.ScanRead;
import java.util.List;

/**
 * A statement that changes rows, before its execution.
 *
 * @param implicitReads what the result depends on besides the scans of {@code plan}
 */
record PlannedWrite(
    StatementScope scope,
    ModificationKind kind,
    DistributedPlan plan,
    List<ScanRead> implicitReads) {
  LogicalStatement.Modification modification() {
    return kind.modification();
  }

  PlannedWrite withScope(StatementScope other) {
    return new PlannedWrite(other, kind, plan, implicitReads);
  }

  PlannedWrite withPlan(DistributedPlan other) {
    return new PlannedWrite(scope, kind, other, implicitReads);
  }
}
