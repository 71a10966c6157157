package io.wharf.sql.optimizer;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import java.util.List;

/**
 * Avoids computing a huge input of a join whose other input is empty. A build side is complete
 * before its probe side starts, so the join could not notice that by itself. The smaller input of
 * the join that multiplies the rows is made to depend on one row of a copy of the other input.
 */
final class EmptyInputGuard {
  private static final double MIN_GUARDED_ROW_COUNT = 100_000_000;

  /** The least ratio of a guarded join's rows to those of its inputs, and to those of the copy. */
  private static final double MIN_ROW_RATIO = 20;

  private static final int MAX_COPIED_NODE_COUNT = 32;

  private final OptimizerContext context;
  private final CardinalityEstimator estimator;

  private EmptyInputGuard(OptimizerContext context) {
    this.context = context;
    this.estimator = context.getEstimator();
  }

  /** Runs before joins have keys or a build side. */
  static PlanNode rewrite(PlanNode root, OptimizerContext context) {
    return new EmptyInputGuard(context).rewriteNode(root);
  }

  private PlanNode rewriteNode(PlanNode original) {
    context.checkCancellation();
    if (!PlanNodes.containsMatch(original, this::multipliesRows)) {
      return original;
    }
    PlanNode node = PlanNodes.mapChildren(original, this::rewriteNode);
    if (!(node instanceof Join join) || join.kind().tracksBuildMatches()) {
      return node;
    }
    boolean requiresRight = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    return join.withInputs(
        requiresRight ? guardInput(join.left(), join.right()) : join.left(),
        guardInput(join.right(), join.left()));
  }

  /** Returns a plan that has the rows of {@code input} unless {@code required} is empty. */
  private PlanNode guardInput(PlanNode input, PlanNode required) {
    List<PlanNode> copiedNodes = PlanNodes.collect(required, PlanNode.class);
    if (copiedNodes.size() > MAX_COPIED_NODE_COUNT
        || copiedNodes.stream().anyMatch(PlanNode.CteReference.class::isInstance)
        || !Plans.isRepeatable(required)) {
      return input;
    }
    double copiedRowCount = 0;
    for (PlanNode node : copiedNodes) {
      copiedRowCount +=
          node instanceof PlanNode.Scan scan
              ? estimator.estimateScannedRowCount(scan)
              : estimator.estimateRowCount(node);
    }
    return guardJoins(input, required, MIN_ROW_RATIO * copiedRowCount, false);
  }

  /**
   * Leaves alone an operator that could turn the missing rows into a row on which another fails,
   * such as a count of 0 that is a divisor.
   */
  private PlanNode guardJoins(
      PlanNode node, PlanNode required, double minRowCount, boolean consumerMayFail) {
    if (consumerMayFail && !isMonotonic(node)) {
      return node;
    }
    boolean mayFail = consumerMayFail || Plans.mayFail(node);
    if (!(node instanceof Join join
        && multipliesRows(join)
        && estimator.estimateRowCount(join) >= minRowCount)) {
      return PlanNodes.mapChildren(
          node, child -> guardJoins(child, required, minRowCount, mayFail));
    }
    boolean guardsLeft =
        estimator.estimateRowCount(join.left()) < estimator.estimateRowCount(join.right());
    PlanNode guarded =
        Plans.createJoin(
            JoinKind.SEMI,
            guardsLeft ? join.left() : join.right(),
            new PlanCopier(required, context).getCopy(),
            Expression.TRUE);
    PlanNode other =
        guardJoins(guardsLeft ? join.right() : join.left(), required, minRowCount, mayFail);
    return Plans.createJoin(
            JoinKind.INNER,
            guardsLeft ? guarded : other,
            guardsLeft ? other : guarded,
            join.condition())
        .withOutputs(join.outputs());
  }

  /** Returns whether fewer input rows give a subset of the rows of {@code node}. */
  private static boolean isMonotonic(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate _, PlanNode.Window _, PlanNode.Limit _ -> false;
      case Join join -> join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Project _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Sort _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          true;
    };
  }

  private boolean multipliesRows(PlanNode node) {
    if (!(node instanceof Join join) || join.kind() != JoinKind.INNER) {
      return false;
    }
    double inputRowCount =
        estimator.estimateRowCount(join.left()) + estimator.estimateRowCount(join.right());
    return estimator.estimateRowCount(join)
        >= Math.max(MIN_GUARDED_ROW_COUNT, MIN_ROW_RATIO * inputRowCount);
  }
}
