package io.wharf.coordinator.rollup;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.Seeds;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** See {@link Seeds} for how to run more seeds, or to replay one. */
class RollupSimulationTest {
  @Test
  void everyAnswerIsThatOfItsSnapshot() {
    Seeds.assertAllPass(
        20,
        createScenario(RollupBug.NONE),
        "Hit",
        "Miss",
        "OldSnapshotHit",
        "CopiedEntries",
        "ShareChangedRows",
        "ShareStateDeltas",
        "FailedPlan",
        "RolledBackWrite",
        "Purge",
        "Crash",
        "OneWayPartition");
  }

  @Test
  void seedReplaysExactly() {
    Seeds.assertExactReplay(createScenario(RollupBug.NONE));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(RollupBug bug) {
    Seeds.assertAnyFails(createScenario(bug), "wrong answer");
  }

  private static Consumer<EventLoop> createScenario(RollupBug bug) {
    return loop -> new RollupScenario(loop, bug).run();
  }
}
