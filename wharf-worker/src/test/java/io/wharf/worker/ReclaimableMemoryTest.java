package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.worker.ReclaimableMemory.TaskSize;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReclaimableMemoryTest {
  @Test
  void failsTasksOfTheUserWhoHoldsTheMostBeforeALargerTaskOfAnother() {
    List<TaskSize<String>> sizes =
        List.of(
            new TaskSize<>("merge", "loader", 50),
            new TaskSize<>("sort", "analyst", 30),
            new TaskSize<>("join", "analyst", 40),
            new TaskSize<>("window", "analyst", 25));

    assertThat(ReclaimableMemory.selectTasksToFail(sizes, 70)).containsExactly("join", "sort");
    assertThat(ReclaimableMemory.selectTasksToFail(sizes, 1000))
        .containsExactly("join", "sort", "merge", "window");
  }
}
