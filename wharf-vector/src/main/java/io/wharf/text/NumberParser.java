package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads integers, decimals and floats. Plain numbers of up to 18 digits are read directly from
 * bytes, and the rest by the JDK's parsers. Not thread-safe.
 */
final class NumberParser {
  /** An underscore may separate two digits. */
  private static final Pattern DIGIT_SEPARATOR =
      Pattern.compile("(?<=\\p{XDigit})_(?=\\p{XDigit})");

  private static final Pattern INTEGER =
      Pattern.compile("([+-]?)(?:0x(\\p{XDigit}+)|0o([0-7]+)|0b([01]+)|(\\d+))");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++(?:\\.\\d*+)?|\\.\\d++)(?:e[+-]?\\d{1,9})?");
  private static final Pattern NON_FINITE = Pattern.compile("[+-]?(?:nan|inf|infinity)");
  private static final int[] RADIX_BY_GROUP = {0, 0, 16, 8, 2, 10};
  private static final int MAX_NUMERIC_LENGTH = 1000;

  private long magnitude;
  private boolean negative;

  /** The digits after the decimal point, or -1 if there is no point. */
  private int fractionDigits;

  long parseInteger(TypeKind kind, byte[] data, int start, int end) {
    long value =
        tryScanPlain(data, start, end) && fractionDigits < 0
            ? getSignedValue()
            : parseAnyInteger(kind, Utf8.decode(data, start, end));
    if ((kind == TypeKind.INTEGER && value != (int) value)
        || (kind == TypeKind.SMALLINT && value != (short) value)) {
      throw createRangeError(kind, Utf8.decode(data, start, end));
    }
    return value;
  }

  private static long parseAnyInteger(TypeKind kind, String text) {
    Matcher matcher = INTEGER.matcher(removeSeparators(text));
    if (!matcher.matches()) {
      throw TextCodec.createSyntaxError(SqlState.INVALID_TEXT_REPRESENTATION, kind, text);
    }
    int group = 2;
    while (matcher.group(group) == null) {
      group++;
    }
    try {
      return Long.parseLong(matcher.group(1) + matcher.group(group), RADIX_BY_GROUP[group]);
    } catch (NumberFormatException _) {
      throw createRangeError(kind, text);
    }
  }

  void parseDecimal(Type type, byte[] data, int start, int end, Int128 result) {
    if (tryScanPlain(data, start, end)
        && type.scale() <= 20
        && !(type.isUnconstrained() && fractionDigits > type.scale())) {
      result
          .set(getSignedValue())
          .rescale(type.scale() - Math.max(fractionDigits, 0))
          .requirePrecision(type);
    } else {
      result.set(parseNumeric(Utf8.decode(data, start, end)), type);
    }
  }

  static BigDecimal parseNumeric(String text) {
    String digits = removeSeparators(text);
    if (NON_FINITE.matcher(digits).matches()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "value \"%s\" is not supported for type numeric", text);
    }
    if (!DECIMAL.matcher(digits).matches()) {
      throw TextCodec.createSyntaxError(
          SqlState.INVALID_TEXT_REPRESENTATION, TypeKind.DECIMAL, text);
    }
    if (digits.length() > MAX_NUMERIC_LENGTH) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric value of %d characters exceeds the limit of %d",
          digits.length(),
          MAX_NUMERIC_LENGTH);
    }
    return new BigDecimal(digits);
  }

  double parseFloat(TypeKind kind, byte[] data, int start, int end) {
    boolean single = kind == TypeKind.REAL;
    // If the digits and the power of ten are exact, their quotient is rounded once, and so
    // correctly.
    if (tryScanPlain(data, start, end)
        && (single ? magnitude < 1 << 24 && fractionDigits <= 10 : magnitude < 1L << 53)) {
      long divisor = Decimals.getPowerOfTen(Math.max(fractionDigits, 0));
      double value =
          single ? (float) magnitude / (float) divisor : (double) magnitude / (double) divisor;
      return negative ? -value : value;
    }
    String text = Utf8.decode(data, start, end);
    String digits = text.trim().toLowerCase(Locale.ROOT);
    Matcher matcher = DECIMAL.matcher(digits);
    if (!matcher.matches()) {
      if (!NON_FINITE.matcher(digits).matches()) {
        throw TextCodec.createSyntaxError(SqlState.INVALID_TEXT_REPRESENTATION, kind, text);
      }
      return digits.endsWith("nan")
          ? Double.NaN
          : digits.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    double value = single ? Float.parseFloat(digits) : Double.parseDouble(digits);
    if (Double.isInfinite(value)
        || (value == 0 && matcher.group(1).chars().anyMatch(digit -> digit > '0'))) {
      throw createRangeError(kind, text);
    }
    return value;
  }

  /** Reads {@code [-]digits[.digits]} with 1 to 18 digits, or returns false. */
  private boolean tryScanPlain(byte[] data, int start, int end) {
    negative = start < end && data[start] == '-';
    int firstDigit = negative ? start + 1 : start;
    int pointIndex = -1;
    long value = 0;
    for (int index = firstDigit; index < end; index++) {
      int digit = data[index] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
      } else if (data[index] == '.' && pointIndex < 0) {
        pointIndex = index;
      } else {
        return false;
      }
    }
    magnitude = value;
    fractionDigits = pointIndex < 0 ? -1 : end - pointIndex - 1;
    int digitCount = end - firstDigit - (pointIndex < 0 ? 0 : 1);
    return digitCount >= 1 && digitCount <= Type.MAX_LONG_DECIMAL_PRECISION;
  }

  private long getSignedValue() {
    return negative ? -magnitude : magnitude;
  }

  private static String removeSeparators(String text) {
    String number = text.trim().toLowerCase(Locale.ROOT);
    return number.indexOf('_') < 0 ? number : DIGIT_SEPARATOR.matcher(number).replaceAll("");
  }

  private static WharfException createRangeError(TypeKind kind, String text) {
    return WharfException.format(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"%s\" is out of range for type %s",
        text,
        kind.getSqlName());
  }
}
