package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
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

  /** The characters skipped since the last field, less the template's separators since then. */
  private int extraSkipCount;

  private int year;
  private int month;
  private int day;
  private int dayOfYear;
  private int hour;
  private int minute;
  private int second;
  private int millisecond;
  private int microsecond;

  /** The fractional digits to which FF1 to FF6 round the result. */
  private int precision = Type.MAX_SECOND_PRECISION;

  private boolean twelveHourClock;
  private boolean afternoon;
  private boolean beforeCommonEra;

  /** The sign of the UTC offset, or 0 if the string has no offset. */
  private int offsetSign;

  private int offsetHours;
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
    boolean isFixedFormat = false;
    for (int i = 0; i < elements.size() && index < text.length(); i++) {
      TemplateElement element = elements.get(i);
      boolean isLiteral = element.keyword().isEmpty();
      if (element.keyword().equals("FX")) {
        isFixedFormat = true;
        continue;
      }
      if (!isFixedFormat && (!isLiteral || i == 0)) {
        skipSpaces();
      }
      if (isLiteral) {
        skipLiteral(element, isFixedFormat);
        continue;
      }
      boolean precedesNumber = i + 1 < elements.size() && elements.get(i + 1).isNumeric();
      if (element.getWidth() == 0) {
        readText(element, precedesNumber);
      } else {
        readNumber(
            element, precedesNumber && !element.unpadded() && element.ordinalSuffix().isEmpty());
        index += element.ordinalSuffix().length();
      }
      extraSkipCount = 0;
      if (!isFixedFormat) {
        skipSpaces();
      }
    }
  }

  private void skipSpaces() {
    while (index < text.length() && Character.isWhitespace(text.charAt(index))) {
      index++;
      extraSkipCount++;
    }
  }

  /**
   * A separator in the template matches one separator or none, and another character matches any
   * one, which may be a space that was skipped. After FX, each matches any one character.
   */
  private void skipLiteral(TemplateElement literal, boolean isFixedFormat) {
    if (isFixedFormat
        || (literal.isSeparator()
            ? TemplateElement.isSeparatorCharacter(text.charAt(index))
            : extraSkipCount <= 0)) {
      index = text.offsetByCodePoints(index, 1);
    } else {
      extraSkipCount--;
    }
  }

  private void readNumber(TemplateElement element, boolean fixedWidth) {
    int start = index;
    int number = readDigits(element, fixedWidth ? element.getWidth() : MAX_DIGITS);
    int digitCount = index - start;
    if (fixedWidth && digitCount < element.getWidth()) {
      index = start;
      throw createValueError(element);
    }
    if (!fixedWidth && isAtDigit()) {
      throw createOverflowError();
    }
    if (element.keyword().startsWith("FF")) {
      precision = element.getWidth();
    }
    switch (element.keyword().startsWith("FF") ? "US" : element.keyword()) {
      case "YYYY" -> year = mergeField(element, year, number);
      case "YYY", "YY", "Y" -> {
        year = mergeField(element, year, number);
        if (digitCount < 4) {
          year += number < 70 ? 2000 : number < 100 ? 1900 : number < 520 ? 2000 : 1000;
        }
      }
      case "MM" -> month = mergeField(element, month, number);
      case "DD" -> day = mergeField(element, day, number);
      case "DDD" -> dayOfYear = mergeField(element, dayOfYear, number);
      case "HH24", "HH12", "HH" -> {
        hour = mergeField(element, hour, number);
        twelveHourClock |= !element.keyword().equals("HH24");
      }
      case "MI" -> minute = mergeField(element, minute, number);
      case "SS" -> second = mergeField(element, second, number);
      case "MS" ->
          millisecond = appendZeros(mergeField(element, millisecond, number), 3 - digitCount);
      case "US" ->
          microsecond = appendZeros(mergeField(element, microsecond, number), 6 - digitCount);
      case "TZM" -> {
        offsetSign = offsetSign == 0 ? 1 : offsetSign;
        offsetMinutes = mergeField(element, offsetMinutes, requireOffsetField(number, 59));
      }
      case "D", "Q" -> {}
      default -> throw createUnsupportedError(element);
    }
  }

  private static int appendZeros(int number, int zeroCount) {
    return Math.toIntExact(number * Decimals.getPowerOfTen(Math.max(zeroCount, 0)));
  }

  /** Returns {@code value}, unless the field already has another one. 0 stands for no value. */
  private static int mergeField(TemplateElement element, int previousValue, int value) {
    if (previousValue != 0 && previousValue != value) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT,
          "conflicting values for the field \"%s\"",
          element.text());
    }
    return value;
  }

  private boolean isAtDigit() {
    return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
  }

  private int readDigits(TemplateElement element, int maxDigitCount) {
    int start = index;
    while (index - start < maxDigitCount && isAtDigit()) {
      index++;
    }
    if (index == start) {
      throw createValueError(element);
    }
    return Integer.parseInt(text, start, index, 10);
  }

  private void readText(TemplateElement element, boolean precedesNumber) {
    switch (element.keyword()) {
      case "MONTH", "MON" ->
          month =
              mergeField(
                  element,
                  month,
                  readName(element, listNames(Month.values(), element.keyword().equals("MON")))
                      + 1);
      case "DAY", "DY" ->
          readName(element, listNames(DayOfWeek.values(), element.keyword().equals("DY")));
      case "AM", "PM", "A.M.", "P.M." -> {
        int nameIndex = readName(element, List.of("AM", "A.M.", "PM", "P.M."));
        afternoon = mergeField(element, afternoon ? 1 : 0, nameIndex / 2) == 1;
        twelveHourClock = true;
      }
      case "BC", "AD" ->
          beforeCommonEra =
              mergeField(element, beforeCommonEra ? 1 : 0, readName(element, List.of("AD", "BC")))
                  == 1;
      case "TZH", "OF" -> {
        boolean hasSign = text.startsWith("+", index) || text.startsWith("-", index);
        index += hasSign ? 1 : 0;
        // A hyphen that a separator consumed is the sign only if a space could be that separator.
        offsetSign = (hasSign || extraSkipCount > 0) && text.charAt(index - 1) == '-' ? -1 : 1;
        offsetHours =
            mergeField(
                element,
                offsetHours,
                requireOffsetField(
                    readDigits(element, precedesNumber ? 2 : MAX_DIGITS), MAX_OFFSET_HOURS));
        if (element.keyword().equals("OF") && text.startsWith(":", index)) {
          index++;
          offsetMinutes =
              mergeField(
                  element,
                  offsetMinutes,
                  requireOffsetField(readDigits(element, precedesNumber ? 2 : MAX_DIGITS), 59));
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
    if (twelveHourClock && (hour > 12 || hour == 0)) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
    }
    int prolepticYear = beforeCommonEra && year != 0 ? 1 - year : year;
    if (dayOfYear > 0 && (month <= 1 || day <= 1)) {
      applyDayOfYear(prolepticYear);
    }
    long date = DateTimes.createDate(prolepticYear, Math.max(month, 1), Math.max(day, 1));
    long fraction = millisecond * 1000L + microsecond;
    if (hour > 23 || second > 59 || fraction >= DateTimes.MICROSECONDS_PER_SECOND) {
      throw createOverflowError();
    }
    long secondMicroseconds = second * DateTimes.MICROSECONDS_PER_SECOND + fraction;
    long timestamp =
        DateTimes.createTimestamp(
            date,
            DateTimes.createTime(
                twelveHourClock ? hour % 12 + (afternoon ? 12 : 0) : hour,
                minute,
                secondMicroseconds));
    if (call.getResultType().kind() != TypeKind.DATE && precision < Type.MAX_SECOND_PRECISION) {
      timestamp =
          new Type(TypeKind.TIMESTAMP, precision, 0, Type.Variant.ROUNDED, List.of())
              .roundMicroseconds(timestamp);
    }
    if (offsetSign != 0 && call.getResultType().kind() == TypeKind.TIMESTAMPTZ) {
      call.returnLong(
          DateTimes.requireTimestamp(
              timestamp
                  - DateTimes.MICROSECONDS_PER_MINUTE
                      * offsetSign
                      * (offsetHours * 60L + offsetMinutes)));
    } else {
      CastFunctions.returnLocalTimestamp(call, timestamp);
    }
  }

  /** As in PostgreSQL, a month or a day of the month above 1 overrides the day of the year. */
  private void applyDayOfYear(int prolepticYear) {
    if (year == 0 && !beforeCommonEra) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT, "\"%s\" has a day of the year but no year", text);
    }
    if (dayOfYear
        > LocalDate.ofEpochDay(DateTimes.createDate(prolepticYear, 1, 1)).lengthOfYear()) {
      throw createOverflowError();
    }
    LocalDate date = LocalDate.ofYearDay(prolepticYear, dayOfYear);
    month = month > 1 ? month : date.getMonthValue();
    day = day > 1 ? day : date.getDayOfMonth();
  }

  private WharfException createOverflowError() {
    return WharfException.format(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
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
