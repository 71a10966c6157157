package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.TypeKind;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.util.Arrays;
import java.util.List;

/**
 * {@code to_date} and {@code to_timestamp} of one string. Fields that the string lacks keep their
 * defaults.
 */
final class TemplateParser {
  private static final int MAX_DIGITS = 9;
  private static final int MAX_OFFSET_HOURS = 15;

  private final String text;
  private int index;
  private int year;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int hour;
  private int minute;
  private long secondMicroseconds;

  /** The microseconds to whose multiple FF1 to FF6 round the result. */
  private long resolution = 1;

  private boolean twelveHourClock;
  private boolean afternoon;
  private boolean beforeCommonEra;

  /** The sign of the UTC offset, or 0 if the string has no offset. */
  private int offsetSign;

  private int offsetMinutes;

  private TemplateParser(String text) {
    this.text = text;
  }

  static RowFunction createParser() {
    ParsedArgument<List<TemplateElement>> template =
        new ParsedArgument<>(1, TemplateElement::parseAll);
    return call -> {
      TemplateParser parser = new TemplateParser(call.getString(0));
      parser.readElements(template.getValue(call));
      parser.returnResult(call);
    };
  }

  private void readElements(List<TemplateElement> elements) {
    for (int i = 0; i < elements.size(); i++) {
      TemplateElement element = elements.get(i);
      if (element.keyword().isEmpty()) {
        skipLiteral(element.text());
        continue;
      }
      while (index < text.length() && Character.isWhitespace(text.charAt(index))) {
        index++;
      }
      if (index >= text.length()) {
        return;
      }
      if (element.getWidth() == 0) {
        readText(element);
      } else {
        boolean fixedWidth =
            !element.unpadded() && i + 1 < elements.size() && elements.get(i + 1).getWidth() > 0;
        readNumber(element, fixedWidth ? element.getWidth() : MAX_DIGITS);
        index += element.ordinalSuffix().length();
      }
    }
  }

  /**
   * A separator in the template matches one separator or none, and another character matches any
   * one.
   */
  private void skipLiteral(String literal) {
    if (index < text.length()
        && (Character.isLetterOrDigit(literal.codePointAt(0))
            || !Character.isLetterOrDigit(text.codePointAt(index)))) {
      index = text.offsetByCodePoints(index, 1);
    }
  }

  private void readNumber(TemplateElement element, int maxDigitCount) {
    int start = index;
    int number = readDigits(element, maxDigitCount);
    int digitCount = index - start;
    if (element.keyword().startsWith("FF")) {
      resolution = Decimals.getPowerOfTen(6 - element.getWidth());
    }
    switch (element.isFraction() ? "US" : element.keyword()) {
      case "YYYY" -> year = number;
      case "YYY", "YY", "Y" ->
          year =
              digitCount >= 4
                  ? number
                  : number
                      + (number < 70 ? 2000 : number < 100 ? 1900 : number < 520 ? 2000 : 1000);
      case "MM" -> month = Math.max(number, 1);
      case "DD" -> day = Math.max(number, 1);
      case "DDD" -> dayOfYear = number;
      case "HH24", "HH12", "HH" -> {
        hour = number;
        twelveHourClock |= !element.keyword().equals("HH24");
      }
      case "MI" -> minute = number;
      case "SS" -> secondMicroseconds += number * DateTimes.MICROSECONDS_PER_SECOND;
      case "US" ->
          secondMicroseconds +=
              Decimals.divideRounded(
                  number * DateTimes.MICROSECONDS_PER_SECOND, Decimals.getPowerOfTen(digitCount));
      case "TZM" -> {
        offsetSign = offsetSign == 0 ? 1 : offsetSign;
        offsetMinutes += requireOffsetField(number, 59);
      }
      case "D", "Q" -> {}
      default -> throw createUnsupportedError(element);
    }
  }

