package io.wharf.coordinator.statement;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.sql.plan.ExternalValues;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import java.util.List;
import java.util.stream.Stream;

/** Logs the tables from which a write takes rows, so that a restore can follow those rows. */
final class RowSources {
  private RowSources() {}

  /** The logical plan has the tables that a materialized view replaces in the fragments. */
  static Stream<Long> streamScannedIds(PlannedWrite planned) {
    return Stream.concat(
            Stream.of(planned.modification().root()),
            planned.plan().fragments().stream().map(Fragment::root))
        .flatMap(root -> PlanNodes.collect(root, PlanNode.Scan.class).stream())
        .map(PlanNode.Scan::tableId);
  }

  static List<Change> planCopy(PlannedWrite planned, ExecutedWrite write) {
    boolean hasRows = !write.rows().files().isEmpty();
    boolean isCommitted = isCommitted(write.scope(), write.table().id());
    if (!hasRows && isCommitted) {
      return List.of();
    }
    // An undeclared write counts as a load, so a table that clients write needs no declarations.
    boolean isExhaustive =
        hasRows
            && !(isCommitted
                && write.scope().catalog().getSnapshot().getLineage().hasLoad(write.table()))
            && !ExternalValues.mayLoadRows(planned.modification());
    return planCopy(write.scope(), write.table(), streamScannedIds(planned), isExhaustive);
  }

  /** Omits the copies that the lineage has, so that a recurring MERGE logs no more. */
  static List<Change> planCopy(
      StatementScope scope, TableDefinition target, Stream<Long> scannedIds, boolean isExhaustive) {
    if (TableKind.of(target) != TableKind.USER) {
      return List.of();
    }
    Snapshot snapshot = scope.catalog().getSnapshot();
    boolean isCommitted = isCommitted(scope, target.id());
    List<Long> sourceIds =
        scannedIds
            .distinct()
            .filter(id -> id != target.id())
            .filter(
                id -> {
                  TableState source = snapshot.findTable(id);
                  if (source == null) {
                    return snapshot.getDroppedTables().findEntry(id) != null;
                  }
                  return TableKind.of(source.getDefinition()) == TableKind.USER
                      && !(isCommitted
                          && isCommitted(scope, id)
                          && snapshot.getLineage().hasCopy(source.getDefinition(), target));
                })
            .toList();
    return sourceIds.isEmpty() && !isExhaustive
        ? List.of()
        : List.of(new Change.CopyRows(target.id(), sourceIds, isExhaustive));
  }

  private static boolean isCommitted(StatementScope scope, long tableId) {
    return scope.transactions().getTransaction().getBase().findTable(tableId) != null;
  }
}
