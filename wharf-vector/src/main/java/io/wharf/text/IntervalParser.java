package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads one interval in PostgreSQL's, the SQL standard's or ISO 8601's notation. */
public final class IntervalParser {
  private static final String NUMBER = "[+-]?\\s*(?:\\d{1,30}(?:\\.\\d{0,30})?|\\.\\d{1,30})";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<separator>[\\s,@]+)|(?<ago>ago$)"
              + "|(?<sign>[+-]?)(?:(?<clock>\\d{1,18}:\\d{1,9}(?::\\d{1,9})?(?:\\.\\d{0,30})?)|(?<years>\\d{1,18})-(?<months>\\d{1,9}|(?!\\S)))"
              + "|(?<number>"
              + NUMBER
              + ")(?![\\d.])\\s*(?!ago$)(?<unit>[a-z]*)");
  private static final Pattern ISO_8601 =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", NUMBER));
  private static final List<TimeUnitName> ISO_UNITS =
      List.of(
          TimeUnitName.YEAR,
          TimeUnitName.MONTH,
          TimeUnitName.WEEK,
          TimeUnitName.DAY,
          TimeUnitName.HOUR,
          TimeUnitName.MINUTE,
          TimeUnitName.SECOND);

  private final String text;
  private final Set<TimeUnitName> seenUnits = EnumSet.noneOf(TimeUnitName.class);
  private long months;
  private int days;
  private long microseconds;

  private IntervalParser(String text) {
    this.text = text;
  }

  static void parse(String text, Int128 result) {
    try {
      new IntervalParser(text).parseInto(result);
    } catch (ArithmeticException e) {
      throw new WharfException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: \"" + text + "\"",
          e);
    }
  }

  /**
   * Returns {@code text} with {@code unit} after a last number that has no unit.
   *
   * @throws WharfException if an earlier number has no unit and does not count days
   */
  public static String applyDefaultUnit(String text, String unit) {
    String lowerCase = text.strip().toLowerCase(Locale.ROOT);
    Matcher token = TOKEN.matcher(lowerCase);
    int numberEnd = -1;
    for (; token.lookingAt(); token.region(token.end(), token.regionEnd())) {
      if (token.group("separator") == null && numberEnd >= 0) {
        throw new IntervalParser(text).createSyntaxError();
      }
      if ("".equals(token.group("unit")) && !precedesHours(lowerCase, token.end())) {
        numberEnd = token.end("number");
      }
    }
    return numberEnd < 0
        ? text
        : lowerCase.substring(0, numberEnd) + " " + unit + lowerCase.substring(numberEnd);
  }

  private void parseInto(Int128 result) {
    String lowerCase = text.strip().toLowerCase(Locale.ROOT);
    Matcher iso = ISO_8601.matcher(lowerCase);
    boolean ago = false;
    if (iso.matches()) {
      for (int i = 0; i < ISO_UNITS.size(); i++) {
        if (iso.group(i + 1) != null) {
          addField(iso.group(i + 1), ISO_UNITS.get(i));
        }
      }
    } else {
      ago = parseTokens(lowerCase);
    }
    if (seenUnits.isEmpty()) {
      throw createSyntaxError();
    }
    IntervalArithmetic.set(result, months, days, microseconds);
    if (ago) {
      IntervalArithmetic.negate(result);
    }
  }

  /** Returns whether the text ends with "ago". */
  private boolean parseTokens(String lowerCase) {
    Matcher token = TOKEN.matcher(lowerCase);
    while (token.regionStart() < token.regionEnd()) {
      if (!token.lookingAt()) {
        throw createSyntaxError();
      }
      if (token.group("ago") != null) {
        return true;
      } else if (token.group("clock") != null) {
        addClock(token.group("sign"), List.of(token.group("clock").split(":")));
      } else if (token.group("years") != null) {
        String monthCount = "0" + token.group("months"); // "4-" is 4 years, as in PostgreSQL.
        requireBelow(monthCount, 12);
        // As in PostgreSQL, this token occupies only the month field, so years may be added to it.
        addRoundedMonths(new BigDecimal(token.group("sign") + token.group("years")), 12);
        addField(token.group("sign") + monthCount, TimeUnitName.MONTH);
      } else if (token.group("number") != null) {
        // A number without a unit counts days before a clock time or hours, and else seconds.
        TimeUnitName unit =
            !token.group("unit").isEmpty()
                ? TimeUnitName.find(token.group("unit"))
                : precedesHours(lowerCase, token.end()) ? TimeUnitName.DAY : TimeUnitName.SECOND;
        if (unit == null) {
          throw createSyntaxError();
        }
        addField(token.group("number"), unit);
      }
      token.region(token.end(), token.regionEnd());
    }
    return false;
  }

  private static boolean precedesHours(String lowerCase, int index) {
    return lowerCase.indexOf(':', index) >= 0 || startsWithHours(lowerCase.substring(index));
  }

  private static boolean startsWithHours(String remainder) {
    Matcher token = TOKEN.matcher(remainder.replaceFirst("^[\\s,@]+", ""));
    return token.lookingAt()
        && token.group("unit") != null
        && TimeUnitName.find(token.group("unit")) == TimeUnitName.HOUR;
  }

  private void addClock(String sign, List<String> parts) {
    boolean startsWithMinutes = parts.size() == 2 && parts.getLast().contains(".");
    int unitIndex = ISO_UNITS.indexOf(startsWithMinutes ? TimeUnitName.MINUTE : TimeUnitName.HOUR);
    if (startsWithMinutes) {
      addField("0", TimeUnitName.HOUR); // As in PostgreSQL, a clock time excludes other hours.
    }
    for (String part : parts) {
      TimeUnitName unit = ISO_UNITS.get(unitIndex++);
      if (unit != TimeUnitName.HOUR) {
        requireBelow(part, unit == TimeUnitName.SECOND ? 61 : 60);
      }
      addField(sign + part, unit);
    }
  }

  private static void requireBelow(String number, int limit) {
    if (Double.parseDouble(number) >= limit) {
      throw new ArithmeticException(number + " is not below " + limit);
    }
  }

  private void addField(String number, TimeUnitName unit) {
    if (!seenUnits.add(unit)) {
      throw createSyntaxError();
    }
    BigDecimal quantity = new BigDecimal(number.replaceAll("\\s", ""));
    switch (unit) {
      case MILLENNIUM -> addRoundedMonths(quantity, 12_000);
      case CENTURY -> addRoundedMonths(quantity, 1200);
      case DECADE -> addRoundedMonths(quantity, 120);
      case YEAR -> addRoundedMonths(quantity, 12);
      case MONTH -> {
        months += quantity.toBigInteger().intValueExact();
        addDays(quantity.remainder(BigDecimal.ONE), Intervals.DAYS_PER_MONTH);
      }
      case WEEK -> addDays(quantity, 7);
      case DAY -> addDays(quantity, 1);
      case HOUR -> addMicroseconds(quantity, DateTimes.MICROSECONDS_PER_HOUR);
      case MINUTE -> addMicroseconds(quantity, DateTimes.MICROSECONDS_PER_MINUTE);
      case SECOND -> addMicroseconds(quantity, DateTimes.MICROSECONDS_PER_SECOND);
      case MILLISECOND -> addMicroseconds(quantity, 1000);
      case MICROSECOND -> addMicroseconds(quantity, 1);
      default -> throw createSyntaxError();
    }
  }

  private void addRoundedMonths(BigDecimal quantity, int monthsPerUnit) {
    months += Math.toIntExact(multiplyRounded(quantity, monthsPerUnit));
  }

  private void addDays(BigDecimal quantity, int daysPerUnit) {
    BigDecimal total = quantity.multiply(BigDecimal.valueOf(daysPerUnit));
    days = Math.addExact(days, total.toBigInteger().intValueExact());
    addMicroseconds(total.remainder(BigDecimal.ONE), DateTimes.MICROSECONDS_PER_DAY);
  }

  private void addMicroseconds(BigDecimal quantity, long microsecondsPerUnit) {
    microseconds = Math.addExact(microseconds, multiplyRounded(quantity, microsecondsPerUnit));
  }

  private static long multiplyRounded(BigDecimal quantity, long factor) {
    return quantity
        .multiply(BigDecimal.valueOf(factor))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private WharfException createSyntaxError() {
    return TextCodec.createSyntaxError(SqlState.INVALID_DATETIME_FORMAT, TypeKind.INTERVAL, text);
  }
}
