package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.LogAudit;
import io.wharf.table.log.LogPosition;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Fixes the interleavings of the log's floor that seeds seldom reach. */
class SlotReclaimerTest {
  private static final NodeAddress FIRST = new NodeAddress("coordinator", 1);
  private static final NodeAddress SECOND = new NodeAddress("coordinator", 2);
  private static final List<NodeAddress> BOTH = List.of(FIRST, SECOND);
  private static final long STEP_NANOS = SECONDS.toNanos(5);

  private final EventLoop loop = new EventLoop(0);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore(true);
  private final Environment environment =
      Environment.createSteady(store, loop.getRandom(), () -> 0, Runnable::run);

  /** Applies to the next conditional write, before it reaches the store. */
  private long writeDelayNanos;

  private int schemaCount;

  @Test
  void slotCountStaysBoundedAndOldPositionsStayValid() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(network, FIRST, BOTH, false);
          startNode(network, SECOND, BOTH, false);
          LogPosition oldPosition = first.service.getLogPosition();
          commitAndFreeSlots(first);
          int slotCount = countSlots();

          for (int round = 0; round < 5; round++) {
            commitAndFreeSlots(first);
            assertThat(countSlots()).isEqualTo(slotCount);
          }

          assertThatCode(() -> oldPosition.requireStored(store)).doesNotThrowAnyException();
          assertThat(StoreCalls.call(() -> LogAudit.findCorruption(environment))).isEmpty();
          assertHasAllSchemas(startNode(network, SECOND, BOTH, false));
        });
  }

  @Test
  void redactionDeletesLateWritesToFreedSlots() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(network, FIRST, List.of(FIRST), false);
          commitAndFreeSlots(node);
          commitAndFreeSlots(node);
          List<String> lateNames = new ArrayList<>();
          for (long sequence = 1; sequence < node.service.getLogPosition().sequence(); sequence++) {
            String name = node.service.getLogPosition().names().getName(sequence);
            if (StoreCalls.call(() -> store.putIfAbsent(name, new byte[1]))) {
              lateNames.add(name);
            }
          }
          int slotCount = countSlots();

          node.runToCompletion(_ -> node.service.getMaintenance().redactLog());

          assertThat(lateNames).hasSizeGreaterThan(15);
          assertThat(countSlots()).isEqualTo(slotCount - lateNames.size());
        });
  }

  @Test
  void pausedCoordinatorKeepsSlotsUntilItResumes() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(network, FIRST, BOTH, false);
          SimulatedCoordinator paused = startNode(network, SECOND, BOTH, false);
          paused.process.pause(MINUTES.toNanos(1));

          commitAndFreeSlots(first);
          assertThat(hasFreedSlots(first)).isFalse();

          loop.runFor(MINUTES.toNanos(1));
          commitAndFreeSlots(first);
          assertThat(hasFreedSlots(first)).isTrue();
          assertHasAllSchemas(paused);
        });
  }

  @Test
  void coordinatorThatWasReplacedWithoutProofKeepsSlotsUntilItsDeclaration() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(network, FIRST, BOTH, false);
          startNode(network, SECOND, BOTH, false).process.crash();
          startNode(network, SECOND, BOTH, false);
          commitAndFreeSlots(first);
          assertThat(hasFreedSlots(first)).isFalse();

          UUID removedId =
              first.service.getLastKnownSnapshot().getCoordinators().removed().getFirst().id();
          StoreCalls.call(() -> StopDeclaration.declareStopped(environment, removedId));
          loop.runFor(STEP_NANOS);
          commitAndFreeSlots(first);

          assertThat(hasFreedSlots(first)).isTrue();
        });
  }

  @Test
  void successorRecordsItsProofOfExitForOtherHosts() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(network, FIRST, BOTH, false);
          startNode(network, SECOND, BOTH, false).process.crash();
          startNode(network, SECOND, BOTH, true);

          commitAndFreeSlots(first);

          assertThat(hasFreedSlots(first)).isTrue();
        });
  }

  /** With its proof of an exit, the joiner would admit itself in a log that nobody else reads. */
  @Test
  void joinThatIsWrittenToFreedSlotDoesNotForkLog() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(network, FIRST, BOTH, false);
          SimulatedCoordinator stopped = startNode(network, SECOND, BOTH, false);
          stopped.runToCompletion(node -> node.service.logStop());
          stopped.process.crash();
          writeDelayNanos = MINUTES.toNanos(1);
          SimulatedCoordinator joiner = startNode(new SimulatedNetwork(loop), SECOND, BOTH, false);
          // Only the reply to its write can tell the joiner of the floor.
          joiner.process.pause(MINUTES.toNanos(1));
          assertThat(writeDelayNanos).isZero();
          commitAndFreeSlots(first);
          assertThat(hasFreedSlots(first)).isTrue();

          assertThat(loop.runUntil(() -> joiner.service != null, MINUTES.toNanos(2))).isTrue();
          loop.runFor(STEP_NANOS);

          createSchema(joiner);
          assertHasAllSchemas(first);
          assertThat(countSlots()).isLessThan(10);
        });
  }

  private void commitAndFreeSlots(SimulatedCoordinator leader) {
    for (int count = 0; count < 10; count++) {
      createSchema(leader);
    }
    leader.runToCompletion(
        node -> {
          node.service.getMaintenance().collectGarbage(OptionalLong.empty(), Duration.ZERO, false);
          node.service.getMaintenance().freeSlots(1);
        });
  }

  private void createSchema(SimulatedCoordinator writer) {
    Change change = new Change.CreateSchema("schema_" + schemaCount++);
    writer.runToCompletion(
        node ->
            node.service.commit(
                CommitRequest.of(
                    node.service.getFreshSnapshot().getSequence(), "CREATE SCHEMA", change),
                Duration.ZERO));
  }

  private void assertHasAllSchemas(SimulatedCoordinator reader) {
    reader.runToCompletion(
        node ->
            assertThat(node.service.getFreshSnapshot().getSchemaNames()).hasSize(1 + schemaCount));
  }

  private int countSlots() {
    return StoreCalls.call(() -> store.list(SlotNames.PREFIX)).size();
  }

  private boolean hasFreedSlots(SimulatedCoordinator node) {
    return StoreCalls.call(() -> store.get(node.service.getLogPosition().names().getName(1)))
        == null;
  }

  private SimulatedCoordinator startNode(
      SimulatedNetwork nodeNetwork,
      NodeAddress address,
      List<NodeAddress> list,
      boolean detectsExit) {
    SimulatedProcess process = nodeNetwork.startProcess(address);
    ObjectStore nodeStore =
        new ForwardingObjectStore(store) {
          @Override
          public boolean putIfAbsent(String name, byte[] content) throws IOException {
            long delayNanos = writeDelayNanos;
            writeDelayNanos = 0;
            process.sleep(delayNanos);
            return super.putIfAbsent(name, content);
          }
        };
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop, process, nodeStore, new CommitOracle(loop), CommitBug.NONE, () -> 0);
    ExitDetector detector =
        new SimulatedExitDetector(address.port(), pid -> detectsExit && pid == address.port());
    process.execute(() -> node.start(list, JoinOptions.DEFAULT, detector));
    loop.runFor(STEP_NANOS);
    return node;
  }
}
