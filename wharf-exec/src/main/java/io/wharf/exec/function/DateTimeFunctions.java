package io.wharf.exec.function;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_DAY;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TimeZones;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import io.wharf.type.ZoneConverter;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Functions that construct and convert dates, times and intervals. */
final class DateTimeFunctions {
  private static final int MAX_CACHED_ZONE_COUNT = 1024;

  private DateTimeFunctions() {}

  /** Returns a date or time argument as a timestamp, in {@code zone} if it is a timestamptz. */
  static long getLocalTimestamp(Invocation call, int index, ZoneConverter zone) {
    return switch (call.getType(index).kind()) {
      case DATE -> DateTimes.createTimestamp(call.getLong(index), 0);
      case TIMESTAMPTZ -> zone.toLocal(call.getLong(index));
      default -> call.getLong(index);
    };
  }

  static ParsedArgument<ZoneConverter> createZoneArgument(
      int index, Function<String, ZoneConverter> converterFactory) {
    Map<String, ZoneConverter> convertersByName = new HashMap<>();
    return new ParsedArgument<>(
        index,
        name -> {
          if (convertersByName.size() > MAX_CACHED_ZONE_COUNT) {
            convertersByName.clear();
          }
          return convertersByName.computeIfAbsent(name, converterFactory);
        });
  }

  /** Reads the arguments year (negative for BC), month and day. */
  static long readDate(Invocation call) {
    int year = call.getInt(0);
    if (year == 0) {
      throw new WharfException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date field value out of range: there is no year 0");
    }
    return DateTimes.createDate(year < 0 ? year + 1 : year, call.getInt(1), call.getInt(2));
  }

  /** Reads the arguments hour, minute and second, starting at {@code index}. */
  static long readTime(Invocation call, int index) {
    return DateTimes.createTime(
        call.getInt(index),
        call.getInt(index + 1),
        toMicroseconds(call.getDouble(index + 2), "time"));
  }

  static long readTimestamp(Invocation call) {
    return DateTimes.createTimestamp(readDate(call), readTime(call, 3));
  }

  static RowFunction createMakeTimestamptz() {
    ParsedArgument<ZoneConverter> zone = new ParsedArgument<>(6, TimeZones::createIsoConverter);
    return call ->
        call.returnLong(
            (call.getArgumentCount() == 7 ? zone.getValue(call) : call.getZone())
                .toUtc(readTimestamp(call)));
  }

  static void makeInterval(Invocation call) {
    Int128 interval = call.getAccumulator();
    IntervalArithmetic.set(
        interval,
        call.getInt(0) * 12L + call.getInt(1, 0),
        call.getInt(2, 0) * 7L + call.getInt(3, 0),
        call.getInt(4, 0) * DateTimes.MICROSECONDS_PER_HOUR
            + call.getInt(5, 0) * DateTimes.MICROSECONDS_PER_MINUTE);
    if (call.getArgumentCount() == 7) {
      IntervalArithmetic.add(interval, 0, toMicroseconds(call.getDouble(6), "interval"));
    }
    call.returnWords(interval);
  }

  static void convertEpochSeconds(Invocation call) {
    call.returnLong(DateTimes.requireTimestamp(toMicroseconds(call.getDouble(0), "timestamp")));
  }

  private static long toMicroseconds(double seconds, String typeName) {
    if (Double.isNaN(seconds) || Math.abs(seconds) >= 0x1p63 / MICROSECONDS_PER_SECOND) {
      throw DateTimes.createRangeError(typeName);
    }
    return ((long) seconds) * MICROSECONDS_PER_SECOND
        + (long) Math.rint(seconds % 1 * MICROSECONDS_PER_SECOND);
  }

  static RowFunction createZoneConversion() {
    ParsedArgument<ZoneConverter> zone = createZoneArgument(0, TimeZones::createConverter);
    return call -> {
      boolean toLocal = call.getResultType().kind() == TypeKind.TIMESTAMP;
      long value = call.getLong(1);
      if (call.getType(0).isString()) {
        call.returnLong(
            toLocal
                ? DateTimes.requireTimestamp(zone.getValue(call).toLocal(value))
                : zone.getValue(call).toUtc(value));
      } else if (call.getHigh(0) == 0) {
        call.returnLong(
            DateTimes.addInterval(value, 0, toLocal ? call.getLow(0) : -call.getLow(0)));
      } else {
        throw new WharfException(
            SqlState.INVALID_PARAMETER_VALUE, "interval time zone must not include months or days");
      }
    };
  }

  static void computeBin(Invocation call) {
    if (Intervals.getMonths(call.getHigh(0)) != 0) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    try {
      long stride =
          Math.addExact(
              Math.multiplyExact(MICROSECONDS_PER_DAY, Intervals.getDays(call.getHigh(0))),
              call.getLow(0));
      if (stride <= 0) {
        throw new WharfException(
            SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
      }
      call.returnLong(
          DateTimes.addInterval(
              call.getLong(1),
              0,
              -Math.floorMod(Math.subtractExact(call.getLong(1), call.getLong(2)), stride)));
    } catch (ArithmeticException e) {
      throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range", e);
    }
  }

  /** Subtracts field by field, and borrows days from the month of the earlier timestamp. */
  static void computeAge(Invocation call) {
    ZoneConverter zone = call.getZone();
    long start = getLocalTimestamp(call, call.getArgumentCount() - 1, zone);
    long end =
        call.getArgumentCount() == 2
            ? getLocalTimestamp(call, 0, zone)
            : DateTimes.getDate(zone.toLocal(call.getTransactionTime())) * MICROSECONDS_PER_DAY;
    // In a repeated hour, the later instant can have the earlier local time.
    boolean isNegative =
        call.getArgumentCount() == 2 ? call.getLong(0) < call.getLong(1) : end < start;
    long earlier = isNegative ? end : start;
    long later = isNegative ? start : end;
    LocalDate earlierDate = LocalDate.ofEpochDay(DateTimes.getDate(earlier));
    LocalDate laterDate = LocalDate.ofEpochDay(DateTimes.getDate(later));
    long microseconds = DateTimes.getTime(later) - DateTimes.getTime(earlier);
    int days = laterDate.getDayOfMonth() - earlierDate.getDayOfMonth() - (microseconds < 0 ? 1 : 0);
    long months =
        (laterDate.getYear() - earlierDate.getYear()) * 12L
            + laterDate.getMonthValue()
            - earlierDate.getMonthValue()
            - (days < 0 ? 1 : 0);
    long sign = isNegative ? -1 : 1;
    IntervalArithmetic.set(
        call.getAccumulator(),
        sign * months,
        sign * (days < 0 ? days + earlierDate.lengthOfMonth() : days),
        sign * DateTimes.getTime(microseconds));
    call.returnWords(call.getAccumulator());
  }

  static WharfException createUnitError(Invocation call) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "unit \"%s\" not supported for type %s",
        call.getString(0),
        call.getType(1));
  }
}
