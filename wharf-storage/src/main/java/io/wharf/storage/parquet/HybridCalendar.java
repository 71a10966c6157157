package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.Intervals;
import io.wharf.type.TypeKind;
import io.wharf.vector.LongColumn;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Spark's legacy calendar, in which an early date or instant has another number than in the
 * proleptic Gregorian one. It is Julian before October 15, 1582, and has no local mean time.
 *
 * @param firstExactDate the first date from which both calendars agree
 */
record HybridCalendar(LocalDate firstExactDate) {
  private static final HybridCalendar WITHOUT_ZONE = new HybridCalendar(LocalDate.of(1582, 10, 15));
  private static final HybridCalendar WITH_ZONE = new HybridCalendar(LocalDate.of(1900, 1, 1));
  private static final String KEY_PREFIX = "org.apache.spark.";
  private static final Set<String> UTC_NAMES = Set.of("UTC", "Etc/UTC", "GMT", "Z");

  /** Returns null unless {@code metadata} says that values of {@code format} use the calendar. */
  static @Nullable HybridCalendar find(FileMetaData metadata, ColumnFormat format) {
    boolean isInt96 = format.storedType() == StoredType.INT96;
    TypeKind kind = format.type().kind();
    if (metadata.getKey_value_metadata() == null
        || !(isInt96 || kind == TypeKind.DATE || kind == TypeKind.TIMESTAMPTZ)) {
      return null;
    }
    Map<String, String> entries = new HashMap<>();
    metadata
        .getKey_value_metadata()
        .forEach(
            entry -> entries.put(String.valueOf(entry.getKey()), String.valueOf(entry.getValue())));
    // Early releases of Spark record their schema, but not their version.
    String version =
        entries.getOrDefault(
            KEY_PREFIX + "version",
            entries.containsKey(KEY_PREFIX + "sql.parquet.row.metadata") ? "2." : "");
    if (!entries.containsKey(KEY_PREFIX + (isInt96 ? "legacyINT96" : "legacyDateTime"))
        && !version.startsWith("2.")
        && !(isInt96 && version.startsWith("3.0."))) {
      return null;
    }
    return kind == TypeKind.DATE
            || UTC_NAMES.contains(entries.getOrDefault(KEY_PREFIX + "timeZone", ""))
        ? WITHOUT_ZONE
        : WITH_ZONE;
  }

  /** Fails with 22008 if one of {@code count} non-null values precedes {@code firstExactDate}. */
  void requireExactValues(ColumnFormat format, LongColumn column, int count) {
    long minimum =
        firstExactDate.toEpochDay()
            * (format.type().kind() == TypeKind.DATE ? 1 : Intervals.MICROSECONDS_PER_DAY);
    for (int index = 0; index < count; index++) {
      if (column.values()[index] < minimum) {
        throw WharfException.format(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "a value before %s is in Spark's legacy calendar: rewrite the file with Spark 3.1 or later, in the rebase mode CORRECTED",
            firstExactDate);
      }
    }
  }
}
