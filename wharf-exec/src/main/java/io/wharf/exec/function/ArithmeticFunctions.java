package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.type.DateTimes;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.util.function.Consumer;

/** The arithmetic operators on numbers, dates and intervals, with overflow checks. */
final class ArithmeticFunctions {
  private ArithmeticFunctions() {}

  static RowFunction createAddition(Call expression, boolean subtraction) {
    TypeKind leftKind = expression.arguments().getFirst().type().kind();
    TypeKind rightKind = expression.arguments().getLast().type().kind();
    return switch (expression.type().kind()) {
      case REAL, DOUBLE ->
          call ->
              call.returnFloat(
                  subtraction
                      ? call.getDouble(0) - call.getDouble(1)
                      : call.getDouble(0) + call.getDouble(1),
                  hasInfiniteOperand(call),
                  true);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> {
        int baseIndex = leftKind == TypeKind.INTERVAL || rightKind == TypeKind.DATE ? 1 : 0;
        yield call -> shiftTime(call, baseIndex, subtraction);
      }
      case INTERVAL -> call -> addToInterval(call, leftKind, subtraction);
      default -> call -> addExact(call, subtraction);
    };
  }

  private static void addExact(Invocation call, boolean subtraction) {
    int scale = call.getResultType().scale();
    Int128 right = call.loadOperand(1).rescale(scale - call.getType(1).scale());
    Int128 left = call.loadAccumulator(0).rescale(scale - call.getType(0).scale());
    call.returnExact(
        subtraction
            ? left.subtract(right.getHigh(), right.getLow())
            : left.add(right.getHigh(), right.getLow()));
  }

  /** Adds an interval, or a time of day, to the argument at {@code baseIndex}. */
  private static void shiftTime(Invocation call, int baseIndex, boolean subtraction) {
    Int128 interval = call.loadAccumulator(1 - baseIndex);
    if (subtraction) {
      IntervalArithmetic.negate(interval);
    }
    long base = call.getLong(baseIndex);
    call.returnLong(
        switch (call.getType(baseIndex).kind()) {
          case TIME -> DateTimes.getTime(base + DateTimes.getTime(interval.getLow()));
          case DATE ->
              DateTimes.addInterval(
                  DateTimes.createTimestamp(base, 0), interval.getHigh(), interval.getLow());
          case TIMESTAMP -> DateTimes.addInterval(base, interval.getHigh(), interval.getLow());
          default ->
              DateTimes.addInterval(base, interval.getHigh(), interval.getLow(), call.getZone());
        });
  }

  private static void addToInterval(Invocation call, TypeKind operandKind, boolean subtraction) {
    Int128 result = call.loadAccumulator(1);
    if (operandKind == TypeKind.TIMESTAMP || operandKind == TypeKind.TIMESTAMPTZ) {
      IntervalArithmetic.setDifference(result, call.getLong(0), call.getLong(1));
    } else {
      // A time of day has the words of the interval since midnight.
      if (subtraction) {
        IntervalArithmetic.negate(result);
      }
      IntervalArithmetic.add(result, call.getHigh(0), call.getLow(0));
    }
    call.returnWords(result);
  }

  static RowFunction createMultiplication(Call expression) {
    Type left = expression.arguments().getFirst().type();
    Type right = expression.arguments().getLast().type();
    return switch (expression.type().kind()) {
      case REAL, DOUBLE ->
          call ->
              call.returnFloat(
                  call.getDouble(0) * call.getDouble(1),
                  hasInfiniteOperand(call),
                  call.getDouble(0) == 0 || call.getDouble(1) == 0);
      case INTERVAL ->
          call -> {
            int intervalIndex = left.kind() == TypeKind.INTERVAL ? 0 : 1;
            IntervalArithmetic.multiply(
                call.loadAccumulator(intervalIndex), call.getDouble(1 - intervalIndex));
            call.returnWords(call.getAccumulator());
          };
      default ->
          expression.type().scale() == left.scale() + right.scale()
              ? call ->
                  call.returnExact(
                      call.loadAccumulator(0).multiply(call.getHigh(1), call.getLow(1)))
              : call -> call.returnDecimal(call.getBigDecimal(0).multiply(call.getBigDecimal(1)));
    };
  }

