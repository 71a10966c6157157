package io.wharf.exec.expression;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.function.RowKernel;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loops for the frequent operations whose decimal operands or results may need 128 bits. */
final class DecimalEvaluators {
  private static final int MAX_FACTOR_BITS = 60;

  private DecimalEvaluators() {}

  /**
   * Returns null if {@code call}, whose compiled operands are {@code arguments}, has no such loop.
   */
  static @Nullable Evaluator findEvaluator(Call call, Evaluator[] arguments) {
    if (call.type().kind() != TypeKind.DECIMAL) {
      return null;
    }
    return switch (call.function()) {
      case DIVIDE -> createDivision(call, arguments[0], widenOperand(arguments[1]));
      case ROUND -> findRounding(call, arguments[0], RoundingMode.HALF_UP);
      case TRUNC -> findRounding(call, arguments[0], RoundingMode.DOWN);
      case FLOOR -> findRounding(call, arguments[0], RoundingMode.FLOOR);
      case CEIL -> findRounding(call, arguments[0], RoundingMode.CEILING);
      default -> null;
    };
  }

  /**
   * Returns the unscaled width if {@code call} is {@code floor(x / width)} of a decimal x and a
   * constant width. Otherwise returns 0.
   */
  static long findBucketWidth(Call call) {
    if (call.function() != ScalarFunction.FLOOR
        || call.type().kind() != TypeKind.DECIMAL
        || call.type().scale() != 0
        || !(call.arguments().getFirst() instanceof Call quotient
            && dividesExactOperands(quotient)
            && quotient.arguments().getLast() instanceof Constant(Type divisorType, Value divisor)
            && !divisor.isNull())) {
      return 0;
    }
    BigDecimal width =
        Decimals.toBigDecimal(divisorType, divisor)
            .movePointRight(quotient.arguments().getFirst().type().scale());
    long maxWidth = Decimals.getPowerOfTen(Type.MAX_LONG_DECIMAL_PRECISION);
    return width.signum() > 0
            && width.scale() == 0
            && width.compareTo(BigDecimal.valueOf(maxWidth)) <= 0
        ? width.longValueExact()
        : 0;
  }

  /**
   * Returns the fixed-point operation that equals {@code expression}, or null unless that only
   * rounds a quotient of exact operands, or a converted float, to its own scale.
   */
  static @Nullable Expression findFixedPointForm(Expression expression) {
    boolean rounds =
        expression instanceof Call call
            ? call.function() == ScalarFunction.ROUND && keepsScale(call)
            : expression instanceof Cast;
    if (!rounds || expression.type().kind() != TypeKind.DECIMAL) {
      return null;
    }
    // Unlike a cast, round does not underflow.
    Type type =
        expression instanceof Cast
            ? expression.type()
            : expression.type().withVariant(Type.Variant.DECLARED);
    Expression operand = Expressions.getChildren(expression).getFirst();
    if (operand instanceof Call quotient
        && quotient.type().isDecimalFloat()
        && dividesExactOperands(quotient)) {
      Call division = new Call(ScalarFunction.DIVIDE, quotient.arguments(), type);
      return getDividendShift(division) >= 0 ? division : null;
    }
    return operand instanceof Cast cast
            && cast.type().isDecimalFloat()
            && cast.operand().type().getPhysicalType() == PhysicalType.DOUBLE
        ? new Cast(cast.operand(), type, false)
        : null;
  }

  private static boolean dividesExactOperands(Call call) {
    return call.function() == ScalarFunction.DIVIDE
        && (call.type().isDecimalFloat() || call.type().isInexact())
        && call.arguments().stream().noneMatch(operand -> operand.type().isDecimalFloat());
  }

  /** Returns the power of ten by which a fixed-point division multiplies its dividend. */
  private static int getDividendShift(Call division) {
    return division.type().scale()
        - division.arguments().getFirst().type().scale()
        + division.arguments().getLast().type().scale();
  }

  /** Returns whether {@code rounding} keeps exactly the fractional digits of its type. */
  static boolean keepsScale(Call rounding) {
    return rounding.arguments().size() == 1
        ? rounding.type().scale() == 0
        : rounding.arguments().getLast() instanceof Constant digits
            && digits.value().equals(Value.of(rounding.type().scale()));
  }

