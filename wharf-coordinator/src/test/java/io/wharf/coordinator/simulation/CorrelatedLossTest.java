package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.SpoolOptions;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.rpc.NodeUnreachableException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A fault that takes many workers at once fails no statement, and does not flood the coordinator.
 */
class CorrelatedLossTest {
  private static final int WORKER_COUNT = 42;

  @TempDir Path directory;

  @Test
  void lostZoneFailsNoLargeResult() {
    Seeds.assertAllPass(200, loop -> runWithLostZone(loop, false), "ResultFetch", "InputLost");
  }

  @Test
  void restartedZoneFailsNoLargeResult() {
    Seeds.assertAllPass(200, loop -> runWithLostZone(loop, true), "ResultFetch", "InputLost");
  }

  @Test
  void resetConnectionsFailNoStatement() {
    Seeds.assertAllPass(
        20,
        loop -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, 3);
          SimulatedCluster.Coordinator coordinator = cluster.getFirstCoordinator();
          long endNanos = loop.getNanos() + MILLISECONDS.toNanos(400);
          coordinator
              .process
              .getTransport()
              .setInterceptor(
                  (target, request, sender) -> {
                    if (loop.getNanos() >= endNanos) {
                      return coordinator.recordRelease(target, request, sender);
                    }
                    loop.countEvent("Reset");
                    return CompletableFuture.failedFuture(
                        new NodeUnreachableException(target, "connection reset", true));
                  });

          runQuery(cluster, PlanGenerator.createShuffle(loop), 1000);
        },
        "Reset");
  }

  @Test
  void coordinatorRunsOneTaskOfSilentWorkersAtATime() {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, WORKER_COUNT);
          loop.schedule(
              MILLISECONDS.toNanos(20),
              () -> cluster.workers.values().forEach(worker -> worker.pause(SECONDS.toNanos(8))));

          runQuery(cluster, PlanGenerator.createShuffle(loop), MILLISECONDS.toNanos(20));

          assertThat(cluster.getFirstCoordinator().maxLocalTaskCount).isOne();
        });
  }

  private void runWithLostZone(EventLoop loop, boolean restarts) {
    SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, WORKER_COUNT, 3);
    cluster.spoolOptions =
        new SpoolOptions(
            Long.MAX_VALUE,
            1L << loop.getRandom().nextInt(4, 10),
            () -> new SpillFile(() -> directory, () -> SpillQuota.UNLIMITED));
    loop.schedule(
        loop.drawNanos(MILLISECONDS.toNanos(5), SECONDS.toNanos(2)),
        () -> {
          for (SimulatedCluster.Worker worker : List.copyOf(cluster.workers.values())) {
            if (worker.entry.zone().equals("zone-0")) {
              worker.process.crash();
              if (restarts) {
                cluster.startWorker(worker.entry.address());
              }
            }
          }
        });

    runQuery(cluster, PlanGenerator.createRandom(loop), 1000);
  }

  private static void runQuery(
      SimulatedCluster cluster, PlanGenerator.Plan plan, long segmentNanos) {
    EventLoop loop = cluster.loop;
    cluster
        .getFirstCoordinator()
        .startQuery(
            new SimulatedQuery(
                plan,
                LongStream.rangeClosed(1, 2 * WORKER_COUNT)
                    .mapToObj(id -> SimulatedQuery.createFile(id, 5))
                    .toList(),
                segmentNanos,
                1000,
                1 << 20,
                false),
            new Cancellation(Duration.ZERO),
            failure -> loop.checkInvariant(failure == null, "the query failed: %s", failure));

    assertThat(loop.runUntil(cluster::isIdle, MINUTES.toNanos(5))).as("the query ends").isTrue();
  }
}
