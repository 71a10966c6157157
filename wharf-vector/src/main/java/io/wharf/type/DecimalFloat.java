package io.wharf.type;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * A mutable decimal floating-point number with {@link #PRECISION} significant digits: a value of
 * {@link TypeKind#DECFLOAT}. Each operation replaces the value with its exact result, rounded half
 * away from zero. A magnitude of 10^{@link #MAX_EXPONENT} is 22003, and one below its reciprocal
 * becomes zero.
 *
 * <p>The 128-bit encoding of a positive number has the biased exponent above a 113-bit coefficient
 * of exactly 34 digits. Zero is 0, and a negative number is the two's complement of its magnitude.
 * Invariant: each number has one encoding, and encodings are ordered as signed integers like their
 * numbers, so comparison, hashing, sorting and negation need no code of their own.
 */
public final class DecimalFloat {
  public static final int PRECISION = 34;
  public static final int MAX_EXPONENT = 3000;
  public static final MathContext MATH_CONTEXT = new MathContext(PRECISION, RoundingMode.HALF_UP);

  /** The bits of the coefficient in the high word. */
  private static final int COEFFICIENT_BITS = 49;

  private static final int EXPONENT_BIAS = 4096;

  /** The largest power of ten that {@link #divideWords} accepts as a divisor. */
  private static final int MAX_DIVISOR_EXPONENT = 36;

  private static final double[] POWERS = new double[80];
  private static final double[] RECIPROCALS = new double[POWERS.length];

  /** Makes an estimate, whose relative error is below 2^-50, a lower bound. */
  private static final double LOWER_BOUND_FACTOR = 1 - 0x1p-48;

  /** Holds 15 digits of each magnitude from 10^-7 to 10^15. */
  private static final Type ORDINARY_DOUBLE_TYPE = Type.decimal(Type.MAX_DECIMAL_PRECISION, 22);

  static {
    for (int exponent = 0; exponent < POWERS.length; exponent++) {
      POWERS[exponent] = BigDecimal.valueOf(1, -exponent).doubleValue();
      RECIPROCALS[exponent] = BigDecimal.valueOf(1, exponent).doubleValue();
    }
  }

  /** -1 for a negative number, else 0. It is unspecified for zero. */
  private long signMask;

  // The magnitude is (high * 2^64 + low) * 10^exponent, with a coefficient of at most 34 digits.
  private long high;
  private long low;
  private int exponent;

  public boolean isZero() {
    return (high | low) == 0;
  }

  /** Returns -1 for a negative number and 0 for a positive one. */
  public long getSignMask() {
    return signMask;
  }

  public long getCoefficientHigh() {
    return high;
  }

  public long getCoefficientLow() {
    return low;
  }

  public int getExponent() {
    return exponent;
  }

  /** Sets the value from the words of a value of an integer, DECIMAL or DECFLOAT {@code type}. */
  @CanIgnoreReturnValue
  public DecimalFloat set(long valueHigh, long valueLow, Type type) {
    if (!type.isDecimalFloat()) {
      return setUnscaled(valueHigh, valueLow, type.scale());
    }
    setWords(valueHigh, valueLow);
    exponent = (int) (high >>> COEFFICIENT_BITS) - EXPONENT_BIAS;
    high &= (1L << COEFFICIENT_BITS) - 1;
    return this;
  }

  @CanIgnoreReturnValue
  DecimalFloat setUnscaled(long valueHigh, long valueLow, int scale) {
    setWords(valueHigh, valueLow);
    exponent = -scale;
    if (high >= Int128.getPowerHigh(PRECISION)) {
      roundWords(0, high, low, approximate(high, low));
    }
    return this;
  }

  /** Sets the finite {@code value}, rounded half to even to {@code digitCount}, at most 15. */
  @CanIgnoreReturnValue
  public DecimalFloat setDouble(double value, int digitCount) {
    if (value != 0 && (Math.abs(value) < 1e-7 || Math.abs(value) >= 1e15)) {
      return set(new BigDecimal(value, new MathContext(digitCount, RoundingMode.HALF_EVEN)));
    }
    Int128 unscaled = new Int128().setDouble(value, digitCount, ORDINARY_DOUBLE_TYPE);
    return set(unscaled.getHigh(), unscaled.getLow(), ORDINARY_DOUBLE_TYPE);
  }

  @CanIgnoreReturnValue
  public DecimalFloat set(BigDecimal value) {
    BigDecimal rounded = value.round(MATH_CONTEXT);
    BigInteger coefficient = rounded.unscaledValue().abs();
    signMask = rounded.signum() >> 1;
    high = coefficient.shiftRight(Long.SIZE).longValue();
    low = coefficient.longValue();
    exponent = -rounded.scale();
    return this;
  }

  /**
   * Sets the value to a 256-bit two's complement integer, whose most significant word is {@code
   * word3}, divided by {@code 10^scale} and by the positive {@code divisor}. Returns false, and
   * leaves the value unspecified, unless the integer has at most 69 digits and its quotient at
   * least 34.
   */
  public boolean trySetQuotient(
      long word3, long word2, long word1, long word0, int scale, long divisor) {
    signMask = word3 >> 63;
    long lower = applySignToLow(word0);
    long middle = applySignToHigh(word1, word0);
    long upper = applySignToHigh(word2, word1 | word0);
    long top = applySignToHigh(word3, word2 | word1 | word0);
    double estimate = approximate(top, upper) * 0x1p128 + approximate(0, middle, lower);
    int droppedCount = estimateDigitCount(estimate / (double) divisor) - PRECISION;
    if (droppedCount < 0 || estimate >= POWERS[PRECISION + MAX_DIVISOR_EXPONENT - 1]) {
      return false;
    }
    exponent = -scale;
    dropDigits(upper, middle, lower, estimate, droppedCount, divisor);
    return true;
  }

  /** Returns {@code result}, set to the encoding of the value. */
  @CanIgnoreReturnValue
  public Int128 encode(Int128 result) {
    if (isZero()) {
      return result.set(0);
    }
    normalize();
    if (exponent + PRECISION > MAX_EXPONENT) {
      throw createOverflowError();
    }
    if (exponent + PRECISION <= -MAX_EXPONENT) {
      return result.set(0);
    }
    long upper = high | ((long) (exponent + EXPONENT_BIAS) << COEFFICIENT_BITS);
    return result.set(applySignToHigh(upper, low), applySignToLow(low));
  }

  /**
   * Rounds the value to the scale of the integer or DECIMAL {@code type}, and returns {@code
   * result}, set to the unscaled value. Throws 22003 if that exceeds the precision of a DECIMAL or
   * underflows an inexact one, or if an integer digit or one of the first six fractional digits is
   * unknown.
   */
  @CanIgnoreReturnValue
  public Int128 roundToType(Type type, Int128 result) {
    if (type.isInexact() && mayUnderflow(type.scale()) && !isZero()) {
      Decimals.checkUnderflow(toBigDecimal(), type);
    }
    if (round(type.scale(), RoundingMode.HALF_UP).isZero()) {
      return result.set(0);
    }
    int shift = exponent + type.scale();
    int digitCount = shift + countDigits();
    if (digitCount > Type.MAX_DECIMAL_PRECISION) {
      throw Decimals.createOverflowError(Decimals.toDecimalType(type));
    }
    requireDigitCount(digitCount - Math.max(type.scale() - Decimals.MIN_SIGNIFICANT_DIGITS, 0));
    result.set(applySignToHigh(high, low), applySignToLow(low)).rescale(shift);
    return type.isInteger() ? result : result.requirePrecision(type);
  }

  /** Returns whether {@code scale} leaves under {@link Decimals#MIN_SIGNIFICANT_DIGITS} digits. */
  public boolean mayUnderflow(int scale) {
    return isBelowPower(
        Math.clamp(Decimals.MIN_SIGNIFICANT_DIGITS - 1L - scale - exponent, 0, PRECISION));
  }

  /** Returns the digit count before the point, or else minus the count of zeros that follow it. */
  public int countIntegerDigits() {
    return countDigits() + exponent;
  }

  public BigDecimal toBigDecimal() {
    return isZero()
        ? BigDecimal.ZERO
        : new Int128().set(applySignToHigh(high, low), applySignToLow(low)).toBigDecimal(-exponent);
  }

  @CanIgnoreReturnValue
  public DecimalFloat negate() {
    signMask = ~signMask;
    return this;
  }

  @CanIgnoreReturnValue
  public DecimalFloat add(DecimalFloat other) {
    if (isZero() || other.isZero()) {
      return isZero() ? copy(other) : this;
    }
    normalize();
    other.normalize();
    boolean isOtherLarger =
        other.exponent == exponent
            ? isLess(high, low, other.high, other.low)
            : other.exponent > exponent;
    DecimalFloat larger = isOtherLarger ? other : this;
    DecimalFloat smaller = isOtherLarger ? this : other;
    int shift = larger.exponent - smaller.exponent;
    if (shift > PRECISION + 1) {
      return copy(larger);
    }
    long powerHigh = Int128.getPowerHigh(shift);
    long powerLow = Int128.getPowerLow(shift);
    // The smaller coefficient is negated if the signs differ.
    long termUpper = signMask ^ other.signMask;
    long termLower = (smaller.low ^ termUpper) - termUpper;
    long termMiddle = (smaller.high ^ termUpper) - (smaller.low == 0 ? termUpper : 0);
    long lower = larger.low * powerLow + termLower;
    long partial =
        Int128.multiplyWrapping(larger.high, larger.low, powerHigh, powerLow) + termMiddle;
    long middle = partial + Int128.getBorrow(lower, termLower);
    long upper =
        multiplyUpper(larger.high, larger.low, powerHigh, powerLow)
            + termUpper
            + Int128.getBorrow(partial, termMiddle)
            + Int128.getBorrow(middle, partial);
    // A sum may exceed 192 bits only if the smaller term is too small to affect its estimate.
    double estimate =
        shift <= Type.MAX_LONG_DECIMAL_PRECISION
            ? approximate(upper, middle, lower)
            : approximate(larger.high, larger.low) * POWERS[shift];
    signMask = larger.signMask;
    exponent = smaller.exponent;
    roundWords(upper, middle, lower, estimate);
    return this;
  }

  @CanIgnoreReturnValue
  public DecimalFloat multiply(DecimalFloat other) {
    signMask ^= other.signMask;
    exponent += other.exponent;
    roundWords(
        multiplyUpper(high, low, other.high, other.low),
        Int128.multiplyWrapping(high, low, other.high, other.low),
        low * other.low,
        approximate(high, low) * approximate(other.high, other.low));
    return this;
  }

  /** Throws 22012 if {@code divisor} is zero. */
  @CanIgnoreReturnValue
  public DecimalFloat divide(DecimalFloat divisor) {
    if (divisor.isZero()) {
      throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    if (isZero()) {
      return this;
    }
    signMask ^= divisor.signMask;
    exponent -= divisor.exponent;
    if (divisor.isBelowPower(9) && isBelowPower(Type.MAX_LONG_DECIMAL_PRECISION)) {
      divideLongs(divisor.low);
      return this;
    }
    double reciprocal = 1 / approximate(divisor.high, divisor.low);
    normalize();
    // The quotient of the dividend times 10^shift has exactly 34 digits, also after rounding.
    int digitCount = divisor.countDigits();
    long paddingHigh = Int128.getPowerHigh(PRECISION - digitCount);
    long paddingLow = Int128.getPowerLow(PRECISION - digitCount);
    long paddedHigh = Int128.multiplyWrapping(divisor.high, divisor.low, paddingHigh, paddingLow);
    int shift = digitCount - 1 + getLessBit(high, low, paddedHigh, divisor.low * paddingLow);
    long powerHigh = Int128.getPowerHigh(shift);
    long powerLow = Int128.getPowerLow(shift);
    exponent -= shift;
    divideWords(
        multiplyUpper(high, low, powerHigh, powerLow),
        Int128.multiplyWrapping(high, low, powerHigh, powerLow),
        low * powerLow,
        approximate(high, low) * POWERS[shift],
        divisor.high,
        divisor.low,
        reciprocal);
    return this;
  }

  /** Divides a coefficient of at most 18 digits by a {@code divisor} of at most 9. */
  private void divideLongs(long divisor) {
    int paddingCount = Type.MAX_LONG_DECIMAL_PRECISION - Decimals.countDigits(low);
    long dividend = low * Decimals.getPowerOfTen(paddingCount);
    // Long division yields the first 18 digits in two steps, and the other 16 in two more.
    long head = dividend / divisor;
    int missingCount = Type.MAX_LONG_DECIMAL_PRECISION - Decimals.countDigits(head);
    dividend = dividend % divisor * Decimals.getPowerOfTen(missingCount);
    head = head * Decimals.getPowerOfTen(missingCount) + dividend / divisor;
    long step = 100_000_000;
    dividend = dividend % divisor * step;
    long tail = dividend / divisor * step + (dividend % divisor * step + (divisor >> 1)) / divisor;
    high = Math.multiplyHigh(head, step * step);
    low = head * (step * step);
    addToCoefficient(tail);
    exponent -= paddingCount + missingCount + PRECISION - Type.MAX_LONG_DECIMAL_PRECISION;
  }

  /**
   * Rounds to {@code scale} fractional digits, which may be negative.
   *
   * @param mode HALF_UP, DOWN, FLOOR or CEILING
   */
  @CanIgnoreReturnValue
  public DecimalFloat round(long scale, RoundingMode mode) {
    int newExponent = -Math.clamp(scale, -2 * MAX_EXPONENT, 2 * MAX_EXPONENT);
    if (newExponent <= exponent || isZero()) {
      return this;
    }
    int droppedCount = Math.min(newExponent - exponent, PRECISION + 1);
    long oldHigh = high;
    long oldLow = low;
    long powerHigh = Int128.getPowerHigh(droppedCount);
    long powerLow = Int128.getPowerLow(droppedCount);
    exponent = newExponent;
    divideWords(
        0, high, low, approximate(high, low), powerHigh, powerLow, RECIPROCALS[droppedCount]);
    if (mode != RoundingMode.HALF_UP) {
      long restoredHigh = Int128.multiplyWrapping(high, low, powerHigh, powerLow);
      long restoredLow = low * powerLow;
      addToCoefficient(
          mode == (signMask == 0 ? RoundingMode.CEILING : RoundingMode.FLOOR)
              ? getLessBit(restoredHigh, restoredLow, oldHigh, oldLow)
              : -getLessBit(oldHigh, oldLow, restoredHigh, restoredLow));
    }
    return this;
  }

  /**
   * Throws 22003 if a result depends on the first {@code digitCount} digits, more than are kept.
   */
  public static void requireDigitCount(int digitCount) {
    if (digitCount > PRECISION) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric overflow: the result needs %d significant digits of an inexact value, which has %d",
          digitCount,
          PRECISION);
    }
  }

  public static WharfException createOverflowError() {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric overflow: an intermediate value must be less than 10^%d",
        MAX_EXPONENT);
  }

  private void setWords(long valueHigh, long valueLow) {
    signMask = valueHigh >> 63;
    high = applySignToHigh(valueHigh, valueLow);
    low = applySignToLow(valueLow);
  }

  private DecimalFloat copy(DecimalFloat other) {
    signMask = other.signMask;
    high = other.high;
    low = other.low;
    exponent = other.exponent;
    return this;
  }

  /** Pads a coefficient other than zero to 34 digits. */
  private void normalize() {
    if (isBelowPower(PRECISION - 1)) {
      int shift = PRECISION - countDigits();
      long powerLow = Int128.getPowerLow(shift);
      high = Int128.multiplyWrapping(high, low, Int128.getPowerHigh(shift), powerLow);
      low *= powerLow;
      exponent -= shift;
    }
  }

  private int countDigits() {
    int bitCount =
        high == 0
            ? Long.SIZE - Long.numberOfLeadingZeros(low)
            : 2 * Long.SIZE - Long.numberOfLeadingZeros(high);
    // 1233 / 4096 is about log10(2).
    int estimate = (bitCount * 1233) >>> 12;
    return estimate
        + 1
        - getLessBit(high, low, Int128.getPowerHigh(estimate), Int128.getPowerLow(estimate));
  }

  /** Returns the digit count of the integer that {@code estimate} approximates, or one less. */
  private static int estimateDigitCount(double estimate) {
    double bound = estimate * LOWER_BOUND_FACTOR;
    int count = (Math.max(Math.getExponent(bound) + 1, 0) * 1233) >>> 12;
    return count + (int) (Double.doubleToRawLongBits(POWERS[count] - bound) >>> 63);
  }

  /**
   * Sets the coefficient to an integer of at most 70 digits, given by its low 192 bits and an
   * {@code estimate}, rounded to 34 digits. The exponent increases by the dropped digits.
   */
  private void roundWords(long upper, long middle, long lower, double estimate) {
    int droppedCount = estimateDigitCount(estimate) - PRECISION;
    high = middle;
    low = lower;
    if (droppedCount > 0 || !isBelowPower(PRECISION)) {
      dropDigits(upper, middle, lower, estimate, Math.max(droppedCount, 1), 1);
    }
  }

  /** Divides by {@code divisor * 10^minimumCount}, or ten times that if 35 digits would remain. */
  private void dropDigits(
      long upper, long middle, long lower, double estimate, int minimumCount, long divisor) {
    long powerLow = Int128.getPowerLow(minimumCount);
    divideWords(
        upper,
        middle,
        lower,
        estimate,
        Int128.multiplyWrapping(0, divisor, Int128.getPowerHigh(minimumCount), powerLow),
        divisor * powerLow,
        divisor == 1 ? RECIPROCALS[minimumCount] : RECIPROCALS[minimumCount] / (double) divisor);
    if (isBelowPower(PRECISION)) {
      exponent += minimumCount;
    } else {
      dropDigits(upper, middle, lower, estimate, minimumCount + 1, divisor);
    }
  }

  /**
   * Sets the coefficient to a quotient below 2^113, rounded half up. The dividend is given by its
   * low 192 bits and an {@code estimate}, and the divisor is at most 10^36.
   *
   * <p>The quotient's high word, its next 32 bits and its rest are each estimated in floating
   * point, with a relative error of about 2^-50. The first two are lower bounds, so each remainder
   * is non-negative and below 2^186, and is therefore exact although it is computed modulo 2^192.
   */
  private void divideWords(
      long upper,
      long middle,
      long lower,
      double estimate,
      long divisorHigh,
      long divisorLow,
      double reciprocal) {
    double rest = estimate * reciprocal;
    long restMiddle = middle;
    long restLower = lower;
    high = 0;
    low = 0;
    if (rest >= 0x1p46) {
      long first = (long) (rest * 0x1p-64 - 0.875);
      long product = first * divisorLow;
      long restUpper =
          upper
              - Int128.multiplyWrapping(0, first, divisorHigh, divisorLow)
              - Int128.getBorrow(middle, product);
      restMiddle -= product;
      long second =
          (long) (approximate(restUpper, restMiddle, lower) * (reciprocal * 0x1p-32) - 0x1p-10);
      // The product by the divisor is subtracted from bits 32 to 159 of the remainder.
      long shiftedLow = (restMiddle << 32) | (lower >>> 32);
      product = second * divisorLow;
      long shiftedHigh =
          ((restUpper << 32) | (restMiddle >>> 32))
              - Int128.multiplyWrapping(0, second, divisorHigh, divisorLow)
              - Int128.getBorrow(shiftedLow, product);
      shiftedLow -= product;
      long lowestBits = lower & 0xFFFFFFFFL;
      restMiddle = (shiftedHigh << 32) | (shiftedLow >>> 32);
      restLower = (shiftedLow << 32) | lowestBits;
      rest = (approximate(shiftedHigh, shiftedLow) * 0x1p32 + (double) lowestBits) * reciprocal;
      high = first + (second >>> 32);
      low = second << 32;
    }
    // This is the rounded quotient of the rest, or one less.
    long last = (long) rest;
    restMiddle -=
        Int128.multiplyWrapping(0, last, divisorHigh, divisorLow)
            + Int128.getBorrow(restLower, last * divisorLow);
    restLower -= last * divisorLow;
    long doubledHigh = (restMiddle << 1) | (restLower >>> 63);
    addToCoefficient(last + 1 - getLessBit(doubledHigh, restLower << 1, divisorHigh, divisorLow));
  }

  private void addToCoefficient(long addend) {
    long sum = low + addend;
    high += (addend >> 63) + Int128.getBorrow(sum, low);
    low = sum;
  }

  private boolean isBelowPower(int digitCount) {
    return isLess(high, low, Int128.getPowerHigh(digitCount), Int128.getPowerLow(digitCount));
  }

  private long applySignToLow(long word) {
    return (word ^ signMask) - signMask;
  }

  private long applySignToHigh(long word, long lowerWords) {
    return (word ^ signMask) - (lowerWords == 0 ? signMask : 0);
  }

  private static boolean isLess(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return getLessBit(leftHigh, leftLow, rightHigh, rightLow) != 0;
  }

  /** Returns 1 if the difference of the operands, which must fit 128 bits, is negative, else 0. */
  private static int getLessBit(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return (int) ((leftHigh - rightHigh - Int128.getBorrow(leftLow, rightLow)) >>> 63);
  }

  /** Returns bits 128 to 191 of the product of two non-negative 128-bit integers. */
  private static long multiplyUpper(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    long carry = Math.unsignedMultiplyHigh(leftLow, rightLow);
    long partial = carry + leftHigh * rightLow;
    return leftHigh * rightHigh
        + Math.unsignedMultiplyHigh(leftHigh, rightLow)
        + Math.unsignedMultiplyHigh(leftLow, rightHigh)
        + Int128.getBorrow(partial, carry)
        + Int128.getBorrow(partial + leftLow * rightHigh, partial);
  }

  /** Approximates a non-negative 192-bit integer without its lowest bit. */
  private static double approximate(long upper, long middle, long lower) {
    return approximate(upper, middle) * 0x1p64 + (double) (lower >>> 1) * 2;
  }

  /** Approximates a non-negative integer below 2^126. */
  private static double approximate(long upper, long lower) {
    return (double) (upper + (lower >>> 63)) * 0x1p64 + (double) lower;
  }
}
