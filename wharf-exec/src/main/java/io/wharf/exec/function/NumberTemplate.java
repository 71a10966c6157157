package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code to_char} template for numbers: digits (9 and 0), separators (. , D G), FM, a sign (S or
 * MI) and literal text.
 */
final class NumberTemplate {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?<prefix>#)(?<leadingSign>S?)(?<integer>[90,G]*)(?:[.D](?<fraction>[90]*))?(?<trailingSign>S|MI|)(?<suffix>#)"
              .replace("#", "(?:\"[^\"]*\"|[^\"90.,\\p{Alpha}])*+"),
          Pattern.CASE_INSENSITIVE);

  private final boolean unpadded;
  private final String prefix;
  private final boolean leadingSign;
  private final String integerPattern;
  private final boolean hasPoint;
  private final String fractionPattern;
  private final String trailingSign;
  private final String suffix;

  private NumberTemplate(String template) {
    String withoutFillMode = template.replaceFirst("(?i)^((?:\"[^\"]*\"|[^\"F])*+)FM", "$1");
    unpadded = !withoutFillMode.equals(template);
    Matcher parts = SYNTAX.matcher(withoutFillMode);
    if (!parts.matches() || isMalformed(parts)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "number template \"%s\" is not supported: use 9, 0, separators, FM, S, MI and quoted text",
          template);
    }
    prefix = parts.group("prefix").replace("\"", "");
    boolean startsWithSign = !parts.group("leadingSign").isEmpty();
    // PostgreSQL writes the sign last if no integer digit follows S.
    leadingSign = startsWithSign && !parts.group("integer").isEmpty();
    integerPattern = parts.group("integer").replaceAll("[Gg]", ",");
    hasPoint = parts.group("fraction") != null;
    fractionPattern = Objects.requireNonNullElse(parts.group("fraction"), "");
    trailingSign =
        startsWithSign && !leadingSign ? "S" : parts.group("trailingSign").toUpperCase(Locale.ROOT);
    suffix = parts.group("suffix").replace("\"", "");
  }

  /**
   * Returns whether the template has two signs, a sign directly after its point, or a separator or
   * a sign but no digit.
   */
  private static boolean isMalformed(Matcher parts) {
    String number = parts.group().substring(parts.end("prefix"), parts.start("suffix"));
    return number.matches("(?i)[^90]+|(S.*|.*[.D])(S|MI)");
  }

  static boolean supports(Type type) {
    return type.isInteger()
        || type.kind() == TypeKind.DECIMAL
        || type.getPhysicalType() == PhysicalType.DOUBLE;
  }

  static RowFunction createFormatter() {
    ParsedArgument<NumberTemplate> template = new ParsedArgument<>(1, NumberTemplate::new);
    return call -> {
      NumberTemplate parsed = template.getValue(call);
      call.returnString(
          call.getType(0).getPhysicalType() == PhysicalType.DOUBLE
              ? parsed.formatFloat(
                  call.getDouble(0), Decimals.getSignificantDigits(call.getType(0)))
              : parsed.formatRounded(
                  call.getBigDecimal(0)
                      .setScale(parsed.fractionPattern.length(), RoundingMode.HALF_UP),
                  false));
    };
  }

  /** Omits the fractional digits beyond {@code significantDigits}. */
  private String formatFloat(double value, int significantDigits) {
    if (!Double.isFinite(value)) {
      // PostgreSQL lays out the name as it would the digits of an integer part.
      String name = Double.toString(Math.abs(value));
      int scale =
          name.length() <= countIntegerDigits()
              ? 0
              : Math.clamp(significantDigits - name.length(), 0, fractionPattern.length());
      return formatDigits(value < 0, name, "0".repeat(scale));
    }
    BigDecimal exact = new BigDecimal(value);
    int integerDigitCount = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
    int scale = Math.clamp(significantDigits - integerDigitCount, 0, fractionPattern.length());
    return formatRounded(
        exact.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0);
  }

  /** A float keeps its sign when it is rounded to zero, and a numeric does not. */
  private String formatRounded(BigDecimal value, boolean isNegativeFloat) {
    String[] parts = value.abs().toPlainString().split("\\.", 2);
    return formatDigits(
        isNegativeFloat || value.signum() < 0, parts[0], parts.length == 1 ? "" : parts[1]);
  }

  private int countIntegerDigits() {
    return integerPattern.replace(",", "").length();
  }

  private String formatDigits(boolean isNegative, String integerPart, String fractionPart) {
    if (integerPattern.isEmpty() && fractionPattern.isEmpty()) {
      return prefix + suffix;
    }
    int scale = fractionPart.length();
    String integerDigits = integerPart.equals("0") && scale > 0 ? "" : integerPart;
    boolean overflows = integerPart.length() > countIntegerDigits();
    String number =
        overflows ? integerPattern.replaceAll("[90]", "#") : formatIntegerPart(integerDigits);
    String padding = unpadded ? "" : " ".repeat(integerPattern.length() - number.length());
    if (scale > 0) {
      int length = scale;
      String fraction = overflows ? "#".repeat(scale) : fractionPart;
      while (unpadded
          && length > fractionPattern.lastIndexOf('0') + 1
          && fraction.charAt(length - 1) == '0') {
        length--;
      }
      number += (number.isEmpty() && length == 0 ? "0." : ".") + fraction.substring(0, length);
    } else if (overflows && hasPoint) {
      number += ".";
    }
    String sign =
        isNegative ? "-" : leadingSign || trailingSign.equals("S") ? "+" : unpadded ? "" : " ";
    return prefix + padding + (trailingSign.isEmpty() ? sign + number : number + sign) + suffix;
  }

  /** Fills the pattern from the right, as far as the first digit or the first 0 of the pattern. */
  private String formatIntegerPart(String digits) {
    StringBuilder reversed = new StringBuilder();
    int firstZero = integerPattern.indexOf('0');
    int remainingCount = digits.length();
    for (int i = integerPattern.length() - 1;
        i >= 0 && (remainingCount > 0 || (firstZero >= 0 && i >= firstZero));
        i--) {
      reversed.append(
          integerPattern.charAt(i) == ','
              ? ','
              : remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
    }
    return reversed.reverse().toString();
  }
}
