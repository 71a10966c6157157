package io.wharf.table.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.LogTime.ClockState;
import io.wharf.table.model.LogTime.Reading;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Relates this node's wall clock and monotonic clock to the newest entry that it knows.
 * Thread-safe.
 *
 * <p>Invariant: the running time counts from a moment at which that entry already existed: its
 * creation if this node wrote it, and otherwise its arrival. So it never exceeds the real time.
 */
public final class LogClock {
  /** An idle committer logs its running time this often, so a restart loses no more of it. */
  private static final Duration MAX_IDLE_INTERVAL = Duration.ofHours(1);

  /** The interval begins here and grows with the uptime, so that short runs count too. */
  private static final Duration MIN_IDLE_INTERVAL = Duration.ofMinutes(1);

  /** An entry that this node has begun, and its wall clock minus its monotonic clock then. */
  private record OwnEntry(long sequence, String committer, Reading reading, long offsetMillis) {
    boolean isEntryOf(Snapshot snapshot) {
      return sequence == snapshot.getSequence()
          && committer.equals(snapshot.getCommitter())
          && reading.timestampMillis() == snapshot.getTimestampMillis()
          && reading.runningMillis() == snapshot.getRunningMillis();
    }
  }

  private final Environment environment;
  private final long startMillis;

  @GuardedBy("this")
  private Snapshot tail;

  /** The running time minus the monotonic clock. */
  @GuardedBy("this")
  private long runningOffsetMillis;

  /**
   * The bounds of the wall clock minus the monotonic clock that agree with the log, before skew.
   */
  @GuardedBy("this")
  private long minOffsetMillis;

  @GuardedBy("this")
  private long maxOffsetMillis;

  /**
   * The monotonic time before which no later entry was written. Null until this node has reached
   * the log's tail.
   */
  @GuardedBy("this")
  private @Nullable Long tailProbeMillis;

  /** Null until this node begins an entry. */
  @GuardedBy("this")
  private @Nullable OwnEntry lastOwnEntry;

  LogClock(Environment environment, Snapshot tail) {
    this.environment = environment;
    this.tail = tail;
    startMillis = environment.monotonicMillis().getAsLong();
    advanceTo(tail);
  }

  /** Returns the times of an entry that this node would write now. */
  public synchronized Reading readTime() {
    return createReading(
        environment.clockMillis().getAsLong(), environment.monotonicMillis().getAsLong());
  }

  /** Returns whether a committer without statements must write an entry to record its clocks. */
  public synchronized boolean needsEntry() {
    Reading reading = readTime();
    long intervalMillis =
        Math.clamp(
            (environment.monotonicMillis().getAsLong() - startMillis) / 2,
            MIN_IDLE_INTERVAL.toMillis(),
            MAX_IDLE_INTERVAL.toMillis());
    return reading.runningMillis() - tail.getRunningMillis() >= intervalMillis
        || reading.clockState() == ClockState.STEPPED
        || (reading.clockState() == ClockState.BEHIND)
            != (tail.getTime().floor().sequence() > tail.getSequence());
  }

  /** Throws 72000 if this node's clock disagrees with the log, since either may be wrong. */
  public synchronized void requireSteadyClock(Instant time) {
    ClockState state = readTime().clockState();
    if (state != ClockState.STEADY) {
      throw WharfException.format(
          SqlState.SNAPSHOT_TOO_OLD,
          "the version at %s is unknown, because this node's clock, at %s, disagrees with the last commit's, at %s: use VERSION AS OF%s",
          time,
          Instant.ofEpochMilli(environment.clockMillis().getAsLong()),
          Instant.ofEpochMilli(tail.getTimestampMillis()),
          state == ClockState.BEHIND
              ? ", and run ALTER SYSTEM RESET CLOCK if the clock is right"
              : "");
    }
  }

  /** Returns the times of the entry after {@code previous}. */
  synchronized Reading beginEntry(Snapshot previous, String committer) {
    long nowMillis = environment.clockMillis().getAsLong();
    if (previous.getSequence() != tail.getSequence()) {
      return previous.getTime().createUnmeasuredReading(nowMillis);
    }
    long monotonicMillis = environment.monotonicMillis().getAsLong();
    Reading reading = createReading(nowMillis, monotonicMillis);
    lastOwnEntry =
        new OwnEntry(tail.getSequence() + 1, committer, reading, nowMillis - monotonicMillis);
    return reading;
  }

  /** Notes that a read that began at {@code monotonicMillis} found the next slot absent. */
  synchronized void recordTailProbe(long monotonicMillis) {
    tailProbeMillis = monotonicMillis;
  }

  /** Makes {@code snapshot} the newest entry. */
  synchronized void advanceTo(Snapshot snapshot) {
    tail = snapshot;
    OwnEntry own = lastOwnEntry;
    if (own == null || !own.isEntryOf(snapshot)) {
      long monotonicMillis = environment.monotonicMillis().getAsLong();
      runningOffsetMillis = snapshot.getRunningMillis() - monotonicMillis;
      minOffsetMillis = snapshot.getTimestampMillis() - monotonicMillis;
      maxOffsetMillis =
          tailProbeMillis == null
              ? Long.MAX_VALUE
              : snapshot.getTimestampMillis() - tailProbeMillis;
    } else if (own.reading.clockState() == ClockState.STEADY) {
      // Small steps add up.
      minOffsetMillis = Math.max(minOffsetMillis, own.offsetMillis);
      maxOffsetMillis = Math.min(maxOffsetMillis, own.offsetMillis);
    } else {
      minOffsetMillis = own.offsetMillis;
      maxOffsetMillis = own.offsetMillis;
    }
  }

  @GuardedBy("this")
  private Reading createReading(long nowMillis, long monotonicMillis) {
    LogTime time = tail.getTime();
    long runningMillis = Math.max(time.runningMillis(), runningOffsetMillis + monotonicMillis);
    if (time.isResetPending()) {
      return new Reading(nowMillis, runningMillis, ClockState.STEPPED);
    }
    long offsetMillis = nowMillis - monotonicMillis;
    long skewMillis = LogTime.MAX_SKEW.toMillis();
    ClockState state = ClockState.STEADY;
    if (time.isAheadOf(nowMillis)) {
      state = ClockState.BEHIND;
    } else if (offsetMillis + skewMillis < minOffsetMillis
        || offsetMillis - skewMillis > maxOffsetMillis) {
      state = ClockState.STEPPED;
    }
    return new Reading(Math.max(time.timestampMillis(), nowMillis), runningMillis, state);
  }
}
