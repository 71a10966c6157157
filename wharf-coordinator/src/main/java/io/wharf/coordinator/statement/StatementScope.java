package io.wharf.coordinator.statement;

import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.sql.distribution.Planner;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.sql.plan.Statistics;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import java.util.List;
import java.util.function.Supplier;

/**
 * One execution of one statement on one snapshot.
 *
 * @param parameters the values of $1, $2 and so on
 */
record StatementScope(
    BindScope binding,
    List<Value> parameters,
    Cancellation cancellation,
    boolean profilesOperators) {
  SessionContext session() {
    return binding.session();
  }

  SnapshotCatalog catalog() {
    return binding.catalog();
  }

  TransactionController transactions() {
    return session().transactions();
  }

  StatementScope withProfiling() {
    return new StatementScope(binding, parameters, cancellation, true);
  }

  StatementScope withoutProfiling() {
    return new StatementScope(binding, parameters, cancellation, false);
  }

  StatementScope withParameters(List<Value> values) {
    return new StatementScope(binding, values, cancellation, profilesOperators);
  }

  /** Returns this scope on a newer snapshot, or throws 40001 if the binding is invalid in it. */
  StatementScope refreshSnapshot() {
    return withCatalog(catalog().withSnapshot(transactions().beginStatement(true)));
  }

  /**
   * Returns this scope with its statement's recorded changes, without a move to a newer snapshot.
   */
  StatementScope keepSnapshot() {
    Transaction transaction = transactions().getTransaction();
    return withCatalog(catalog().withSnapshot(transaction.beginStatement(transaction.getBase())));
  }

  StatementScope withChanges(List<Change> changes) {
    return withCatalog(catalog().withChanges(changes));
  }

  /** An error reveals rows as a query does, and a savepoint lets the transaction act on it. */
  void recordFailedReads(Supplier<List<ScanRead>> reads) {
    if (transactions().getTransaction().pinsSnapshot()) {
      transactions().getTransaction().record(reads.get(), List.of());
    }
  }

  DistributedPlan plan(LogicalStatement statement) {
    return plan(statement, catalog());
  }

  DistributedPlan plan(LogicalStatement statement, Statistics statistics) {
    return PlanningCancellation.callWithCheck(
        cancellation::throwIfRequested,
        () ->
            Planner.plan(
                statement,
                parameters,
                binding.getConstantEvaluator(),
                statistics,
                cancellation::throwIfRequested));
  }

  private StatementScope withCatalog(SnapshotCatalog other) {
    return new StatementScope(
        binding.withCatalog(other), parameters, cancellation, profilesOperators);
  }
}
