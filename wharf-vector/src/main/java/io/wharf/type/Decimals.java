package io.wharf.type;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.util.stream.LongStream;

/** Conversions and type rules of exact decimals. {@link Int128} has the arithmetic. */
public final class Decimals {
  /**
   * The type of a {@code numeric} whose scale is not known statically, such as a cast from a float.
   */
  public static final Type DEFAULT_TYPE =
      Type.decimal(Type.MAX_DECIMAL_PRECISION, 16).withVariant(Type.Variant.INEXACT);

  /** The type of a plain {@code numeric} that is read from text at run time. */
  public static final Type PARSED_TYPE = DEFAULT_TYPE.withVariant(Type.Variant.UNCONSTRAINED);

  /** The type of a column that is declared as plain {@code numeric}. */
  public static final Type COLUMN_TYPE =
      Type.decimal(Type.MAX_DECIMAL_PRECISION, 9).withVariant(Type.Variant.UNCONSTRAINED);

  /** The significant digits that an inexact result must keep when it is rounded. */
  public static final int MIN_SIGNIFICANT_DIGITS = 6;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10)
          .limit(Type.MAX_LONG_DECIMAL_PRECISION + 1)
          .toArray();

  private static final int MAX_QUOTIENT_SCALE = 20;

  private Decimals() {}

  /** Returns 10 to the power of {@code exponent}, which is between 0 and 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the digit count of the non-negative {@code value}, which is 0 for zero. */
  public static int countDigits(long value) {
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >>> 12;
    return estimate + (value >= POWERS_OF_TEN[estimate] ? 1 : 0);
  }

  /**
   * Returns {@code dividend / divisor} rounded half away from zero, for a positive {@code divisor}.
   */
  public static long divideRounded(long dividend, long divisor) {
    long quotient = dividend / divisor;
    long remainder = Math.abs(dividend - quotient * divisor);
    // A branch on the remainder would be unpredictable.
    return quotient + (Long.signum(dividend) & ~((remainder - (divisor - remainder)) >> 63));
  }

  /** Returns the narrowest type that holds {@code value} with its own scale, or throws 22003. */
  public static Type inferType(BigDecimal value) {
    int scale = Math.max(value.scale(), 0);
    long integerDigits =
        value.signum() == 0 ? 0 : Math.max((long) value.precision() - value.scale(), 0);
    if (integerDigits + scale > Type.MAX_DECIMAL_PRECISION) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric value %s has more than %d digits",
          value,
          Type.MAX_DECIMAL_PRECISION);
    }
    return createType((int) integerDigits, scale);
  }

  /** Returns the type with the given digits before and after the point, at most 38 in all. */
  public static Type createType(int integerDigits, int scale) {
    int cappedScale = Math.min(scale, Type.MAX_DECIMAL_PRECISION);
    return Type.decimal(
            Math.clamp(Math.max(integerDigits, 0) + cappedScale, 1, Type.MAX_DECIMAL_PRECISION),
            cappedScale)
        .withVariant(Type.Variant.DERIVED);
  }

  /** Returns the decimal type that holds every value of the integer or decimal {@code type}. */
  public static Type toDecimalType(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> createType(5, 0);
      case INTEGER -> createType(10, 0);
      case BIGINT -> createType(19, 0);
      default -> type;
    };
  }

  /**
   * Returns the digits that PostgreSQL keeps when a value of {@code floatType} becomes a numeric.
   */
  public static int getSignificantDigits(Type floatType) {
    return floatType.kind() == TypeKind.REAL ? 6 : 15;
  }

  public static int getIntegerDigits(Type type) {
    return type.precision() - type.scale();
  }

  /**
   * Returns the type of a quotient of decimals. Its scale is 16, or an operand's if that is larger,
   * up to 20. A share of a sum can be tiny, so operands with the types of one always get 20.
   */
  public static Type getQuotientType(Type dividend, Type divisor) {
    int integerDigits = getIntegerDigits(dividend) + divisor.scale();
    boolean mayBeShare =
        divisor.precision() == Type.MAX_DECIMAL_PRECISION && dividend.scale() >= divisor.scale();
    int scale =
        mayBeShare
            ? MAX_QUOTIENT_SCALE
            : Math.clamp(
                Math.max(dividend.scale(), divisor.scale()),
                DEFAULT_TYPE.scale(),
                MAX_QUOTIENT_SCALE);
    return createType(integerDigits, scale).withVariant(Type.Variant.INEXACT);
  }

  /** Converts a non-null value of an integer or decimal {@code type}. */
  public static BigDecimal toBigDecimal(Type type, Value value) {
    return value instanceof Value.Int128Value(long high, long low)
        ? new BigDecimal(Int128.toBigInteger(high, low), type.scale())
        : BigDecimal.valueOf(((Value.LongValue) value).value(), type.scale());
  }

  /** Rounds {@code value} to the scale of the decimal {@code type}, or throws 22003. */
  public static Value toValue(Type type, BigDecimal value) {
    Int128 unscaled = new Int128().set(value, type);
    return type.getPhysicalType() == PhysicalType.LONG
        ? Value.of(unscaled.getLow())
        : new Value.Int128Value(unscaled.getHigh(), unscaled.getLow());
  }

  public static WharfException createOverflowError(Type type) {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric field overflow: a value of type %s must round to an absolute value less than 10^%d",
        type,
        getIntegerDigits(type));
  }

  /**
   * Returns the type of a column that stores a query's result of {@code type}. A derived precision
   * describes only the present values, so the column is a plain {@code numeric}.
   */
  public static Type toColumnType(Type type) {
    if (type.isArray()) {
      return toColumnType(type.getElementType()).getListType();
    }
    if (type.kind() != TypeKind.DECIMAL || type.variant() == Type.Variant.DECLARED) {
      return type;
    }
    // A precision of 38 usually is a capped estimate, which does not need all its integer digits.
    int spareDigits = Type.MAX_DECIMAL_PRECISION - type.precision();
    int scale =
        spareDigits == 0
            ? COLUMN_TYPE.scale()
            : Math.min(COLUMN_TYPE.scale(), type.scale() + spareDigits);
    return Type.decimal(Type.MAX_DECIMAL_PRECISION, Math.max(scale, type.scale()))
        .withVariant(Type.Variant.UNCONSTRAINED);
  }

  /** Throws 22003 if {@code type} is a plain {@code numeric} that would round {@code value}. */
  static void checkScale(BigDecimal value, Type type) {
    if (type.isUnconstrained()
        && value.scale() > type.scale()
        && value.stripTrailingZeros().scale() > type.scale()) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value %s has more than the %d fractional digits that this numeric holds: specify numeric(precision, scale), or round the value",
          value,
          type.scale());
    }
  }

  /**
   * Throws 22003 if {@code type} is inexact, and rounding {@code value} to its scale changes it and
   * keeps fewer than {@link #MIN_SIGNIFICANT_DIGITS} digits.
   */
  public static void checkUnderflow(BigDecimal value, Type type) {
    if (type.isInexact()
        && (long) value.precision() - value.scale() + type.scale() < MIN_SIGNIFICANT_DIGITS
        && value.stripTrailingZeros().scale() > type.scale()) {
      throw createUnderflowError(type);
    }
  }

  public static WharfException createUnderflowError(Type type) {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric underflow: the value is too small for %d fractional digits: compute it in double precision, or round it explicitly",
        type.scale());
  }

  /** Returns {@code result}, as an inexact type if {@code operand} is one. */
  public static Type inheritInexactness(Type result, Type operand) {
    return operand.isInexact() ? result.withVariant(Type.Variant.INEXACT) : result;
  }

  /**
   * Returns {@code result}, the type of an operation that rounds no digit of {@code operand}, as an
   * inexact type if either is one, and otherwise as a plain {@code numeric} if either is one.
   */
  public static Type inheritVariant(Type result, Type operand) {
    return operand.isUnconstrained() && !result.isInexact()
        ? result.withVariant(Type.Variant.UNCONSTRAINED)
        : inheritInexactness(result, operand);
  }
}
