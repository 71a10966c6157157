package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.SpoolOptions;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpillQuota;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Results that are larger than the tasks' replies, under faults. */
class SpooledResultSimulationTest {
  @TempDir Path directory;

  @Test
  void returnsEveryRowOnceUnderFaults() {
    Seeds.assertAllPass(
        200,
        loop ->
            new SchedulerScenario(loop, SchedulerBug.NONE, loop.getRandom().nextInt(3, 13))
                .withSpooledResults(directory)
                .run(),
        "QuerySucceeded",
        "ResultFetch",
        "StreamInputLost",
        "WorkerCrash");
  }

  /** Unlike the scenario with many faults, this allows no error. */
  @Test
  void crashOrPauseOfOneWorkerFailsNoResult() {
    Seeds.assertAllPass(
        400,
        loop -> runQueryWithLostWorker(loop, PlanGenerator::createRandom),
        "ResultFetch",
        "StreamInputLost");
  }

  @Test
  void writeReturnsTheRowsThatItsWritersGotDespiteLostWorker() {
    Seeds.assertAllPass(
        400,
        loop -> runQueryWithLostWorker(loop, PlanGenerator::createReturningWrite),
        "ResultFetch",
        "StreamInputLost");
  }

  private void runQueryWithLostWorker(
      EventLoop loop, Function<EventLoop, PlanGenerator.Plan> planFactory) {
    SimulatedCluster cluster =
        new SimulatedCluster(loop, SchedulerBug.NONE, 1, loop.getRandom().nextInt(2, 8));
    cluster.spoolOptions =
        new SpoolOptions(
            Long.MAX_VALUE,
            1L << loop.getRandom().nextInt(4, 10),
            () -> new SpillFile(() -> directory, () -> SpillQuota.UNLIMITED));
    SimulatedCluster.Worker worker = loop.drawElement(List.copyOf(cluster.workers.values()));
    loop.schedule(
        loop.drawNanos(MILLISECONDS.toNanos(200), SECONDS.toNanos(5)),
        loop.drawBoolean(0.7) ? worker.process::crash : () -> worker.pause(MINUTES.toNanos(10)));

    cluster
        .getFirstCoordinator()
        .startQuery(
            new SimulatedQuery(
                planFactory.apply(loop),
                LongStream.rangeClosed(1, 12)
                    .mapToObj(id -> SimulatedQuery.createFile(id, 5))
                    .toList(),
                1000,
                1000,
                1 << 20,
                false),
            new Cancellation(Duration.ZERO),
            failure -> loop.checkInvariant(failure == null, "the query failed: %s", failure));

    assertThat(loop.runUntil(cluster::isIdle, MINUTES.toNanos(5))).as("the query ends").isTrue();
  }
}
