package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.RevertOptions;
import io.wharf.sql.binder.RevertOptions.Decision;
import io.wharf.sql.binder.UndoneRow;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.table.AdoptionTransfers;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * A RESTORE or a REVERT. It scans only what has changed, but its result depends on the whole table.
 * Before it writes, it counts the rows that it would bring back or leave, on the same snapshot.
 */
record UndoModification(BoundStatement.Undo statement) implements ModificationKind {
  @Override
  public Modification modification() {
    return statement.modification();
  }

  @Override
  public String commandName() {
    return statement.revertOptions() == null ? "RESTORE" : "REVERT";
  }

  @Override
  public boolean alwaysReserves() {
    return true;
  }

  @Override
  public List<ScanRead> listImplicitReads() {
    return List.of(ScanRead.ofWholeTable(modification().table()));
  }

  /** Returns whether the statement may insert rows under their old row ids. */
  boolean mayReinsertRows() {
    RevertOptions options = statement.revertOptions();
    return options == null || options.deletedRows() == Decision.APPLY;
  }

  @Override
  public List<Change> planLedgerChanges(StatementScope scope, Scheduler scheduler) {
    if (!mayReinsertRows()) {
      return List.of();
    }
    Snapshot restored = scope.catalog().getPastSnapshot(statement.restoredSequence());
    Snapshot current = scope.catalog().getSnapshot();
    long tableId = modification().table().id();
    return statement.revertOptions() == null
        ? AdoptionTransfers.planRestore(restored, tableId, current, tableId)
        : AdoptionTransfers.planReinsertion(restored, current, tableId);
  }

  @Override
  public void checkSnapshot(StatementScope scope, StatementExecutor executor) {
    long[] rowCounts = countRows(scope, executor);
    long keylessDeletedCount = rowCounts[UndoneRow.DELETED_WITHOUT_KEY.ordinal()];
    long deletedCount = rowCounts[UndoneRow.DELETED.ordinal()] + keylessDeletedCount;
    RevertOptions options = statement.revertOptions();
    if (options == null) {
      if (deletedCount > 0) {
        scope
            .binding()
            .sendNotice(
                "RESTORE brings back %d rows that were deleted after version %d"
                    .formatted(deletedCount, statement.restoredSequence()));
      }
      return;
    }
    List<String> refusals = new ArrayList<>();
    List<String> notices = new ArrayList<>();
    for (RowGroup group :
        List.of(
            new RowGroup(
                rowCounts[UndoneRow.UPDATED_LATER.ordinal()],
                options.updatedRows(),
                "that later commits updated",
                "updated_rows = 'skip'"),
            new RowGroup(
                deletedCount,
                options.deletedRows(),
                "that the commit deleted",
                "deleted_rows = 'reinsert' or 'skip'"),
            new RowGroup(
                rowCounts[UndoneRow.REASSIGNED.ordinal()]
                    + rowCounts[UndoneRow.REASSIGNED_FROM_ERASED.ordinal()],
                options.eraseKeys(),
                "whose erase key the commit changed",
                "erase_keys = 'restore' or 'skip'"),
            new RowGroup(
                rowCounts[UndoneRow.DELETED_LATER.ordinal()],
                Decision.SKIP,
                "that later commits deleted",
                ""))) {
      if (group.rowCount() > 0) {
        String rows = "%d rows %s".formatted(group.rowCount(), group.description());
        switch (group.decision()) {
          case REFUSE -> refusals.add("%s need %s".formatted(rows, group.optionText()));
          case SKIP -> notices.add("REVERT skips " + rows);
          case APPLY -> notices.add("REVERT restores " + rows);
        }
      }
    }
    // A pair of a deleted and an inserted row is ambiguous if either lacks a unique key.
    long replacementCount =
        rowCounts[UndoneRow.INSERTED_AND_DELETED_WITHOUT_KEY.ordinal()]
            + (keylessDeletedCount > 0 ? rowCounts[UndoneRow.INSERTED_AND_DELETED.ordinal()] : 0);
    if (deletedCount > 0
        && replacementCount > 0
        && mayReinsertRows()
        && !options.reinsertsReplacedRows()) {
      refusals.add(
          "%d rows that the commit inserted were deleted later, and without a unique key that is not NULL any row that it deleted may be an earlier copy of one, so those need deleted_rows = 'reinsert_all' or 'skip'"
              .formatted(replacementCount));
    }
    if (!refusals.isEmpty()) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot revert version %d of table \"%s\" without options: %s",
          statement.restoredSequence() + 1,
          modification().table().name(),
          String.join("; ", refusals));
    }
    notices.forEach(scope.binding()::sendNotice);
  }

  private record RowGroup(
      long rowCount, Decision decision, String description, String optionText) {}

  /** Returns the counts by the ordinal of their {@link UndoneRow}. */
  private long[] countRows(StatementScope scope, StatementExecutor executor) {
    long[] rowCounts = new long[UndoneRow.values().length];
    try (Execution execution = executor.executeQuery(scope, scope.plan(statement.rowCounts()))) {
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          rowCounts[(int) getLong(batch, 0, row)] = getLong(batch, 1, row);
        }
      }
    }
    return rowCounts;
  }

  private static long getLong(Batch batch, int columnIndex, int row) {
    return ((Value.LongValue) batch.getColumn(columnIndex).getValue(row)).value();
  }
}
