package io.wharf.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanMemoryTest {
  private static final int TEXT_LENGTH = 100_000;

  private final PlanMemory memory = new PlanMemory(100L * TEXT_LENGTH, Duration.ofSeconds(30));

  @Test
  void statementTimeoutEndsTheWaitAndKeepsNoMemory() {
    List<String> executed = new ArrayList<>();

    runStatement(
        Duration.ZERO,
        () ->
            assertThatThrownBy(
                    () -> runStatement(Duration.ofNanos(1), () -> executed.add("canceled")))
                .isInstanceOfSatisfying(
                    WharfException.class,
                    e -> assertThat(e.getSqlState()).isEqualTo(SqlState.QUERY_CANCELED)));
    runStatement(Duration.ZERO, () -> executed.add("next"));

    assertThat(executed).containsExactly("next");
  }

  @Test
  void userRunsAStatementWhileAnotherHoldsAllSharedMemory() {
    PlanMemory shared = new PlanMemory(1000L * TEXT_LENGTH, Duration.ofMillis(1));
    List<String> executed = new ArrayList<>();

    shared.runStatement(
        "analyst",
        10 * TEXT_LENGTH,
        () -> () -> {},
        () ->
            shared.runStatement(
                "loader", TEXT_LENGTH, () -> () -> {}, () -> executed.add("insert")));

    assertThat(executed).containsExactly("insert");
  }

  private void runStatement(Duration timeout, Runnable action) {
    memory.runStatement(
        "analyst", TEXT_LENGTH, () -> new Cancellation(timeout)::throwIfRequested, action);
  }
}
