package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.rpc.Membership;
import io.wharf.storage.file.FileVersion;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lost zones and slow workers under load, in simulated time. {@link LoadScenario} checks every
 * result, and fails if a query does.
 */
class DegradedClusterTest {
  private static final int SHUFFLED_BYTES = 2 << 20;
  private static final int GATHERED_BYTES = 2000;

  /** Every third worker exits within 300 ms. With no zones, it holds both copies of some files. */
  @ParameterizedTest
  @CsvSource({"12, 3", "12, 0", "6, 0", "48, 3", "48, 0"})
  void killedThirdOfWorkersFailsNoQuery(int workerCount, int zoneCount) {
    for (int seed = 0; seed < 8; seed++) {
      EventLoop loop = new EventLoop(seed);
      boolean shuffles = seed % 2 == 0;
      loop.runScenario(
          () -> {
            LoadScenario scenario = createScenario(loop, workerCount, zoneCount, shuffles);
            for (SimulatedCluster.Worker worker : listFirstZone(scenario)) {
              loop.schedule(
                  MILLISECONDS.toNanos(200 + loop.getRandom().nextInt(300)), worker.process::crash);
            }

            scenario.runQueries(60, 1);
            scenario.awaitQueries();

            if (zoneCount > 0) {
              assertThat(loop.getEventCounts()).doesNotContainKey("StoreRead");
              assertThat(scenario.getLatencyMillis(1)).isLessThan(1000);
            }
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"12, false", "12, true", "48, false", "48, true"})
  void silentZoneDelaysQueriesBriefly(int workerCount, boolean shuffles) {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, workerCount, 3, shuffles);
          scenario.runQueries(60, 1);
          listFirstZone(scenario).forEach(worker -> worker.pause(SECONDS.toNanos(60)));

          scenario.runQueries(60, 3);
          scenario.awaitQueries();

          assertThat(scenario.getLatencyMillis(0.9)).isLessThan(1000);
          assertThat(scenario.getLatencyMillis(1)).isLessThan(shuffles ? 2000 : 1000);
        });
  }

  /** Each of 48 workers scans 40 files for 8 s, and a zone exits or falls silent in the middle. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostZoneAddsFewTasksToLongScan(boolean isSilent) {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, 48, 3, true);
          List<FileVersion> files =
              IntStream.rangeClosed(1, 48 * 40)
                  .mapToObj(fileId -> SimulatedQuery.createFile(fileId, 1))
                  .toList();
          for (SimulatedCluster.Worker worker : scenario.cluster.workers.values()) {
            worker.tasks.slowdown = 1;
            files.forEach(version -> worker.tasks.cacheFile(version.file().id()));
          }
          for (SimulatedCluster.Worker worker : listFirstZone(scenario)) {
            loop.schedule(
                MILLISECONDS.toNanos(4000 + loop.getRandom().nextInt(300)),
                isSilent ? () -> worker.pause(SECONDS.toNanos(60)) : worker.process::crash);
          }

          scenario
              .cluster
              .getFirstCoordinator()
              .startQuery(
                  new SimulatedQuery(
                      PlanGenerator.createShuffle(loop),
                      files,
                      MILLISECONDS.toNanos(200),
                      300,
                      SHUFFLED_BYTES,
                      false),
                  new Cancellation(Duration.ZERO),
                  failure -> loop.checkInvariant(failure == null, "the scan failed: %s", failure));
          scenario.awaitQueries();

          assertThat(loop.getEventCounts().get("ScanTask")).isLessThan(3 * 48);
        });
  }

  @Test
  void stalledOnlyHolderDelaysQueriesByLessThanTwoSeconds() {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, 24, 3, false);
          scenario.runQueries(10, 5);
          listFirstZone(scenario).forEach(worker -> worker.process.crash());
          scenario.cluster.hasWarmReplicas = false;
          loop.runFor(SECONDS.toNanos(3));
          // It still answers probes.
          List.copyOf(scenario.cluster.workers.values()).get(1).tasks.slowdown = 2000;

          scenario.runQueries(1, 5);
          scenario.awaitQueries();

          assertThat(scenario.getLatencyMillis(1)).isBetween(1000.0, 2000.0);
        });
  }

  /** The survivors take 20 s to copy their files to the zone, which has restarted without any. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedZoneRunsNoTaskUntilItHasItsShards(boolean hasTwoLevels) {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, 72, 3, true);
          if (hasTwoLevels) {
            scenario.shrinkFiles();
          }
          SimulatedCluster cluster = scenario.cluster;
          List<SimulatedCluster.Worker> lost = listFirstZone(scenario);
          lost.forEach(worker -> worker.process.crash());
          loop.runFor(SECONDS.toNanos(3));
          cluster.isReplicationPaused = true;
          lost.forEach(worker -> cluster.startWorker(worker.process.getAddress()));
          loop.runFor(SECONDS.toNanos(2));

          scenario.runQueries(2, 18);
          scenario.awaitQueries();
          assertThat(listFirstZone(scenario)).map(worker -> worker.tasks.taskCount).containsOnly(0);

          cluster.isReplicationPaused = false;
          loop.runFor(SECONDS.toNanos(3));
          scenario.runQueries(2, 2);
          scenario.awaitQueries();
          assertThat(listFirstZone(scenario))
              .map(worker -> worker.tasks.taskCount)
              .doesNotContain(0);
          assertThat(loop.getEventCounts().containsKey("IntermediateTask")).isEqualTo(hasTwoLevels);
        });
  }

  /** One worker runs for a tenth of each period. */
  @ParameterizedTest
  @CsvSource({
    "12, 100, false",
    "12, 100, true",
    "12, 500, false",
    "12, 500, true",
    "48, 100, true",
    "48, 500, true"
  })
  void queriesAvoidThrottledWorkerUntilItRecovers(
      int workerCount, int periodMillis, boolean shuffles) {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, workerCount, 3, shuffles);
          SimulatedCluster.Worker worker = listFirstZone(scenario).getFirst();
          scenario.runQueries(60, 3);
          long faultNanos = loop.getNanos();
          for (int millis = 0; millis < 6000; millis += periodMillis) {
            loop.schedule(
                MILLISECONDS.toNanos(millis),
                () -> worker.pause(MILLISECONDS.toNanos(periodMillis) / 10 * 9));
          }

          scenario.runQueries(60, 6);

          assertThat(countSlowWorkers(scenario)).isOne();
          scenario.awaitQueries();
          assertThat(
                  scenario.getLatencyMillis(0.99, faultNanos + SECONDS.toNanos(3), Long.MAX_VALUE))
              .isLessThan(2 * scenario.getLatencyMillis(0.99, 0, faultNanos - SECONDS.toNanos(1)));
          assertThat(loop.getEventCounts()).doesNotContainKey("StoreRead");
          loop.runFor(SECONDS.toNanos(10));
          assertThat(countSlowWorkers(scenario)).isZero();
        });
  }

  @Test
  void noWorkerIsSlowIfAllAreThrottled() {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, 12, 3, false);
          for (int period = 0; period < 100; period++) {
            scenario
                .cluster
                .workers
                .values()
                .forEach(worker -> worker.pause(MILLISECONDS.toNanos(90)));
            loop.runFor(MILLISECONDS.toNanos(100));

            assertThat(countSlowWorkers(scenario)).isZero();
          }
        });
  }

  @Test
  void workersAreEnoughWhileHalfOfThemServeAndAreNotNew() {
    EventLoop loop = new EventLoop(0);
    loop.runScenario(
        () -> {
          LoadScenario scenario = createScenario(loop, 4, 0, false);
          Membership membership =
              scenario.cluster.coordinators.values().iterator().next().membership;
          List<SimulatedCluster.Worker> workers = List.copyOf(scenario.cluster.workers.values());
          assertThat(membership.hasEnoughWorkers()).as("all are new").isFalse();
          loop.runFor(SECONDS.toNanos(10));

          workers.subList(0, 2).forEach(worker -> worker.process.crash());
          loop.runFor(SECONDS.toNanos(2));
          assertThat(membership.hasEnoughWorkers()).as("2 of 4 serve").isTrue();

          workers.get(2).process.crash();
          loop.runFor(SECONDS.toNanos(2));
          assertThat(membership.hasEnoughWorkers()).as("1 of 4 serves").isFalse();
        });
  }

  private static LoadScenario createScenario(
      EventLoop loop, int workerCount, int zoneCount, boolean shuffles) {
    return shuffles
        ? new LoadScenario(
            loop, 1, workerCount, zoneCount, PlanGenerator.createShuffle(loop), SHUFFLED_BYTES)
        : new LoadScenario(
            loop, 1, workerCount, zoneCount, PlanGenerator.createGather(loop), GATHERED_BYTES);
  }

  private static List<SimulatedCluster.Worker> listFirstZone(LoadScenario scenario) {
    return scenario.cluster.workers.values().stream()
        .filter(worker -> worker.process.getAddress().port() % 3 == 0)
        .toList();
  }

  private static long countSlowWorkers(LoadScenario scenario) {
    Membership membership = scenario.cluster.coordinators.values().iterator().next().membership;
    return scenario.cluster.workers.keySet().stream()
        .filter(address -> membership.findWorker(address).isSlow())
        .count();
  }
}
