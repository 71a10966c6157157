package io.wharf.coordinator.simulation;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** See {@link Seeds} for how to run more seeds, or to replay one. */
class SchedulerSimulationTest {
  @Test
  void returnsEveryRowOnceUnderFaults() {
    Seeds.assertAllPass(
        200,
        createScenario(SchedulerBug.NONE),
        "QuerySucceeded",
        "QUERY_CANCELED",
        "WorkerCrash",
        "CoordinatorCrash",
        "Drain",
        "OneWayPartition",
        "LostReply",
        "TaskFailure",
        "InputLost",
        "RetainedOutput",
        "RelayMerge",
        "IntermediateTask",
        "SplitReleased",
        "AttemptExpired",
        "PermanentCrash",
        "LongCoordinatorIsolation");
  }

  @ParameterizedTest
  @CsvSource({"300, 3", "1000, 1"})
  void returnsEveryRowOnceOnLargeCluster(int workerCount, int seedCount) {
    Seeds.assertAllPass(
        seedCount,
        loop -> new SchedulerScenario(loop, SchedulerBug.NONE, workerCount).run(),
        "RelayMerge");
  }

  @Test
  void seedReplaysExactly() {
    Seeds.assertExactReplay(createScenario(SchedulerBug.NONE));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(SchedulerBug bug) {
    Seeds.assertAnyFails(createScenario(bug), bug.messagePattern);
  }

  private static Consumer<EventLoop> createScenario(SchedulerBug bug) {
    return loop -> new SchedulerScenario(loop, bug, SchedulerScenario.drawWorkerCount(loop)).run();
  }
}
