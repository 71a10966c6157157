package io.wharf.coordinator.view;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.Seeds;
import io.wharf.tuning.FastPath;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** See {@link Seeds} for how to run more seeds, or to replay one. */
class ViewSimulationTest {
  @BeforeAll
  static void indexSmallBases() {
    FastPath.VIEW_KEY_INDEX.setThreshold(5);
  }

  @AfterAll
  static void restoreThreshold() {
    FastPath.VIEW_KEY_INDEX.setThreshold(FastPath.VIEW_KEY_INDEX.getDefaultThreshold());
  }

  @Test
  void everyAnswerIsThatOfItsSnapshot() {
    Seeds.assertAllPass(
        20,
        createScenario(ViewBug.NONE),
        "Hit",
        "Miss",
        "OldSnapshotHit",
        "AutomaticViewHit",
        "CopiedStates",
        "ShareViewDeltas",
        "LargeWrite",
        "FailedPlan",
        "RolledBackWrite",
        "Compaction",
        "Erase",
        "Purge",
        "LoadedDelta",
        "LostSegment",
        "LateSegment",
        "DeletedSegment",
        "Crash",
        "OneWayPartition");
  }

  @Test
  void seedReplaysExactly() {
    Seeds.assertExactReplay(createScenario(ViewBug.NONE));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(ViewBug bug) {
    Seeds.assertAnyFails(createScenario(bug), bug.messagePattern);
  }

  private static Consumer<EventLoop> createScenario(ViewBug bug) {
    return loop -> new ViewScenario(loop, bug).run();
  }
}
