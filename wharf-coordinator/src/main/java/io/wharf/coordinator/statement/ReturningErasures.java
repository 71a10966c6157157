package io.wharf.coordinator.statement;

import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Keeps erased rows out of the later fetches of a write's result. Another session's ERASE of a row
 * that the write has read or written conflicts with the write, so such a fetch reports that
 * conflict before the COMMIT would.
 */
final class ReturningErasures {
  private ReturningErasures() {}

  /** Returns the check for each later fetch from {@code write}. */
  static Runnable createCheck(PlannedWrite write) {
    Set<Long> tableIds =
        RowSources.streamScannedIds(write).collect(Collectors.toCollection(HashSet::new));
    tableIds.add(write.modification().table().id());
    return createCheck(write.scope().transactions(), tableIds::contains);
  }

  /** {@code isSource} accepts the id of each table whose values the result may contain. */
  static Runnable createCheck(TransactionController transactions, LongPredicate isSource) {
    Transaction transaction = transactions.getTransaction();
    int changeCount = transaction.getChangeCount();
    return () -> {
      if (transaction.pinsSnapshot()) {
        return;
      }
      if (hasErasure(transaction.listChanges().stream().skip(changeCount).toList(), isSource)) {
        throw new WharfException(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: this transaction has erased rows of a table since the write that returns these rows: fetch all rows before the ERASE");
      }
      Snapshot newest = transactions.getNewestSnapshot(true);
      transaction.validateErasedSources(isSource, newest);
      if (newest.getErasures().values().stream()
          .flatMap(List::stream)
          .anyMatch(batch -> batch.lastSequence() > transaction.getSnapshotSequence())) {
        Snapshot _ = transactions.beginStatement(false);
      }
    };
  }

  /** Any table may have the rows of a source that {@code changes} have dropped or renamed. */
  private static boolean hasErasure(List<Change> changes, LongPredicate isSource) {
    boolean mayHaveRebuilt =
        changes.stream()
            .anyMatch(
                change ->
                    (change instanceof Change.AlterTable || change instanceof Change.DropTable)
                        && isSource.test(((Change.TableChange) change).tableId()));
    return changes.stream()
        .anyMatch(
            change ->
                change instanceof Change.Erase erase
                    && (isSource.test(erase.tableId())
                        || (mayHaveRebuilt && erase.keyCount() > 0)));
  }
}
