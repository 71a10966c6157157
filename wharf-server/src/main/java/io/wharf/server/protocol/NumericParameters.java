package io.wharf.server.protocol;

import io.wharf.type.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Fits a client's numeric into 38 digits. Drivers send the float 19.99 with its 50 exact digits.
 */
final class NumericParameters {
  /** The significant digits that identify a double. */
  private static final int DOUBLE_DIGIT_COUNT = 17;

  /** Leaves 18 integer digits to the other operand of a sum or a comparison. */
  private static final int MIN_SHORTENED_SCALE = 20;

  private NumericParameters() {}

  /**
   * Returns {@code value} itself if it fits, or if shortening it would keep too few digits.
   * Otherwise, the result compares with every number of a smaller scale as {@code value} does, and
   * rounds to each such scale as it does.
   */
  static BigDecimal shortenFraction(BigDecimal value) {
    long integerDigits = (long) value.precision() - value.scale();
    long maxScale = Type.MAX_DECIMAL_PRECISION - Math.max(integerDigits, 0);
    long minScale = Math.max(MIN_SHORTENED_SCALE, DOUBLE_DIGIT_COUNT - integerDigits);
    if (value.scale() <= maxScale || minScale > maxScale) {
      return value;
    }
    boolean isShort =
        new BigDecimal(value.doubleValue()).compareTo(value) == 0
            || value.setScale((int) minScale, RoundingMode.DOWN).compareTo(value) == 0;
    int scale = (int) (isShort ? minScale : maxScale);
    BigDecimal truncated = value.setScale(scale, RoundingMode.DOWN);
    // A last digit of 0 or 5 would turn the dropped digits into an equality or a tie.
    return truncated.unscaledValue().mod(BigInteger.valueOf(5)).signum() == 0
        ? value.setScale(scale, RoundingMode.UP)
        : truncated;
  }
}
