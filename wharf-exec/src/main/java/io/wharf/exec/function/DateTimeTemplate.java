package io.wharf.exec.function;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_HOUR;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_MINUTE;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.DateTimeWriter;
import io.wharf.text.TextBuffer;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;

/** {@code to_char} of one timestamp, timestamptz or interval. */
final class DateTimeTemplate {
  private static final int NAME_WIDTH = 9;
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  private final Invocation call;
  private final TypeKind kind;
  private final long localTimestamp;
  private final long time;

  private DateTimeTemplate(Invocation call) {
    this.call = call;
    kind = call.getType(0).kind();
    localTimestamp =
        kind == TypeKind.INTERVAL
            ? 0
            : DateTimeFunctions.getLocalTimestamp(call, 0, call.getZone());
    time = kind == TypeKind.INTERVAL ? call.getLow(0) : DateTimes.getTime(localTimestamp);
  }

  static RowFunction createFormatter() {
    ParsedArgument<List<TemplateElement>> template =
        new ParsedArgument<>(1, TemplateElement::parseAll);
    return call -> {
      if (call.getByteCount(1) == 0) {
        call.returnNull();
        return;
      }
      DateTimeTemplate value = new DateTimeTemplate(call);
      TextBuffer result = call.startBuffer();
      for (TemplateElement element : template.getValue(call)) {
        if (element.getWidth() > 0) {
          value.appendNumber(element, result);
        } else {
          result.append(value.formatText(element));
          if (element.keyword().equals("Y,YYY")) {
            appendOrdinalSuffix(element, toYearOfEra(value.getDate().getYear()), result);
          }
        }
      }
      call.returnBuffer();
    };
  }

  private void appendNumber(TemplateElement element, TextBuffer result) {
    long number = getNumber(element);
    if (number < 0) {
      result.appendByte('-');
    }
    long magnitude = Math.abs(number);
    boolean widthIncludesSign = element.isFraction() || element.keyword().startsWith("DD");
    int width = element.getWidth() - (number < 0 && widthIncludesSign ? 1 : 0);
    result.appendPadded(magnitude, element.unpadded() && !element.isFraction() ? 1 : width);
    appendOrdinalSuffix(element, magnitude, result);
  }

  private static void appendOrdinalSuffix(
      TemplateElement element, long magnitude, TextBuffer result) {
    if (!element.ordinalSuffix().isEmpty()) {
      String suffix =
          magnitude / 10 % 10 == 1 || magnitude % 10 > 3
              ? "TH"
              : List.of("TH", "ST", "ND", "RD").get((int) (magnitude % 10));
      result.append(applyCase(suffix, element.ordinalSuffix()));
    }
  }

  private long getNumber(TemplateElement element) {
    if (element.isFraction()) {
      return time % MICROSECONDS_PER_SECOND / Decimals.getPowerOfTen(6 - element.getWidth());
    }
    boolean interval = kind == TypeKind.INTERVAL;
    long hour = time / MICROSECONDS_PER_HOUR;
    return switch (element.keyword()) {
      case "HH24" -> hour;
      case "HH12", "HH" -> hour % 12 == 0 ? 12 : hour % 12;
      case "MI" -> time / MICROSECONDS_PER_MINUTE % 60;
      case "SS" -> time / MICROSECONDS_PER_SECOND % 60;
      case "SSSS", "SSSSS" -> time / MICROSECONDS_PER_SECOND;
      case "YYYY", "YYY", "YY", "Y" ->
          keepLastDigits(
              interval
                  ? Intervals.getMonths(call.getHigh(0)) / 12
                  : toYearOfEra(getDate().getYear()),
              element);
      case "MM" -> interval ? Intervals.getMonths(call.getHigh(0)) % 12 : getDate().getMonthValue();
      case "DD" -> interval ? Intervals.getDays(call.getHigh(0)) : getDate().getDayOfMonth();
      case "DDD" ->
          interval ? Intervals.normalizeHigh(call.getHigh(0), 0) : getDate().getDayOfYear();
      case "IW" -> getDate().get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "ID" -> getDate().getDayOfWeek().getValue();
      case "IDDD" ->
          (getDate().get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) * 7L
              + getDate().getDayOfWeek().getValue();
      case "D" -> getDate().getDayOfWeek().getValue() % 7 + 1;
      case "WW" -> (getDate().getDayOfYear() + 6) / 7;
      case "W" -> (getDate().getDayOfMonth() + 6) / 7;
      case "CC" -> Math.ceilDiv(getDate().getYear(), 100) - (getDate().getYear() > 0 ? 0 : 1);
      case "J" -> getDate().getLong(JulianFields.JULIAN_DAY);
      case "Q" -> (getDate().getMonthValue() + 2) / 3;
      case "TZM" -> Math.abs(getOffset()) / MICROSECONDS_PER_MINUTE % 60;
      default -> keepLastDigits(toYearOfEra(getDate().get(IsoFields.WEEK_BASED_YEAR)), element);
    };
  }

