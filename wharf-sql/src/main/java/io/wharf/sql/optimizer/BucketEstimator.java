package io.wharf.sql.optimizer;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.text.TimeUnitName;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Estimates the distinct values of expressions that divide a timestamp column into buckets. */
final class BucketEstimator {
  private static final Map<TimeUnitName, Duration> WIDTHS =
      Map.of(
          TimeUnitName.SECOND, Duration.ofSeconds(1),
          TimeUnitName.MINUTE, Duration.ofMinutes(1),
          TimeUnitName.HOUR, Duration.ofHours(1),
          TimeUnitName.DAY, Duration.ofDays(1),
          TimeUnitName.WEEK, Duration.ofDays(7),
          TimeUnitName.MONTH, Duration.ofDays(30),
          TimeUnitName.QUARTER, Duration.ofDays(91),
          TimeUnitName.YEAR, Duration.ofDays(365));
  private static final double MICROSECONDS_PER_SECOND = 1e6;

  private BucketEstimator() {}

  /** Returns infinity unless {@code expression} is such, and the column's bounds are known. */
  static double estimateBucketCount(
      Expression expression, Function<Variable, ColumnEstimate> columns) {
    double widthSeconds = findWidthSeconds(expression);
    List<Variable> variables =
        widthSeconds > 0 ? List.copyOf(Expressions.collectVariables(expression)) : List.of();
    if (variables.size() != 1 || !isTimestamp(variables.getFirst().type())) {
      return Double.POSITIVE_INFINITY;
    }
    ColumnEstimate column = columns.apply(variables.getFirst());
    double count =
        (column.maximum() - column.minimum()) / MICROSECONDS_PER_SECOND / widthSeconds + 1;
    return count >= 1 ? count : Double.POSITIVE_INFINITY;
  }

  /** Returns 0 if the root of {@code expression} makes no buckets. */
  private static double findWidthSeconds(Expression expression) {
    if (expression instanceof Cast cast && cast.type().kind() == TypeKind.DATE) {
      return getWidthSeconds(TimeUnitName.DAY);
    }
    if (!(expression instanceof Call call)) {
      return 0;
    }
    if (call.function() == ScalarFunction.DATE_TRUNC) {
      return getWidthSeconds(findUnit(call));
    }
    return call.function() == ScalarFunction.FLOOR
            && call.arguments().getFirst() instanceof Call quotient
            && quotient.function() == ScalarFunction.DIVIDE
            && quotient.arguments().getFirst() instanceof Call field
            && field.function() == ScalarFunction.EXTRACT
            && findUnit(field) == TimeUnitName.EPOCH
            && quotient.arguments().getLast() instanceof Constant(Type type, Value width)
            && type.kind() == TypeKind.DECIMAL
            && !width.isNull()
        ? Decimals.toBigDecimal(type, width).doubleValue()
        : 0;
  }

  private static double getWidthSeconds(@Nullable TimeUnitName unit) {
    return unit == null ? 0 : (double) WIDTHS.getOrDefault(unit, Duration.ZERO).toSeconds();
  }

  private static @Nullable TimeUnitName findUnit(Call call) {
    return call.arguments().getFirst() instanceof Constant(var _, Value.BytesValue name)
        ? TimeUnitName.find(name.toString())
        : null;
  }

  static boolean isTimestamp(Type type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
