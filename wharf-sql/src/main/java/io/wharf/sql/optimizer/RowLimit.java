package io.wharf.sql.optimizer;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.SortKey;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.type.Value.LongValue;
import java.util.List;

/**
 * The constant bounds of a Limit node.
 *
 * @param count {@link #UNLIMITED} if there is none
 */
public record RowLimit(long count, long offset) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** Throws if a bound of {@code limit} is negative or not constant. */
  public static RowLimit of(Limit limit) {
    return new RowLimit(
        getBound(limit.count(), "LIMIT", UNLIMITED, SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE),
        getBound(limit.offset(), "OFFSET", 0, SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE));
  }

  static boolean isConstant(Limit limit) {
    return limit.count() instanceof Constant && limit.offset() instanceof Constant;
  }

  /** Returns the number of leading input rows that determine the result. */
  public long getInputRowCount() {
    return count > UNLIMITED - offset ? UNLIMITED : count + offset;
  }

  /** Keeps the first {@code count} rows of {@code input} in the order of {@code keys}, if any. */
  public static PlanNode keepFirstRows(PlanNode input, List<SortKey> keys, long count) {
    // A branch of UNION ALL that is sorted only by its index can end early.
    List<SortKey> varyingKeys =
        keys.stream().filter(key -> Plans.findConstant(input, key.variable()) == null).toList();
    return count == UNLIMITED
        ? input
        : new Limit(
            varyingKeys.isEmpty() ? input : new Sort(input, varyingKeys),
            new Constant(Type.BIGINT, Value.of(count)),
            Plans.NO_BOUND);
  }

  private static long getBound(
      Expression bound, String clause, long defaultValue, SqlState negativeState) {
    return switch (bound) {
      case Constant(var _, LongValue(long value)) when value < 0 ->
          throw WharfException.format(
              negativeState, "%s must not be negative, but is %d", clause, value);
      case Constant(var _, LongValue(long value)) -> value;
      case Constant _ -> defaultValue;
      case Fail fail -> throw new WharfException(fail.sqlState(), fail.message());
      default ->
          throw WharfException.format(
              SqlState.FEATURE_NOT_SUPPORTED,
              "the argument of %s must be a constant expression",
              clause);
    };
  }
}
