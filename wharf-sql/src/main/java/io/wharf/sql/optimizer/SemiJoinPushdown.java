package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;
import static io.wharf.sql.plan.Expressions.collectVariables;

import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.Set;

/** Moves a semi-join below the joins of its left input if its right input is the smaller one. */
final class SemiJoinPushdown {
  private SemiJoinPushdown() {}

  static PlanNode rewrite(PlanNode original, CardinalityEstimator estimator) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, estimator));
    if (node instanceof Join join
        && join.kind() == JoinKind.SEMI
        && !mayFail(join.condition())
        && estimator.estimateRowCount(join.right()) < estimator.estimateRowCount(join.left())) {
      Set<Variable> used = collectVariables(join.condition());
      join.right().outputs().forEach(used::remove);
      if (!used.isEmpty()) {
        return selectColumns(insertSemiJoin(join.left(), join, used), join.outputs());
      }
    }
    return node;
  }

  private static PlanNode insertSemiJoin(PlanNode node, Join semiJoin, Set<Variable> used) {
    if (node instanceof Join join) {
      if (join.kind() != JoinKind.FULL && join.left().outputs().containsAll(used)) {
        return join.withInputs(insertSemiJoin(join.left(), semiJoin, used), join.right());
      }
      if (join.kind() == JoinKind.INNER && join.right().outputs().containsAll(used)) {
        return join.withInputs(join.left(), insertSemiJoin(join.right(), semiJoin, used));
      }
    }
    return createJoin(JoinKind.SEMI, node, semiJoin.right(), semiJoin.condition());
  }
}
