package io.wharf.sql.optimizer;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Derives bounds of a column from a scan's comparison of a {@link MonotonicExpression} with a
 * constant, so that statistics prune by it. It finds them by bisection with the engine's own
 * evaluator, and so needs no inverse of any function.
 */
final class MonotonicBounds {
  /** The bisection covers about 285 years on each side of the epoch. */
  private static final long MAX_MICROSECONDS = 1L << 53;

  /** A bound that the comparison implies; {@code isExact} if it also implies that side of it. */
  private record Bound(Expression predicate, boolean isExact) {
    static final Bound NONE = new Bound(Expression.TRUE, false);
  }

  private final ExpressionSimplifier simplifier;
  private final MonotonicExpression function;
  private final Constant constant;

  private MonotonicBounds(
      ExpressionSimplifier simplifier, MonotonicExpression function, Constant constant) {
    this.simplifier = simplifier;
    this.function = function;
    this.constant = constant;
  }

  static PlanNode rewrite(PlanNode node, OptimizerContext context) {
    if (!(node instanceof PlanNode.Scan scan)) {
      return PlanNodes.mapChildren(node, child -> rewrite(child, context));
    }
    return scan.withFilter(
        Expressions.combineConjuncts(
            addBounds(Expressions.splitConjuncts(scan.filter()), context)));
  }

  /** Returns conjuncts that are equivalent to {@code originals}, and include their bounds. */
  static List<Expression> addBounds(List<Expression> originals, OptimizerContext context) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : originals) {
      context.checkCancellation();
      List<Bound> bounds = List.of();
      if (conjunct instanceof Comparison(var operator, var left, Constant right)) {
        bounds = deriveBounds(operator, left, right, context.getSimplifier());
      } else if (conjunct instanceof Comparison(var operator, Constant left, var right)) {
        bounds = deriveBounds(operator.commute(), right, left, context.getSimplifier());
      }
      bounds.stream()
          .filter(bound -> !bound.equals(Bound.NONE))
          .forEach(bound -> conjuncts.add(bound.predicate()));
      if (bounds.isEmpty() || !bounds.stream().allMatch(Bound::isExact)) {
        conjuncts.add(conjunct);
      }
    }
    return Connectives.removeDuplicates(conjuncts);
  }

  private static List<Bound> deriveBounds(
      ComparisonOperator operator,
      Expression operand,
      Constant constant,
      ExpressionSimplifier simplifier) {
    MonotonicExpression function =
        operand instanceof Variable ? null : MonotonicExpression.tryAnalyze(operand);
    if (function == null) {
      return List.of();
    }
    MonotonicBounds search = new MonotonicBounds(simplifier, function, constant);
    return switch (operator) {
      case EQUAL ->
          List.of(
              search.findBound(ComparisonOperator.LESS, 1),
              search.findBound(ComparisonOperator.GREATER, -1));
      case GREATER_OR_EQUAL -> List.of(search.findBound(ComparisonOperator.LESS, 1));
      case GREATER -> List.of(search.findBound(ComparisonOperator.LESS_OR_EQUAL, 1));
      case LESS_OR_EQUAL -> List.of(search.findBound(ComparisonOperator.GREATER, -1));
      case LESS -> List.of(search.findBound(ComparisonOperator.GREATER_OR_EQUAL, -1));
      case NOT_EQUAL, NOT_DISTINCT -> List.of();
    };
  }

  /**
   * Finds the last value for which {@code function rejection constant} holds.
   *
   * @param sign 1 if the rejected values are the least ones, and -1 if they are the greatest
   */
  private Bound findBound(ComparisonOperator rejection, int sign) {
    LongFunction<Expression> isRejected =
        value ->
            simplifier.simplify(
                new Comparison(rejection, function.bindColumn(sign * value), constant));
    Type type = function.column().type();
    long limit = getSearchLimit(type);
    long low = -limit;
    for (long high = limit; high - low > 1; ) {
      long middle = low + (high - low) / 2;
      Expression outcome = isRejected.apply(middle);
      // After an overflow, the search continues toward zero.
      if (outcome instanceof Constant ? outcome.equals(Expression.TRUE) : middle < 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    long last = low;
    if (!isRejected.apply(last).equals(Expression.TRUE)) {
      return Bound.NONE;
    }
    long tolerance = function.tolerance();
    // Arithmetic on numbers stays in the filter, so that it still reports an overflow.
    boolean isExact =
        (type.kind() == TypeKind.DATE || (MonotonicExpression.isTemporal(type) && tolerance == 0))
            && LongStream.rangeClosed(last - tolerance, last + tolerance + 1)
                .allMatch(
                    value ->
                        isRejected
                            .apply(value)
                            .equals(value <= last ? Expression.TRUE : Expression.FALSE));
    return new Bound(
        new Comparison(
            sign > 0 ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
            function.column(),
            new Constant(type, Value.of(sign * (last + 1 - (isExact ? 0 : tolerance))))),
        isExact);
  }

  private static long getSearchLimit(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> Long.MAX_VALUE / 2;
      case DECIMAL -> Math.powExact(10L, type.precision()) - 1;
      case DATE -> MAX_MICROSECONDS / Intervals.MICROSECONDS_PER_DAY;
      default -> MAX_MICROSECONDS;
    };
  }
}
