package io.wharf.table.format;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.LogTime.ClockState;

/** The stored form of {@link LogTime}. */
public final class LogTimeCodec {
  private LogTimeCodec() {}

  public static void encodeReading(LogTime.Reading reading, Stored.Entry.Builder entry) {
    entry
        .setTimestampMillis(reading.timestampMillis())
        .setRunningMillis(reading.runningMillis())
        .setClockState(
            switch (reading.clockState()) {
              case STEADY -> Stored.Entry.ClockState.STEADY;
              case STEPPED -> Stored.Entry.ClockState.STEPPED;
              case BEHIND -> Stored.Entry.ClockState.BEHIND;
            });
  }

  public static LogTime.Reading decodeReading(Stored.Entry entry) {
    return new LogTime.Reading(
        entry.getTimestampMillis(),
        entry.getRunningMillis(),
        switch (entry.getClockState()) {
          case STEADY -> ClockState.STEADY;
          case STEPPED -> ClockState.STEPPED;
          case BEHIND -> ClockState.BEHIND;
          case UNRECOGNIZED ->
              throw WharfException.format(
                  SqlState.DATA_CORRUPTED,
                  "log entry %d has the unknown clock_state %d",
                  entry.getSequence(),
                  entry.getClockStateValue());
        });
  }

  public static void encodeTime(LogTime time, Stored.Checkpoint.Builder checkpoint) {
    checkpoint
        .setTimestampMillis(time.timestampMillis())
        .setRunningMillis(time.runningMillis())
        .setTimestampFloorSequence(time.floor().sequence())
        .setTimestampFloorMillis(time.floor().timestampMillis())
        .setGapStartMillis(time.lastGap().startMillis())
        .setGapEndMillis(time.lastGap().endMillis())
        .setEarlierGapMillis(time.earlierGapMillis())
        .setClockResetPending(time.isResetPending());
  }

  public static LogTime decodeTime(Stored.Checkpoint checkpoint) {
    LogTime.Floor floor =
        new LogTime.Floor(
            checkpoint.getTimestampFloorSequence(), checkpoint.getTimestampFloorMillis());
    LogTime.Gap lastGap =
        new LogTime.Gap(checkpoint.getGapStartMillis(), checkpoint.getGapEndMillis());
    // Only log format 3 has these.
    for (Stored.Checkpoint.ClockStep step : checkpoint.getClockStepsList()) {
      LogTime.Gap gap = new LogTime.Gap(step.getFromMillis(), step.getToMillis());
      if (step.getToMillis() < step.getFromMillis()) {
        floor = floor.addCorrection(step.getSequence(), step.getFromMillis());
        lastGap = LogTime.Gap.NONE;
      } else if (step.getSequence() > 0 && gap.isLong()) {
        lastGap = gap;
      }
    }
    return new LogTime(
        checkpoint.getTimestampMillis(),
        checkpoint.getRunningMillis(),
        floor,
        lastGap,
        checkpoint.getEarlierGapMillis(),
        checkpoint.getClockResetPending());
  }
}
