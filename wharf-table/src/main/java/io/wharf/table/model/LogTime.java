package io.wharf.table.model;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.time.Instant;

/**
 * What the log has recorded about time, up to one entry. Immutable.
 *
 * <p>Invariant: the running time never decreases, and between two entries it grows by at most the
 * real time between them. From the floor on, timestamps ascend, and no writer has seen a clock
 * step.
 *
 * @param runningMillis the time that the warehouse has run, by its committers' monotonic clocks
 * @param lastGap the last time that a stop or a wrong clock has skipped
 * @param earlierGapMillis the part of the gaps before {@code lastGap} that may still be an error
 * @param isResetPending whether the next entry takes its writer's clock, even if that is behind
 */
public record LogTime(
    long timestampMillis,
    long runningMillis,
    Floor floor,
    Gap lastGap,
    long earlierGapMillis,
    boolean isResetPending) {
  public static final LogTime INITIAL = new LogTime(0, 0, Floor.NONE, Gap.NONE, 0, false);

  /** Clocks that differ by no more than this count as equal. */
  public static final Duration MAX_SKEW = Duration.ofMinutes(15);

  /** A warehouse that is started once a day makes no longer gap. */
  private static final Duration MAX_ORDINARY_GAP = Duration.ofHours(27);

  /** Operators have noticed a wrong clock by then. */
  private static final Duration GAP_CONFIRMATION_DELAY = Duration.ofDays(7);

  /** How the clock of an entry's writer relates to the previous entry. */
  public enum ClockState {
    STEADY,
    /** The clock has stepped, and the entry has its new time. */
    STEPPED,
    /** The clock is behind the log, so the entry's timestamp is not the time of its commit. */
    BEHIND
  }

  /** The times that one entry stores. */
  public record Reading(long timestampMillis, long runningMillis, ClockState clockState) {}

  /** No timestamp selects a version before {@code sequence}, and none before the timestamp does. */
  public record Floor(long sequence, long timestampMillis) {
    public static final Floor NONE = new Floor(0, 0);

    /**
     * Returns the floor after a timestamp of log format 3 decreased from {@code previousMillis}.
     * That format did not record which of the two clocks was right.
     */
    public Floor addCorrection(long entrySequence, long previousMillis) {
      return new Floor(entrySequence, Math.max(timestampMillis, previousMillis));
    }
  }

  /** The timestamps of two consecutive entries. */
  public record Gap(long startMillis, long endMillis) {
    public static final Gap NONE = new Gap(0, 0);

    public boolean isLong() {
      return endMillis - startMillis > MAX_ORDINARY_GAP.toMillis();
    }
  }

  /** Returns the reading of a writer that has measured no time since the previous entry. */
  public Reading createUnmeasuredReading(long nowMillis) {
    return new Reading(
        Math.max(timestampMillis, nowMillis),
        runningMillis,
        isAheadOf(nowMillis) ? ClockState.BEHIND : ClockState.STEADY);
  }

  /** Returns the timestamp without the recent long gaps, each of which may be a wrong clock. */
  public long getTrustedMillis() {
    return lastGap.isLong()
            && timestampMillis - lastGap.endMillis < GAP_CONFIRMATION_DELAY.toMillis()
        ? lastGap.startMillis - earlierGapMillis
        : timestampMillis;
  }

  public boolean isAheadOf(long nowMillis) {
    return timestampMillis - nowMillis > MAX_SKEW.toMillis();
  }

  /** Returns the state after the entry {@code sequence}. */
  public LogTime addEntry(long sequence, Reading reading) {
    long nextMillis = reading.timestampMillis;
    boolean hasDecreased = nextMillis < timestampMillis;
    Floor nextFloor =
        switch (reading.clockState) {
          case BEHIND -> new Floor(sequence + 1, nextMillis);
          case STEPPED -> new Floor(sequence, nextMillis);
          case STEADY -> {
            if (hasDecreased) {
              yield floor.addCorrection(sequence, timestampMillis);
            }
            yield sequence > 0 && floor.sequence == sequence
                ? new Floor(sequence, nextMillis)
                : floor;
          }
        };
    Gap gap = new Gap(timestampMillis, nextMillis);
    long earlierMillis = hasDecreased ? 0 : earlierGapMillis;
    if (sequence == 0 || !gap.isLong()) {
      gap = hasDecreased ? Gap.NONE : lastGap;
    } else {
      // The time between two gaps confirms as much of the first, so weekly stops do not add up.
      earlierMillis =
          Math.max(
              0, timestampMillis - getTrustedMillis() - 2 * (timestampMillis - lastGap.endMillis));
    }
    return new LogTime(nextMillis, reading.runningMillis, nextFloor, gap, earlierMillis, false);
  }

  /** Returns the state after ALTER SYSTEM RESET CLOCK in the entry {@code sequence}. */
  public LogTime requestReset(long sequence) {
    return new LogTime(
        timestampMillis,
        runningMillis,
        new Floor(sequence + 1, timestampMillis),
        lastGap,
        earlierGapMillis,
        true);
  }

  /**
   * Throws 72000 unless {@code time} selects a version from the floor on.
   *
   * @param sequence the entry that this state belongs to
   */
  public void requireAboveFloor(long sequence, Instant time) {
    if (floor.sequence > sequence
        || (floor.sequence > 0 && time.toEpochMilli() < floor.timestampMillis)) {
      throw WharfException.format(
          SqlState.SNAPSHOT_TOO_OLD,
          "the version at %s is unknown, because the clock stepped before version %d, at %s: use VERSION AS OF",
          time,
          floor.sequence,
          Instant.ofEpochMilli(floor.timestampMillis));
    }
  }
}