  /** Evaluates a call that has a {@link #findBucketWidth}. */
  static Evaluator createBucketing(Call call, long width, Evaluator dividend, Evaluator divisor) {
    Call quotient = (Call) call.arguments().getFirst();
    Evaluator input = batch -> batch.getColumn(0);
    Divisor reciprocal = new Divisor(width);
    Evaluator ofLongs =
        new LongFunctionEvaluator(
            input,
            (values, count) -> {
              for (int row = 0; row < count; row++) {
                values[row] = reciprocal.divideFloor(values[row]);
              }
            },
            call.type());
    Call wideQuotient = new Call(quotient.function(), quotient.arguments(), Type.DECFLOAT);
    Evaluator ofWideValues =
        requireNonNull(
            DecimalFloatEvaluator.findForCall(
                new Call(call.function(), List.of(wideQuotient), call.type()),
                requireNonNull(DecimalFloatEvaluator.findForCall(wideQuotient, input, divisor))));
    return batch -> {
      ColumnVector column = dividend.evaluate(batch);
      LongColumn longs =
          ExactVectors.narrowColumn(
              column, quotient.arguments().getFirst().type(), batch.rowCount());
      return longs == null
          ? ofWideValues.evaluate(new Batch(batch.rowCount(), column))
          : ofLongs.evaluate(new Batch(batch.rowCount(), longs));
    };
  }

  private static Evaluator createDivision(
      Call call, Evaluator leftOperand, Evaluator rightOperand) {
    Type type = call.type();
    int exponent = getDividendShift(call);
    ResultBuffers buffers = new ResultBuffers();
    Evaluator widening = widenOperand(batch -> batch.getColumn(0));
    return batch -> {
      int rowCount = batch.rowCount();
      ColumnVector left = leftOperand.evaluate(batch);
      Int128Column right = (Int128Column) rightOperand.evaluate(batch);

      long[] rightHighs = right.high();
      long[] rightLows = right.low();
      boolean[] nulls = buffers.mergeNulls(left, right, rowCount);
      long[] highs = buffers.getHighs(rowCount);
      long[] lows = buffers.getLongs(rowCount);
      if (tryDivideByConstant(left, right, exponent, type, rowCount, highs, lows)) {
        return createColumn(type, highs, lows, nulls);
      }
      Int128Column wideLeft = (Int128Column) widening.evaluate(new Batch(rowCount, left));
      long[] leftHighs = wideLeft.high();
      long[] leftLows = wideLeft.low();
      Int128 value = new Int128();
      for (int row = 0; row < rowCount; row++) {
        if (nulls == null || !nulls[row]) {
          value
              .set(leftHighs[row], leftLows[row])
              .divideChecked(exponent, rightHighs[row], rightLows[row], type);
        }
        highs[row] = value.getHigh();
        lows[row] = value.getLow();
      }
      return createColumn(type, highs, lows, nulls);
    };
  }

  /**
   * Divides by the one divisor d of all rows: with 10^exponent = a * d + b, the quotient of x is x
   * * a + x * b / d. Returns false unless x * b fits a long and every quotient fits {@code type}.
   */
  private static boolean tryDivideByConstant(
      ColumnVector left,
      Int128Column right,
      int exponent,
      Type type,
      int rowCount,
      long[] highs,
      long[] lows) {
    if (rowCount == 0
        || exponent < 0
        || right.high()[0] != 0
        || right.low()[0] <= 0
        || !isConstant(right.low(), rowCount)
        || !isConstant(right.high(), rowCount)) {
      return false;
    }
    LongColumn dividends =
        left instanceof LongColumn longs
            ? ExactVectors.measureBounds(longs, rowCount)
            : ExactVectors.narrowColumn(left, Decimals.DEFAULT_TYPE, rowCount);
    long divisor = right.low()[0];
    BigInteger[] parts =
        BigInteger.TEN.pow(exponent).divideAndRemainder(BigInteger.valueOf(divisor));
    if (dividends == null
        || dividends.minimum() == Long.MIN_VALUE
        || parts[0].bitLength() > MAX_FACTOR_BITS) {
      return false;
    }
    long factor = parts[0].longValue();
    long remainder = parts[1].longValue();
    long magnitude = Math.max(-dividends.minimum(), dividends.maximum());
    if (magnitude >= Decimals.getPowerOfTen(Type.MAX_LONG_DECIMAL_PRECISION)
        || ExactVectors.multiplyBound(magnitude, remainder) == Long.MAX_VALUE
        || Decimals.countDigits(magnitude) + Decimals.countDigits(factor) > type.precision()) {
      return false;
    }
    long[] values = dividends.values();
    Divisor reciprocal = new Divisor(divisor);
    for (int row = 0; row < rowCount; row++) {
      long fraction = reciprocal.divideRounded(values[row] * remainder);
      long product = values[row] * factor;
      long sum = product + fraction;
      long carry = ((product & fraction) | ((product | fraction) & ~sum)) >>> 63;
      highs[row] = Math.multiplyHigh(values[row], factor) + (fraction >> 63) + carry;
      lows[row] = sum;
    }
    // No quotient of a dividend other than zero is smaller than the factor.
    Int128 quotient = new Int128();
    return !quotient.set(factor).mayUnderflow()
        || IntStream.range(0, rowCount)
            .noneMatch(
                row -> values[row] != 0 && quotient.set(highs[row], lows[row]).mayUnderflow());
  }

