package io.wharf.type;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_DAY;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;
import static io.wharf.type.Intervals.DAYS_PER_MONTH;
import static io.wharf.type.Intervals.getDays;
import static io.wharf.type.Intervals.getMonths;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * PostgreSQL's arithmetic on intervals. Each operation updates the two words of {@code interval} in
 * place, and throws 22008 if a field overflows.
 */
public final class IntervalArithmetic {
  private static final double SECONDS_PER_DAY = 86_400;

  private IntervalArithmetic() {}

  public static void set(Int128 interval, long months, long days, long microseconds) {
    if (months != (int) months || days != (int) days) {
      throw DateTimes.createRangeError("interval");
    }
    interval.set(Intervals.packHigh((int) months, (int) days), microseconds);
  }

  public static void add(Int128 interval, long otherHigh, long otherLow) {
    set(
        interval,
        (long) getMonths(interval.getHigh()) + getMonths(otherHigh),
        (long) getDays(interval.getHigh()) + getDays(otherHigh),
        addMicroseconds(interval.getLow(), otherLow));
  }

  public static void negate(Int128 interval) {
    if (interval.getLow() == Long.MIN_VALUE) {
      throw DateTimes.createRangeError("interval");
    }
    set(
        interval,
        -(long) getMonths(interval.getHigh()),
        -(long) getDays(interval.getHigh()),
        -interval.getLow());
  }

  public static void multiply(Int128 interval, double factor) {
    setFractional(
        interval,
        getMonths(interval.getHigh()) * factor,
        getDays(interval.getHigh()) * factor,
        (double) interval.getLow() * factor);
  }

  public static void divide(Int128 interval, double divisor) {
    if (divisor == 0) {
      throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    setFractional(
        interval,
        getMonths(interval.getHigh()) / divisor,
        getDays(interval.getHigh()) / divisor,
        (double) interval.getLow() / divisor);
  }

  /** Sets the interval to {@code end - start}, in days and microseconds. */
  public static void setDifference(Int128 interval, long end, long start) {
    interval.set(0, addMicroseconds(end, -start));
    justifyHours(interval);
  }

  /** Moves each 24 hours into a day, and gives days and microseconds one sign. */
  public static void justifyHours(Int128 interval) {
    long days = getDays(interval.getHigh()) + interval.getLow() / MICROSECONDS_PER_DAY;
    long microseconds = interval.getLow() % MICROSECONDS_PER_DAY;
    long borrow = computeBorrow(days, microseconds);
    set(
        interval,
        getMonths(interval.getHigh()),
        days - borrow,
        microseconds + borrow * MICROSECONDS_PER_DAY);
  }

  /** Moves each 30 days into a month, and gives months and days one sign. */
  public static void justifyDays(Int128 interval) {
    long months =
        (long) getMonths(interval.getHigh()) + getDays(interval.getHigh()) / DAYS_PER_MONTH;
    long days = getDays(interval.getHigh()) % DAYS_PER_MONTH;
    long borrow = computeBorrow(months, days);
    set(interval, months - borrow, days + borrow * DAYS_PER_MONTH, interval.getLow());
  }

  /** Justifies hours and days, and gives all three fields one sign. */
  public static void justify(Int128 interval) {
    long days = Intervals.normalizeHigh(interval.getHigh(), interval.getLow());
    long microseconds = Intervals.normalizeLow(interval.getLow());
    long borrow = computeBorrow(days, microseconds);
    set(
        interval,
        (days - borrow) / DAYS_PER_MONTH,
        (days - borrow) % DAYS_PER_MONTH,
        microseconds + borrow * MICROSECONDS_PER_DAY);
  }

  private static long computeBorrow(long major, long minor) {
    return Long.signum(major) * Long.signum(minor) < 0 ? Long.signum(major) : 0;
  }

  /** Carries a fraction of a month into days, and a fraction of a day into microseconds. */
  private static void setFractional(
      Int128 interval, double months, double days, double microseconds) {
    double daysOfMonthFraction = roundToMillionths(months % 1 * DAYS_PER_MONTH);
    double seconds = roundToMillionths((days % 1 + daysOfMonthFraction % 1) * SECONDS_PER_DAY);
    double totalMicroseconds =
        Math.rint(microseconds + seconds % SECONDS_PER_DAY * MICROSECONDS_PER_SECOND);
    if (Double.isNaN(totalMicroseconds)
        || Math.abs(totalMicroseconds) >= 0x1p63
        || Math.abs(days) > 0x1p32) {
      throw DateTimes.createRangeError("interval");
    }
    set(
        interval,
        (long) months,
        (long) days + (long) daysOfMonthFraction + (long) (seconds / SECONDS_PER_DAY),
        (long) totalMicroseconds);
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static long addMicroseconds(long left, long right) {
    long sum = left + right;
    if (((left ^ sum) & (right ^ sum)) < 0) {
      throw DateTimes.createRangeError("interval");
    }
    return sum;
  }
}
