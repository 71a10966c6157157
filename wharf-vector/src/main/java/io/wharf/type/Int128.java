package io.wharf.type;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * A mutable signed 128-bit integer: the unscaled value of a decimal. Each operation replaces the
 * value and returns this object, and throws 22003 if its result needs more than 128 bits.
 */
public final class Int128 {
  private static final long[] POWER_HIGHS = new long[Type.MAX_DECIMAL_PRECISION + 1];
  private static final long[] POWER_LOWS = new long[Type.MAX_DECIMAL_PRECISION + 1];
  private static final int MAX_LONG_EXPONENT = Type.MAX_LONG_DECIMAL_PRECISION;

  static {
    for (int exponent = 0; exponent < POWER_LOWS.length; exponent++) {
      BigInteger power = BigInteger.TEN.pow(exponent);
      POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOWS[exponent] = power.longValue();
    }
  }

  private long high;
  private long low;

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
    long sumHigh = high + otherHigh + (Long.compareUnsigned(sumLow, low) < 0 ? 1 : 0);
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
        : divide(0, POWER_HIGHS[-exponent], POWER_LOWS[-exponent]);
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
    if (divisorHigh != divisorLow >> 63
        || divisorLow == Long.MIN_VALUE
        || exponent < 0
        || exponent >= POWER_LOWS.length
        || !tryMultiply(POWER_HIGHS[exponent], POWER_LOWS[exponent])) {
      return set(
          new BigDecimal(toBigInteger(high, low), -exponent)
              .divide(
                  new BigDecimal(toBigInteger(divisorHigh, divisorLow)), 0, RoundingMode.HALF_UP)
              .unscaledValue());
    }
    boolean negative = (high ^ divisorHigh) < 0;
    long divisor = Math.abs(divisorLow);
    long remainder = abs().divideMagnitude(divisor);
    if (remainder >= divisor - remainder) {
      add(0, 1);
    }
    return negative ? negate() : this;
  }

  /** Divides the non-negative value by the positive {@code divisor}, and returns the remainder. */
  public long divideMagnitude(long divisor) {
    long dividendLow = low;
    if (high == 0) {
      low = Long.divideUnsigned(low, divisor);
    } else {
      long quotientHigh = high / divisor;
      // Long division in base 2^32 with a normalized divisor (Knuth's algorithm D).
      int shift = Long.numberOfLeadingZeros(divisor);
      long normalizedDivisor = divisor << shift;
      long upper = ((high - quotientHigh * divisor) << shift) | (low >>> (Long.SIZE - shift));
      long lower = low << shift;
      long firstDigit = computeQuotientDigit(upper, lower >>> 32, normalizedDivisor);
      long partialRemainder = ((upper << 32) | (lower >>> 32)) - firstDigit * normalizedDivisor;
      set(
          quotientHigh,
          (firstDigit << 32)
              | computeQuotientDigit(partialRemainder, lower & 0xFFFFFFFFL, normalizedDivisor));
    }
    return dividendLow - low * divisor;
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
