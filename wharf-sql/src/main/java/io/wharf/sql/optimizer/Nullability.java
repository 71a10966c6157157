package io.wharf.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.Set;

/** Proves from NOT NULL constraints and filters, never from the data, that a value is not NULL. */
final class Nullability {
  private Nullability() {}

  /** Returns whether {@code expression} is non-null for every row of {@code node}. */
  static boolean isNeverNull(Expression expression, PlanNode node) {
    return switch (expression) {
      case Variable variable ->
          node.outputs().contains(variable) && isColumnNeverNull(variable, node);
      case Constant constant -> !constant.value().isNull();
      case IsNull _ -> true;
      case Comparison comparison when comparison.operator() == ComparisonOperator.NOT_DISTINCT ->
          true;
      case Cast _, Comparison _, And _, Or _, Not _ ->
          Expressions.getChildren(expression).stream().allMatch(child -> isNeverNull(child, node));
      case Coalesce coalesce ->
          coalesce.operands().stream().anyMatch(operand -> isNeverNull(operand, node));
      case Expression.Parameter _,
          Expression.Call _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Fail _,
          Expression.Subquery _ ->
          false;
    };
  }

  private static boolean isColumnNeverNull(Variable column, PlanNode node) {
    return switch (node) {
      case Scan scan ->
          scan.columns().stream()
              .anyMatch(
                  candidate ->
                      candidate.variable().equals(column) && !candidate.field().nullable());
      case Filter filter ->
          ExpressionAnalysis.rejectsNulls(filter.predicate(), Set.of(column))
              || isNeverNull(column, filter.input());
      case Project project ->
          isNeverNull(
              requireNonNull(Plans.indexByVariable(project.assignments()).get(column)),
              project.input());
      case Aggregate _, Barrier _, Sort _, Limit _, Window _ ->
          isNeverNull(column, PlanNodes.getChildren(node).getFirst());
      case Series series -> column.equals(series.value()) || isNeverNull(column, series.input());
      case Join join ->
          switch (join.kind()) {
            case INNER -> isNeverNull(column, join.left()) || isNeverNull(column, join.right());
            case LEFT, SEMI, ANTI, SINGLE, MARK -> isNeverNull(column, join.left());
            case RIGHT, FULL, RIGHT_SEMI, RIGHT_ANTI -> false;
          };
      case PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          false;
    };
  }
}
