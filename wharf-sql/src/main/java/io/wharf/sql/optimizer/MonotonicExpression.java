package io.wharf.sql.optimizer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.PrefixKeys;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An expression of one 64-bit {@code column} that does not decrease when the column increases by at
 * least {@code tolerance}. That is positive only with a time zone, whose clocks may be set back.
 */
record MonotonicExpression(Expression expression, Variable column, long tolerance) {
  /** No zone has changed its offset by more than a day at once. */
  private static final long ZONE_TOLERANCE_MICROSECONDS = TimeUnit.HOURS.toMicros(25);

  private static final int MAX_DEPTH = 6;
  private static final Set<String> INCREASING_FIELDS = Set.of("year", "isoyear", "epoch");

  /** Returns null unless {@code expression} is known to be monotonic. */
  static @Nullable MonotonicExpression tryAnalyze(Expression expression) {
    long microseconds = 0;
    Expression node = expression;
    for (int depth = 0; !(node instanceof Variable); depth++) {
      Expression operand = findIncreasingOperand(node);
      if (operand == null || depth == MAX_DEPTH) {
        return null;
      }
      // Truncation to a unit below the tolerance can halve the distance of two values.
      microseconds *= 2;
      if (node.type().kind() == TypeKind.TIMESTAMPTZ
          || operand.type().kind() == TypeKind.TIMESTAMPTZ) {
        microseconds += ZONE_TOLERANCE_MICROSECONDS;
      }
      node = operand;
    }
    return node.type().getPhysicalType() != PhysicalType.LONG
        ? null
        : new MonotonicExpression(
            expression,
            (Variable) node,
            node.type().kind() == TypeKind.DATE
                ? Math.ceilDiv(microseconds, Intervals.MICROSECONDS_PER_DAY)
                : microseconds);
  }

  /** Returns the expression with {@code value} in place of the column. */
  Expression bindColumn(long value) {
    return ExpressionAnalysis.substitute(
        expression, Map.of(column, new Constant(column.type(), Value.of(value))));
  }

  static boolean isTemporal(Type type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isNumber(Type type) {
    return CastUnwrapper.isExact(type)
        || type.isDecimalFloat()
        || type.getPhysicalType() == PhysicalType.DOUBLE;
  }

  /** Returns null unless {@code node} increases with its only operand that is not constant. */
  private static @Nullable Expression findIncreasingOperand(Expression node) {
    if (node instanceof Cast(var operand, var type, _)) {
      return (isTemporal(type) && isTemporal(operand.type()))
              || (isNumber(type) && isNumber(operand.type()))
          ? operand
          : null;
    }
    if (!(node instanceof Call call)) {
      return null;
    }
    List<Expression> operands =
        call.arguments().stream().filter(argument -> !(argument instanceof Constant)).toList();
    if (operands.size() != 1) {
      return null;
    }
    Expression operand = operands.getFirst();
    int index = call.arguments().indexOf(operand);
    Value other =
        call.arguments().size() == 1
            ? Value.NULL
            : ((Constant) call.arguments().get(index == 0 ? 1 : 0)).value();
    boolean increases =
        isTemporal(operand.type())
            ? increasesWithTime(call, index, other)
            : isNumber(operand.type())
                && isNumber(call.type())
                && increasesWithNumber(call, index, other);
    return increases ? operand : null;
  }

  private static boolean increasesWithTime(Call call, int index, Value other) {
    // Adding months maps the last days of a month to one day, and keeps their times.
    boolean isFixedShift =
        call.type().kind() != TypeKind.INTERVAL
            && !(other instanceof Value.Int128Value(long high, _)
                && Intervals.getMonths(high) != 0);
    return switch (call.function()) {
      case ADD -> isFixedShift;
      case SUBTRACT -> index == 0 && isFixedShift;
      case DATE_TRUNC, DATE_BIN, TIMEZONE -> index == 1;
      case EXTRACT, DATE_PART ->
          other instanceof Value.BytesValue(byte[] field)
              && INCREASING_FIELDS.contains(new String(field, UTF_8).toLowerCase(Locale.ROOT));
      default -> false;
    };
  }

  private static boolean increasesWithNumber(Call call, int index, Value other) {
    if (other instanceof Value.DoubleValue(double number) && !Double.isFinite(number)) {
      return false;
    }
    boolean isPositive = PrefixKeys.computeKey(call.type(), other, 0) > 0;
    return switch (call.function()) {
      case ADD -> true;
      case SUBTRACT, FLOOR, CEIL, ROUND, TRUNC -> index == 0;
      case MULTIPLY -> isPositive;
      case DIVIDE -> index == 0 && isPositive;
      default -> false;
    };
  }
}
