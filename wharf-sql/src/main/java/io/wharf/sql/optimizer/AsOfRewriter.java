package io.wharf.sql.optimizer;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows that are nearest to an outer value, as {@code WHERE k = o.k AND t <= o.t ORDER
 * BY t DESC LIMIT n} does, without pairing each outer row with all earlier rows.
 *
 * <p>Invariant: in the order of one key's rows, those that satisfy the inequality are a suffix. So
 * a row is among its first n exactly if it satisfies the inequality, and the row n before it does
 * not. That is a range join.
 */
final class AsOfRewriter {
  /** For each outer row, the nearest rows are those of {@code plan} that satisfy the predicates. */
  record NearestRows(PlanNode plan, List<Expression> predicates) {}

  private AsOfRewriter() {}

  /**
   * Returns the first {@code count} rows, in {@code ordering}, of those in {@code plan} that
   * satisfy the correlated {@code predicates}. Returns null unless these are equalities and bounds
   * on the first sort key, of which exactly one excludes leading rows.
   */
  static @Nullable NearestRows tryRewrite(
      PlanNode plan,
      List<Expression> predicates,
      List<SortKey> ordering,
      long count,
      OptimizerContext context) {
    if (ordering.isEmpty() || count == 0 || count > Integer.MAX_VALUE) {
      return null;
    }
    List<Variable> columns = plan.outputs();
    SortKey first = ordering.getFirst();
    List<Assignment> computed = new ArrayList<>();
    List<Variable> keys = new ArrayList<>();
    List<Expression> rewritten = new ArrayList<>();
    Comparison start = null;
    int startIndex = 0;
    for (Expression predicate : predicates) {
      Comparison equality = ExpressionAnalysis.findEquality(predicate, columns);
      if (equality != null) {
        Variable key = context.toVariable(equality.left(), computed);
        keys.add(key);
        rewritten.add(new Comparison(equality.operator(), key, equality.right()));
        continue;
      }
      rewritten.add(predicate);
      if (ExpressionAnalysis.usesAny(predicate, columns)) {
        Comparison bound = findBound(predicate, plan, first.variable());
        if (bound == null || (start != null && excludesLeadingRows(bound, first))) {
          return null;
        }
        if (excludesLeadingRows(bound, first)) {
          start = bound;
          startIndex = rewritten.size();
        }
      }
    }
    if (start == null || !FastPath.AS_OF_JOIN.tryUse()) {
      return null;
    }
    Variable column = Expressions.collectVariables(start.left()).iterator().next();
    Variable previous = context.duplicate(column);
    List<Variable> arguments =
        count == 1
            ? List.of(column)
            : List.of(
                column, context.toVariable(new Constant(Type.BIGINT, Value.of(count)), computed));
    rewritten.add(
        startIndex,
        new Or(
            List.of(
                new IsNull(previous),
                Connectives.negate(
                    ExpressionAnalysis.substitute(start, Map.of(column, previous))))));
    PlanNode rows = new PlanNode.Filter(plan, new Not(new IsNull(column)));
    return new NearestRows(
        new PlanNode.Window(
            Plans.appendColumns(rows, computed),
            keys.stream().distinct().toList(),
            ordering,
            /* tieBreakers= */ List.of(),
            List.of(
                new WindowCall.Builtin(
                    previous, WindowFunction.LAG, arguments, WindowCall.Frame.DEFAULT)),
            /* rankLimit= */ 0),
        rewritten);
  }

  /**
   * Returns the order in which the first row decides {@code aggregate}, if that is one minimum or
   * maximum, or else nothing.
   */
  static List<SortKey> findDecidingOrder(PlanNode.Aggregate aggregate) {
    if (!aggregate.keys().isEmpty() || aggregate.calls().size() != 1) {
      return List.of();
    }
    AggregateCall call = aggregate.calls().getFirst();
    boolean isMaximum = call.function() == AggregateFunction.MAX;
    return (isMaximum || call.function() == AggregateFunction.MIN) && call.filter() == null
        ? List.of(new SortKey(call.arguments().getFirst(), isMaximum, false))
        : List.of();
  }

  private static boolean excludesLeadingRows(Comparison bound, SortKey key) {
    return key.descending()
        == (bound.operator() == ComparisonOperator.LESS
            || bound.operator() == ComparisonOperator.LESS_OR_EQUAL);
  }

  /**
   * Returns {@code predicate} as an inequality whose left operand increases with {@code sortKey},
   * and whose right one reads no column of {@code plan}, or null if it is not one.
   */
  private static @Nullable Comparison findBound(
      Expression predicate, PlanNode plan, Variable sortKey) {
    if (!(predicate instanceof Comparison(var operator, var left, var right))
        || ExpressionAnalysis.isVolatile(predicate)) {
      return null;
    }
    Comparison bound =
        ExpressionAnalysis.usesAny(left, plan.outputs())
            ? new Comparison(operator, left, right)
            : new Comparison(operator.commute(), right, left);
    Variable column = findIncreasingColumn(bound.left());
    boolean isInequality =
        switch (operator) {
          case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
          case EQUAL, NOT_EQUAL, NOT_DISTINCT -> false;
        };
    return isInequality
            && column != null
            && !ExpressionAnalysis.usesAny(bound.right(), plan.outputs())
            && findOrigin(plan, column).equals(findOrigin(plan, sortKey))
        ? bound
        : null;
  }

  /** Returns null unless {@code operand} is a column, or a conversion that keeps its order. */
  private static @Nullable Variable findIncreasingColumn(Expression operand) {
    if (operand instanceof Expression.Cast(Variable column, var _, var _)) {
      MonotonicExpression conversion = MonotonicExpression.tryAnalyze(operand);
      // No change of a time zone's offset reverses two midnights.
      return conversion != null
              && (conversion.tolerance() == 0 || column.type().kind() == TypeKind.DATE)
          ? column
          : null;
    }
    return operand instanceof Variable column ? column : null;
  }

  /** Follows {@code column} through the projections at the top of {@code plan} that rename it. */
  private static Variable findOrigin(PlanNode plan, Variable column) {
    if (plan instanceof PlanNode.Project project) {
      return Plans.indexByVariable(project.assignments()).get(column) instanceof Variable source
          ? findOrigin(project.input(), source)
          : column;
    }
    return plan instanceof PlanNode.Filter || plan instanceof PlanNode.Barrier
        ? findOrigin(PlanNodes.getChildren(plan).getFirst(), column)
        : column;
  }
}
