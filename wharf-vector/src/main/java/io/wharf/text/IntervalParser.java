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
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one interval in PostgreSQL's, the SQL standard's or ISO 8601's notation. */
public final class IntervalParser {
  private static final String NUMBER = "(?:\\d{1,30}(?:\\.\\d{0,30})?|\\.\\d{1,30})";

  /** Splits the text where PostgreSQL does, so a token is not necessarily a valid field. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<separator>[\\s\\p{Punct}&&[^-+.]]+)"
              + "|\\d++:[\\d:.]*"
              + "|\\d++(?:-\\d++(?:-[\\d-]*)?|\\.\\d++(?:\\.[\\d.]*)?|-[a-z\\d-]*|\\.[a-z\\d.]*|/)?"
              + "|\\.\\d*"
              + "|[+-]\\s*\\d[\\d:.-]*"
              // Only these units may directly precede a number.
              + "|(?:[dhmsy]|mon|dec)(?=[+\\d])"
              + "|[a-z]++[-+/.\\d]?");

  private static final Pattern QUANTITY = Pattern.compile("[+-]?" + NUMBER);
  private static final Pattern CLOCK =
      Pattern.compile("([+-]?)(\\d{1,30}:\\d{0,30}(?::\\d{0,30})?(?:\\.\\d{0,30})?)");
  private static final Pattern YEARS_AND_MONTHS =
      Pattern.compile("([+-]?)(\\d{1,30})-(-?\\d{1,30})?");
  private static final Pattern ISO_8601 =
      Pattern.compile(
          "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?"
              .replace("#", "-?" + NUMBER));
  private static final List<TimeUnitName> ISO_UNITS =
      List.of(
          TimeUnitName.YEAR,
          TimeUnitName.MONTH,
          TimeUnitName.WEEK,
          TimeUnitName.DAY,
          TimeUnitName.HOUR,
          TimeUnitName.MINUTE,
          TimeUnitName.SECOND);
  private static final List<TimeUnitName> SUBSECOND_UNITS =
      List.of(TimeUnitName.MILLISECOND, TimeUnitName.MICROSECOND);

  /** A number and a name for each of the 12 units, and "ago". */
  private static final int MAX_TOKEN_COUNT = 25;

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

  /** Returns {@code text} with {@code unit} after a last number that has no unit. */
  public static String applyDefaultUnit(String text, String unit) {
    String lowerCase = text.strip().toLowerCase(Locale.ROOT);
    if (ISO_8601.matcher(lowerCase).matches()) {
      return text;
    }
    List<String> tokens = new IntervalParser(text).splitTokens(lowerCase);
    return !tokens.isEmpty() && QUANTITY.matcher(tokens.getLast()).matches()
        ? text + " " + unit
        : text;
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

  private List<String> splitTokens(String lowerCase) {
    List<String> tokens = new ArrayList<>();
    Matcher token = TOKEN.matcher(lowerCase);
    while (token.regionStart() < token.regionEnd()) {
      if (!token.lookingAt() || tokens.size() > MAX_TOKEN_COUNT) {
        throw createSyntaxError();
      }
      if (token.group("separator") == null) {
        // White space can follow only a sign.
        tokens.add(token.group().charAt(0) + token.group().substring(1).stripLeading());
      }
      token.region(token.end(), token.regionEnd());
    }
    return tokens;
  }

  /**
   * Reads the tokens from last to first, because what follows a number decides its unit. Returns
   * whether the text ends with "ago".
   */
  private boolean parseTokens(String lowerCase) {
    List<String> tokens = splitTokens(lowerCase);
    boolean ago = !tokens.isEmpty() && tokens.getLast().equals("ago");
    // The unit of the next number, or null if a number is invalid there.
    TimeUnitName unit = ago ? null : TimeUnitName.SECOND;
    boolean needsNumber = false;
    for (String token : tokens.subList(0, tokens.size() - (ago ? 1 : 0)).reversed()) {
      boolean isUnitName = Character.isLetter(token.charAt(0));
      unit = isUnitName ? TimeUnitName.find(token) : addNumericToken(token, unit);
      if (isUnitName && (unit == null || needsNumber)) {
        throw createSyntaxError();
      }
      needsNumber = isUnitName;
    }
    if (needsNumber) {
      throw createSyntaxError();
    }
    return ago;
  }

  /** Returns the unit of a number before {@code token}: days before hours, and otherwise null. */
  private @Nullable TimeUnitName addNumericToken(String token, @Nullable TimeUnitName unit) {
    if (unit != null && QUANTITY.matcher(token).matches()) {
      addField(token, unit);
      if (unit == TimeUnitName.SECOND && new BigDecimal(token).stripTrailingZeros().scale() > 0) {
        reserveUnits(SUBSECOND_UNITS);
      }
      return unit == TimeUnitName.HOUR ? TimeUnitName.DAY : null;
    }
    Matcher clock = CLOCK.matcher(token);
    if (clock.matches()) {
      addClock(clock.group(1), clock.group(2));
      return TimeUnitName.DAY;
    }
    Matcher yearsAndMonths = YEARS_AND_MONTHS.matcher(token);
    if (!yearsAndMonths.matches()) {
      throw createSyntaxError();
    }
    String sign = yearsAndMonths.group(1);
    // "4-" is 4 years, as in PostgreSQL.
    String monthCount = Objects.requireNonNullElse(yearsAndMonths.group(3), "0");
    requireBelow(monthCount, 12);
    // As in PostgreSQL, this token occupies only the month field, so years may be added to it.
    addRoundedMonths(new BigDecimal(sign + yearsAndMonths.group(2)), 12);
    addField(sign + Integer.parseInt(monthCount), TimeUnitName.MONTH);
    return null;
  }

  /** A clock time excludes every other field below a day. Two parts with a fraction lack hours. */
  private void addClock(String sign, String clock) {
    List<String> parts = new ArrayList<>(List.of(clock.split(":", -1)));
    if (parts.size() == 2) {
      parts.add(clock.contains(".") ? 0 : 2, "0");
    }
    parts.replaceAll(part -> "0" + part);
    requireBelow(parts.get(1), 60);
    requireBelow(parts.get(2), 61);
    addField(sign + parts.get(0), TimeUnitName.HOUR);
    addField(sign + parts.get(1), TimeUnitName.MINUTE);
    addField(sign + parts.get(2), TimeUnitName.SECOND);
    reserveUnits(SUBSECOND_UNITS);
  }

  private void reserveUnits(List<TimeUnitName> units) {
    for (TimeUnitName unit : units) {
      if (!seenUnits.add(unit)) {
        throw createSyntaxError();
      }
    }
  }

  private static void requireBelow(String number, int limit) {
    double value = Double.parseDouble(number);
    if (value < 0 || value >= limit) {
      throw new ArithmeticException(number + " is negative or not below " + limit);
    }
  }

  private void addField(String number, TimeUnitName unit) {
    reserveUnits(List.of(unit));
    BigDecimal quantity = new BigDecimal(number);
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
