package io.wharf.type;

/** The layout of an interval's high word. Intervals compare with 30-day months and 24-hour days. */
public final class Intervals {
  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;

  private Intervals() {}

  public static long packHigh(int months, int days) {
    return ((long) months << 32) | Integer.toUnsignedLong(days);
  }

  public static int getMonths(long high) {
    return (int) (high >> 32);
  }

  public static int getDays(long high) {
    return (int) high;
  }

  /** Returns the whole days of the interval's length. */
  public static long normalizeHigh(long high, long low) {
    return (long) getMonths(high) * DAYS_PER_MONTH
        + getDays(high)
        + Math.floorDiv(low, MICROSECONDS_PER_DAY);
  }

  /** Returns the microseconds of the interval's length beyond its whole days. */
  public static long normalizeLow(long low) {
    return Math.floorMod(low, MICROSECONDS_PER_DAY);
  }
}
