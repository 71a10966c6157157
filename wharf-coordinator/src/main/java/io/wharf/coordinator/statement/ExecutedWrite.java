package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.scheduler.ShardAllocator;
import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the plan of a write has read and produced. None of it is in the transaction yet.
 *
 * @param rowChange null if the statement changed no row
 */
record ExecutedWrite(
    StatementScope scope,
    ModificationKind kind,
    Execution execution,
    WrittenRows rows,
    List<ScanRead> reads,
    Change.@Nullable WriteRows rowChange) {
  static ExecutedWrite collect(
      PlannedWrite write, Execution execution, StatementExecutor executor, Scheduler scheduler) {
    StatementScope scope = write.scope();
    scope.session().objects().getStatementMemory().addBytes(WrittenRows.measureFiles(execution));
    WrittenRows rows = WrittenRows.collect(execution);
    List<ScanRead> reads = new ArrayList<>(executor.describeReads(scope, write.plan(), execution));
    reads.replaceAll(
        read ->
            read.coveredByDeletes()
                ? read.withUnchangedPositions(rows.unchangedPositions())
                : read);
    reads.addAll(write.implicitReads());
    TableDefinition table = write.modification().table();
    var _ = ShardAllocator.allocateIds(rows.files(), scheduler.findPlacement(table));
    Change.WriteRows rowChange =
        rows.rowCount() == 0
            ? null
            : new Change.WriteRows(
                table.id(), table.schemaVersion(), rows.files(), rows.positionDeletes());
    return new ExecutedWrite(scope, write.kind(), execution, rows, reads, rowChange);
  }

  TableDefinition table() {
    return kind.modification().table();
  }

  List<Change> listChanges() {
    List<Change> changes = new ArrayList<>(kind.listInitialChanges());
    if (rowChange != null) {
      changes.add(rowChange);
    }
    return changes;
  }
}
