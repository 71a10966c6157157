package io.wharf.sql.optimizer;

import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/** Runs the logical passes, in order, over a statement and the plans that it shares. */
public final class Optimizer {
  private final OptimizerContext context;
  private final OrderEnforcer order;

  private Optimizer(OptimizerContext context) {
    this.context = context;
    this.order = new OrderEnforcer(context.getOrderContext(), /* sortsStreams= */ false);
  }

  /**
   * Returns a plan without parameters or subqueries, whose joins have keys and a build side.
   *
   * @param outputs the columns that the result must have
   */
  public static PlanNode optimize(
      LogicalStatement statement, List<Variable> outputs, OptimizerContext context) {
    PlanNode root = InexactPlanRewriter.rewrite(statement.root(), outputs, context);
    return new Optimizer(context).runPasses(statement, root, outputs);
  }

  /**
   * Returns the id of the scan whose rows {@code statement} updates, deletes or looks up, if any.
   */
  public static OptionalInt findTargetScanId(LogicalStatement statement) {
    if (statement instanceof LogicalStatement.KeyLookup lookup) {
      return OptionalInt.of(lookup.targetScanId());
    }
    return statement instanceof Modification modification && modification.positionDeletes() != null
        ? OptionalInt.of(modification.positionDeletes().targetScanId())
        : OptionalInt.empty();
  }

  private PlanNode runPasses(
      LogicalStatement statement, PlanNode boundRoot, List<Variable> outputs) {
    ComparisonKeyRewriter.checkGroupings(boundRoot);
    PlanNode resolved = order.rewrite(CteResolver.rewrite(boundRoot, context, this::normalize));
    boolean returnsChanges =
        statement instanceof Modification modification && !modification.returning().isEmpty();
    boolean isQuery = statement instanceof LogicalStatement.Query;
    PlanNode root =
        removeSubqueries(
            returnsChanges
                ? order.sortRows(resolved, true)
                : isQuery ? order.sortResult(resolved) : resolved);
    List<PlanNode> sharedPlans = context.getSharedPlans();
    OptionalInt targetScanId = findTargetScanId(statement);
    sharedPlans.replaceAll(plan -> restructure(plan, false, targetScanId));
    root = restructure(root, isQuery || returnsChanges, targetScanId);

    // Consumers come before producers, which keep only the columns that a consumer reads.
    ColumnPruner pruner = new ColumnPruner();
    root =
        mergeProjections(
            runPass("ColumnPruner", root, outputs, plan -> pruner.prune(plan, outputs)));
    for (int index = sharedPlans.size() - 1; index >= 0; index--) {
      PlanNode shared = sharedPlans.get(index);
      List<Variable> columns = pruner.getUsedColumns(index, shared);
      sharedPlans.set(
          index,
          mergeProjections(
              runPass("ColumnPruner", shared, columns, plan -> pruner.prune(plan, columns))));
    }
    return runPass("MatchedRowAnalysis", root, MatchedRowAnalysis::annotate);
  }

  private PlanNode normalize(PlanNode root) {
    if (root instanceof PlanNode.Recursion) {
      return PlanNodes.mapChildren(root, this::normalize);
    }
    return removeSubqueries(order.rewrite(root));
  }

  private PlanNode removeSubqueries(PlanNode root) {
    return runPass(
        "SubqueryRemover",
        root,
        plan -> SubqueryRemover.rewrite(context.getSimplifier().simplifyPlan(plan, true), context));
  }

  private PlanNode restructure(PlanNode normalized, boolean ordered, OptionalInt targetScanId) {
    if (normalized instanceof PlanNode.Recursion) {
      return PlanNodes.mapChildren(normalized, child -> restructure(child, false, targetScanId));
    }
    PlanNode root =
        runPass(
            "ComparisonKeyRewriter",
            normalized,
            plan -> ComparisonKeyRewriter.rewrite(plan, context));
    root = runPass("AggregateRewriter", root, plan -> AggregateRewriter.rewrite(plan, context));
    root = runPass("PredicatePushdown", root, plan -> PredicatePushdown.rewrite(plan, context));
    root = mergeProjections(root);
    root = runPass("LimitPushdown", root, plan -> LimitPushdown.rewrite(plan, ordered));
    root =
        runPass(
            "SemiJoinPushdown",
            root,
            plan -> SemiJoinPushdown.rewrite(plan, context.getEstimator()));
    root = runPass("JoinOrderer", root, plan -> JoinOrderer.rewrite(plan, context));
    root = runPass("BarrierRemoval", root, Plans::removeBarriers);
    root = runPass("MonotonicBounds", root, plan -> MonotonicBounds.rewrite(plan, context));
    // The target of a modification must be scanned exactly once.
    if (targetScanId.isEmpty()) {
      root = runPass("EagerAggregation", root, plan -> EagerAggregation.rewrite(plan, context));
      root = runPass("EmptyInputGuard", root, plan -> EmptyInputGuard.rewrite(plan, context));
      root =
          runPass(
              "WindowAggregateJoiner", root, plan -> WindowAggregateJoiner.rewrite(plan, context));
      root =
          runPass(
              "DisjunctiveJoinRewriter",
              root,
              plan -> DisjunctiveJoinRewriter.rewrite(plan, context));
    }
    root = runPass("RowFieldPushdown", root, plan -> RowFieldPushdown.rewrite(plan, context));
    root = runPass("UnnestedArrayReuse", root, plan -> UnnestedArrayReuse.rewrite(plan, context));
    // The passes above read only a join's condition, so keys are extracted last.
    return runPass(
        "HashJoinPlanner", root, plan -> HashJoinPlanner.rewrite(plan, context, targetScanId));
  }

  private PlanNode mergeProjections(PlanNode root) {
    return runPass(
        "ProjectionMerger", root, plan -> ProjectionMerger.rewrite(plan, context.getSimplifier()));
  }

  /** Runs a pass that must keep the outputs of {@code root}, in order. */
  private PlanNode runPass(String passName, PlanNode root, UnaryOperator<PlanNode> pass) {
    return runPass(passName, root, root.outputs(), pass);
  }

  private PlanNode runPass(
      String passName,
      PlanNode root,
      List<Variable> expectedOutputs,
      UnaryOperator<PlanNode> pass) {
    context.checkCancellation();
    PlanNode result = pass.apply(root);
    PlanValidator.validate(passName, result, expectedOutputs);
    return result;
  }
}
