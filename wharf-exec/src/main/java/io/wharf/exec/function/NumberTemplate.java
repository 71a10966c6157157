package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  /** Null if the template has no decimal point. */
  private final @Nullable String fractionPattern;

  private final String trailingSign;
  private final String suffix;

  private NumberTemplate(String template) {
    String withoutFillMode = template.replaceFirst("(?i)FM", "");
    unpadded = !withoutFillMode.equals(template);
    Matcher parts = SYNTAX.matcher(withoutFillMode);
    if (!parts.matches()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "number template \"%s\" is not supported: use 9, 0, separators, FM, S, MI and quoted text",
          template);
    }
    prefix = parts.group("prefix").replace("\"", "");
    leadingSign = !parts.group("leadingSign").isEmpty();
    integerPattern = parts.group("integer").replaceAll("[Gg]", ",");
    fractionPattern = parts.group("fraction");
    trailingSign = parts.group("trailingSign").toUpperCase(Locale.ROOT);
    suffix = parts.group("suffix").replace("\"", "");
  }

  static boolean supports(Type type) {
    return type.isInteger()
        || type.kind() == TypeKind.DECIMAL
        || type.getPhysicalType() == PhysicalType.DOUBLE;
  }

  static RowFunction createFormatter() {
    ParsedArgument<NumberTemplate> template = new ParsedArgument<>(1, NumberTemplate::new);
    return call -> {
      if (call.getType(0).getPhysicalType() != PhysicalType.DOUBLE) {
        call.returnString(
            template.getValue(call).format(call.getBigDecimal(0), RoundingMode.HALF_UP));
      } else if (Double.isFinite(call.getDouble(0))) {
        call.returnString(
            template
                .getValue(call)
                .format(new BigDecimal(call.getDouble(0)), RoundingMode.HALF_EVEN));
      } else {
        call.returnString(Double.toString(call.getDouble(0)));
      }
    };
  }

  private String format(BigDecimal value, RoundingMode mode) {
    if (integerPattern.isEmpty() && fractionPattern == null) {
      return prefix + suffix;
    }
    int scale = fractionPattern == null ? 0 : fractionPattern.length();
    BigDecimal rounded = value.setScale(scale, mode);
    String digits = rounded.abs().toPlainString();
    String integerDigits = scale == 0 ? digits : digits.substring(0, digits.length() - scale - 1);
    if (integerDigits.equals("0") && fractionPattern != null) {
      integerDigits = "";
    }
    boolean overflows = integerDigits.length() > integerPattern.replace(",", "").length();
    String number =
        overflows ? integerPattern.replaceAll("[90]", "#") : formatIntegerPart(integerDigits);
    String padding = unpadded ? "" : " ".repeat(integerPattern.length() - number.length());
    if (fractionPattern != null) {
      int length = scale;
      String fraction = overflows ? "#".repeat(scale) : digits.substring(digits.length() - scale);
      while (unpadded
          && length > fractionPattern.lastIndexOf('0') + 1
          && fraction.charAt(length - 1) == '0') {
        length--;
      }
      number += (number.isEmpty() && length == 0 ? "0." : ".") + fraction.substring(0, length);
    }
    String sign =
        rounded.signum() < 0
            ? "-"
            : leadingSign || trailingSign.equals("S") ? "+" : unpadded ? "" : " ";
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
