package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.FieldNames;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.AdoptionHistory;
import io.wharf.table.FormerNames;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes a table's {@link AdoptionHistory} to the table that restores or replaces it. */
final class InheritedAdoptions {
  private InheritedAdoptions() {}

  /**
   * A table replaces the one whose name it takes. If an earlier commit freed the name, the table
   * must have rows and have existed beside that one. A table that gets its own name back undoes a
   * rebuild, unless it has been refilled to the same row count.
   *
   * @return the changes that follow the rename, and give the table the former names of its columns
   */
  static List<Change> recordRename(StatementScope scope, TableDefinition renamed) {
    List<TableDefinition> replacedTables = new ArrayList<>();
    Snapshot current = scope.catalog().getSnapshot();
    TableState committed =
        scope
            .transactions()
            .getTransaction()
            .getBase()
            .findTable(renamed.schemaName(), renamed.name());
    long rowCount = requireNonNull(current.findTable(renamed.id())).getLiveRowCount();
    boolean regainsName =
        current
            .getFormerNames()
            .hadNameAfter(renamed.id(), renamed.schemaName(), renamed.name(), 0);
    List<Long> replacedIds =
        committed != null
            ? List.of(committed.getDefinition().id())
            : current.getFormerNames().listLastHolders(renamed.schemaName(), renamed.name());
    for (long replacedId : replacedIds) {
      if (replacedId == renamed.id() || (committed == null && rowCount == 0)) {
        continue;
      }
      Snapshot source = findLastSnapshot(scope, replacedId);
      if (source != null
          && (committed != null || source.findTable(renamed.id()) != null)
          && (!regainsName
              || requireNonNull(source.findTable(replacedId)).getLiveRowCount() == rowCount)) {
        recordInheritance(scope, replacedId, source, renamed.id());
        replacedTables.add(requireNonNull(source.findTable(replacedId)).getDefinition());
      }
    }
    return planFormerNames(replacedTables, renamed);
  }

  private static List<Change> planFormerNames(
      List<TableDefinition> replacedTables, TableDefinition target) {
    List<Change> changes = new ArrayList<>();
    for (TableDefinition replaced : replacedTables) {
      TableDefinition next = new FieldNames(replaced).copyFormerNames(target);
      if (!next.equals(target)) {
        changes.add(new Change.AlterTable(next));
        target = next;
      }
    }
    return changes;
  }

  /**
   * A table also replaces one that had its name, if {@code insertion} reads it and writes as many
   * rows as it has. Any other copy from that table, or from one that has taken the target's former
   * name, may be partial.
   */
  static void recordCopy(
      StatementScope scope, LogicalStatement.Modification insertion, long writtenRowCount) {
    Snapshot current = scope.catalog().getSnapshot();
    FormerNames names = current.getFormerNames();
    if (names.namesByTable().isEmpty()) {
      return;
    }
    TableState targetState = current.findTable(insertion.table().id());
    TableDefinition target = targetState == null ? insertion.table() : targetState.getDefinition();
    List<TableDefinition> replacedTables = new ArrayList<>();
    for (long sourceId : streamCopiedTableIds(insertion.root()).distinct().toList()) {
      TableState sourceState = current.findTable(sourceId);
      if (sourceId == target.id() || sourceState == null) {
        continue;
      }
      TableDefinition source = sourceState.getDefinition();
      boolean hadTargetName = names.hadNameAfter(sourceId, target.schemaName(), target.name(), 0);
      if (hadTargetName && sourceState.getLiveRowCount() == writtenRowCount) {
        recordInheritance(scope, sourceId, current, target.id());
        replacedTables.add(source);
      } else if (hadTargetName
          || names.hadNameAfter(target.id(), source.schemaName(), source.name(), 0)) {
        scope
            .transactions()
            .getTransaction()
            .record(
                List.of(),
                AdoptionHistory.planPartialInheritance(
                    current, sourceId, target.id(), targetState));
        replacedTables.add(source);
      }
    }
    scope
        .transactions()
        .getTransaction()
        .record(List.of(), planFormerNames(replacedTables, target));
  }

  /** An aggregate without keys copies no row. */
  private static Stream<Long> streamCopiedTableIds(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return Stream.of(scan.tableId());
    }
    return node instanceof PlanNode.Aggregate aggregate && aggregate.keys().isEmpty()
        ? Stream.empty()
        : PlanNodes.getChildren(node).stream().flatMap(InheritedAdoptions::streamCopiedTableIds);
  }

  /**
   * A table that was created under the name of a dropped one, and has rows before its first ADD
   * FILES, may have them from that one through a staging table or an export.
   *
   * @return the state of table {@code tableId} with the recorded changes
   */
  static TableState recordFirstAdoption(StatementScope scope, long tableId) {
    Snapshot current = scope.catalog().getSnapshot();
    FormerNames names = current.getFormerNames();
    TableState target = requireNonNull(current.findTable(tableId));
    if (target.hasAdoptedLocations()
        || target.getLiveRowCount() == 0
        || !names.getNames(tableId).isEmpty()) {
      return target;
    }
    TableDefinition table = target.getDefinition();
    List<Change> changes = new ArrayList<>();
    for (long holderId : names.listLastHolders(table.schemaName(), table.name())) {
      Snapshot source =
          names.getNames(holderId).getLast().matches(table.schemaName(), table.name())
                  && current.findTable(holderId) == null
              ? findLastSnapshot(scope, holderId)
              : null;
      if (source != null) {
        changes.addAll(AdoptionHistory.planPartialInheritance(source, holderId, tableId, target));
      }
    }
    scope.transactions().getTransaction().record(List.of(), changes);
    return requireNonNull(current.overlay(changes).findTable(tableId));
  }

  /** Returns the transaction's last state that has the table, or null if that has expired. */
  private static @Nullable Snapshot findLastSnapshot(StatementScope scope, long tableId) {
    Snapshot current = scope.catalog().getSnapshot();
    if (current.findTable(tableId) != null) {
      return current;
    }
    Transaction transaction = scope.transactions().getTransaction();
    List<Change> changes = transaction.listChanges();
    int dropIndex = changes.indexOf(new Change.DropTable(tableId));
    if (dropIndex >= 0) {
      return transaction.getBase().overlay(changes.subList(0, dropIndex));
    }
    long sequence = current.getFormerNames().getNames(tableId).getLast().endSequence() - 1;
    if (sequence < current.getWarehouseWatermark().snapshotSequence()) {
      return null;
    }
    Snapshot past = scope.catalog().getPastSnapshot(sequence);
    return past.findTable(tableId) == null ? null : past;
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
    recordInheritance(scope, sourceId, scope.catalog().getPastSnapshot(sequence), targetId);
  }

  private static void recordInheritance(
      StatementScope scope, long sourceId, Snapshot source, long targetId) {
    TableState target = scope.catalog().getSnapshot().findTable(targetId);
    scope
        .transactions()
        .getTransaction()
        .record(List.of(), AdoptionHistory.planInheritance(source, sourceId, targetId, target));
  }
}
