package io.wharf.type;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_DAY;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts timestamps between UTC and one time zone. It caches the period between the two
 * transitions around the last instant, so it is not thread-safe.
 */
public final class ZoneConverter {
  private final ZoneId zone;

  /** The rules from {@link #overrideStartSecond} on, or null if those of the JDK always apply. */
  private final @Nullable DateTimeZone override;

  private final long overrideStartSecond;
  private final boolean isAbbreviation;
  private long periodStart;
  private long periodEnd;
  private long periodOffset;

  public ZoneConverter(ZoneId zone) {
    this.zone = zone;
    override = zone instanceof ZoneOffset ? null : BundledZoneRules.findRules(zone);
    overrideStartSecond = override == null ? Long.MAX_VALUE : BundledZoneRules.START_SECOND;
    isAbbreviation = false;
  }

  /** Converts for an abbreviation of {@code zone}, whose offsets at all times are {@code rules}. */
  public ZoneConverter(ZoneId zone, DateTimeZone rules) {
    this.zone = zone;
    override = rules;
    overrideStartSecond = Long.MIN_VALUE;
    isAbbreviation = true;
  }

  /** Returns null if the JDK's rules apply at {@code epochSecond}. */
  public @Nullable DateTimeZone findOverride(long epochSecond) {
    return epochSecond >= overrideStartSecond ? override : null;
  }

  public ZoneId getZone() {
    return zone;
  }

  /** Returns the microseconds by which local time is ahead of UTC at {@code instant}. */
  public long getOffset(long instant) {
    long second = Math.floorDiv(instant, MICROSECONDS_PER_SECOND);
    if (second < periodStart || second >= periodEnd) {
      loadPeriod(second);
    }
    return periodOffset;
  }

  public long toLocal(long instant) {
    return instant + getOffset(instant);
  }

  /**
   * As in PostgreSQL, a skipped local time takes the offset before its transition, and a repeated
   * one the offset after it. An abbreviation then takes its offset at the resulting instant.
   */
  public long toUtc(long localTimestamp) {
    long laterOffset = getOffset(localTimestamp + MICROSECONDS_PER_DAY);
    boolean followsTransition = getOffset(localTimestamp - laterOffset) == laterOffset;
    long instant =
        localTimestamp
            - (followsTransition ? laterOffset : getOffset(localTimestamp - MICROSECONDS_PER_DAY));
    return DateTimes.requireTimestamp(
        isAbbreviation ? localTimestamp - getOffset(instant) : instant);
  }

  private void loadPeriod(long second) {
    DateTimeZone newerRules = findOverride(second);
    if (newerRules != null) {
      long millis = second * 1000;
      // Both return their argument if there is no transition. The first returns the millisecond
      // before one.
      long previousMillis = newerRules.previousTransition(millis);
      long nextMillis = newerRules.nextTransition(millis);
      periodStart =
          Math.max(
              overrideStartSecond,
              previousMillis == millis ? Long.MIN_VALUE : Math.ceilDiv(previousMillis, 1000));
      periodEnd = nextMillis == millis ? Long.MAX_VALUE : Math.ceilDiv(nextMillis, 1000);
      periodOffset = newerRules.getOffset(millis) * 1000L;
      return;
    }
    ZoneRules rules = zone.getRules();
    Instant instant = Instant.ofEpochSecond(second);
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusSeconds(1));
    ZoneOffsetTransition next = rules.nextTransition(instant);
    periodStart = previous == null ? Long.MIN_VALUE : previous.toEpochSecond();
    periodEnd = Math.min(overrideStartSecond, next == null ? Long.MAX_VALUE : next.toEpochSecond());
    periodOffset = rules.getOffset(instant).getTotalSeconds() * MICROSECONDS_PER_SECOND;
  }
}
