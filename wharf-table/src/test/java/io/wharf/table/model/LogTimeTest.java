package io.wharf.table.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogTimeTest {
  private LogTime time = LogTime.INITIAL;
  private long sequence;

  @Test
  void secondStepDoesNotConfirmTheFirst() {
    commitOnDays(100, 600, 602, 610);
    assertThat(getTrustedDay()).isEqualTo(100);

    commitOnDays(611, 612, 613, 614, 615, 616, 617);
    assertThat(getTrustedDay()).isEqualTo(617);
  }

  @Test
  void weeklyStopsDoNotAddUp() {
    for (int monday = 0; monday <= 70; monday += 7) {
      commitOnDays(monday, monday + 1, monday + 2, monday + 3, monday + 4);
    }

    assertThat(getTrustedDay()).isEqualTo(67);
  }

  private void commitOnDays(int... days) {
    for (int day : days) {
      time = time.addEntry(sequence++, time.createUnmeasuredReading(TimeUnit.DAYS.toMillis(day)));
    }
  }

  private long getTrustedDay() {
    return TimeUnit.MILLISECONDS.toDays(time.getTrustedMillis());
  }
}
