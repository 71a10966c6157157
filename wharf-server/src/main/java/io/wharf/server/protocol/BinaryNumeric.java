package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The binary format of {@code numeric}: the digit count, the weight of the first digit, the sign
 * and the display scale, then base-10000 digits that are aligned to the decimal point. All are 16
 * bits wide. Not thread-safe.
 */
final class BinaryNumeric {
  private static final int BASE = 10_000;
  private static final int BASE_EXPONENT = 4;
  private static final int NEGATIVE = 0x4000;
  private static final int HEADER_BYTES = 8;
  private static final int MAX_DIGIT_COUNT = 32;

  private final Int128 magnitude = new Int128();
  private final int[] digits = new int[MAX_DIGIT_COUNT]; // The least significant is first.

  void encode(long high, long low, Type type, TextBuffer output) {
    int scale = type.scale();
    int fractionDigitCount = Math.ceilDiv(scale, BASE_EXPONENT);
    long padding = Decimals.getPowerOfTen(fractionDigitCount * BASE_EXPONENT - scale);
    int end = 0;
    for (magnitude.set(high, low).abs(); magnitude.getSign() != 0; end++) {
      digits[end] =
          (int)
              (end == 0
                  ? magnitude.divideMagnitude(BASE / padding) * padding
                  : magnitude.divideMagnitude(BASE));
    }
    int start = 0;
    while (start < end && digits[start] == 0) {
      start++;
    }
    NetworkOrder.appendShort(output, end - start);
    NetworkOrder.appendShort(output, end == 0 ? 0 : end - fractionDigitCount - 1);
    NetworkOrder.appendShort(output, high < 0 ? NEGATIVE : 0);
    NetworkOrder.appendShort(
        output,
        type.isUnconstrained() ? countFractionalDigits(start, end, fractionDigitCount) : scale);
    for (int i = end - 1; i >= start; i--) {
      NetworkOrder.appendShort(output, digits[i]);
    }
  }

  /**
   * Returns the decimal digits of the fraction without its trailing zeros, for {@code digits[start,
   * end)}.
   */
  private int countFractionalDigits(int start, int end, int fractionDigitCount) {
    if (start == end) {
      return 0;
    }
    int count = (fractionDigitCount - start) * BASE_EXPONENT;
    for (int digit = digits[start]; digit % 10 == 0; digit /= 10) {
      count--;
    }
    return Math.max(count, 0);
  }

  static BigDecimal decode(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES
        || input.remaining() != HEADER_BYTES + 2 * input.getChar(input.position())) {
      throw createFormatError("length", input.remaining());
    }
    int digitCount = input.getChar();
    int weight = input.getShort();
    int sign = input.getChar();
    int scale = input.getChar();
    if (sign != 0 && sign != NEGATIVE) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "numeric NaN and infinity are not supported");
    }
    if (digitCount > MAX_DIGIT_COUNT
        || Math.abs(weight) > MAX_DIGIT_COUNT
        || scale > MAX_DIGIT_COUNT * BASE_EXPONENT) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric value has more than %d digits",
          Type.MAX_DECIMAL_PRECISION);
    }
    BigDecimal value = BigDecimal.ZERO;
    for (int i = 0; i < digitCount; i++) {
      int digit = input.getChar();
      if (digit >= BASE) {
        throw createFormatError("digit", digit);
      }
      value = value.add(BigDecimal.valueOf(digit, (i - weight) * BASE_EXPONENT));
    }
    return (sign == NEGATIVE ? value.negate() : value).setScale(scale, RoundingMode.DOWN);
  }

  private static WharfException createFormatError(String fieldName, int value) {
    return WharfException.format(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "invalid %s %d in a binary numeric",
        fieldName,
        value);
  }
}