  private int readDigits(TemplateElement element, int maxDigitCount) {
    int start = index;
    while (index < text.length()
        && index - start < maxDigitCount
        && text.charAt(index) >= '0'
        && text.charAt(index) <= '9') {
      index++;
    }
    if (index == start) {
      throw createValueError(element);
    }
    return Integer.parseInt(text, start, index, 10);
  }

  private void readText(TemplateElement element) {
    switch (element.keyword()) {
      case "MONTH", "MON" ->
          month = readName(element, listNames(Month.values(), element.keyword().equals("MON"))) + 1;
      case "DAY", "DY" ->
          readName(element, listNames(DayOfWeek.values(), element.keyword().equals("DY")));
      case "AM", "PM", "A.M.", "P.M." -> {
        afternoon = readName(element, List.of("AM", "A.M.", "PM", "P.M.")) >= 2;
        twelveHourClock = true;
      }
      case "BC", "AD" -> beforeCommonEra = readName(element, List.of("AD", "BC")) == 1;
      case "TZH", "OF" -> {
        if (text.charAt(index) == '+' || text.charAt(index) == '-') {
          index++;
        }
        // A separator in the template may have consumed the sign.
        offsetSign = index > 0 && text.charAt(index - 1) == '-' ? -1 : 1;
        offsetMinutes += requireOffsetField(readDigits(element, 2), MAX_OFFSET_HOURS) * 60;
        if (element.keyword().equals("OF") && text.startsWith(":", index)) {
          index++;
          offsetMinutes += requireOffsetField(readDigits(element, 2), 59);
        }
      }
      default -> throw createUnsupportedError(element);
    }
  }

  private int requireOffsetField(int value, int maximum) {
    if (value > maximum) {
      throw WharfException.format(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"%s\"",
          text);
    }
    return value;
  }

  private static List<String> listNames(Enum<?>[] values, boolean abbreviated) {
    return Arrays.stream(values)
        .map(value -> abbreviated ? value.name().substring(0, 3) : value.name())
        .toList();
  }

  /** Consumes one of {@code names}, and returns its index. */
  private int readName(TemplateElement element, List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      if (text.regionMatches(true, index, names.get(i), 0, names.get(i).length())) {
        index += names.get(i).length();
        return i;
      }
    }
    throw createValueError(element);
  }

  private void returnResult(Invocation call) {
    if (twelveHourClock && (hour > 12 || (hour == 0 && afternoon))) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
    }
    int prolepticYear = beforeCommonEra && year != 0 ? 1 - year : year;
    long date = DateTimes.createDate(prolepticYear, month, day);
    if (hour > 23
        || secondMicroseconds >= DateTimes.MICROSECONDS_PER_MINUTE
        || dayOfYear > LocalDate.ofEpochDay(date).lengthOfYear()) {
      throw WharfException.format(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
    }
    if (dayOfYear > 0) {
      date = LocalDate.ofYearDay(prolepticYear, dayOfYear).toEpochDay();
    }
    long timestamp =
        DateTimes.createTimestamp(
            date,
            DateTimes.createTime(
                twelveHourClock ? hour % 12 + (afternoon ? 12 : 0) : hour,
                minute,
                secondMicroseconds));
    if (call.getResultType().kind() != TypeKind.DATE) {
      timestamp +=
          Decimals.divideRounded(secondMicroseconds, resolution) * resolution - secondMicroseconds;
    }
    if (offsetSign != 0 && call.getResultType().kind() == TypeKind.TIMESTAMPTZ) {
      call.returnLong(
          DateTimes.requireTimestamp(
              timestamp - DateTimes.MICROSECONDS_PER_MINUTE * offsetSign * offsetMinutes));
    } else {
      CastFunctions.returnLocalTimestamp(call, timestamp);
    }
  }

  private WharfException createValueError(TemplateElement element) {
    return WharfException.format(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%s\" for \"%s\"",
        text.substring(index),
        element.text());
  }

  private static WharfException createUnsupportedError(TemplateElement element) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "template pattern \"%s\" is supported only in to_char",
        element.text());
  }
}
