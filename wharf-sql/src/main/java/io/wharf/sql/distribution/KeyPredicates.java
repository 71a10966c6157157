package io.wharf.sql.distribution;

import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the keys of a small build side while planning, and turns them into a predicate. Unlike a
 * key set, that needs no stage, and leaves the probe side's aggregates cacheable.
 *
 * <p>Invariant: the predicate holds for every probe row that has a match in the statement's
 * snapshot.
 */
final class KeyPredicates {
  private static final int MAX_KEY_COUNT = 512;

  /** Estimates of filters are rough, and an attempt costs one small scan. */
  private static final double MAX_ESTIMATED_KEY_COUNT = 8 * MAX_KEY_COUNT;

  private final OptimizerContext context;

  KeyPredicates(OptimizerContext context) {
    this.context = context;
  }

  /**
   * Returns a predicate on the left column of {@code keys}, or null unless that is one key with few
   * values in the repeatable plan {@code build}.
   */
  @Nullable Expression tryCreate(PlanNode build, List<PlanNode.JoinKey> keys) {
    Variable column = keys.getFirst().left();
    Variable key = keys.getFirst().right();
    if (keys.size() != 1
        || !FastPath.PLANNED_KEY_FILTER.isEnabled()
        || !haveEqualValues(column.type(), key.type())
        || context.getEstimator().estimateRowCount(build) > MAX_ESTIMATED_KEY_COUNT) {
      return null;
    }
    List<Value> values =
        context
            .getStatistics()
            .tryEvaluateColumn(
                new PlanNode.Limit(
                    new PlanNode.Aggregate(build, List.of(key), List.of(), PlanNode.Step.SINGLE),
                    new Constant(Type.BIGINT, Value.of(MAX_KEY_COUNT + 1)),
                    new Constant(Type.BIGINT, Value.NULL)));
    if (values == null || values.size() > MAX_KEY_COUNT) {
      return null;
    }
    FastPath.PLANNED_KEY_FILTER.recordUse();
    // The order makes the plan a stable cache key.
    return createPredicate(
        column,
        values.stream()
            .filter(value -> !value.isNull())
            .sorted((left, right) -> Ordering.compare(key.type(), left, right))
            .map(value -> new Constant(key.type(), value))
            .toList());
  }

  private static boolean haveEqualValues(Type left, Type right) {
    return (left.isInteger() && right.isInteger())
        || (left.isString() && right.isString())
        || (left.equals(right)
            && !left.hasUnequalEquivalents()
            && !left.isJson()
            && !left.isNested());
  }

  private static Expression createPredicate(Variable column, List<Constant> sortedKeys) {
    if (sortedKeys.isEmpty()) {
      return Expression.FALSE;
    }
    Constant first = sortedKeys.getFirst();
    Constant last = sortedKeys.getLast();
    if (sortedKeys.size() == 1) {
      return new Comparison(ComparisonOperator.EQUAL, column, first);
    }
    // Statistics can prove a range for a whole file or partition.
    return first.value() instanceof Value.LongValue(long low)
            && last.value() instanceof Value.LongValue(long high)
            && high - low == sortedKeys.size() - 1
        ? new Expression.And(
            List.of(
                new Comparison(ComparisonOperator.GREATER_OR_EQUAL, column, first),
                new Comparison(ComparisonOperator.LESS_OR_EQUAL, column, last)))
        : new Expression.InList(column, List.copyOf(sortedKeys));
  }
}
