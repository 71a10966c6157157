package io.wharf.table.model;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest steps of over a day between the timestamps of consecutive log entries. A forward step
 * is an idle period or a wrong clock. A backward step is the correction of one. Immutable.
 *
 * <p>Invariant: a timestamp decreases only into the interval that a forward step skipped, and by no
 * more than {@link #computeMaxCorrection}. A clock that is set back into an idle period passes for
 * a correction too, so no reader relies on which of the two clocks was wrong.
 */
public record ClockSteps(List<Step> steps) {
  public static final ClockSteps EMPTY = new ClockSteps(List.of());

  private static final long MIN_STEP_MILLIS = Duration.ofDays(1).toMillis();
  private static final int MAX_FORWARD_STEPS = 32;

  /** The daily entries of an idle committer make no longer step. */
  private static final long MAX_IDLE_STEP_MILLIS = Duration.ofHours(27).toMillis();

  /** Clocks that differ by less than this both count as right. */
  private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(15).toMillis();

  /** No correct clock reads an earlier time, as one that has lost its setting does. */
  private static final long MIN_CREATION_MILLIS =
      Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** The entry {@code sequence} has the timestamp {@code toMillis}. */
  public record Step(long sequence, long fromMillis, long toMillis) {
    boolean isForward() {
      return fromMillis < toMillis;
    }

    boolean isLong() {
      return isLongStep(fromMillis, toMillis);
    }

    /**
     * Returns whether a later step between the two times returns to where this backward one began.
     */
    boolean isUndoneBy(long startMillis, long endMillis) {
      return endMillis - startMillis >= fromMillis - toMillis
          && startMillis < fromMillis
          && fromMillis <= endMillis;
    }

    /** Returns whether this backward step exceeds {@code forwardMillis} by at most a day. */
    boolean isOffsetBy(long forwardMillis) {
      return fromMillis - toMillis <= forwardMillis + MIN_STEP_MILLIS;
    }
  }

  /** Returns whether the times of two consecutive entries make a forward step. */
  public static boolean isStep(long startMillis, long endMillis) {
    return endMillis - startMillis > MIN_STEP_MILLIS;
  }

  /** Returns whether the two times make a step that only a stop or a wrong clock explains. */
  public static boolean isLongStep(long startMillis, long endMillis) {
    return endMillis - startMillis > MAX_IDLE_STEP_MILLIS;
  }

  /** The clock may have been ahead when the warehouse was created. */
  public static ClockSteps ofFirstEntry(long timestampMillis) {
    return timestampMillis > MIN_CREATION_MILLIS
        ? EMPTY.addEntry(0, MIN_CREATION_MILLIS, timestampMillis)
        : EMPTY;
  }

  /** Returns the timestamp of the entry after one with {@code previousMillis}. */
  public long chooseTimestamp(long previousMillis, long nowMillis) {
    boolean isCorrection =
        previousMillis - nowMillis > MIN_STEP_MILLIS
            && steps.stream()
                .anyMatch(step -> step.fromMillis <= nowMillis && nowMillis < step.toMillis)
            && previousMillis - nowMillis <= computeMaxCorrection(nowMillis);
    return isCorrection ? nowMillis : Math.max(previousMillis, nowMillis);
  }

  /**
   * Returns the length of the forward step across {@code millis} and of the later long ones. If one
   * of them is long, it adds a short one, by which the wrong clock may have gone further ahead.
   */
  private long computeMaxCorrection(long millis) {
    long sumMillis =
        steps.stream()
            .filter(step -> step.isForward() && millis < step.toMillis)
            .filter(step -> step.fromMillis <= millis || step.isLong())
            .mapToLong(step -> step.toMillis - step.fromMillis)
            .sum();
    return sumMillis > MAX_IDLE_STEP_MILLIS ? sumMillis + MAX_IDLE_STEP_MILLIS : sumMillis;
  }

  /** Returns the steps after the entry {@code sequence}. */
  public ClockSteps addEntry(long sequence, long previousMillis, long timestampMillis) {
    long stepMillis = timestampMillis - previousMillis;
    if (stepMillis >= 0 && stepMillis <= MIN_STEP_MILLIS) {
      return this;
    }
    List<Step> next = new ArrayList<>();
    for (Step step : steps) {
      if (!step.isForward() || step.toMillis <= timestampMillis) {
        next.add(step);
      } else if (step.fromMillis < timestampMillis - MIN_STEP_MILLIS) {
        // The correction undoes only a part of this forward step.
        next.add(new Step(step.sequence, step.fromMillis, timestampMillis));
      }
    }
    next.add(new Step(sequence, previousMillis, timestampMillis));
    List<Step> forwardSteps = next.stream().filter(Step::isForward).toList();
    if (forwardSteps.size() > MAX_FORWARD_STEPS) {
      next.remove(forwardSteps.getFirst());
    }
    return new ClockSteps(List.copyOf(next));
  }

  /**
   * Returns the time that lies {@code age} before {@code nowMillis}, where {@code lastMillis} is
   * the last entry's. A forward step may be a wrong clock, so each counts as a day, or less if it
   * undoes a correction.
   */
  public long subtractAge(long lastMillis, long nowMillis, Duration age) {
    long millis = nowMillis - age.toMillis();
    for (Step step :
        addEntry(Long.MAX_VALUE, lastMillis, Math.max(lastMillis, nowMillis)).steps.reversed()) {
      long countedMillis =
          listCorrections().stream()
              .filter(
                  correction ->
                      correction.sequence < step.sequence
                          && correction.isUndoneBy(step.fromMillis, step.toMillis))
              .mapToLong(correction -> step.toMillis - correction.fromMillis)
              .reduce(MIN_STEP_MILLIS, Math::min);
      if (step.isForward()
          && step.toMillis <= nowMillis
          && millis < step.toMillis - countedMillis) {
        millis -= step.toMillis - step.fromMillis - countedMillis;
      }
    }
    return millis;
  }

  /** Returns the last long step, or null if there is none after entry 0. */
  public @Nullable Step findLastLongStep() {
    return steps.reversed().stream()
        .filter(step -> step.sequence > 0 && step.isLong())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether a step has skipped {@code millis}, and ends after {@code nowMillis}. The
   * commits after such a step may precede {@code millis}, whatever their timestamps.
   */
  public boolean isSkippedByFutureStep(long millis, long nowMillis) {
    return steps.stream()
        .anyMatch(
            step ->
                step.fromMillis < millis
                    && millis < step.toMillis
                    && nowMillis + MAX_SKEW_MILLIS < step.toMillis);
  }

  /** Returns whether a correction has set the clock back from a time after {@code millis}. */
  public boolean hasCorrectionFromAfter(long millis) {
    return listCorrections().stream().anyMatch(step -> step.fromMillis > millis);
  }

  /** Returns whether a step of {@code forwardMillis} offsets a correction across {@code millis}. */
  public boolean offsetsCorrectionAcross(long millis, long forwardMillis) {
    return listCorrections().stream()
        .anyMatch(
            step ->
                step.toMillis <= millis
                    && millis < step.fromMillis
                    && step.isOffsetBy(forwardMillis));
  }

  /**
   * Returns whether the clock may have been behind at the entry {@code sequence}, and have returned
   * to a time after {@code millis}, in one step or with the long ones before it.
   */
  public boolean precedesReturnOfClock(long millis, long sequence) {
    for (Step correction : listCorrections()) {
      long returnedMillis = 0;
      for (Step step : steps) {
        if (correction.sequence <= sequence
            && sequence < step.sequence
            && step.isForward()
            && step.fromMillis < correction.fromMillis
            && correction.isOffsetBy(returnedMillis + step.toMillis - step.fromMillis)
            && millis < step.toMillis) {
          return true;
        }
        if (correction.sequence < step.sequence && step.isLong()) {
          returnedMillis += step.toMillis - step.fromMillis;
        }
      }
    }
    return false;
  }

  /** Returns the backward steps, oldest first. */
  public List<Step> listCorrections() {
    return steps.stream().filter(step -> !step.isForward()).toList();
  }

  /**
   * Returns the last correction by {@code millis}, or {@code minSequence} if that is later. From
   * there on, the entries that were committed by {@code millis} precede all others.
   */
  public long findSearchStart(long millis, long minSequence) {
    return listCorrections().stream()
        .filter(step -> step.toMillis <= millis)
        .mapToLong(Step::sequence)
        .reduce(minSequence, Math::max);
  }
}
