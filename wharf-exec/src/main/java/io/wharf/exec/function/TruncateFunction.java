package io.wharf.exec.function;

import io.wharf.text.TimeUnitName;
import io.wharf.text.TimeZones;
import io.wharf.type.DateTimes;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import io.wharf.type.ZoneConverter;
import java.time.DayOfWeek;
import java.time.LocalDate;

/** {@code date_trunc} of a timestamp, a timestamptz (optionally in a named zone) or an interval. */
final class TruncateFunction implements RowFunction {
  private final ParsedArgument<TimeUnitName> unitArgument =
      new ParsedArgument<>(0, TimeUnitName::parse);

  /** As in PostgreSQL, MSK here is its whole zone, with daylight saving time. */
  private final ParsedArgument<ZoneConverter> zoneArgument =
      DateTimeFunctions.createZoneArgument(2, name -> new ZoneConverter(TimeZones.parse(name)));

  @Override
  public void apply(Invocation call) {
    TimeUnitName unit = unitArgument.getValue(call);
    TypeKind kind = call.getResultType().kind();
    if (kind == TypeKind.INTERVAL) {
      truncateInterval(call, unit);
      return;
    }
    ZoneConverter zone =
        call.getArgumentCount() == 3 ? zoneArgument.getValue(call) : call.getZone();
    long local = DateTimeFunctions.getLocalTimestamp(call, 1, zone);
    if (unit.compareTo(TimeUnitName.DAY) < 0) {
      // The value keeps its UTC offset, so the two occurrences of a repeated hour stay apart.
      call.returnLong(call.getLong(1) - Math.floorMod(local, getMicroseconds(unit)));
    } else {
      long date = DateTimes.getDate(local);
      long midnight =
          DateTimes.createTimestamp(
              unit == TimeUnitName.DAY
                  ? date
                  : truncateDate(call, unit, LocalDate.ofEpochDay(date)).toEpochDay(),
              0);
      call.returnLong(kind == TypeKind.TIMESTAMPTZ ? zone.toUtc(midnight) : midnight);
    }
  }

  private static LocalDate truncateDate(Invocation call, TimeUnitName unit, LocalDate date) {
    int year = date.getYear();
    return switch (unit) {
      case WEEK -> date.with(DayOfWeek.MONDAY);
      case MONTH -> date.withDayOfMonth(1);
      case QUARTER -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
      case YEAR -> LocalDate.ofYearDay(year, 1);
      case DECADE -> LocalDate.ofYearDay(year - Math.floorMod(year, 10), 1);
      case CENTURY -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 100), 1);
      case MILLENNIUM -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 1000), 1);
      default -> throw DateTimeFunctions.createUnitError(call);
    };
  }

  private static void truncateInterval(Invocation call, TimeUnitName unit) {
    int months = Intervals.getMonths(call.getHigh(1));
    int monthsPerUnit =
        switch (unit) {
          case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR, DAY, MONTH -> 1;
          case QUARTER -> 3;
          case YEAR -> 12;
          case DECADE -> 120;
          case CENTURY -> 1200;
          case MILLENNIUM -> 12_000;
          default -> throw DateTimeFunctions.createUnitError(call);
        };
    int order = unit.compareTo(TimeUnitName.DAY);
    IntervalArithmetic.set(
        call.getAccumulator(),
        months - months % monthsPerUnit,
        order <= 0 ? Intervals.getDays(call.getHigh(1)) : 0,
        order < 0 ? call.getLow(1) - call.getLow(1) % getMicroseconds(unit) : 0);
    call.returnWords(call.getAccumulator());
  }

  private static long getMicroseconds(TimeUnitName unit) {
    return switch (unit) {
      case HOUR -> DateTimes.MICROSECONDS_PER_HOUR;
      case MINUTE -> DateTimes.MICROSECONDS_PER_MINUTE;
      case SECOND -> DateTimes.MICROSECONDS_PER_SECOND;
      case MILLISECOND -> 1000;
      default -> 1;
    };
  }
}