  private static int toYearOfEra(int year) {
    return year > 0 ? year : 1 - year;
  }

  private static long keepLastDigits(int year, TemplateElement element) {
    return element.getWidth() == 4 ? year : year % Decimals.getPowerOfTen(element.getWidth());
  }

  private String formatText(TemplateElement element) {
    boolean afternoon = time / MICROSECONDS_PER_HOUR % 24 >= 12;
    if (element.text().equals("TZ")) {
      return formatZoneAbbreviation();
    }
    return element.keyword().isEmpty()
        ? element.text()
        : applyCase(
            switch (element.keyword()) {
              case "AM", "PM" -> afternoon ? "PM" : "AM";
              case "A.M.", "P.M." -> afternoon ? "P.M." : "A.M.";
              case "BC", "AD" -> getDate().getYear() > 0 ? "AD" : "BC";
              case "B.C.", "A.D." -> getDate().getYear() > 0 ? "A.D." : "B.C.";
              case "RM" ->
                  (element.unpadded() ? "%s" : "%-4s")
                      .formatted(ROMAN_MONTHS.get(getDate().getMonthValue() - 1));
              case "Y,YYY" -> {
                int year = toYearOfEra(getDate().getYear());
                yield String.format(Locale.ROOT, "%d,%03d", year / 1000, year % 1000);
              }
              case "MONTH" -> padName(getDate().getMonth().name(), element);
              case "MON" -> getDate().getMonth().name().substring(0, 3);
              case "DAY" -> padName(getDate().getDayOfWeek().name(), element);
              case "DY" -> getDate().getDayOfWeek().name().substring(0, 3);
              case "TZH" -> formatOffset().substring(0, 3);
              case "OF" -> formatOffset();
              case "FX" -> "";
              default -> formatZoneAbbreviation();
            },
            element.text());
  }

  private String formatZoneAbbreviation() {
    ZoneId zone = call.getZone().getZone();
    if (kind != TypeKind.TIMESTAMPTZ) {
      return "";
    }
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    return ZoneAbbreviations.isNamed(zone)
        ? ZoneAbbreviations.getAbbreviation(
            call.getZone(),
            Instant.ofEpochSecond(Math.floorDiv(call.getLong(0), MICROSECONDS_PER_SECOND)))
        : formatOffset();
  }

  private String formatOffset() {
    TextBuffer text = new TextBuffer();
    DateTimeWriter.writeOffset(
        getOffset() / MICROSECONDS_PER_MINUTE * MICROSECONDS_PER_MINUTE, text);
    return text.toString();
  }

  private long getOffset() {
    return kind == TypeKind.INTERVAL ? 0 : localTimestamp - call.getLong(0);
  }

  private static String padName(String name, TemplateElement element) {
    return element.unpadded() ? name : name + " ".repeat(NAME_WIDTH - name.length());
  }

  /**
   * Returns the upper-case {@code text} in the case of {@code example}: upper, lower or
   * capitalized.
   */
  private static String applyCase(String text, String example) {
    if (Character.isLowerCase(example.charAt(0))) {
      return text.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(example.charAt(1))
        ? text.charAt(0) + text.substring(1).toLowerCase(Locale.ROOT)
        : text;
  }

  private LocalDate getDate() {
    if (kind == TypeKind.INTERVAL) {
      throw WharfException.format(
          SqlState.INVALID_DATETIME_FORMAT,
          "format \"%s\" is invalid for an interval, which has no calendar date",
          call.getString(1));
    }
    return LocalDate.ofEpochDay(DateTimes.getDate(localTimestamp));
  }
}
