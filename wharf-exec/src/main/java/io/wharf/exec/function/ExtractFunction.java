package io.wharf.exec.function;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_HOUR;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_MINUTE;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import io.wharf.text.TimeUnitName;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import java.time.LocalDate;
import java.time.temporal.IsoFields;

/** {@code extract}, which returns a decimal, and {@code date_part}, which returns a double. */
final class ExtractFunction implements RowFunction {
  private static final long SECONDS_PER_DAY = 86_400;

  /** A year of 365.25 days, as PostgreSQL counts it in an interval's epoch. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  private final ParsedArgument<TimeUnitName> unitArgument =
      new ParsedArgument<>(0, TimeUnitName::parse);

  @Override
  public void apply(Invocation call) {
    TimeUnitName unit = unitArgument.getValue(call);
    Int128 value = call.getAccumulator();
    if (unit == TimeUnitName.EPOCH) {
      loadEpochMicroseconds(call, value);
    } else {
      value.set(extractField(call, unit));
    }
    int scale =
        unit == TimeUnitName.EPOCH || unit == TimeUnitName.SECOND
            ? 6
            : unit == TimeUnitName.MILLISECOND ? 3 : 0;
    if (call.getResultType().kind() == TypeKind.DOUBLE) {
      call.returnDouble(value.toDouble(scale));
    } else {
      call.returnExact(value.rescale(call.getResultType().scale() - scale));
    }
  }

  private static void loadEpochMicroseconds(Invocation call, Int128 result) {
    switch (call.getType(1).kind()) {
      case DATE -> result.set(call.getLong(1) * SECONDS_PER_DAY).rescale(6);
      case INTERVAL -> {
        int months = Intervals.getMonths(call.getHigh(1));
        long days =
            (long) (months % 12) * Intervals.DAYS_PER_MONTH + Intervals.getDays(call.getHigh(1));
        result
            .set(months / 12 * SECONDS_PER_YEAR + days * SECONDS_PER_DAY)
            .rescale(6)
            .add(call.getLow(1) >> 63, call.getLow(1));
      }
      default -> result.set(call.getLong(1));
    }
  }

  /** Returns seconds and milliseconds as microseconds. */
  private static long extractField(Invocation call, TimeUnitName unit) {
    TypeKind kind = call.getType(1).kind();
    // date_part reads a date as a timestamp at midnight.
    boolean hasTime = kind != TypeKind.DATE || call.getResultType().kind() == TypeKind.DOUBLE;
    if (unit.compareTo(TimeUnitName.HOUR) <= 0 && hasTime) {
      long time =
          kind == TypeKind.INTERVAL || kind == TypeKind.TIME
              ? call.getLow(1)
              : DateTimes.getTime(DateTimeFunctions.getLocalTimestamp(call, 1, call.getZone()));
      return unit == TimeUnitName.HOUR
          ? time / MICROSECONDS_PER_HOUR
          : unit == TimeUnitName.MINUTE
              ? time / MICROSECONDS_PER_MINUTE % 60
              : time % MICROSECONDS_PER_MINUTE;
    }
    if (unit.compareTo(TimeUnitName.TIMEZONE) >= 0 && kind == TypeKind.TIMESTAMPTZ) {
      long seconds = call.getZone().getOffset(call.getLong(1)) / MICROSECONDS_PER_SECOND;
      return unit == TimeUnitName.TIMEZONE
          ? seconds
          : unit == TimeUnitName.TIMEZONE_HOUR ? seconds / 3600 : seconds / 60 % 60;
    }
    return switch (kind) {
      case TIME -> throw DateTimeFunctions.createUnitError(call);
      case INTERVAL -> extractIntervalField(call, unit);
      case DATE -> extractDateField(call, unit, LocalDate.ofEpochDay(call.getLong(1)));
      default ->
          extractDateField(
              call,
              unit,
              LocalDate.ofEpochDay(
                  DateTimes.getDate(DateTimeFunctions.getLocalTimestamp(call, 1, call.getZone()))));
    };
  }

  private static long extractDateField(Invocation call, TimeUnitName unit, LocalDate date) {
    return switch (unit) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> skipZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
      case DAY_OF_WEEK -> date.getDayOfWeek().getValue() % 7;
      case ISO_DAY_OF_WEEK -> date.getDayOfWeek().getValue();
      case DAY_OF_YEAR -> date.getDayOfYear();
      case ISO_YEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw DateTimeFunctions.createUnitError(call);
    };
  }

  /** Years, centuries and millennia go from -1 to 1. */
  private static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static long extractIntervalField(Invocation call, TimeUnitName unit) {
    int months = Intervals.getMonths(call.getHigh(1));
    return switch (unit) {
      case DAY -> Intervals.getDays(call.getHigh(1));
      case WEEK -> Intervals.getDays(call.getHigh(1)) / 7;
      case MONTH -> months % 12;
      case QUARTER -> months % 12 / 3 + (months < 0 ? -1 : 1);
      case YEAR -> months / 12;
      case DECADE -> months / 120;
      case CENTURY -> months / 1200;
      case MILLENNIUM -> months / 12_000;
      default -> throw DateTimeFunctions.createUnitError(call);
    };
  }
}
