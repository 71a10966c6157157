package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of interval literals and the fields of {@code extract} and {@code date_trunc}. */
public enum TimeUnitName {
  MICROSECOND("microsecond microseconds us usec usecs usecond useconds"),
  MILLISECOND("millisecond milliseconds ms msec msecs msecond mseconds"),
  SECOND("second seconds s sec secs"),
  MINUTE("minute minutes m min mins"),
  HOUR("hour hours h hr hrs"),
  DAY("day days d"),
  WEEK("week weeks w"),
  MONTH("month months mon mons"),
  QUARTER("quarter qtr"),
  YEAR("year years y yr yrs"),
  DECADE("decade decades dec decs"),
  CENTURY("century centuries c cent"),
  MILLENNIUM("millennium millennia millenniums mil mils"),
  DAY_OF_WEEK("dow"),
  ISO_DAY_OF_WEEK("isodow"),
  DAY_OF_YEAR("doy"),
  ISO_YEAR("isoyear"),
  EPOCH("epoch"),
  TIMEZONE("timezone"),
  TIMEZONE_HOUR("timezone_hour"),
  TIMEZONE_MINUTE("timezone_minute");

  private static final Map<String, TimeUnitName> BY_SPELLING = new HashMap<>();

  static {
    for (TimeUnitName unit : values()) {
      for (String spelling : unit.spellings.split(" ", -1)) {
        BY_SPELLING.put(spelling, unit);
      }
    }
  }

  private final String spellings;

  TimeUnitName(String spellings) {
    this.spellings = spellings;
  }

  /** Returns null if {@code spelling} names no unit. */
  public static @Nullable TimeUnitName find(String spelling) {
    return BY_SPELLING.get(spelling.toLowerCase(Locale.ROOT));
  }

  /** Returns the unit, or throws 22023. */
  public static TimeUnitName parse(String spelling) {
    TimeUnitName unit = find(spelling);
    if (unit == null) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized", spelling);
    }
    return unit;
  }
}
