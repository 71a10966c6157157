package io.wharf.exec.expression;

import java.math.BigInteger;

/**
 * Divides by one positive number with a multiplication (Granlund and Montgomery, 1994). Immutable.
 */
final class Divisor {
  private final long divisor;
  private final long multiplier;
  private final int shift;

  Divisor(long divisor) {
    this.divisor = divisor;
    shift = Long.SIZE - Long.numberOfLeadingZeros(divisor - 1);
    multiplier =
        BigInteger.ONE
                .shiftLeft(Long.SIZE - 1 + shift)
                .divide(BigInteger.valueOf(divisor))
                .longValue()
            + 1;
  }

  /** Returns the quotient, rounded toward negative infinity. */
  long divideFloor(long dividend) {
    long sign = dividend >> 63;
    return (Math.unsignedMultiplyHigh(multiplier, (dividend ^ sign) << 1) >>> shift) ^ sign;
  }

  /** Returns the quotient, rounded toward zero. */
  long divideTruncated(long dividend) {
    long quotient = divideFloor(dividend);
    return quotient + ((dividend & (quotient * divisor - dividend)) >>> 63);
  }

  /**
   * Returns the quotient, with halves rounded away from zero. {@code dividend} is not the least
   * long.
   */
  long divideRounded(long dividend) {
    long magnitude = Math.abs(dividend);
    long quotient = divideFloor(magnitude);
    long remainder = magnitude - quotient * divisor;
    return Long.signum(dividend) * (quotient + 1 + ((2 * remainder - divisor) >> 63));
  }
}
