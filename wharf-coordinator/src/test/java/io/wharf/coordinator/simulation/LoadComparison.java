package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the simulated statistics of journal/simulation.md. It takes minutes, and runs only when it
 * is named: {@code bin/maven -pl wharf-coordinator -am test -Dtest=LoadComparison}.
 */
class LoadComparison {
  @ParameterizedTest
  @CsvSource({
    "1, 300, 10, false, false, false",
    "1, 300, 40, false, false, false",
    "1, 30, 40, false, false, false",
    "1, 100, 40, false, false, false",
    "4, 30, 40, true, true, true",
    "4, 300, 40, true, true, true",
    "4, 300, 40, false, true, true",
    "4, 300, 40, true, false, true",
    "4, 300, 40, false, false, true",
    "4, 300, 150, true, true, true",
    "4, 300, 150, false, true, true",
    "4, 300, 150, true, false, true",
    "4, 1000, 40, true, true, true",
    "4, 1000, 40, false, true, true",
    "4, 1000, 40, true, false, true",
    "4, 1000, 40, false, false, true"
  })
  void printSteadyState(
      int coordinatorCount,
      int workerCount,
      int rate,
      boolean usesTree,
      boolean usesHedges,
      boolean hasPauses) {
    Seeds.runSeed(
        1,
        loop -> {
          LoadScenario scenario = new LoadScenario(loop, coordinatorCount, workerCount);
          scenario.usesTree = usesTree;
          scenario.usesHedges = usesHedges;
          if (hasPauses) {
            scenario.schedulePauses();
          }
          scenario.runQueries(rate, 60);
          scenario.awaitQueries();
          System.out.printf(
              "simulated: coordinators %d, workers %d, queries/s %d, tree %s, hedges %s: p50 %.0f ms, p99 %.0f ms, work %.3f%n",
              coordinatorCount,
              workerCount,
              rate,
              usesTree,
              usesHedges,
              scenario.getLatencyMillis(0.5),
              scenario.getLatencyMillis(0.99),
              scenario.getWorkAmplification());
        });
  }

  @ParameterizedTest
  @CsvSource({"100, 6", "300, 6", "100, 150"})
  void printSharedHosts(int workerCount, int rate) {
    Seeds.runSeed(
        1,
        loop -> {
          LoadScenario scenario = new LoadScenario(loop, 1, workerCount);
          int durationSeconds = Math.max(4, 240 / rate);
          scenario.scheduleDescheduling(durationSeconds);
          scenario.runQueries(rate, durationSeconds);
          scenario.awaitQueries();
          System.out.printf(
              "simulated: shared hosts, workers %d, queries/s %d: p50 %.0f ms, p80 %.0f ms, p95 %.0f ms, work %.3f%n",
              workerCount,
              rate,
              scenario.getLatencyMillis(0.5),
              scenario.getLatencyMillis(0.8),
              scenario.getLatencyMillis(0.95),
              scenario.getWorkAmplification());
        });
  }

  @ParameterizedTest
  @CsvSource({"40, 256, false", "40, 8, false", "40, 8, true"})
  void printRecovery(int workerCount, int slotCount, boolean admitsNewestFirst) {
    Seeds.runSeed(
        1,
        loop -> {
          LoadScenario scenario = new LoadScenario(loop, 4, workerCount);
          scenario.admission = new LoadScenario.Admission(slotCount, admitsNewestFirst);
          scenario.schedulePauses();
          scenario.runQueries(3 * LoadScenario.CAPACITY, 10);
          long endNanos = loop.getNanos();
          scenario.runQueries(40, 40);
          scenario.awaitQueries();
          long windowNanos = SECONDS.toNanos(5);
          System.out.printf(
              "simulated: workers %d, %s: rejected %d, work %.3f, store reads %d, p99 of each 5 s after the burst %s ms%n",
              workerCount,
              scenario.admission,
              scenario.rejectedCount,
              scenario.getWorkAmplification(),
              loop.getEventCounts().getOrDefault("StoreRead", 0L),
              LongStream.range(0, 8)
                  .map(index -> endNanos + index * windowNanos)
                  .mapToObj(
                      start ->
                          Math.round(scenario.getLatencyMillis(0.99, start, start + windowNanos)))
                  .toList());
        });
  }
}
