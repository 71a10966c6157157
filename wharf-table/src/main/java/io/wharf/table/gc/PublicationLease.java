package io.wharf.table.gc;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An empty object whose name keeps a table's snapshots from {@code sequence} on, and one series of
 * Iceberg publications, from being collected.
 *
 * @param seriesId names the directory of the publications that share manifests
 */
public record PublicationLease(long tableId, long sequence, LeaseTime expiry, UUID seriesId) {
  private static final String PREFIX = "iceberg/";
  public static final String LOCATION_PREFIX = PREFIX + "locations/";
  public static final String LEASE_PREFIX = PREFIX + "leases/";
  public static final String TABLE_PREFIX = PREFIX + "tables/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          LEASE_PREFIX + "(\\d{1,19})_(\\d{1,19})_(\\d{1,19})_([0-9a-f-]{36})(?:_(\\d{1,19}))?");

  private static final Pattern SERIES_OBJECT_PATTERN =
      Pattern.compile("(" + TABLE_PREFIX + "\\d{1,19}/[0-9a-f-]{36}/)[^/]+");

  public String getObjectName() {
    return LEASE_PREFIX
        + String.join(
            "_",
            Stream.of(tableId, sequence, expiry.wallMillis(), seriesId, expiry.runningMillis())
                .map(String::valueOf)
                .toList());
  }

  /**
   * Returns the published {@code location} of a table. Iceberg engines write there, and delete what
   * they take for orphans, so it holds no object of Wharf.
   */
  public static String getLocation(long tableId) {
    return LOCATION_PREFIX + tableId;
  }

  /** Returns the prefix of all series of a table. */
  public static String getTablePrefix(long tableId) {
    return TABLE_PREFIX + tableId + "/";
  }

  public static String getSeriesPrefix(long tableId, UUID seriesId) {
    return getTablePrefix(tableId) + seriesId + "/";
  }

  /** Returns null if {@code objectName} is in no series, so that Wharf did not write it. */
  static @Nullable String findSeriesPrefix(String objectName) {
    Matcher matcher = SERIES_OBJECT_PATTERN.matcher(objectName);
    return matcher.matches() ? matcher.group(1) : null;
  }

  /** Returns null if {@code objectName} is not the name of a lease. */
  static @Nullable PublicationLease parse(String objectName) {
    Matcher matcher = NAME_PATTERN.matcher(objectName);
    return matcher.matches()
        ? new PublicationLease(
            Long.parseLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            new LeaseTime(
                Long.parseLong(matcher.group(3)),
                matcher.group(5) == null ? 0 : Long.parseLong(matcher.group(5))),
            UUID.fromString(matcher.group(4)))
        : null;
  }
}
