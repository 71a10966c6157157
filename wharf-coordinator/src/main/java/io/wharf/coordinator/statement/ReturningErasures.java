package io.wharf.coordinator.statement;

import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import java.util.List;

/**
 * Keeps erased rows out of the later fetches of a write's result. Another session's ERASE of a row
 * that the write has read or written conflicts with the write, so such a fetch reports that
 * conflict before the COMMIT would.
 */
final class ReturningErasures {
  private ReturningErasures() {}

  /** Returns the check for each later fetch, after a write of the tables {@code tableIds}. */
  static Runnable createCheck(TransactionController transactions, List<Long> tableIds) {
    Transaction transaction = transactions.getTransaction();
    int changeCount = transaction.getChangeCount();
    return () -> {
      if (transaction.pinsSnapshot()) {
        return;
      }
      List<Change> changes = transaction.listChanges().stream().skip(changeCount).toList();
      if (tableIds.stream().anyMatch(tableId -> CursorErasures.hasErasure(changes, tableId))) {
        throw new WharfException(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: this transaction has erased rows of a table since the write that returns these rows: fetch all rows before the ERASE");
      }
      Snapshot newest = transactions.getNewestSnapshot(true);
      if (newest.getErasures().values().stream()
          .flatMap(List::stream)
          .anyMatch(batch -> batch.lastSequence() > transaction.getSnapshotSequence())) {
        Snapshot _ = transactions.beginStatement(false);
      }
    };
  }
}
