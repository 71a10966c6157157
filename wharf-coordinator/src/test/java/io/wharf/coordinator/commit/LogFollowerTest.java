package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogFollowerTest {
  @Test
  void messageHoldsAtMostFourMebibytesOfEntries() {
    assertThat(listSentSizes(1 << 20, 3 << 20, 1)).containsExactly(1 << 20, 3 << 20);
    assertThat(listSentSizes(1, 5 << 20, 1)).containsExactly(1);
    assertThat(listSentSizes(5 << 20, 1)).containsExactly(0);
  }

  private static List<Integer> listSentSizes(Integer... entrySizes) {
    return LogFollower.limitEntries(Stream.of(entrySizes).map(size -> new byte[size]).toList())
        .stream()
        .map(entry -> entry.length)
        .toList();
  }
}
