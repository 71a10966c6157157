package io.wharf.type;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_DAY;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_SECOND;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * Converts timestamps between UTC and one time zone. It caches the period between the two
 * transitions around the last instant, so it is not thread-safe.
 */
public final class ZoneConverter {
  private final ZoneId zone;
  private long periodStart;
  private long periodEnd;
  private long periodOffset;

  public ZoneConverter(ZoneId zone) {
    this.zone = zone;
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
   * one the offset after it.
   */
  public long toUtc(long localTimestamp) {
    long laterOffset = getOffset(localTimestamp + MICROSECONDS_PER_DAY);
    boolean followsTransition = getOffset(localTimestamp - laterOffset) == laterOffset;
    return DateTimes.requireTimestamp(
        localTimestamp
            - (followsTransition ? laterOffset : getOffset(localTimestamp - MICROSECONDS_PER_DAY)));
  }

  private void loadPeriod(long second) {
    ZoneRules rules = zone.getRules();
    Instant instant = Instant.ofEpochSecond(second);
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusSeconds(1));
    ZoneOffsetTransition next = rules.nextTransition(instant);
    periodStart = previous == null ? Long.MIN_VALUE : previous.toEpochSecond();
    periodEnd = next == null ? Long.MAX_VALUE : next.toEpochSecond();
    periodOffset = rules.getOffset(instant).getTotalSeconds() * MICROSECONDS_PER_SECOND;
  }
}
