package io.wharf.coordinator.commit;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.Seeds;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** See {@link Seeds} for how to run more seeds, or to replay one. */
class CommitSimulationTest {
  @Test
  void everyHistoryIsStrictlySerializable() {
    Seeds.assertAllPass(
        200,
        createScenario(CommitBug.NONE),
        "Committed",
        "FreshRead",
        "LoggedRefusal",
        "LateWrite",
        "LostReply",
        "Crash",
        "Drain",
        "ListChange",
        "OneWayPartition",
        "SERIALIZATION_FAILURE",
        "LOCK_NOT_AVAILABLE",
        "TRANSACTION_RESOLUTION_UNKNOWN",
        "DISK_FULL");
  }

  @Test
  void seedReplaysExactly() {
    Seeds.assertExactReplay(createScenario(CommitBug.NONE));
    Seeds.assertExactReplay(createScenario(ReplacementBug.NONE));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(CommitBug bug) {
    Seeds.assertAnyFails(createScenario(bug), bug.messagePattern);
  }

  @Test
  void noReplacementOfCoordinatorsCausesStaleRead() {
    Seeds.assertAllPass(
        200,
        createScenario(ReplacementBug.NONE),
        "Committed",
        "DuplicateAddress",
        "LoggedStop",
        "Declaration",
        "LateWrite",
        "ReadBeforeAdmission",
        "READ_ONLY_SQL_TRANSACTION");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedReplacementBug(ReplacementBug bug) {
    Seeds.assertAnyFails(createScenario(bug), "stale read");
  }

  private static Consumer<EventLoop> createScenario(ReplacementBug bug) {
    return loop -> new ReplacementScenario(loop, bug).run();
  }

  private static Consumer<EventLoop> createScenario(CommitBug bug) {
    return loop -> new CommitScenario(loop, bug).run();
  }
}
