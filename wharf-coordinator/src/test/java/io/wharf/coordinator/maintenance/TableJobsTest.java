package io.wharf.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TableJobsTest {
  private final TableJobs jobs = new TableJobs("test");

  @Test
  void failingTableBacksOffExponentiallyWithoutDelayingOthers() {
    List<Long> attemptSeconds = new ArrayList<>();
    AtomicInteger healthyRunCount = new AtomicInteger();
    for (long second : List.of(0L, 1L, 1000L, 1003L, 2000L, 2007L)) {
      jobs.startJob(
              1,
              "failing",
              second * 1000,
              () -> {
                attemptSeconds.add(second);
                throw new StackOverflowError();
              })
          .join();
      jobs.startJob(2, "healthy", second * 1000, healthyRunCount::incrementAndGet).join();
    }

    assertThat(attemptSeconds).containsExactly(0L, 1000L, 2000L);
    assertThat(healthyRunCount).hasValue(6);
    jobs.startJob(1, "failing", 3_000_000, () -> {}).join();
    assertThat(jobs.hasFailed(1)).isFalse();
  }

  @Test
  void blockedTableHoldsOneJobAndStallsNoOtherTable() {
    TaskPermits permits = new TaskPermits(() -> 1);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    List<String> completed = new ArrayList<>();
    CompletableFuture<Void> blocked =
        jobs.startJob(
            1,
            "blocked",
            0,
            () -> permits.runTask(1, () -> started.complete(true) && resumed.join()));
    started.join();

    jobs.startJob(1, "blocked", 0, () -> completed.add("blocked")).join();
    jobs.startJob(2, "other", 0, () -> permits.runTask(2, () -> completed.add("other"))).join();

    assertThat(completed).containsExactly("other");
    resumed.complete(true);
    blocked.join();
  }

  @Test
  void supersededMaintenanceFailsInsteadOfReportingSuccess() {
    assertThatThrownBy(
            () ->
                MaintenanceCommits.retryWhileSuperseded(
                    "OPTIMIZE", new Cancellation(Duration.ZERO), () -> false))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
  }
}
