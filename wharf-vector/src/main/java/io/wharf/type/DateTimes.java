package io.wharf.type;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Locale;

/**
 * Arithmetic on dates (days) and timestamps (microseconds) since 1970-01-01, in the proleptic
 * Gregorian calendar, where year 0 is 1 BC. A result outside its type's range is 22008.
 */
public final class DateTimes {
  public static final long MICROSECONDS_PER_SECOND = 1_000_000;
  public static final long MICROSECONDS_PER_MINUTE = 60 * MICROSECONDS_PER_SECOND;
  public static final long MICROSECONDS_PER_HOUR = 60 * MICROSECONDS_PER_MINUTE;
  public static final long MICROSECONDS_PER_DAY = Intervals.MICROSECONDS_PER_DAY;
  public static final long MIN_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
  public static final long MAX_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** The last day of the last whole year whose microseconds fit a long. */
  public static final long MAX_TIMESTAMP_DATE = LocalDate.of(294_246, 12, 31).toEpochDay();

  private DateTimes() {}

  public static long requireDate(long date) {
    if (date < MIN_DATE || date > MAX_DATE) {
      throw createRangeError("date");
    }
    return date;
  }

  public static long requireTimestamp(long timestamp) {
    if (timestamp < MIN_DATE * MICROSECONDS_PER_DAY
        || timestamp >= (MAX_TIMESTAMP_DATE + 1) * MICROSECONDS_PER_DAY) {
      throw createRangeError("timestamp");
    }
    return timestamp;
  }

  public static long createDate(int year, int month, int day) {
    try {
      return requireDate(LocalDate.of(year, month, day).toEpochDay());
    } catch (DateTimeException e) {
      throw new WharfException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          String.format(
              Locale.ROOT, "date field value out of range: %d-%02d-%02d", year, month, day),
          e);
    }
  }

  /** Returns the microseconds since midnight, up to 24:00:00. */
  public static long createTime(int hour, int minute, long secondMicroseconds) {
    long time =
        hour * MICROSECONDS_PER_HOUR + minute * MICROSECONDS_PER_MINUTE + secondMicroseconds;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || secondMicroseconds < 0
        || secondMicroseconds > MICROSECONDS_PER_MINUTE
        || time > MICROSECONDS_PER_DAY) {
      throw WharfException.format(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%02d",
          hour,
          minute,
          secondMicroseconds / MICROSECONDS_PER_SECOND);
    }
    return time;
  }

  public static long createTimestamp(long date, long time) {
    if (date < MIN_DATE || date > MAX_TIMESTAMP_DATE) {
      throw createRangeError("timestamp");
    }
    return requireTimestamp(date * MICROSECONDS_PER_DAY + time);
  }

  public static long getDate(long timestamp) {
    return Math.floorDiv(timestamp, MICROSECONDS_PER_DAY);
  }

  public static long getTime(long timestamp) {
    return Math.floorMod(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Adds the months, then the days, then the microseconds of an interval to a timestamp. */
  public static long addInterval(long timestamp, long intervalHigh, long intervalLow) {
    return addMicroseconds(
        addDays(
            addMonths(timestamp, Intervals.getMonths(intervalHigh)),
            Intervals.getDays(intervalHigh)),
        intervalLow);
  }

  /** Adds an interval to a timestamptz: its months and days in local time, and the rest in UTC. */
  public static long addInterval(
      long instant, long intervalHigh, long intervalLow, ZoneConverter zone) {
    long result = instant;
    if (Intervals.getMonths(intervalHigh) != 0) {
      result = zone.toUtc(addMonths(zone.toLocal(result), Intervals.getMonths(intervalHigh)));
    }
    if (Intervals.getDays(intervalHigh) != 0) {
      result = zone.toUtc(addDays(zone.toLocal(result), Intervals.getDays(intervalHigh)));
    }
    return addMicroseconds(result, intervalLow);
  }

  private static long addMonths(long timestamp, int months) {
    return months == 0
        ? timestamp
        : createTimestamp(
            LocalDate.ofEpochDay(getDate(timestamp)).plusMonths(months).toEpochDay(),
            getTime(timestamp));
  }

  private static long addDays(long timestamp, int days) {
    return days == 0 ? timestamp : createTimestamp(getDate(timestamp) + days, getTime(timestamp));
  }

  private static long addMicroseconds(long timestamp, long microseconds) {
    long sum = timestamp + microseconds;
    if (((timestamp ^ sum) & (microseconds ^ sum)) < 0) {
      throw createRangeError("timestamp");
    }
    return requireTimestamp(sum);
  }

  public static WharfException createRangeError(String typeName) {
    return new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }
}
