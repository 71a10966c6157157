package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Infers a column's type from a sample of its texts.
 *
 * <p>Invariant: an inferred type changes no value. A text outside the sample must have one of the
 * forms from which its type is inferred, since the type's parser accepts and rounds many others.
 */
final class InferredTypes {
  private static final int MAX_DECIMAL_SCALE = 9;

  /** A double keeps every number of this many digits, and only some longer ones. */
  private static final int EXACT_DOUBLE_DIGIT_COUNT = 15;

  /** The usual form of dates and timestamps, in which a digit stands for any digit up to it. */
  private static final byte[] ISO_TEMPLATE = "9999-99-99 99:99:59.999999".getBytes(UTF_8);

  private static final int ISO_DATE_LENGTH = 10;
  private static final int ISO_SECONDS_LENGTH = 19;
  private static final byte[] UTC_SUFFIX = "+00".getBytes(UTF_8);

  /** A version such as 2024.1.5. Dates that start with the year and have dots are padded. */
  private static final String NOT_VERSION = "(?!\\d{4}\\.(\\d\\.\\d\\d?|\\d\\d\\.\\d)$)";

  private static final String DAY =
      NOT_VERSION
          + "(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|\\d\\d?[- ]%1$s[- ]\\d{4}|%1$s \\d\\d?,? \\d{4})"
              .formatted("(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*");
  private static final String TIME = "([ T]\\d\\d?:\\d\\d(:[0-5]\\d(\\.\\d{1,6}0*)?)?( ?[AP]M)?";
  private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false|t|f");
  private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,17})");

  /** An exponent lacks a sign only in Java's notation, since a text such as 12E3 may be a code. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "-?(0|[1-9]\\d{0,27})(\\.\\d{1,40})?([eE][-+]\\d{1,3})?|-?[1-9]\\.\\d{1,40}E\\d{1,3}");

  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|-?inf(inity)?");
  private static final Pattern DATE = Pattern.compile(DAY);
  private static final Pattern TIMESTAMP = Pattern.compile(DAY + TIME + ")?");
  private static final Pattern INSTANT =
      Pattern.compile(DAY + TIME + " ?(Z|UTC|[-+]\\d\\d(:?\\d\\d)?)?)?");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private InferredTypes() {}

  /**
   * Returns text unless all {@code texts} have the form of another type. A leading zero or plus
   * sign marks a code.
   */
  static Type inferType(Supplier<Stream<String>> texts) {
    Supplier<Stream<String>> values = () -> texts.get().map(String::strip);
    // T and F are booleans only together, since either one alone is as likely a code.
    if (values.get().allMatch("T"::equals) || values.get().allMatch("F"::equals)) {
      return Type.TEXT;
    }
    Predicate<Pattern> matchesAll = pattern -> values.get().allMatch(pattern.asMatchPredicate());
    if (matchesAll.test(INTEGER)) {
      return Type.BIGINT;
    }
    if (matchesAll.test(NUMBER)) {
      return inferNumberType(values);
    }
    return Stream.of(
            Map.entry(BOOLEAN, Type.BOOLEAN),
            Map.entry(DATE, Type.DATE),
            Map.entry(TIMESTAMP, Type.TIMESTAMP),
            Map.entry(INSTANT, Type.TIMESTAMPTZ),
            Map.entry(UUID_TEXT, Type.UUID))
        .filter(form -> matchesAll.test(form.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(Type.TEXT);
  }

  static Type inferType(String text) {
    return inferType(() -> Stream.of(text));
  }

  private static Type inferNumberType(Supplier<Stream<String>> values) {
    if (values.get().noneMatch(value -> value.contains("e") || value.contains("E"))) {
      int scale = values.get().mapToInt(value -> new BigDecimal(value).scale()).max().orElseThrow();
      if (scale <= MAX_DECIMAL_SCALE) {
        return Type.decimal(Type.MAX_DECIMAL_PRECISION, scale);
      }
    }
    return values.get().allMatch(InferredTypes::isExactDouble) ? Type.DOUBLE : Type.TEXT;
  }

  /** Returns whether {@code text} is a number that prints as an equal one once it is a double. */
  private static boolean isExactDouble(String text) {
    if (!NUMBER.matcher(text).matches()) {
      return NON_FINITE.matcher(text).matches();
    }
    double value = Double.parseDouble(text);
    return Double.isFinite(value) && BigDecimal.valueOf(value).compareTo(new BigDecimal(text)) == 0;
  }

  private static boolean isExactDecimal(String text, int scale) {
    return NUMBER.matcher(text).matches()
        && new BigDecimal(text).stripTrailingZeros().scale() <= scale;
  }

  /** Returns whether {@code text} could be a value of a column whose inferred type is given. */
  static boolean isExact(Type type, String text) {
    byte[] data = text.getBytes(UTF_8);
    return isExact(type, data, 0, data.length);
  }

  private static boolean isExact(Type type, byte[] data, int start, int end) {
    while (start < end && Character.isWhitespace(data[start])) {
      start++;
    }
    while (start < end && Character.isWhitespace(data[end - 1])) {
      end--;
    }
    int length = end - start;
    return switch (type.kind()) {
      case BIGINT -> isPlainNumber(data, start, end, 0);
      case DECIMAL ->
          isPlainNumber(data, start, end, type.scale())
              || isExactDecimal(new String(data, start, length, UTF_8), type.scale());
      case DOUBLE ->
          (length <= EXACT_DOUBLE_DIGIT_COUNT && isPlainNumber(data, start, end, length))
              || isExactDouble(new String(data, start, length, UTF_8));
      case BOOLEAN -> matchesForm(BOOLEAN, data, start, end);
      case DATE ->
          (length == ISO_DATE_LENGTH && hasIsoForm(data, start, end))
              || matchesForm(DATE, data, start, end);
      case TIMESTAMP -> hasIsoForm(data, start, end) || matchesForm(TIMESTAMP, data, start, end);
      case TIMESTAMPTZ -> hasIsoUtcForm(data, start, end) || matchesForm(INSTANT, data, start, end);
      case UUID -> matchesForm(UUID_TEXT, data, start, end);
      default -> true;
    };
  }

  /** Throws 22P02 if parsing the text as {@code type} could change it. */
  static void requireExact(Type type, byte[] data, int start, int end) {
    if (!isExact(type, data, start, end)) {
      throw WharfException.format(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "type %s would change the value \"%s\"",
          type,
          new String(data, start, Math.min(end - start, 100), UTF_8));
    }
  }

  /**
   * Returns the end of the message of {@code error}, which a value of an inferred type has raised.
   */
  static String formatHint(WharfException error) {
    return "; the type was inferred from the first rows, so "
        + (error.getSqlState() == SqlState.INVALID_DATETIME_FORMAT
            ? "set the option date_order, or "
            : "")
        + "list the columns with their types, as in AS s (id bigint, ...)";
  }

  private static boolean matchesForm(Pattern form, byte[] data, int start, int end) {
    return form.matcher(new String(data, start, end - start, UTF_8)).matches();
  }

  /** Accepts decimal digits without a leading zero, of which only zeros follow {@code scale}. */
  private static boolean isPlainNumber(byte[] data, int start, int end, int scale) {
    int first = start < end && data[start] == '-' ? start + 1 : start;
    int point = first;
    while (point < end && Character.isDigit(data[point])) {
      point++;
    }
    if (first == end
        || (point - first > 1 && data[first] == '0')
        || (point < end && data[point] != '.')) {
      return false;
    }
    for (int index = point + 1; index < end; index++) {
      if (data[index] < '0' || data[index] > (index - point > scale ? '0' : '9')) {
        return false;
      }
    }
    return true;
  }

  /** Recognizes most values without the cost of {@link #TIMESTAMP}. */
  private static boolean hasIsoForm(byte[] data, int start, int end) {
    int length = end - start;
    boolean matches =
        length == ISO_DATE_LENGTH
            || (length >= ISO_SECONDS_LENGTH && length <= ISO_TEMPLATE.length);
    for (int index = 0; matches && index < length; index++) {
      byte actual = data[start + index];
      byte expected = ISO_TEMPLATE[index];
      matches =
          Character.isDigit(expected)
              ? actual >= '0' && actual <= expected
              : actual == expected || (expected == ' ' && actual == 'T');
    }
    return matches;
  }

  private static boolean hasIsoUtcForm(byte[] data, int start, int end) {
    int suffixStart = end - UTC_SUFFIX.length;
    return end - start > ISO_SECONDS_LENGTH
        && (data[end - 1] == 'Z'
            ? hasIsoForm(data, start, end - 1)
            : Arrays.equals(data, suffixStart, end, UTC_SUFFIX, 0, UTC_SUFFIX.length)
                && hasIsoForm(data, start, suffixStart));
  }
}
