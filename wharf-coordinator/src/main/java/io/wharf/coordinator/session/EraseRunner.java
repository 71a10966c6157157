package io.wharf.coordinator.session;

import io.wharf.coordinator.scheduler.Execution;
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
final class EraseRunner {
  private static final int MAX_KEY_COUNT = 100_000;

  private EraseRunner() {}

  static Results run(StatementScope scope, BoundStatement.Erase erase) {
    SessionState state = scope.session().state;
    state.requireWritable("ERASE");
    DistributedPlan plan = scope.plan(erase.keys());
    List<Value> keys = new ArrayList<>();
    List<ScanRead> keyReads;
    try (Execution execution = scope.execute(plan.fragments(), scope.createInputs())) {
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
      keyReads = scope.describeReads(plan, execution);
    }
    // Recorded first, so that they are validated if the deletion moves to a newer snapshot.
    state.getTransaction().record(keyReads, List.of());
    long rowCount = 0;
    if (!keys.isEmpty()) {
      rowCount = runPart(scope, EraseBinder.bindDeletion(erase.table(), keys, scope));
      long _ = runPart(scope, EraseBinder.bindTombstones(erase.table(), keys, scope));
    }
    String commandTag = "ERASE " + rowCount;
    state.recordWrite(List.of(), List.of(), commandTag, rowCount);
    return Results.ofTag(commandTag);
  }

  private static long runPart(StatementScope scope, BoundStatement part) {
    new ModificationRunner(scope, part).run().close();
    return scope.session().state.getLastRowCount();
  }
}
