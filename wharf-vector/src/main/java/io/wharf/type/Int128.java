package io.wharf.type;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * A mutable signed 128-bit integer: the unscaled value of a decimal. Each operation replaces the
 * value and returns this object, and throws 22003 if its result needs more than 128 bits.
 */
public final class Int128 {
  private static final long[] POWER_HIGHS = new long[Type.MAX_DECIMAL_PRECISION + 1];
  private static final long[] POWER_LOWS = new long[Type.MAX_DECIMAL_PRECISION + 1];
  private static final double[] POWER_DOUBLES = new double[Type.MAX_DECIMAL_PRECISION + 1];
  private static final int MAX_EXACT_DOUBLE_EXPONENT = 22;
  private static final int MIN_USES_FOR_RECIPROCAL = 4;
  private static final MathContext QUOTIENT_PRECISION =
      new MathContext(2 * Type.MAX_DECIMAL_PRECISION);
  private static final int MAX_LONG_EXPONENT = Type.MAX_LONG_DECIMAL_PRECISION;

  static {
    for (int exponent = 0; exponent < POWER_LOWS.length; exponent++) {
      BigInteger power = BigInteger.TEN.pow(exponent);
      POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOWS[exponent] = power.longValue();
      POWER_DOUBLES[exponent] = power.doubleValue();
    }
  }

  private long high;
  private long low;

  /** The divisor of the last division of a value of more than 64 bits. */
  private long lastDivisor;

  /**
   * floor((2^128 - 1) / d) - 2^64 for the normalized {@link #lastDivisor} d, or 0 until it is
   * computed.
   */
  private long reciprocal;

  private int divisorUseCount;

  /** Returns the high word of 10 to the power of {@code exponent}, which is between 0 and 38. */
  public static long getPowerHigh(int exponent) {
    return POWER_HIGHS[exponent];
  }

  public static long getPowerLow(int exponent) {
    return POWER_LOWS[exponent];
  }

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  public boolean fitsLong() {
    return high == low >> 63;
  }

  public int getSign() {
    return high < 0 ? -1 : (high | low) == 0 ? 0 : 1;
  }

  @CanIgnoreReturnValue
  public Int128 set(long newHigh, long newLow) {
    high = newHigh;
    low = newLow;
    return this;
  }

  @CanIgnoreReturnValue
  public Int128 set(long value) {
    return set(value >> 63, value);
  }

  @CanIgnoreReturnValue
  public Int128 set(BigInteger value) {
    if (value.bitLength() > 127) {
      throw createOverflowError();
    }
    return set(value.shiftRight(Long.SIZE).longValue(), value.longValue());
  }

  /** Sets the unscaled value of {@code value} rounded to the decimal {@code type}. */
  @CanIgnoreReturnValue
  public Int128 set(BigDecimal value, Type type) {
    Decimals.checkScale(value, type);
    // The magnitude is tested first, since rescaling 1e999999999 would take minutes.
    long integerDigits = (long) value.precision() - value.scale();
    if (value.signum() == 0 || integerDigits < -type.scale()) {
      return set(0);
    }
    if (integerDigits > Decimals.getIntegerDigits(type)) {
      throw Decimals.createOverflowError(type);
    }
    return set(value.setScale(type.scale(), RoundingMode.HALF_UP).unscaledValue())
        .requirePrecision(type);
  }

  @CanIgnoreReturnValue
  public Int128 add(long otherHigh, long otherLow) {
    long sumLow = low + otherLow;
    long sumHigh = high + otherHigh + getBorrow(sumLow, low);
    if (((high ^ sumHigh) & (otherHigh ^ sumHigh)) < 0) {
      throw createOverflowError();
    }
    return set(sumHigh, sumLow);
  }

  @CanIgnoreReturnValue
  public Int128 subtract(long otherHigh, long otherLow) {
    return add(negateHigh(otherHigh, otherLow), -otherLow);
  }

  @CanIgnoreReturnValue
  public Int128 negate() {
    return set(negateHigh(high, low), -low);
  }

  @CanIgnoreReturnValue
  public Int128 abs() {
    return high < 0 ? negate() : this;
  }

  @CanIgnoreReturnValue
  public Int128 multiply(long otherHigh, long otherLow) {
    if (!tryMultiply(otherHigh, otherLow)) {
      throw createOverflowError();
    }
    return this;
  }