  /**
   * Rounds half away from zero, or returns false unless every result has under 15 digits. A
   * floating-point quotient of that size is off by at most one, which its exact remainder corrects.
   */
  private static boolean tryRoundSmallValues(
      Int128Column column, int droppedCount, Type type, int rowCount, long[] results) {
    if (droppedCount > Type.MAX_LONG_DECIMAL_PRECISION) {
      return false;
    }
    long divisor = Decimals.getPowerOfTen(droppedCount);
    double reciprocal = 1 / (double) divisor;
    double limit = (double) (Decimals.getPowerOfTen(Math.min(type.precision(), 14)) - 1);
    long[] highs = column.high();
    long[] lows = column.low();
    for (int row = 0; row < rowCount; row++) {
      double estimate = Math.rint(Int128.approximate(highs[row], lows[row]) * reciprocal);
      if (Math.abs(estimate) >= limit) {
        return false;
      }
      // A tie belongs to the greater quotient unless the value is negative.
      long excess = 2 * (lows[row] - divisor * (long) estimate) + (highs[row] >> 63);
      results[row] = (long) estimate + 1 + ((excess - divisor) >> 63) + ((excess + divisor) >> 63);
    }
    return true;
  }

  private static boolean isConstant(long[] values, int rowCount) {
    return Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
  }

  /** Returns null unless the call keeps exactly the digits of its type. */
  private static @Nullable Evaluator findRounding(Call call, Evaluator operand, RoundingMode mode) {
    Type type = call.type();
    int droppedCount = call.arguments().getFirst().type().scale() - type.scale();
    if (!keepsScale(call) || droppedCount < 0) {
      return null;
    }
    Evaluator wideOperand = widenOperand(operand);
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      int rowCount = batch.rowCount();
      Int128Column column = (Int128Column) wideOperand.evaluate(batch);
      long[] inputHighs = column.high();
      long[] inputLows = column.low();
      boolean[] nulls = column.nulls();
      long[] highs = buffers.getHighs(rowCount);
      long[] lows = buffers.getLongs(rowCount);
      if (mode == RoundingMode.HALF_UP
          && tryRoundSmallValues(column, droppedCount, type, rowCount, lows)) {
        return ExactVectors.widenColumn(
            LongColumn.ofUnbounded(lows, nulls), type, rowCount, buffers);
      }
      Int128 value = new Int128();
      for (int row = 0; row < rowCount; row++) {
        if (nulls == null || !nulls[row]) {
          value
              .set(inputHighs[row], inputLows[row])
              .dropDigits(droppedCount, mode)
              .requirePrecision(type);
        }
        highs[row] = value.getHigh();
        lows[row] = value.getLow();
      }
      return createColumn(type, highs, lows, nulls);
    };
  }

  /**
   * Casts floats to decimals. {@code checkedKernel} raises the error for a value that is not
   * finite.
   */
  static Evaluator createFloatCast(Cast cast, Evaluator operand, RowKernel checkedKernel) {
    Type type = cast.type();
    int digits = Decimals.getSignificantDigits(cast.operand().type());
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      int rowCount = batch.rowCount();
      DoubleColumn column = (DoubleColumn) operand.evaluate(batch);
      double[] inputs = column.values();
      boolean[] nulls = column.nulls();
      long[] highs = buffers.getHighs(rowCount);
      long[] lows = buffers.getLongs(rowCount);
      Int128 value = new Int128();
      for (int row = 0; row < rowCount; row++) {
        if (nulls == null || !nulls[row]) {
          if (!Double.isFinite(inputs[row])) {
            return checkedKernel.apply(rowCount, column);
          }
          value.setDouble(inputs[row], digits, type);
        }
        highs[row] = value.getHigh();
        lows[row] = value.getLow();
      }
      return createColumn(type, highs, lows, nulls);
    };
  }

  private static Evaluator widenOperand(Evaluator operand) {
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      ColumnVector column = operand.evaluate(batch);
      return column instanceof LongColumn longs
          ? ExactVectors.widenColumn(longs, Decimals.DEFAULT_TYPE, batch.rowCount(), buffers)
          : column;
    };
  }

  static ColumnVector createColumn(
      Type type, long[] highs, long[] lows, boolean @Nullable [] nulls) {
    return type.getPhysicalType() == PhysicalType.LONG
        ? LongColumn.ofUnbounded(lows, nulls)
        : new Int128Column(highs, lows, nulls);
  }
}
