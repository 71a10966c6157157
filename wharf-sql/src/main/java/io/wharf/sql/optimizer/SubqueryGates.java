package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.List;

/**
 * Takes the input from a subquery that is not reached, so that none of its expressions can fail.
 */
final class SubqueryGates {
  private SubqueryGates() {}

  /**
   * Returns whether {@code node} may be evaluated only if an outer row satisfies {@code guard}.
   * Without a guard, a subquery is unreached only if there is no outer row.
   */
  static boolean mustBeReached(PlanNode node, Expression guard) {
    return guard.equals(Expression.TRUE)
        ? Plans.hasExpression(node, ExpressionAnalysis::isPartial)
        : Plans.mayFail(node);
  }

  /** Filters the input of each node that must be reached by the outer column {@code reached}. */
  static PlanNode filterInputs(PlanNode original, Variable reached, Expression guard) {
    PlanNode node = PlanNodes.mapChildren(original, child -> filterInputs(child, reached, guard));
    // DependentJoin drops the unselected rows at a barrier, and must know the guard there.
    if (!(node instanceof Barrier) && !mustBeReached(node, guard)) {
      return node;
    }
    if (node instanceof Values(var rows, var outputs)) {
      return new Expand(new Filter(Plans.ONE_ROW, reached), rows, outputs);
    }
    if (node instanceof Join join) {
      return join.withInputs(new Filter(join.left(), reached), join.right());
    }
    return PlanNodes.mapChildren(node, child -> new Filter(child, reached));
  }

  /** Returns a form of {@code root} in which no node has a row if {@code outerRows} has none. */
  static PlanNode gateSources(PlanNode root, PlanNode outerRows, OptimizerContext context) {
    PlanNode firstRow =
        RowLimit.keepFirstRows(new PlanCopier(outerRows, context).getCopy(), List.of(), 1);
    return joinSources(root, context.share(selectColumns(firstRow, List.of())));
  }

  private static PlanNode joinSources(PlanNode original, PlanNode gate) {
    // The gate of an enclosing subquery is implied by this one.
    if (original instanceof Barrier(Join join)
        && join.kind() == JoinKind.SEMI
        && join.right() instanceof CteReference reference
        && reference.outputs().isEmpty()) {
      return joinSources(join.left(), gate);
    }
    if (original instanceof Values(var rows, var outputs) && Plans.mayFail(original)) {
      return new Expand(joinSources(Plans.ONE_ROW, gate), rows, outputs);
    }
    boolean isLeaf = original instanceof CteReference || PlanNodes.getChildren(original).isEmpty();
    PlanNode node =
        isLeaf
            ? original
            : PlanVariables.mapSubplans(original, subplan -> joinSources(subplan, gate));
    return isLeaf || (node instanceof Aggregate aggregate && aggregate.keys().isEmpty())
        ? new Barrier(createJoin(JoinKind.SEMI, node, gate, Expression.TRUE))
        : node;
  }
}