  /** Multiplies, or returns false and leaves the value unchanged if the product overflows. */
  private boolean tryMultiply(long otherHigh, long otherLow) {
    if (fitsLong() && otherHigh == otherLow >> 63) {
      set(Math.multiplyHigh(low, otherLow), low * otherLow);
      return true;
    }
    long leftHigh = high < 0 ? negateHigh(high, low) : high;
    long leftLow = high < 0 ? -low : low;
    long rightHigh = otherHigh < 0 ? negateHigh(otherHigh, otherLow) : otherHigh;
    long rightLow = otherHigh < 0 ? -otherLow : otherLow;
    long wideHigh = leftHigh | rightHigh;
    long narrowLow = leftHigh == 0 ? leftLow : rightLow;
    long cross = wideHigh * narrowLow;
    long carry = Math.unsignedMultiplyHigh(leftLow, rightLow);
    if ((leftHigh != 0 && rightHigh != 0)
        || Math.unsignedMultiplyHigh(wideHigh, narrowLow) != 0
        || (cross | carry | (cross + carry)) < 0) {
      return false;
    }
    boolean negative = (high ^ otherHigh) < 0;
    set(cross + carry, leftLow * rightLow);
    if (negative) {
      negate();
    }
    return true;
  }

  /**
   * Multiplies by 10 to the power of {@code exponent} (-38 to 38), rounding half away from zero.
   */
  @CanIgnoreReturnValue
  public Int128 rescale(int exponent) {
    if (exponent == 0) {
      return this;
    }
    return exponent > 0
        ? multiply(POWER_HIGHS[exponent], POWER_LOWS[exponent])
        : dropDigits(-exponent, RoundingMode.HALF_UP);
  }

