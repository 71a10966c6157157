package io.wharf.sql.optimizer;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.tuning.FastPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins a table's rows to their aggregates over whole partitions, such as {@code sum(x) OVER ()}. A
 * second scan costs less than sending each partition to one task and buffering it there.
 */
final class WindowAggregateJoiner {

  private WindowAggregateJoiner() {}

  /** Runs after predicates are pushed down, and before joins have keys. */
  static PlanNode rewrite(PlanNode original, OptimizerContext context) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, context));
    if (!(node instanceof Window window)
        || !window.calls().stream().allMatch(call -> aggregatesPartition(window, call))) {
      return node;
    }
    PlanNode rows = findScannedRows(((Window) original).input());
    PlanNode totals = rows == null ? GroupTotals.tryCreate(window, context) : null;
    if (totals != null
        && FastPath.WINDOW_GROUP_TOTALS.tryUse(
            context.getEstimator().estimateRowCount(window.input()))) {
      return joinResults(window, new PlanCopier(totals, context));
    }
    if (rows == null
        || !rows.outputs().containsAll(PlanVariables.collectUsed(window))
        || !context.isCopyable(rows)) {
      return node;
    }
    PlanCopier copier =
        new PlanCopier(
            new Aggregate(
                rows,
                window.partitionKeys().stream().distinct().toList(),
                Lists.mapAll(window.calls(), call -> ((WindowCall.Aggregated) call).call()),
                Step.SINGLE),
            context);
    CardinalityEstimator estimator = context.getEstimator();
    // With small partitions, the aggregation and the join cost as much as the window's sort.
    if (!FastPath.WINDOW_AGGREGATE_JOIN.tryUse(
        estimator.estimateRowCount(window.input())
            / estimator.estimateRowCount(copier.getCopy()))) {
      return node;
    }
    return joinResults(window, copier);
  }

  /** The plan of {@code copier} has one row for each partition, with its keys and call results. */
  private static PlanNode joinResults(Window window, PlanCopier copier) {
    List<Expression> equalities =
        Lists.mapAll(
            window.partitionKeys(),
            key -> new Comparison(ComparisonOperator.NOT_DISTINCT, key, copier.translate(key)));
    return new Project(
        Plans.createJoin(
            JoinKind.INNER, window.input(), copier.getCopy(), Connectives.conjoin(equalities)),
        Lists.concatenate(
            Plans.passThrough(window.input().outputs()),
            Lists.mapAll(
                window.calls(),
                call -> new Assignment(call.output(), copier.translate(call.output())))));
  }

  /**
   * Returns the rows of {@code node} without the columns that depend on other windows, or null
   * unless they come from one scan.
   */
  static @Nullable PlanNode findScannedRows(PlanNode node) {
    if (!(node instanceof Project || node instanceof Window)) {
      return node instanceof Scan ? node : null;
    }
    PlanNode rows = findScannedRows(PlanNodes.getChildren(node).getFirst());
    if (rows == null || !(node instanceof Project project)) {
      return rows;
    }
    List<Variable> columns = rows.outputs();
    return new Project(
        rows,
        project.assignments().stream()
            .filter(assignment -> ExpressionAnalysis.usesOnly(assignment.expression(), columns))
            .toList());
  }

  private static boolean aggregatesPartition(Window window, WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean allRowsArePeers = window.ordering().isEmpty() && frame.unit() != WindowCall.Unit.ROWS;
    return call instanceof WindowCall.Aggregated aggregated
        && !aggregated.call().function().isOrderSensitive()
        && window.tieBreakers().isEmpty()
        && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
        && frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
        && (frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
            || (frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW && allRowsArePeers));
  }
}
