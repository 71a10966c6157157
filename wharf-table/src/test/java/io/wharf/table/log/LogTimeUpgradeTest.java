package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.format.LogTimeCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.model.LogTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogTimeUpgradeTest {
  @Test
  void entriesAndCheckpointOfFormatThreeGiveFloorAtLastCorrection() {
    int[] days = {10, 400, 20, 50, 30, 40};
    LogTime replayed = LogTime.INITIAL;
    Stored.Checkpoint.Builder checkpoint = Stored.Checkpoint.newBuilder();
    for (int sequence = 0; sequence < days.length; sequence++) {
      long millis = Duration.ofDays(days[sequence]).toMillis();
      checkpoint
          .setTimestampMillis(millis)
          .addClockStepsBuilder()
          .setSequence(sequence)
          .setFromMillis(replayed.timestampMillis())
          .setToMillis(millis);
      Stored.Entry entry = Stored.Entry.newBuilder().setTimestampMillis(millis).build();
      replayed = replayed.addEntry(sequence, LogTimeCodec.decodeReading(entry));

      assertThat(LogTimeCodec.decodeTime(checkpoint.build())).isEqualTo(replayed);
    }

    assertThat(replayed.floor()).isEqualTo(new LogTime.Floor(4, Duration.ofDays(400).toMillis()));
    assertThat(replayed.runningMillis()).isZero();
  }
}
