package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.EraseBinder;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.table.ScanRead;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/** Runs ERASE as a DELETE and an INSERT of tombstones, which commit together. */
public final class EraseRunner {
  private static final int MAX_KEY_COUNT = 100_000;

  private final StatementExecutor executor;
  private final ModificationRunner modifications;

  public EraseRunner(StatementExecutor executor, ModificationRunner modifications) {
    this.executor = executor;
    this.modifications = modifications;
  }

  Results run(StatementScope scope, BoundStatement.Erase erase) {

    scope.transactions().requireWritable("ERASE");
    DistributedPlan plan = scope.plan(erase.keys());
    List<Value> keys = new ArrayList<>();
    List<ScanRead> keyReads;
    try (Execution execution = executor.executeQuery(scope, plan)) {
      Results.ofExecution(List.of(), execution, _ -> "")
          .drain(
              batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                  keys.add(batch.getColumn(0).getValue(row));
                }
                if (keys.size() > MAX_KEY_COUNT) {
                  throw WharfException.format(
                      SqlState.PROGRAM_LIMIT_EXCEEDED,
                      "ERASE names more than %d keys",
                      MAX_KEY_COUNT);
                }
              });
      keyReads = executor.describeReads(scope, plan, execution);
    }
    // Recorded first, so that they are validated if the deletion moves to a newer snapshot.
    scope.transactions().getTransaction().record(keyReads, List.of());
    long rowCount = 0;
    if (!keys.isEmpty()) {
      rowCount = runPart(scope, EraseBinder.bindDeletion(erase.table(), keys, scope.binding()));
      long _ = runPart(scope, EraseBinder.bindTombstones(erase.table(), keys, scope.binding()));
    }
    return Results.ofWrite(new WriteResult("ERASE " + rowCount, rowCount));
  }

  private long runPart(StatementScope scope, BoundStatement part) {
    try (Results results = modifications.run(scope, part)) {
      return requireNonNull(results.getWrite()).rowCount();
    }
  }
}
