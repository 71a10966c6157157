package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.worker.TaskQueue.Ticket;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TaskQueueTest {
  private TaskQueue queue = new TaskQueue(5, Duration.ofHours(1), () -> false);

  @Test
  void backlogOfOneUserLeavesPermitsForAnother() {
    List<Ticket> backlog =
        IntStream.range(0, 50).mapToObj(id -> enqueueTask("analyst", id)).toList();

    assertThat(backlog).filteredOn(TaskQueueTest::isAdmitted).hasSize(4);
    assertThat(isAdmitted(enqueueTask("dashboard", 50))).isTrue();
  }

  @Test
  void freePermitGoesToTheStatementWithFewestRunningTasks() {
    List<Ticket> wide = IntStream.range(0, 50).mapToObj(_ -> enqueueTask("analyst", 1)).toList();
    Ticket canceled = enqueueTask("analyst", 2);
    Ticket narrow = enqueueTask("analyst", 3);

    canceled.close();
    assertThat(isAdmitted(narrow)).isFalse();
    wide.getFirst().close();

    assertThat(isAdmitted(narrow)).isTrue();
    assertThat(isAdmitted(canceled)).isFalse();
    assertThat(isAdmitted(wide.get(4))).isFalse();
  }

  @Test
  void freePermitGoesToTheEarliestDeadline() {
    queue = new TaskQueue(1, Duration.ofHours(1), () -> false);
    Ticket running = enqueueTask("dashboard", 1);
    Ticket late = queue.enqueueTask("dashboard", new UUID(0, 2), 1, 20, () -> false);
    Ticket early = queue.enqueueTask("dashboard", new UUID(0, 3), 1, 10, () -> false);

    running.close();

    assertThat(isAdmitted(early)).isTrue();
    assertThat(isAdmitted(late)).isFalse();
  }

  @Test
  void expiredLeasesAdmitOtherStatementsButNoFurtherTasksOfTheSame() {
    queue = new TaskQueue(1, Duration.ofMillis(1), () -> false);
    Ticket first = enqueueTask("analyst", 1);
    Ticket sibling = enqueueTask("analyst", 1);

    assertThat(enqueueTask("analyst", 2).getAdmission().join()).isTrue();
    assertThat(enqueueTask("analyst", 3).getAdmission().join()).isTrue();
    assertThat(isAdmitted(sibling)).isFalse();

    first.close();
    assertThat(sibling.getAdmission().join()).isTrue();
  }

  @Test
  void memoryPressureLowersTheLimitOfEachUser() {
    queue = new TaskQueue(10, Duration.ofHours(1), () -> true);
    List<Ticket> backlog =
        IntStream.range(0, 50).mapToObj(id -> enqueueTask("analyst", id)).toList();

    assertThat(backlog).filteredOn(TaskQueueTest::isAdmitted).hasSize(2);
    assertThat(isAdmitted(enqueueTask("dashboard", 50))).isTrue();
  }

  private Ticket enqueueTask(String userName, int statementNumber) {
    return queue.enqueueTask(userName, new UUID(0, statementNumber), 1, 0, () -> false);
  }

  private static boolean isAdmitted(Ticket ticket) {
    return ticket.getAdmission().isDone();
  }
}
