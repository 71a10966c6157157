package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TimeZones;
import io.wharf.type.ZoneConverter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * The IANA database's abbreviations, such as {@code CST}. Joda-Time has them for all dates, and the
 * JDK only for the present. Thread-safe.
 */
final class ZoneAbbreviations {
  private static final Map<ZoneId, DateTimeZone> JODA_ZONES = new ConcurrentHashMap<>();

  private ZoneAbbreviations() {}

  /** Returns false for a zone that is only an offset. */
  static boolean isNamed(ZoneId zone) {
    return !zone.getRules().isFixedOffset()
        || DateTimeZone.getAvailableIDs().contains(zone.getId());
  }

  /**
   * If the two databases differ in version and disagree at {@code instant}, returns the zone's last
   * abbreviation for the JDK's offset. Throws 0A000 if there is none.
   */
  static String getAbbreviation(ZoneConverter converter, Instant instant) {
    ZoneId zone = converter.getZone();
    // Joda-Time replaces these zones with UTC.
    if (TimeZones.isGreenwichZone(zone.getId())) {
      return "GMT";
    }
    DateTimeZone override = converter.findOverride(instant.getEpochSecond());
    if (override != null) {
      return getName(override, instant.toEpochMilli());
    }
    DateTimeZone jodaZone = JODA_ZONES.computeIfAbsent(zone, ZoneAbbreviations::findClosestZone);
    int offsetMillis = zone.getRules().getOffset(instant).getTotalSeconds() * 1000;
    long epochMillis = instant.toEpochMilli();
    // Joda-Time may know that the zone has since made its daylight saving time permanent.
    boolean expectsTransition = zone.getRules().nextTransition(instant) != null;
    while (jodaZone.getOffset(epochMillis) != offsetMillis
        || (expectsTransition && jodaZone.nextTransition(epochMillis) == epochMillis)) {
      long previousMillis = jodaZone.previousTransition(epochMillis);
      if (previousMillis >= epochMillis) {
        throw createUnknownError(zone);
      }
      epochMillis = previousMillis;
    }
    String name = getName(jodaZone, epochMillis);
    // Joda-Time misnames Namibia's time from 1990 to 1994. WAT is always UTC+1.
    return name.equals("WAT") && offsetMillis == Duration.ofHours(2).toMillis() ? "CAT" : name;
  }

  private static String getName(DateTimeZone jodaZone, long epochMillis) {
    // Joda-Time adds the suffix if standard and daylight saving time share an abbreviation.
    return jodaZone.getNameKey(epochMillis).replace("-Summer", "");
  }

  /** The JDK merges zones that agree since 1970, and Joda-Time keeps their earlier differences. */
  private static DateTimeZone findClosestZone(ZoneId zone) {
    ZoneRules rules = zone.getRules();
    return Stream.concat(Stream.of(zone.getId()), ZoneId.getAvailableZoneIds().stream().sorted())
        .filter(
            id ->
                DateTimeZone.getAvailableIDs().contains(id)
                    && ZoneId.of(id).getRules().equals(rules))
        .map(DateTimeZone::forID)
        .max(Comparator.comparingLong(candidate -> countEqualOffsets(rules, candidate)))
        .orElseThrow(() -> createUnknownError(zone));
  }

  private static long countEqualOffsets(ZoneRules rules, DateTimeZone jodaZone) {
    return rules.getTransitions().stream()
        .flatMap(
            transition ->
                Stream.of(transition.getInstant().minusSeconds(1), transition.getInstant()))
        .filter(
            instant ->
                jodaZone.getOffset(instant.toEpochMilli())
                    == rules.getOffset(instant).getTotalSeconds() * 1000)
        .count();
  }

  private static WharfException createUnknownError(ZoneId zone) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the abbreviation of time zone \"%s\" is unknown for this date: use OF instead of TZ",
        zone.getId());
  }
}
