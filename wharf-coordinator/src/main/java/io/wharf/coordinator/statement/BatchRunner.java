package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.BatchBinder;
import io.wharf.sql.binder.BoundBatch;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.table.commit.Transaction;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs several executions of one prepared statement as set operations.
 *
 * <p>Invariant: the transaction gets the effects of a prefix of the executions, none of which would
 * have failed alone. The caller runs the rest one at a time, so an error is always that of a single
 * statement. A set operation that fails is undone, and tried again with half of its executions.
 */
final class BatchRunner {
  private final StatementRunner runner;
  private StatementScope scope;

  BatchRunner(StatementRunner runner, StatementScope scope) {
    this.runner = runner;
    this.scope = scope;
  }

  /**
   * Returns whether each of the {@code executions} is an upsert that writes one valid row, whatever
   * rows the table has. It runs none of them.
   */
  boolean areUnconditionalUpserts(List<List<Constant>> executions) {
    try {
      BoundBatch batch = bindBatch(executions);
      return batch != null
          && batch.statement().kind() == BoundStatement.ModifyKind.UPSERT
          && batch.precedence() == BoundBatch.Precedence.LAST
          && inspectExecutions(batch, executions.size()).areAllSubjectToPrecedence()
          && !runner.maySetErasedKey(scope, batch.statement().modification());
    } catch (WharfException e) {
      if (!mayDependOnParameters(e.getSqlState())) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the result of each execution of the prefix that has run. */
  List<WriteResult> runPrefix(List<List<Constant>> executions) {
    List<WriteResult> results = new ArrayList<>();
    int length = executions.size();
    while (length > 1) {
      Transaction.Savepoint savepoint = scope.transactions().getTransaction().createSavepoint();
      List<WriteResult> part =
          tryRunAll(executions.subList(results.size(), results.size() + length));
      if (part.isEmpty()) {
        scope.transactions().getTransaction().rollBackTo(savepoint);
        length /= 2;
      } else {
        results.addAll(part);
        length = Math.min(length, executions.size() - results.size());
      }
      if (length > 1) {
        scope = scope.keepSnapshot();
      }
    }
    return results;
  }

  /**
   * Returns no results if the {@code executions} cannot run together, or one of them may be
   * invalid.
   */
  private List<WriteResult> tryRunAll(List<List<Constant>> executions) {
    try {
      BoundBatch batch = bindBatch(executions);
      return batch == null ? List.of() : runAll(batch, executions);
    } catch (WharfException e) {
      if (!mayDependOnParameters(e.getSqlState())) {
        throw e;
      }
      return List.of();
    }
  }

  /**
   * Any other failure, such as a conflict or a cancellation, would also end the single statements.
   */
  private static boolean mayDependOnParameters(SqlState state) {
    return state == SqlState.OUT_OF_MEMORY
        || Stream.of("0A", "21", "22", "23", "42", "54").anyMatch(state.getCode()::startsWith);
  }

  private @Nullable BoundBatch bindBatch(List<List<Constant>> executions) {
    return BatchBinder.bind(scope.binding().source().statement(), executions, scope.binding());
  }

  private BatchSchedule inspectExecutions(BoundBatch batch, int executionCount) {
    BatchSchedule schedule = new BatchSchedule(batch, executionCount);
    try (Results rows =
        runner.run(scope, new BoundStatement.Select(batch.inspection(), List.of(), false))) {
      rows.drain(schedule::addInspections);
    }
    return schedule;
  }

  private List<WriteResult> runAll(BoundBatch batch, List<List<Constant>> executions) {
    BatchSchedule schedule = inspectExecutions(batch, executions.size());
    long[] rowCounts = new long[executions.size()];
    List<List<Integer>> rounds = schedule.planRounds();
    for (int number = 0; number < rounds.size(); number++) {
      List<Integer> indexes = rounds.get(number);
      if (number > 0) {
        scope = scope.keepSnapshot();
      }
      BoundBatch round =
          indexes.size() == executions.size()
              ? batch
              : bindBatch(Lists.mapAll(indexes, executions::get));
      if (round == null) {
        return List.of();
      }
      runRound(round, indexes, rowCounts);
    }
    schedule.completeRowCounts(rowCounts);
    FastPath.STATEMENT_BATCH.recordUse();
    ModificationKind kind =
        new ModificationKind.Plain(
            batch.statement().modification(), batch.statement().kind(), false);
    return Arrays.stream(rowCounts).mapToObj(kind::createResult).toList();
  }

  private void runRound(BoundBatch round, List<Integer> indexes, long[] rowCounts) {
    LogicalStatement.Modification modification = round.statement().modification();
    // The join by key hides from Reservations that each execution would be long.
    boolean isLong =
        round.scansTable()
            && FastPath.RESERVATION.admits(
                requireNonNull(scope.catalog().getSnapshot().findTable(modification.table().id()))
                    .getLiveRowCount());
    try (Results results =
        runner.run(
            scope,
            new BoundStatement.Modify(
                round.statement().kind(), modification, List.of(), false, isLong))) {
      if (modification.returning().isEmpty()) {
        indexes.forEach(index -> rowCounts[index] = 1);
      }
      results.drain(
          rows -> {
            for (int row = 0; row < rows.rowCount(); row++) {
              rowCounts[
                  indexes.get((int) ((Value.LongValue) rows.getColumn(0).getValue(row)).value())]++;
            }
          });
    }
  }
}
