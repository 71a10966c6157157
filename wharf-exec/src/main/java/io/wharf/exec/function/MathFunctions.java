package io.wharf.exec.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;

/** Mathematical functions of floats and decimals. */
final class MathFunctions {
  /** More digits than any decimal holds. */
  private static final MathContext PRECISION = new MathContext(Type.MAX_DECIMAL_PRECISION + 2);

  /** A number whose natural logarithm has a larger magnitude is outside the range of a DECFLOAT. */
  private static final double MAX_LOGARITHM = DecimalFloat.MAX_EXPONENT * Math.log(10);

  private MathFunctions() {}

  /** Returns a function for which an argument outside its domain is 22003. */
  static RowFunction createFloatFunction(DoubleUnaryOperator operator) {
    return call -> {
      double result = operator.applyAsDouble(call.getDouble(0));
      if (Double.isNaN(result) && !Double.isNaN(call.getDouble(0))) {
        throw WharfException.format(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input %s is out of range", call.getDouble(0));
      }
      call.returnDouble(result);
    };
  }

  /**
   * {@code degrees} is between -360 and 360. The result is exact where it is 0, 0.5 or 1 in
   * magnitude.
   */
  static double computeSineOfDegrees(double degrees) {
    double angle = Math.abs(degrees) % 180;
    double acute = Math.min(angle, 180 - angle);
    double magnitude = acute == 30 ? 0.5 : Math.sin(Math.toRadians(acute));
    return (degrees < 0) != (Math.abs(degrees) > 180) ? -magnitude : magnitude;
  }

  static RowFunction createAngleConversion(DoubleUnaryOperator operator) {
    return call -> {
      double angle = call.getDouble(0);
      call.returnFloat(operator.applyAsDouble(angle), Double.isInfinite(angle), angle == 0);
    };
  }

  static RowFunction createFloatOrExact(
      Type type, DoubleUnaryOperator floatOperator, RowFunction exactFunction) {
    return type.getPhysicalType() == PhysicalType.DOUBLE
        ? createFloatFunction(floatOperator)
        : exactFunction;
  }

  static RowFunction createRounding(
      Type type, DoubleUnaryOperator floatOperator, RoundingMode mode) {
    return createFloatOrExact(
        type,
        floatOperator,
        call -> {
          int digitCount =
              Math.clamp(
                  call.getInt(1, 0), -Type.MAX_DECIMAL_PRECISION - 1, Type.MAX_DECIMAL_PRECISION);
          int scale = call.getType(0).scale();
          int keptScale = Math.min(digitCount, scale);
          if (keptScale >= 0) {
            call.returnExact(
                call.loadAccumulator(0)
                    .dropDigits(scale - keptScale, mode)
                    .rescale(type.scale() - keptScale));
          } else {
            call.returnDecimal(call.getBigDecimal(0).setScale(digitCount, mode));
          }
        });
  }

  static void computeSquareRoot(Invocation call) {
    if (getApproximation(call, 0) < 0) {
      throw new WharfException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    if (isDecimal(call)) {
      call.returnDecimal(call.getBigDecimal(0).sqrt(PRECISION));
    } else {
      call.returnDouble(Math.sqrt(call.getDouble(0)));
    }
  }

  static void computeExponential(Invocation call) {
    double exponent = getApproximation(call, 0);
    if (isDecimal(call)) {
      returnBounded(call, exponent, () -> BigDecimalMath.exp(call.getBigDecimal(0), PRECISION));
    } else {
      call.returnFloat(
          Math.exp(exponent), Double.isInfinite(exponent), Double.isInfinite(exponent));
    }
  }

  static void computePower(Invocation call) {
    double base = getApproximation(call, 0);
    double exponent = getApproximation(call, 1);
    if (base == 0 && exponent < 0) {
      throw new WharfException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (base < 0
        && (isDecimal(call)
            ? call.getBigDecimal(1).stripTrailingZeros().scale() > 0
            : Math.abs(exponent % 1) > 0)) {
      throw new WharfException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
    if (isDecimal(call)) {
      returnBounded(
          call,
          estimateLogarithm(call.getBigDecimal(0).abs()) * exponent,
          () -> BigDecimalMath.pow(call.getBigDecimal(0), call.getBigDecimal(1), PRECISION));
    } else {
      boolean infinite = ArithmeticFunctions.hasInfiniteOperand(call);
      call.returnFloat(
          base == 1 || (base == -1 && infinite) ? 1 : Math.pow(base, exponent),
          infinite,
          infinite || base == 0);
    }
  }

  /**
   * Returns {@code result}, but does not compute it if its {@code logarithm} shows that it is out
   * of range.
   */
  private static void returnBounded(
      Invocation call, double logarithm, Supplier<BigDecimal> result) {
    if (logarithm > MAX_LOGARITHM) {
      throw DecimalFloat.createOverflowError();
    }
    if (logarithm < -MAX_LOGARITHM
        && Double.isFinite(logarithm)
        && call.getResultType().isInexact()) {
      throw Decimals.createUnderflowError(call.getResultType());
    }
    call.returnDecimal(logarithm < -MAX_LOGARITHM ? BigDecimal.ZERO : result.get());
  }

  /** {@code magnitude} may be outside the range of a double, or too close to 1 for one. */
  private static double estimateLogarithm(BigDecimal magnitude) {
    double excess = magnitude.subtract(BigDecimal.ONE, MathContext.DECIMAL64).doubleValue();
    int exponent = magnitude.precision() - magnitude.scale();
    return Math.abs(excess) < 0.5
        ? Math.log1p(excess)
        : Math.log(magnitude.scaleByPowerOfTen(-exponent).doubleValue()) + exponent * Math.log(10);
  }

  static RowFunction createLogarithm(
      DoubleUnaryOperator floatOperator,
      BiFunction<BigDecimal, MathContext, BigDecimal> decimalOperator) {
    return call -> {
      requirePositive(call, 0);
      if (isDecimal(call)) {
        call.returnDecimal(decimalOperator.apply(call.getBigDecimal(0), PRECISION));
      } else {
        call.returnDouble(floatOperator.applyAsDouble(call.getDouble(0)));
      }
    };
  }

  static void computeLogarithmWithBase(Invocation call) {
    requirePositive(call, 0);
    requirePositive(call, 1);
    BigDecimal divisor = BigDecimalMath.log(call.getBigDecimal(0), PRECISION);
    ArithmeticFunctions.requireDivisor(divisor.signum() != 0);
    call.returnDecimal(
        BigDecimalMath.log(call.getBigDecimal(1), PRECISION).divide(divisor, PRECISION));
  }

  private static void requirePositive(Invocation call, int index) {
    double value = getApproximation(call, index);
    if (value <= 0) {
      throw new WharfException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
  }

  static void computeWidthBucket(Invocation call) {
    double value = getApproximation(call, 0);
    double low = getApproximation(call, 1);
    double high = getApproximation(call, 2);
    int bucketCount = call.getInt(3);
    if (bucketCount <= 0
        || Double.isNaN(value)
        || !Double.isFinite(low)
        || !Double.isFinite(high)
        || (isDecimal(call)
            ? call.getBigDecimal(1).compareTo(call.getBigDecimal(2)) == 0
            : low == high)) {
      throw WharfException.format(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "width_bucket(%s, %s, %s, %d) needs a number, two different finite bounds and a positive count",
          value,
          low,
          high,
          bucketCount);
    }
    if (isDecimal(call)) {
      BigDecimal offset =
          call.getBigDecimal(0)
              .subtract(call.getBigDecimal(1))
              .multiply(BigDecimal.valueOf(bucketCount));
      double index =
          offset
              .divide(call.getBigDecimal(2).subtract(call.getBigDecimal(1)), 0, RoundingMode.FLOOR)
              .doubleValue();
      call.returnLong((long) Math.clamp(index + 1, 0, bucketCount + 1.0));
    } else if (low < high ? value < low : value > low) {
      call.returnLong(0);
    } else if (low < high ? value >= high : value <= high) {
      call.returnLong(bucketCount + 1L);
    } else {
      // Halving keeps the differences finite.
      call.returnLong(
          Math.min(
              (long) (bucketCount * ((value / 2 - low / 2) / (high / 2 - low / 2))) + 1,
              bucketCount));
    }
  }

  static void generateRandom(Invocation call) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (call.getArgumentCount() == 0) {
      call.returnDouble(random.nextDouble());
      return;
    }
    long low = call.getLong(0);
    long high = call.getLong(1);
    if (low > high) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "lower bound %d must be less than or equal to upper bound %d",
          low,
          high);
    }
    call.returnLong(
        high < Long.MAX_VALUE
            ? random.nextLong(low, high + 1)
            : low > Long.MIN_VALUE ? random.nextLong(low - 1, high) + 1 : random.nextLong());
  }

  private static boolean isDecimal(Invocation call) {
    return call.getType(0).kind() == TypeKind.DECIMAL || call.getType(0).isDecimalFloat();
  }

  /** Returns a value with the argument's sign, which is finite unless the argument is a float. */
  private static double getApproximation(Invocation call, int index) {
    if (call.getType(index).isDecimalFloat()) {
      BigDecimal value = call.getBigDecimal(index);
      return value.signum()
          * Math.clamp(Math.abs(value.doubleValue()), Double.MIN_NORMAL, Double.MAX_VALUE);
    }
    return isDecimal(call)
        ? call.loadOperand(index).toDouble(call.getType(index).scale())
        : call.getDouble(index);
  }
}
