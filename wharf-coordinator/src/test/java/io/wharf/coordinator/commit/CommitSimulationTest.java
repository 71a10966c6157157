package io.wharf.coordinator.commit;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.Seeds;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** See {@link Seeds} for how to run more seeds, or to replay one. */
class CommitSimulationTest {
  @ParameterizedTest(name = "remote store: {0}")
  @ValueSource(booleans = {false, true})
  void everyHistoryIsStrictlySerializable(boolean isRemote) {
    Seeds.assertAllPass(
        200,
        createScenario(CommitBug.NONE, isRemote),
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

  @ParameterizedTest(name = "remote store: {0}")
  @ValueSource(booleans = {false, true})
  void seedReplaysExactly(boolean isRemote) {
    Seeds.assertExactReplay(createScenario(CommitBug.NONE, isRemote));
    Seeds.assertExactReplay(createScenario(ReplacementBug.NONE, isRemote));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(CommitBug bug) {
    Seeds.assertAnyFails(createScenario(bug, false), bug.messagePattern);
    Seeds.assertAnyFails(createScenario(bug, true), bug.messagePattern);
  }

  @ParameterizedTest(name = "remote store: {0}")
  @ValueSource(booleans = {false, true})
  void noReplacementOfCoordinatorsCausesStaleRead(boolean isRemote) {
    Seeds.assertAllPass(
        200,
        createScenario(ReplacementBug.NONE, isRemote),
        "Committed",
        "DuplicateAddress",
        "LoggedStop",
        "Declaration",
        "LateWrite",
        "ReadBeforeAdmission",
        "READ_ONLY_SQL_TRANSACTION");
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "FLOOR_WITHOUT_WAIT", "START_WITHOUT_FLOOR"})
  void catchesPlantedReplacementBug(ReplacementBug bug) {
    Seeds.assertAnyFails(createScenario(bug, false), "stale read");
    Seeds.assertAnyFails(createScenario(bug, true), "stale read");
  }

  @ParameterizedTest(name = "remote store: {0}")
  @ValueSource(booleans = {false, true})
  void noProcessTakesFreedSlotForTail(boolean isRemote) {
    Seeds.assertAllPass(
        400,
        loop -> new ReplacementScenario(loop, ReplacementBug.NONE, isRemote).runWithFreedSlots(),
        "Committed",
        "DuplicateAddress",
        "FreedSlot",
        "WriteToFreedSlot");
  }

  @ParameterizedTest
  @EnumSource(names = {"FLOOR_WITHOUT_WAIT", "START_WITHOUT_FLOOR"})
  void catchesPlantedFloorBug(ReplacementBug bug) {
    Seeds.assertAnyFails(
        loop -> new ReplacementScenario(loop, bug, true).runWithFreedSlots(),
        bug == ReplacementBug.FLOOR_WITHOUT_WAIT ? "stale read|which lacks it" : "is missing");
  }

  @Test
  void noEvictionOfCoordinatorCausesStaleRead() {
    Seeds.assertAllPass(
        100,
        loop -> new ReplacementScenario(loop, ReplacementBug.NONE, true).runWithThreeCoordinators(),
        "Committed",
        "DuplicateAddress",
        "Eviction");
  }

  @Test
  void noCommitBuildsOnLostLog() {
    Seeds.assertAllPass(
        100,
        loop -> new StoreLossScenario(loop, StoreLossScenario.Bug.NONE).run(),
        "Committed",
        "LateWrite",
        "LossDetected",
        "WriteAfterLostTail",
        "WriteOfReplacedWarehouse");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedStoreLossBug(StoreLossScenario.Bug bug) {
    Seeds.assertAnyFails(loop -> new StoreLossScenario(loop, bug).run(), bug.messagePattern);
  }

  private static Consumer<EventLoop> createScenario(ReplacementBug bug, boolean isRemote) {
    return loop -> new ReplacementScenario(loop, bug, isRemote).run();
  }

  private static Consumer<EventLoop> createScenario(CommitBug bug, boolean isRemote) {
    return loop -> new CommitScenario(loop, bug, isRemote).run();
  }
}
