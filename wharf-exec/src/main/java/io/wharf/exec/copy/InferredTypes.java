package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Infers a column's type from a sample of its texts.
 *
 * <p>Invariant: an inferred type changes no value. One outside the sample that it would round or
 * truncate is an error.
 */
final class InferredTypes {
  private static final int MAX_DECIMAL_SCALE = 9;
  private static final int MAX_DOUBLE_DIGIT_COUNT = 17;
  private static final String DAY =
      "(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|\\d\\d?[- ]%1$s[- ]\\d{4}|%1$s \\d\\d?,? \\d{4})"
          .formatted("(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*");
  private static final String TIME = "([ T]\\d\\d?:\\d\\d(:\\d\\d(\\.\\d+)?)?( ?[AP]M)?";
  private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false|t|f");
  private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,17})");
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d{0,27})(\\.\\d{1,40})?([eE][-+]\\d{1,3})?");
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
  static Type inferType(List<String> texts) {
    List<String> values = texts.stream().map(String::strip).toList();
    Predicate<Pattern> matchesAll =
        pattern -> !values.isEmpty() && values.stream().allMatch(pattern.asMatchPredicate());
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

  private static Type inferNumberType(List<String> values) {
    List<BigDecimal> numbers = values.stream().map(BigDecimal::new).toList();
    int scale = numbers.stream().mapToInt(BigDecimal::scale).max().orElseThrow();
    if (scale <= MAX_DECIMAL_SCALE
        && values.stream().noneMatch(value -> value.contains("e") || value.contains("E"))) {
      return Type.decimal(Type.MAX_DECIMAL_PRECISION, scale);
    }
    return numbers.stream().allMatch(number -> number.precision() <= MAX_DOUBLE_DIGIT_COUNT)
        ? Type.DOUBLE
        : Type.TEXT;
  }

  /** Throws 22P02 if parsing the text as {@code type} would drop a part of it. */
  static void requireExact(Type type, byte[] data, int start, int end) {
    boolean isExact =
        switch (type.kind()) {
          case BIGINT, DOUBLE -> !isCode(data, start, end);
          case DECIMAL -> !isCode(data, start, end) && fitsScale(data, start, end, type.scale());
          case DATE -> findByte(data, start, end, ':') == end;
          case TIMESTAMP -> lacksZone(data, findByte(data, start, end, ':'), end);
          default -> true;
        };
    if (!isExact) {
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

  private static boolean isCode(byte[] data, int start, int end) {
    return end - start > 1
        && (data[start] == '+' || (data[start] == '0' && Character.isDigit(data[start + 1])));
  }

  private static boolean fitsScale(byte[] data, int start, int end, int scale) {
    for (int index = findByte(data, start, end, '.') + 1 + scale; index < end; index++) {
      if (data[index] != '0' && data[index] != ' ') {
        return false;
      }
    }
    return findByte(data, start, end, 'e') == end && findByte(data, start, end, 'E') == end;
  }

  private static boolean lacksZone(byte[] data, int start, int end) {
    for (int index = start; index < end; index++) {
      if ("0123456789:. APM".indexOf(data[index]) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code end} if the range lacks {@code sought}. */
  private static int findByte(byte[] data, int start, int end, char sought) {
    int index = start;
    while (index < end && data[index] != sought) {
      index++;
    }
    return index;
  }
}