  static RowFunction createDivision(Call expression) {
    return switch (expression.type().kind()) {
      case REAL, DOUBLE ->
          call -> {
            double dividend = call.getDouble(0);
            requireDivisor(call.getDouble(1) != 0 || Double.isNaN(dividend));
            call.returnFloat(
                dividend / call.getDouble(1),
                Double.isInfinite(dividend),
                dividend == 0 || Double.isInfinite(call.getDouble(1)));
          };
      case INTERVAL ->
          call -> {
            IntervalArithmetic.divide(call.loadAccumulator(0), call.getDouble(1));
            call.returnWords(call.getAccumulator());
          };
      case DECIMAL -> {
        int exponent =
            expression.type().scale()
                - expression.arguments().getFirst().type().scale()
                + expression.arguments().getLast().type().scale();
        yield call ->
            call.returnExact(
                call.loadAccumulator(0)
                    .divideChecked(exponent, call.getHigh(1), call.getLow(1), expression.type()));
      }
      default ->
          call -> {
            requireDivisor(call.getLong(1) != 0);
            if (call.getLong(0) == Long.MIN_VALUE && call.getLong(1) == -1) {
              throw call.createRangeError();
            }
            call.returnLong(call.getLong(0) / call.getLong(1));
          };
    };
  }

  static RowFunction createModulo(Type type) {
    if (!type.isInteger()) {
      return call -> call.returnDecimal(call.getBigDecimal(0).remainder(getDivisor(call)));
    }
    return call -> {
      requireDivisor(call.getLong(1) != 0);
      call.returnLong(call.getLong(0) % call.getLong(1));
    };
  }

  static RowFunction createNegation(Type type) {
    return type.kind() == TypeKind.INTERVAL
        ? createIntervalFunction(IntervalArithmetic::negate)
        : MathFunctions.createFloatOrExact(
            type, value -> -value, call -> call.returnExact(call.loadAccumulator(0).negate()));
  }

  static RowFunction createIntervalFunction(Consumer<Int128> operation) {
    return call -> {
      operation.accept(call.loadAccumulator(0));
      call.returnWords(call.getAccumulator());
    };
  }

  /** Discards the bits that leave the type, as PostgreSQL does. */
  static void shiftLeft(Invocation call) {
    call.returnLong(
        switch (call.getResultType().kind()) {
          case SMALLINT -> (short) (call.getInt(0) << call.getInt(1));
          case INTEGER -> call.getInt(0) << call.getInt(1);
          default -> call.getLong(0) << call.getInt(1);
        });
  }

  /**
   * Returns the second argument, the decimal divisor of an integer division. Throws 22012 if it is
   * zero, and 22003 if an inexact dividend lacks the digits that decide the remainder.
   */
  static BigDecimal getDivisor(Invocation call) {
    BigDecimal divisor = call.getBigDecimal(1);
    requireDivisor(divisor.signum() != 0);
    if (call.getType(0).isDecimalFloat() && call.getHigh(0) != 0) {
      BigDecimal dividend = call.getBigDecimal(0);
      int quotientDigitCount =
          (dividend.precision() - dividend.scale()) - (divisor.precision() - divisor.scale());
      DecimalFloat.requireDigitCount(quotientDigitCount + Decimals.MIN_SIGNIFICANT_DIGITS);
    }
    return divisor;
  }

  static void requireDivisor(boolean nonZero) {
    if (!nonZero) {
      throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
  }

  static boolean hasInfiniteOperand(Invocation call) {
    return Double.isInfinite(call.getDouble(0)) || Double.isInfinite(call.getDouble(1));
  }
}