  /**
   * Sets the value to {@code value * 10^exponent / divisor}, rounded half away from zero. The
   * intermediate product cannot overflow. Throws 22012 if the divisor is zero.
   */
  @CanIgnoreReturnValue
  public Int128 divide(int exponent, long divisorHigh, long divisorLow) {
    if ((divisorHigh | divisorLow) == 0) {
      throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    if (exponent > 0
        && exponent < POWER_LOWS.length
        && tryDivideByEstimates(exponent, divisorHigh, divisorLow)) {
      return this;
    }
    if (divisorHigh != divisorLow >> 63
        || divisorLow == Long.MIN_VALUE
        || exponent < 0
        || exponent >= POWER_LOWS.length
        || (exponent > 0 && !tryMultiply(POWER_HIGHS[exponent], POWER_LOWS[exponent]))) {
      return divideWide(exponent, divisorHigh, divisorLow);
    }
    boolean negative = (high ^ divisorHigh) < 0;
    long divisor = Math.abs(divisorLow);
    long remainder = abs().divideMagnitude(divisor);
    add(0, 1 - getBorrow(remainder, divisor - remainder));
    return negative ? negate() : this;
  }

  /**
   * Like {@link #divide}, but throws 22003 if the quotient overflows or underflows {@code type}.
   */
  @CanIgnoreReturnValue
  public Int128 divideChecked(int exponent, long divisorHigh, long divisorLow, Type type) {
    long dividendHigh = high;
    long dividendLow = low;
    divide(exponent, divisorHigh, divisorLow);
    if (type.isInexact() && mayUnderflow() && (dividendHigh | dividendLow) != 0) {
      Decimals.checkUnderflow(
          new BigDecimal(toBigInteger(dividendHigh, dividendLow), type.scale() - exponent)
              .divide(new BigDecimal(toBigInteger(divisorHigh, divisorLow)), QUOTIENT_PRECISION),
          type);
    }
    return requirePrecision(type);
  }

  /**
   * Divides a sum of {@code scale} by {@code count}, and sets the unscaled value or the encoding of
   * that mean in the DECIMAL or DECFLOAT {@code type}.
   */
  @CanIgnoreReturnValue
  public Int128 divideSum(int scale, long count, Type type) {
    if (!type.isDecimalFloat()) {
      return divideChecked(type.scale() - scale, 0, count, type);
    }
    return new DecimalFloat()
        .setUnscaled(high, low, scale)
        .divide(new DecimalFloat().setUnscaled(0, count, 0))
        .encode(this);
  }

  /** Returns whether the value has fewer than {@link Decimals#MIN_SIGNIFICANT_DIGITS} digits. */
  public boolean mayUnderflow() {
    long limit = POWER_LOWS[Decimals.MIN_SIGNIFICANT_DIGITS - 1];
    return Long.compareUnsigned(low + limit - 1, 2 * limit - 1) < 0 && fitsLong();
  }

  /** Like {@link #divide}, for a divisor of more than 64 bits or a product of more than 128. */
  private Int128 divideWide(int exponent, long divisorHigh, long divisorLow) {
    double dividendEstimate =
        exponent < 0 || exponent >= POWER_LOWS.length
            ? Double.POSITIVE_INFINITY
            : Math.abs(approximate(high, low)) * POWER_DOUBLES[exponent];
    double divisorEstimate = Math.abs(approximate(divisorHigh, divisorLow));
    if (dividendEstimate > 0x1p170
        || divisorEstimate > 0x1p124
        || dividendEstimate > divisorEstimate * 0x1p124) {
      return set(
          new BigDecimal(toBigInteger(high, low), -exponent)
              .divide(
                  new BigDecimal(toBigInteger(divisorHigh, divisorLow)), 0, RoundingMode.HALF_UP)
              .unscaledValue());
    }
    boolean negative = (high ^ divisorHigh) < 0;
    long magnitudeHigh = divisorHigh < 0 ? negateHigh(divisorHigh, divisorLow) : divisorHigh;
    long magnitudeLow = divisorHigh < 0 ? -divisorLow : divisorLow;
    abs();
    // Each step estimates about 50 bits of the quotient in floating point. The remainder is
    // computed modulo 2^128, which is exact because the bounds above keep it below 2^126.
    long remainderHigh = multiplyWrapping(high, low, POWER_HIGHS[exponent], POWER_LOWS[exponent]);
    long remainderLow = low * POWER_LOWS[exponent];
    set(0);
    double step = Math.floor(dividendEstimate / divisorEstimate);
    while (true) {
      double upper = Math.rint(step * 0x1p-62);
      long upperBits = (long) upper;
      long lowerBits = (long) (step - upper * 0x1p62);
      long stepLow = (upperBits << 62) + lowerBits;
      long stepHigh = (upperBits + (lowerBits >> 62)) >> 2;
      add(stepHigh, stepLow);
      long productLow = stepLow * magnitudeLow;
      remainderHigh -=
          multiplyWrapping(stepHigh, stepLow, magnitudeHigh, magnitudeLow)
              + getBorrow(remainderLow, productLow);
      remainderLow -= productLow;
      if (remainderHigh >= 0 && isLess(remainderHigh, remainderLow, magnitudeHigh, magnitudeLow)) {
        break;
      }
      step = Math.floor(approximate(remainderHigh, remainderLow) / divisorEstimate);
      step = step == 0 ? 1 : step;
    }
    if (!isLess(
        (remainderHigh << 1) | (remainderLow >>> 63),
        remainderLow << 1,
        magnitudeHigh,
        magnitudeLow)) {
      add(0, 1);
    }
    return negative ? negate() : this;
  }

  /** Returns the value with a relative error below 2^-51. */
  public static double approximate(long high, long low) {
    return ((double) high + (double) (low >>> 63)) * 0x1p64 + (double) low;
  }

  /**
   * Divides positive operands whose quotient is below 2^95, or returns false and changes nothing.
   * Two floating-point estimates of 48 bits each leave it off by at most one.
   */
  private boolean tryDivideByEstimates(int exponent, long divisorHigh, long divisorLow) {
    double dividend = approximate(high, low) * POWER_DOUBLES[exponent];
    double reciprocal = 1 / approximate(divisorHigh, divisorLow);
    double estimate = dividend * reciprocal;
    if ((high | divisorHigh) < 0
        || divisorHigh >= 1L << 60
        || dividend > 0x1p170
        || estimate >= 0x1p95) {
      return false;
    }
    int shift = Math.max(0, Math.getExponent(estimate) - 60);
    long leadingBits = (long) (estimate * Double.longBitsToDouble((1023L - shift) << 52));
    long firstHigh = leadingBits >>> 1 >>> (63 - shift);
    long firstLow = leadingBits << shift;
    long scaledLow = low * POWER_LOWS[exponent];
    long restLow = scaledLow - firstLow * divisorLow;
    long restHigh =
        multiplyWrapping(high, low, POWER_HIGHS[exponent], POWER_LOWS[exponent])
            - multiplyWrapping(firstHigh, firstLow, divisorHigh, divisorLow)
            - getBorrow(scaledLow, firstLow * divisorLow);
    // This is the rounded quotient of the rest, or one less.
    long second = (long) Math.floor(approximate(restHigh, restLow) * reciprocal);
    restHigh -=
        multiplyWrapping(second >> 63, second, divisorHigh, divisorLow)
            + getBorrow(restLow, second * divisorLow);
    restLow -= second * divisorLow;
    second +=
        1
            + ((((restHigh << 1) | (restLow >>> 63))
                    - divisorHigh
                    - getBorrow(restLow << 1, divisorLow))
                >> 63);
    set(firstHigh + (second >> 63) + getBorrow(firstLow + second, firstLow), firstLow + second);
    return true;
  }

  /** Returns the high word of a product modulo 2^128. */
  static long multiplyWrapping(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return Math.unsignedMultiplyHigh(leftLow, rightLow) + leftHigh * rightLow + leftLow * rightHigh;
  }

  private static boolean isLess(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh < rightHigh
        || (leftHigh == rightHigh && Long.compareUnsigned(leftLow, rightLow) < 0);
  }

  /**
   * Divides by 10 to the power of the non-negative {@code digitCount}.
   *
   * @param mode HALF_UP, DOWN, FLOOR or CEILING
   */
  @CanIgnoreReturnValue
  public Int128 dropDigits(int digitCount, RoundingMode mode) {
    boolean negative = high < 0;
    boolean isInexact = false;
    long halfIncrement = 0;
    abs();
    for (int remaining = digitCount; remaining > 0; remaining -= MAX_LONG_EXPONENT) {
      long divisor = POWER_LOWS[Math.min(remaining, MAX_LONG_EXPONENT)];
      long remainder = divideMagnitude(divisor);
      isInexact |= remainder != 0;
      halfIncrement = 1 - getBorrow(remainder, divisor - remainder);
    }
    if (mode == RoundingMode.HALF_UP) {
      add(0, halfIncrement);
    } else if (isInexact && mode == (negative ? RoundingMode.FLOOR : RoundingMode.CEILING)) {
      add(0, 1);
    }
    return negative ? negate() : this;
  }

  /**
   * Sets the unscaled value of the finite {@code value}, rounded half to even to {@code digits}, at
   * most 15, and then half away from zero to the scale of the decimal {@code type}. Throws 22003 if
   * a plain {@code numeric} would lose one of those digits, or an inexact type underflows.
   */
  @CanIgnoreReturnValue
  public Int128 setDouble(double value, int digits, Type type) {
    double magnitude = Math.abs(value);
    // The product by 1233 / 4096, about log10(2), is the decimal exponent or one less.
    int scale = value == 0 ? 1 : digits - 1 - ((Math.getExponent(magnitude) * 1233) >> 12);
    if (scale < 1 || scale > MAX_EXACT_DOUBLE_EXPONENT) {
      return setSignificant(
          new BigDecimal(value, new MathContext(digits, RoundingMode.HALF_EVEN)), type);
    }
    scale -= magnitude * POWER_DOUBLES[scale] >= POWER_DOUBLES[digits] ? 1 : 0;
    double product = value * POWER_DOUBLES[scale];
    double rounded = Math.rint(product);
    if (Math.abs(product - rounded) == 0.5) {
      // The product's rounding error tells whether the tie is real.
      double error = Math.fma(value, POWER_DOUBLES[scale], -product);
      rounded = error == 0 ? rounded : product + Math.copySign(0.5, error);
    }
    long unscaled = (long) rounded;
    int droppedCount = scale - type.scale();
    set(unscaled).rescale(-droppedCount).requirePrecision(type);
    boolean mayLoseDigits =
        droppedCount > 0
            && (type.isUnconstrained()
                ? unscaled % POWER_LOWS[Math.min(droppedCount, MAX_LONG_EXPONENT)] != 0
                : type.isInexact() && mayUnderflow());
    return mayLoseDigits ? setSignificant(BigDecimal.valueOf(unscaled, scale), type) : this;
  }

  /**
   * Like {@link #set(BigDecimal, Type)}, but throws 22003 if an inexact {@code type} underflows.
   */
  @CanIgnoreReturnValue
  public Int128 setSignificant(BigDecimal value, Type type) {
    Decimals.checkUnderflow(value, type);
    return set(value, type);
  }

  /** Divides the non-negative value by the positive {@code divisor}, and returns the remainder. */
  public long divideMagnitude(long divisor) {
    long dividendLow = low;
    if (high == 0) {
      low = Long.divideUnsigned(low, divisor);
    } else {
      long quotientHigh = high < divisor ? 0 : high / divisor;
      int shift = Long.numberOfLeadingZeros(divisor);
      long normalizedDivisor = divisor << shift;
      long upper = ((high - quotientHigh * divisor) << shift) | (low >>> (Long.SIZE - shift));
      if (divisor != lastDivisor) {
        lastDivisor = divisor;
        reciprocal = 0;
        divisorUseCount = 0;
      } else if (reciprocal == 0 && ++divisorUseCount == MIN_USES_FOR_RECIPROCAL) {
        reciprocal = divideWords(~normalizedDivisor, -1, normalizedDivisor);
      }
      set(
          quotientHigh,
          reciprocal == 0
              ? divideWords(upper, low << shift, normalizedDivisor)
              : multiplyByReciprocal(upper, low << shift, normalizedDivisor));
    }
    return dividendLow - low * divisor;
  }

  /**
   * Returns the result of {@link #divideWords}, by Möller and Granlund's method for invariant
   * divisors.
   */
  private long multiplyByReciprocal(long upper, long lower, long divisor) {
    long fraction = reciprocal * upper + lower;
    long quotient =
        Math.unsignedMultiplyHigh(reciprocal, upper) + upper + getBorrow(fraction, lower) + 1;
    quotient -= getBorrow(fraction, lower - quotient * divisor);
    return quotient + 1 - getBorrow(lower - quotient * divisor, divisor);
  }

  /**
   * Returns 1 if {@code left} is less than {@code right} as unsigned numbers, else 0, without a
   * branch.
   */
  public static long getBorrow(long left, long right) {
    return ((~left & right) | (~(left ^ right) & (left - right))) >>> 63;
  }

  /**
   * Divides two unsigned words by a normalized {@code divisor} above {@code upper} (Knuth's
   * algorithm D).
   */
  private static long divideWords(long upper, long lower, long divisor) {
    long firstDigit = computeQuotientDigit(upper, lower >>> 32, divisor);
    long partialRemainder = ((upper << 32) | (lower >>> 32)) - firstDigit * divisor;
    return (firstDigit << 32)
        | computeQuotientDigit(partialRemainder, lower & 0xFFFFFFFFL, divisor);
  }

  private static long computeQuotientDigit(long upper, long nextDigit, long divisor) {
    long divisorHigh = divisor >>> 32;
    long digit = Long.divideUnsigned(upper, divisorHigh);
    long remainder = upper - digit * divisorHigh;
    while (remainder >>> 32 == 0
        && (digit >>> 32 != 0
            || Long.compareUnsigned(digit * (divisor & 0xFFFFFFFFL), (remainder << 32) | nextDigit)
                > 0)) {
      digit--;
      remainder += divisorHigh;
    }
    return digit;
  }

  /** Throws 22003 unless the value has at most the precision of the decimal {@code type}. */
  @CanIgnoreReturnValue
  public Int128 requirePrecision(Type type) {
    long magnitudeHigh = high < 0 ? negateHigh(high, low) : high;
    int order = Long.compareUnsigned(magnitudeHigh, POWER_HIGHS[type.precision()]);
    if (order > 0
        || (order == 0
            && Long.compareUnsigned(high < 0 ? -low : low, POWER_LOWS[type.precision()]) >= 0)) {
      throw Decimals.createOverflowError(type);
    }
    return this;
  }

  /** Returns the double nearest to the decimal with this unscaled value and {@code scale}. */
  public double toDouble(int scale) {
    if (fitsLong() && scale <= MAX_LONG_EXPONENT && low > -(1L << 53) && low < 1L << 53) {
      // Both operands are exact, so the quotient is rounded once.
      return (double) low / (double) POWER_LOWS[scale];
    }
    return toBigDecimal(scale).doubleValue();
  }

  public BigDecimal toBigDecimal(int scale) {
    return fitsLong()
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(toBigInteger(high, low), scale);
  }

  public static BigInteger toBigInteger(long high, long low) {
    return new BigInteger(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
  }

  private static long negateHigh(long high, long low) {
    return low == 0 ? -high : ~high;
  }

  private static WharfException createOverflowError() {
    return new WharfException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric value overflows 38 digits");
  }
}
