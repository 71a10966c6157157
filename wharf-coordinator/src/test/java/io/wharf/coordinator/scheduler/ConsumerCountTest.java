package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerCountTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2, 2, 2",
    "10, 300, 120, 4",
    "80, 300, 120, 30",
    "160, 300, 120, 60",
    "5000, 300, 300, 300"
  })
  void growsWithTheInputInEqualShares(
      long mebibytes, int producerCount, int bucketCount, int expected) {
    assertThat(TaskFactory.chooseConsumerCount(mebibytes << 20, producerCount, bucketCount))
        .isEqualTo(expected);
  }
}
