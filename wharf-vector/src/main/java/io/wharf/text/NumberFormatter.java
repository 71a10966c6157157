package io.wharf.text;

import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.Type;

/** Writes decimals and floats. Not thread-safe. */
final class NumberFormatter {
  private final StringBuilder digits = new StringBuilder();
  private final Int128 magnitude = new Int128();

  void formatDecimal(long high, long low, Type type, TextBuffer output) {
    int scale = type.scale();
    if (high < 0) {
      output.appendByte('-');
    }
    magnitude.set(high, low).abs();
    appendMagnitude(scale + 1, output);
    if (scale > 0) {
      byte[] data = output.reserve(1);
      int pointIndex = output.getLength() - scale;
      System.arraycopy(data, pointIndex, data, pointIndex + 1, scale);
      data[pointIndex] = '.';
      int end = output.getLength() + 1;
      while (type.isUnconstrained() && data[end - 1] == '0') {
        end--;
      }
      output.setLength(end == pointIndex + 1 ? pointIndex : end);
    }
  }

  private void appendMagnitude(int minimumDigitCount, TextBuffer output) {
    if (magnitude.fitsLong()) {
      output.appendPadded(magnitude.getLow(), minimumDigitCount);
      return;
    }
    int groupDigits = Type.MAX_LONG_DECIMAL_PRECISION;
    long lastGroup = magnitude.divideMagnitude(Decimals.getPowerOfTen(groupDigits));
    appendMagnitude(minimumDigitCount - groupDigits, output);
    output.appendPadded(lastGroup, groupDigits);
  }

  /** Writes the shortest digits that read back as {@code value}, a float if {@code single}. */
  void formatFloat(double value, boolean single, TextBuffer output) {
    if (!Double.isFinite(value)) {
      output.append(Double.toString(value));
      return;
    }
    if (Math.copySign(1, value) < 0) {
      output.appendByte('-');
    }
    if (value == 0) {
      output.appendByte('0');
      return;
    }
    if (!single && Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7) {
      appendPlainDouble(Math.abs(value), output);
      return;
    }
    int exponent = extractDigits(Math.abs(value), single);
    if (exponent < -4 || exponent >= (single ? 6 : 15)) {
      appendDigits(0, output);
      output.appendByte('e');
      output.appendByte(exponent < 0 ? '-' : '+');
      output.appendPadded(Math.abs(exponent), 2);
    } else {
      appendDigits(exponent, output);
    }
  }

  /** Java writes this range as PostgreSQL does, except for the ".0" of an integer. */
  private void appendPlainDouble(double value, TextBuffer output) {
    digits.setLength(0);
    digits.append(value);
    int count = digits.length() - (value == Math.rint(value) ? 2 : 0);
    byte[] data = output.reserve(count);
    int start = output.getLength();
    for (int index = 0; index < count; index++) {
      data[start + index] = (byte) digits.charAt(index);
    }
    output.setLength(start + count);
  }

  /** Stores the significant digits in {@link #digits}, and returns the first one's power of ten. */
  private int extractDigits(double value, boolean single) {
    digits.setLength(0);
    if (single) {
      digits.append((float) value);
    } else {
      digits.append(value);
    }
    int pointIndex = digits.indexOf(".");
    int exponent = pointIndex - 1;
    int exponentIndex = digits.indexOf("E");
    if (exponentIndex >= 0) {
      exponent += Integer.parseInt(digits, exponentIndex + 1, digits.length(), 10);
      digits.setLength(exponentIndex);
    }
    digits.deleteCharAt(pointIndex);
    while (digits.charAt(0) == '0') {
      digits.deleteCharAt(0);
      exponent--;
    }
    while (digits.charAt(digits.length() - 1) == '0') {
      digits.setLength(digits.length() - 1);
    }
    return exponent;
  }

  private void appendDigits(int exponent, TextBuffer output) {
    for (int index = Math.min(exponent, 0);
        index <= Math.max(exponent, digits.length() - 1);
        index++) {
      if (index == exponent + 1) {
        output.appendByte('.');
      }
      output.appendByte(index >= 0 && index < digits.length() ? digits.charAt(index) : '0');
    }
  }
}
