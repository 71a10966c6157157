package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces subqueries and LATERAL inputs with joins, innermost first. {@link DependentJoin} removes
 * the correlation of each. The result has no RIGHT join, which halves the cases of later passes.
 */
final class SubqueryRemover {
  private final OptimizerContext context;

  private SubqueryRemover(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode rewrite(PlanNode root, OptimizerContext context) {
    return new SubqueryRemover(context)
        .rewriteNode(FilterCopier.rewrite(ProjectionPullup.rewrite(root, context)));
  }

  private PlanNode rewriteNode(PlanNode original) {
    context.checkCancellation();
    return switch (PlanNodes.mapChildren(original, this::rewriteNode)) {
      case Filter(var input, var predicate) when ExpressionAnalysis.containsSubquery(predicate) -> {
        OrderedPlan ordered = OrderedPlan.exposeKeys(input);
        yield selectColumns(
            ordered.restoreOrder(rewriteFilter(ordered.plan(), predicate)), input.outputs());
      }
      case Project project
          when project.assignments().stream()
              .anyMatch(
                  assignment -> ExpressionAnalysis.containsSubquery(assignment.expression())) -> {
        OrderedPlan input = OrderedPlan.exposeKeys(project.input());
        SubqueryJoiner joiner = new SubqueryJoiner(input.plan(), context);
        List<Assignment> assignments =
            mapAll(
                project.assignments(),
                old -> new Assignment(old.variable(), joiner.replaceSubqueries(old.expression())));
        yield new Project(input.restoreOrder(joiner.getPlan()), assignments);
      }
      case Join join ->
          selectColumns(
              rewriteJoin(join.kind() == JoinKind.RIGHT ? Plans.commute(join) : join),
              join.outputs());
      case PlanNode node -> node;
    };
  }

  private PlanNode rewriteJoin(Join join) {
    Map<Boolean, List<Expression>> conjuncts = partitionBySubquery(join.condition());
    Expression plainCondition = combineConjuncts(requireNonNull(conjuncts.get(false)));
    Expression subqueryCondition = combineConjuncts(requireNonNull(conjuncts.get(true)));
    if (join.kind() == JoinKind.INNER) {
      return rewriteFilter(
          new DependentJoin(join.left(), join.right(), context).joinInner(plainCondition),
          subqueryCondition);
    }
    if (join.kind() == JoinKind.FULL && !subqueryCondition.equals(Expression.TRUE)) {
      return rewriteFullJoin(join);
    }
    // A condition with a subquery becomes a filter on the right input, which makes that input
    // lateral.
    return subqueryCondition.equals(Expression.TRUE)
        ? new DependentJoin(join.left(), join.right(), context)
            .join(join.kind(), plainCondition, join.mark())
        : new DependentJoin(
                join.left(),
                rewriteFilter(context.shareIfVolatile(join.right()), join.condition()),
                context)
            .join(join.kind(), Expression.TRUE, join.mark());
  }

  /**
   * Neither input of a FULL join can be lateral, so each subquery becomes a column of one input.
   */
  private PlanNode rewriteFullJoin(Join join) {
    if (Expressions.containsMatch(join.condition(), SubqueryRemover::isVolatileForEachRow)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a subquery cannot call a volatile function for each pair of rows in the ON condition of a FULL"
              + " join, or of a MERGE with both NOT MATCHED and NOT MATCHED BY SOURCE actions");
    }
    SubqueryJoiner left = new SubqueryJoiner(join.left(), context);
    SubqueryJoiner right = new SubqueryJoiner(join.right(), context);
    Expression condition = joinWithInputs(join.condition(), left, right);
    return createJoin(JoinKind.FULL, left.getPlan(), right.getPlan(), condition);
  }

  private static boolean isVolatileForEachRow(Expression expression) {
    return expression instanceof Subquery subquery
        && ((subquery.test() != null && ExpressionAnalysis.isVolatile(subquery.test()))
            || (Plans.containsVolatileCall(subquery.plan())
                && !PlanVariables.collectFree(subquery.plan()).isEmpty()));
  }

  private static Expression joinWithInputs(
      Expression expression, SubqueryJoiner left, SubqueryJoiner right) {
    if (!ExpressionAnalysis.containsSubquery(expression)) {
      return expression;
    }
    Set<Variable> used = PlanVariables.collectFree(expression);
    if (Collections.disjoint(used, left.getPlan().outputs())) {
      return right.replaceSubqueries(expression);
    }
    if (Collections.disjoint(used, right.getPlan().outputs())) {
      return left.replaceSubqueries(expression);
    }
    if (expression instanceof Subquery) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a subquery cannot refer to both inputs in the ON condition of a FULL join, or of a MERGE"
              + " with both NOT MATCHED and NOT MATCHED BY SOURCE actions");
    }
    return Expressions.mapChildren(expression, child -> joinWithInputs(child, left, right));
  }

  /**
   * Conjuncts without a subquery come first, except for a partial one that a subquery may guard.
   */
  private PlanNode rewriteFilter(PlanNode input, Expression predicate) {
    List<Expression> early = new ArrayList<>();
    List<Expression> late = new ArrayList<>();
    for (Expression conjunct : splitConjuncts(predicate)) {
      boolean isLate =
          ExpressionAnalysis.containsSubquery(conjunct)
              || (!late.isEmpty()
                  && ExpressionAnalysis.isPartial(conjunct)
                  && !ExpressionAnalysis.mayBeJoinKey(conjunct, input));
      (isLate ? late : early).add(conjunct);
    }
    SubqueryJoiner joiner = new SubqueryJoiner(addFilter(input, early), context);
    late.forEach(joiner::filter);
    return selectColumns(joiner.getPlan(), input.outputs());
  }

  private static Map<Boolean, List<Expression>> partitionBySubquery(Expression predicate) {
    return splitConjuncts(predicate).stream()
        .collect(Collectors.partitioningBy(ExpressionAnalysis::containsSubquery));
  }
}
