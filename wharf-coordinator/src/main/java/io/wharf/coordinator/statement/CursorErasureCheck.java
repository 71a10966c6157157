package io.wharf.coordinator.statement;

import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a suspended query before each fetch.
 *
 * <p>Invariant: a fetch that starts after an ERASE of one of the query's tables returns no row,
 * unless the query's transaction has pinned its snapshot and is still open.
 *
 * @param pinningTransaction null unless the query's transaction pins its snapshot
 */
record CursorErasureCheck(
    TransactionController transactions,
    @Nullable Transaction pinningTransaction,
    long snapshotSequence,
    List<TableDefinition> tables) {
  static CursorErasureCheck of(StatementScope scope, DistributedPlan plan) {
    Transaction transaction = scope.transactions().getTransaction();
    return new CursorErasureCheck(
        scope.transactions(),
        transaction.pinsSnapshot() ? transaction : null,
        transaction.getSnapshotSequence(),
        plan.fragments().stream()
            .flatMap(fragment -> PlanNodes.collect(fragment.root(), PlanNode.Scan.class).stream())
            .map(scan -> scope.catalog().getTable(scan).getDefinition())
            .toList());
  }

  /** Throws 72000 after an ERASE, or 57P03 if the coordinator cannot rule one out. */
  @SuppressWarnings("ReferenceEquality")
  void requireNoErasure() {
    if (tables.isEmpty()
        || (transactions.isExplicit() && transactions.getTransaction() == pinningTransaction)) {
      return;
    }
    Snapshot newest = transactions.getNewestSnapshot(true);
    for (TableDefinition table : tables) {
      TableState successor = newest.findTable(table.schemaName(), table.name());
      if (hasLaterErasure(newest, table.id())
          || (successor != null && hasLaterErasure(newest, successor.getDefinition().id()))) {
        throw WharfException.format(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: rows of table \"%s\" were erased after version %d, which this cursor reads: run the query again, or in a REPEATABLE READ transaction",
            table.name(),
            snapshotSequence);
      }
    }
  }

  private boolean hasLaterErasure(Snapshot newest, long tableId) {
    return newest.getErasures(tableId).stream()
        .anyMatch(batch -> batch.lastSequence() > snapshotSequence);
  }
}
