package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.PolicyFilter;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.DistributedPlan.TableRead;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the row policies of a scan to its read set, by evaluating their subqueries once more.
 *
 * <p>Invariant: such a read set has exactly the visible rows that meet the statement's condition,
 * and comes with the reads of those subqueries. So a conflict reveals nothing about a hidden row.
 */
final class PolicyReads {
  private final StatementExecutor executor;
  private final StatementScope scope;
  private final List<ScanRead> subqueryReads = new ArrayList<>();

  PolicyReads(StatementExecutor executor, StatementScope scope) {
    this.executor = executor;
    this.scope = scope;
  }

  /** Returns what the results of {@link #tryAddPolicies} depend on. */
  List<ScanRead> getSubqueryReads() {
    return subqueryReads;
  }

  /** Returns null if no condition on the row is equivalent to the policies. */
  @Nullable TableRead tryAddPolicies(PlanNode.Scan scan) {
    PolicyFilter policies = scope.catalog().getLookups().findPolicyFilter(scan);
    List<ScanRead> evaluationReads = new ArrayList<>();
    DistributedPlan plan =
        policies == null ? null : tryPlanAdmittedRows(policies, scan.filter(), evaluationReads);
    if (plan == null
        || plan.fragments().stream()
            .anyMatch(
                fragment ->
                    PlanNodes.containsMatch(fragment.root(), PlanNode.Filter.class::isInstance))) {
      return null;
    }
    subqueryReads.addAll(evaluationReads);
    // The optimizer removes a scan whose filter is false.
    PlanNode.Scan admitted =
        plan.reads().isEmpty() ? scan.withFilter(Expression.FALSE) : plan.reads().getFirst().scan();
    return new TableRead(
        new PlanNode.Scan(
            scan.scanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            Stream.concat(scan.columns().stream(), admitted.columns().stream()).distinct().toList(),
            Expressions.combineConjuncts(
                Lists.concatenate(
                    Expressions.splitConjuncts(admitted.filter()),
                    Expressions.splitConjuncts(scan.filter()))),
            scan.dynamicFilters(),
            scan.replicated(),
            scan.outputs(),
            scan.buckets()),
        /* coveredByDeletes= */ false);
  }

  /** The statement itself need not have evaluated a subquery, so its failure is no error. */
  private @Nullable DistributedPlan tryPlanAdmittedRows(
      PolicyFilter policies, Expression rowFilter, List<ScanRead> evaluationReads) {
    try {
      LogicalStatement.Query query =
          policies.tryResolveSubqueries(
              rowFilter, subquery -> evaluateQuery(subquery, evaluationReads));
      return query == null ? null : scope.plan(query);
    } catch (WharfException e) {
      if (e.getSqlState().isExpressionFailure()
          || e.getSqlState() == SqlState.CARDINALITY_VIOLATION) {
        return null;
      }
      throw e;
    }
  }

  private List<List<Value>> evaluateQuery(
      LogicalStatement.Query query, List<ScanRead> evaluationReads) {
    DistributedPlan plan = scope.plan(query);
    List<List<Value>> rows = new ArrayList<>();
    try (Execution execution = executor.executeQuery(scope.withoutProfiling(), plan)) {
      Results.ofExecution(List.of(), execution, _ -> "")
          .drain(
              batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                  int rowIndex = row;
                  rows.add(
                      IntStream.range(0, query.columnNames().size())
                          .mapToObj(column -> batch.getColumn(column).getValue(rowIndex))
                          .toList());
                }
              });
      evaluationReads.addAll(executor.describeReads(scope, plan, execution));
    }
    return rows;
  }
}
