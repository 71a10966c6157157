package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixes the interleavings that seeds seldom reach. */
class ReadBarrierTest {
  private static final NodeAddress FIRST = new NodeAddress("coordinator", 1);
  private static final NodeAddress SECOND = new NodeAddress("coordinator", 2);
  private static final NodeAddress THIRD = new NodeAddress("coordinator", 3);
  private static final JoinOptions PROBE_ONLY = new JoinOptions(false, true);
  private static final long STEP_NANOS = SECONDS.toNanos(5);

  private final EventLoop loop = new EventLoop(0);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private ObjectStore store = new MemoryObjectStore();
  private boolean isStoreSilent;
  private boolean detectsExits;

  /** Applies to the next write only. */
  private long writeReplyDelayNanos;

  private JoinOptions options = JoinOptions.DEFAULT;

  @Test
  void refusesReportsOfOldListAfterChange() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(FIRST, List.of(FIRST, SECOND));
          SimulatedCoordinator second = startNode(SECOND, List.of(FIRST, SECOND));
          first.process.pause(2 * STEP_NANOS);
          network.addPartition((_, receiver) -> receiver.equals(FIRST), 2 * STEP_NANOS);
          SimulatedCoordinator third = startNode(THIRD, List.of(FIRST, SECOND, THIRD));
          isolateNode(THIRD);
          first.store.outageEndNanos = Long.MAX_VALUE;
          second.store.outageEndNanos = Long.MAX_VALUE;
          CompletableFuture<?> commit = startTableCreation(third);
          loop.runFor(STEP_NANOS);
          assertThat(commit).isCompleted();

          assertReadIsRefused(first, "the coordinator list is changing");
        });
  }

  @Test
  void removedCoordinatorReadsOnlyWhatListedOneConfirms() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator removed = startNode(FIRST, List.of(FIRST));
          startNode(SECOND, List.of(SECOND));
          assertThat(readSnapshot(removed)).isCompleted();

          isolateNode(SECOND);

          assertReadIsRefused(removed, "was removed from the coordinator list");
        });
  }

  @Test
  void durableCommitWithUnknownOutcomeBecomesVisibleWithoutAnotherWrite() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(FIRST, List.of(FIRST));
          String slotName =
              SlotNames.of(node.service.getLastKnownSnapshot())
                  .getName(node.service.getLastKnownSnapshot().getSequence() + 1);
          CompletableFuture<?> commit = startTableCreation(node);
          assertThat(loop.runUntil(() -> hasObject(slotName), STEP_NANOS)).isTrue();
          node.store.outageEndNanos = loop.getNanos() + 3 * STEP_NANOS;

          loop.runFor(4 * STEP_NANOS);

          assertThat(commit.exceptionNow())
              .hasFieldOrPropertyWithValue("sqlState", SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
          assertThat(readSnapshot(node).join().findTable(TestCluster.TABLE_ID)).isNotNull();
        });
  }

  @Test
  void eachProbeOnlyProcessAtOneAddressReadsTheCommitsOfTheOther() {
    options = PROBE_ONLY;
    loop.runScenario(
        () -> {
          SimulatedCoordinator replaced = startNode(FIRST, List.of(FIRST));
          SimulatedCoordinator replacement =
              startNode(new SimulatedNetwork(loop), FIRST, List.of(FIRST));
          assertReadsCommit(replaced, replacement);
          replaced.store.outageEndNanos = Long.MAX_VALUE;
          assertReadIsRefused(replaced, "cannot learn the newest snapshot");
        });
  }

  @Test
  void probeOnlyCoordinatorsThatAgreeStillReadTheCommitsOfTheirReplacement() {
    options = PROBE_ONLY;
    loop.runScenario(
        () -> {
          SimulatedCoordinator replaced = startNode(FIRST, List.of(FIRST, SECOND));
          startNode(SECOND, List.of(FIRST, SECOND));
          SimulatedCoordinator replacement =
              startNode(new SimulatedNetwork(loop), FIRST, List.of(FIRST, SECOND));
          replaced.store.outageEndNanos = Long.MAX_VALUE;
          assertReadsCommit(replaced, replacement);
        });
  }

  @Test
  void probeOnlyCoordinatorsRefuseReadsWithoutTheStore() {
    options = PROBE_ONLY;
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(FIRST, List.of(FIRST, SECOND));
          options = JoinOptions.DEFAULT;
          SimulatedCoordinator second = startNode(SECOND, List.of(FIRST, SECOND));
          first.store.outageEndNanos = Long.MAX_VALUE;
          second.store.outageEndNanos = Long.MAX_VALUE;

          assertReadIsRefused(first, "probe-only");
          assertReadIsRefused(second, "probe-only");
        });
  }

  @Test
  void replacementsWithoutProofReadAndCommitOnlyAfterDeclaration() {
    loop.runScenario(
        () -> {
          List<NodeAddress> list = List.of(FIRST, SECOND);
          SimulatedCoordinator lost = startNode(FIRST, list);
          UUID lostId =
              lost.service.getLastKnownSnapshot().getCoordinators().incarnations().getFirst().id();
          startNode(SECOND, list).process.crash();
          lost.process.crash();
          SimulatedCoordinator first = startNode(FIRST, list);
          SimulatedCoordinator second = startNode(SECOND, list);
          assertReadIsRefused(first, "wharf declare-stopped");
          assertCommitIsRefused(first, "wharf declare-stopped");
          assertCommitIsRefused(second, lostId.toString());

          assertThatCode(
                  () ->
                      StopDeclaration.declareStopped(
                          Environment.createSteady(store, loop.getRandom(), () -> 0, Runnable::run),
                          lostId))
              .doesNotThrowAnyException();
          loop.runFor(STEP_NANOS);

          assertThat(first.service.isAdmitted()).isTrue();
          assertReadsCommit(first, second);
        });
  }

  @Test
  void declarationCoversNoCoordinatorThatIsAdmittedLater() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          startNode(FIRST, List.of(FIRST)).process.crash();
          options = new JoinOptions(true, false);
          List<NodeAddress> list = List.of(SECOND, THIRD);
          SimulatedCoordinator delayed = startNode(network, SECOND, list, Long.MAX_VALUE);
          SimulatedCoordinator admitted = startNode(new SimulatedNetwork(loop), THIRD, list);
          loop.runFor(4 * STEP_NANOS);
          assertThat(admitted.service.isAdmitted()).isTrue();
          admitted.store.outageEndNanos = Long.MAX_VALUE;

          assertReadIsRefused(delayed, "none of the previous coordinators answers");
          delayed.store.diskFullEndNanos = 0;

          // The reports of the admitted coordinator would miss a commit.
          assertCommitIsRefused(delayed, "none of the previous coordinators answers");
          assertThat(readSnapshot(admitted)).isCompleted();
        });
  }

  @Test
  void readsNeedNoStoreSoonAfterLossOfOneOfThreeCoordinators() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          List<SimulatedCoordinator> nodes = startThreeNodes();
          nodes.getFirst().process.crash();
          loop.runFor(2 * STEP_NANOS);
          assertReadNeedsNoStore(nodes.getLast());

          assertReadsCommit(nodes.getLast(), startNode(FIRST, List.of(FIRST, SECOND, THIRD)));
        });
  }

  @Test
  void evictedCoordinatorRejoinsAndAcknowledgesItsPendingCommit() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          List<SimulatedCoordinator> nodes = startThreeNodes();
          SimulatedCoordinator paused = nodes.getLast();
          CompletableFuture<?> commit = startTableCreation(paused);
          loop.runFor(MILLISECONDS.toNanos(1));
          paused.process.pause(3 * STEP_NANOS);
          loop.runFor(2 * STEP_NANOS);
          assertThat(nodes.getFirst().service.getLastKnownSnapshot().getCoordinators().removed())
              .hasSize(1);

          loop.runFor(2 * STEP_NANOS);

          assertThat(commit).isCompleted();
          assertThat(paused.service.isAdmitted()).isTrue();
          assertThat(readSnapshot(nodes.getFirst()).join().findTable(TestCluster.TABLE_ID))
              .isNotNull();
        });
  }

  @Test
  void coordinatorThatReachesOnlyTheStoreIsNotEvicted() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          List<SimulatedCoordinator> nodes = startThreeNodes();
          isolateNode(THIRD);
          loop.runFor(MINUTES.toNanos(1));

          assertReadsCommit(nodes.getFirst(), nodes.getLast());
        });
  }

  @Test
  void lastTwoCoordinatorsAreNotEvicted() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          List<SimulatedCoordinator> nodes = startThreeNodes();
          nodes.get(0).process.crash();
          loop.runFor(MINUTES.toNanos(1));
          nodes.get(1).process.pause(MINUTES.toNanos(1));
          loop.runFor(MINUTES.toNanos(1) - STEP_NANOS);
          nodes.get(2).process.crash();
          loop.runFor(2 * STEP_NANOS);

          assertReadsCommit(nodes.get(1), nodes.get(1));
        });
  }

  @Test
  void coordinatorThatIsBehindRefusesReadsFromEmptiedStore() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          SimulatedCoordinator leader = startNode(FIRST, List.of(FIRST, SECOND));
          SimulatedCoordinator follower = startNode(SECOND, List.of(FIRST, SECOND));
          isolateNode(SECOND);
          follower.store.outageEndNanos = Long.MAX_VALUE;
          assertReadsCommit(leader, leader);
          StoreCalls.run(
              () ->
                  store.deleteAll(
                      store.list("").stream().map(ObjectStore.ObjectInfo::name).toList()));
          follower.store.outageEndNanos = 0;

          assertThat(readSnapshot(follower)).isCompletedExceptionally();
        });
  }

  @Test
  void probeOnlyReplacementsOfAllCoordinatorsReadAndCommit() {
    options = PROBE_ONLY;
    loop.runScenario(
        () -> {
          startNode(FIRST, List.of(FIRST)).process.crash();
          List<NodeAddress> list = List.of(SECOND, THIRD);
          SimulatedCoordinator unlisted = startNode(network, SECOND, list, Long.MAX_VALUE);
          loop.runFor(4 * STEP_NANOS);
          assertThat(readSnapshot(unlisted)).isCompleted();

          assertReadsCommit(unlisted, startNode(new SimulatedNetwork(loop), THIRD, list));
        });
  }

  @Test
  void loggedStopAdmitsSuccessorOnlyWhileItIsListed() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator stopped = startNode(FIRST, List.of(FIRST));
          stopped.process.execute(stopped.service::logStop);
          loop.runFor(STEP_NANOS);
          stopped.process.crash();
          SimulatedCoordinator successor = startNode(SECOND, List.of(SECOND));
          assertReadsCommit(successor, successor);
          successor.process.crash();

          assertCommitIsRefused(startNode(THIRD, List.of(THIRD)), "wharf declare-stopped");
        });
  }

  @Test
  void replacedProcessStopsCommittingAndDoesNotRejoin() {
    loop.runScenario(
        () -> {
          List<NodeAddress> list = List.of(FIRST, SECOND);
          SimulatedCoordinator replaced = startNode(FIRST, list);
          startNode(SECOND, list);
          SimulatedCoordinator replacement = startNode(FIRST, list);

          assertCommitIsRefused(replaced, "replaced by another process");
          assertReadsCommit(replaced, replacement);
        });
  }

  @Test
  void removedCoordinatorRejoinsOnceItsAddressIsListedAgain() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator removed = startNode(FIRST, List.of(FIRST));
          startNode(SECOND, List.of(SECOND));
          assertCommitIsRefused(removed, "removed from the coordinator list");

          SimulatedCoordinator third = startNode(THIRD, List.of(FIRST, SECOND, THIRD));

          assertReadsCommit(third, removed);
          assertThat(third.service.listCoordinators()).containsExactly(FIRST, SECOND, THIRD);
        });
  }

  @Test
  void soleCoordinatorWaitsForSilentStoreOnlyAtTheStartOfTheOutage() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(FIRST, List.of(FIRST));
          isStoreSilent = true;
          long startNanos = loop.getNanos();
          for (int readCount = 0; readCount < 5; readCount++) {
            assertReadIsRefused(node, "cannot learn the newest snapshot");
          }
          assertThat(loop.getNanos() - startNanos).isLessThan(STEP_NANOS);

          isStoreSilent = false;
          loop.runFor(STEP_NANOS);
          assertThat(readSnapshot(node)).isCompleted();
        });
  }

  @Test
  void cancellationEndsTheWaitForSilentStore() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(FIRST, List.of(FIRST));
          isStoreSilent = true;
          Runnable check =
              () -> {
                throw new WharfException(SqlState.QUERY_CANCELED, "canceled");
              };
          CompletableFuture<Snapshot> read =
              CompletableFuture.supplyAsync(
                  () -> CancellationScope.callWithCheck(check, node.service::getFreshSnapshot),
                  node.process);

          loop.runFor(SECONDS.toNanos(1));

          assertThat(read).isCompletedExceptionally();
          assertThat(read.exceptionNow()).hasMessage("canceled");
          isStoreSilent = false;
        });
  }

  @Test
  void readsLateEntryOfKilledCommitter() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(FIRST, List.of(FIRST));
          Environment environment =
              Environment.createSteady(store, loop.getRandom(), () -> 0, Runnable::run);
          AppliedEntry entry =
              new EntryBuilder(environment, node.service.getLastKnownSnapshot(), FIRST.toString())
                  .build();
          long sequence = entry.snapshot().getSequence();
          try {
            store.putIfAbsent(SlotNames.of(entry.snapshot()).getName(sequence), entry.bytes());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          assertThat(readSnapshot(node).join().getSequence()).isEqualTo(sequence);
        });
  }

  @Test
  void loserOfTheRaceForLeadershipForwardsToTheWinner() {
    loop.runScenario(
        () -> {
          List<NodeAddress> list = List.of(FIRST, SECOND, THIRD);
          SimulatedCoordinator leader = startNode(FIRST, list);
          SimulatedCoordinator winner = startNode(SECOND, list);
          SimulatedCoordinator loser = startNode(THIRD, list);
          leader.process.crash();
          loop.runFor(STEP_NANOS);
          CompletableFuture<?> commit = startTableCreation(loser);
          loop.runFor(MILLISECONDS.toNanos(1));
          loser.process.pause(STEP_NANOS);
          winner.process.execute(
              () ->
                  winner.service.commit(
                      CommitRequest.of(0, "CREATE SCHEMA", new Change.CreateSchema("first")),
                      Duration.ZERO));

          loop.runFor(2 * STEP_NANOS);

          assertThat(commit).isCompleted();
          assertThat(readSnapshot(loser).join().getCommitter()).isEqualTo(SECOND.toString());
        });
  }

  @Test
  void coordinatorThatRestartsUnderAnotherHostNameTakesOverFromItself() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator stopped = startNode(FIRST, List.of(FIRST));
          stopped.process.execute(stopped.service::logStop);
          loop.runFor(STEP_NANOS);
          stopped.process.crash();

          SimulatedProcess process = network.startProcess(SECOND);
          SimulatedCoordinator renamed =
              new SimulatedCoordinator(
                  loop, process, store, new CommitOracle(loop), CommitBug.NONE, () -> 0);
          process
              .getTransport()
              .setInterceptor(
                  (target, request, sender) ->
                      target.equals(FIRST)
                          ? process.getTransport().call(SECOND, request)
                          : sender.apply(request));
          process.execute(
              () ->
                  renamed.start(
                      List.of(SECOND), options, new SimulatedExitDetector(0, _ -> false)));
          loop.runFor(STEP_NANOS);

          assertThat(renamed.service).isNotNull();
          assertReadsCommit(renamed, renamed);
        });
  }

  @Test
  void readWaitsForNoRemoteStore() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          SimulatedCoordinator first = startNode(FIRST, List.of(FIRST));
          assertReadNeedsNoStore(first);
          SimulatedCoordinator second = startNode(SECOND, List.of(FIRST, SECOND));
          assertReadsCommit(first, second);
          assertReadNeedsNoStore(first);
          assertReadNeedsNoStore(second);
        });
  }

  @Test
  void remoteStoreHedgesTheReportOfPausedPeer() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          SimulatedCoordinator reader = startNode(FIRST, List.of(FIRST, SECOND));
          SimulatedCoordinator writer = startNode(SECOND, List.of(FIRST, SECOND));
          isolateNode(SECOND);
          assertThat(loop.runUntil(startTableCreation(writer)::isDone, STEP_NANOS)).isTrue();
          writer.process.pause(STEP_NANOS);
          long startNanos = loop.getNanos();

          assertThat(readSnapshot(reader).join().findTable(TestCluster.TABLE_ID)).isNotNull();
          assertThat(loop.getNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(200));
        });
  }

  /** The leader cannot know that the store has its entry, and continues to serve reads. */
  @Test
  void coordinatorWithoutWitnessShowsNoEntryThatReportsMiss() {
    store = new MemoryObjectStore(true);
    loop.runScenario(
        () -> {
          SimulatedCoordinator leader = startNode(FIRST, List.of(FIRST));
          SimulatedCoordinator joiner =
              startNode(new SimulatedNetwork(loop), SECOND, List.of(FIRST, SECOND), Long.MAX_VALUE);
          loop.runFor(4 * STEP_NANOS);
          Snapshot before = leader.service.getLastKnownSnapshot();
          writeReplyDelayNanos = 4 * STEP_NANOS;
          CompletableFuture<?> commit = startTableCreation(leader);
          String slotName = SlotNames.of(before).getName(before.getSequence() + 1);
          assertThat(loop.runUntil(() -> hasObject(slotName), STEP_NANOS)).isTrue();
          leader.store.outageEndNanos = Long.MAX_VALUE;

          CompletableFuture<Snapshot> joinerRead = readSnapshot(joiner);

          assertThat(readSnapshot(leader).join().findTable(TestCluster.TABLE_ID)).isNull();
          assertThat(commit).isNotDone();
          assertThatThrownBy(() -> Completions.join(joinerRead))
              .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW)
              .hasMessageContaining("none of the previous coordinators answers");
        });
  }

  @ParameterizedTest(name = "declared: {0}")
  @ValueSource(booleans = {false, true})
  void successorOfExitedCoordinatorReadsFromFullStore(boolean isDeclared) {
    loop.runScenario(
        () -> {
          startNode(FIRST, List.of(FIRST)).process.crash();
          options = new JoinOptions(isDeclared, false);
          detectsExits = !isDeclared;

          SimulatedCoordinator successor =
              startNode(network, FIRST, List.of(FIRST), Long.MAX_VALUE);
          loop.runFor(4 * STEP_NANOS);

          assertThat(successor.service.isAdmitted()).isFalse();
          assertThat(readSnapshot(successor)).isCompleted();
        });
  }

  private List<SimulatedCoordinator> startThreeNodes() {
    List<NodeAddress> list = List.of(FIRST, SECOND, THIRD);
    return list.stream().map(address -> startNode(address, list)).toList();
  }

  private void assertReadNeedsNoStore(SimulatedCoordinator node) {
    isStoreSilent = true;
    long startNanos = loop.getNanos();
    assertThat(readSnapshot(node)).isCompleted();
    assertThat(loop.getNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(50));
    isStoreSilent = false;
    loop.runFor(STEP_NANOS);
  }

  private void assertReadsCommit(SimulatedCoordinator reader, SimulatedCoordinator writer) {
    CompletableFuture<?> commit = startTableCreation(writer);
    assertThat(loop.runUntil(commit::isDone, STEP_NANOS)).isTrue();
    assertThat(commit).isCompleted();
    assertThat(readSnapshot(reader).join().findTable(TestCluster.TABLE_ID)).isNotNull();
  }

  private void assertCommitIsRefused(SimulatedCoordinator node, String reason) {
    CompletableFuture<?> commit = startTableCreation(node);
    assertThat(loop.runUntil(commit::isDone, STEP_NANOS)).isTrue();
    assertThatThrownBy(() -> Completions.join(commit))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.READ_ONLY_SQL_TRANSACTION)
        .hasMessageContaining(reason);
  }

  private boolean hasObject(String name) {
    try {
      return store.get(name) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<?> startTableCreation(SimulatedCoordinator node) {
    CommitRequest request =
        CommitRequest.of(0, "CREATE TABLE", new Change.CreateTable(TestCluster.TABLE));
    return CompletableFuture.runAsync(
        () -> node.service.commit(request, Duration.ZERO), node.process);
  }

  private SimulatedCoordinator startNode(NodeAddress address, List<NodeAddress> list) {
    return startNode(network, address, list);
  }

  private SimulatedCoordinator startNode(
      SimulatedNetwork nodeNetwork, NodeAddress address, List<NodeAddress> list) {
    return startNode(nodeNetwork, address, list, 0);
  }

  private SimulatedCoordinator startNode(
      SimulatedNetwork nodeNetwork,
      NodeAddress address,
      List<NodeAddress> list,
      long diskFullEndNanos) {
    SimulatedProcess process = nodeNetwork.startProcess(address);
    ObjectStore nodeStore =
        new ForwardingObjectStore(store) {
          @Override
          public byte[] get(String name) throws IOException {
            while (isStoreSilent) {
              process.sleep(SECONDS.toNanos(1));
            }
            return super.get(name);
          }

          @Override
          public boolean putIfAbsent(String name, byte[] content) throws IOException {
            long delayNanos = writeReplyDelayNanos;
            writeReplyDelayNanos = 0;
            boolean isCreated = super.putIfAbsent(name, content);
            process.sleep(delayNanos);
            return isCreated;
          }
        };
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop, process, nodeStore, new CommitOracle(loop), CommitBug.NONE, () -> 0);
    node.store.diskFullEndNanos = diskFullEndNanos;
    node.process.execute(
        () -> node.start(list, options, new SimulatedExitDetector(0, _ -> detectsExits)));
    loop.runFor(STEP_NANOS);
    return node;
  }

  private void isolateNode(NodeAddress address) {
    network.addPartition(
        (sender, receiver) -> sender.equals(address) || receiver.equals(address),
        MINUTES.toNanos(10));
  }

  private CompletableFuture<Snapshot> readSnapshot(SimulatedCoordinator node) {
    CompletableFuture<Snapshot> read =
        CompletableFuture.supplyAsync(node.service::getFreshSnapshot, node.process);
    assertThat(loop.runUntil(read::isDone, MINUTES.toNanos(1))).isTrue();
    return read;
  }

  private void assertReadIsRefused(SimulatedCoordinator node, String reason) {
    assertThatThrownBy(() -> Completions.join(readSnapshot(node)))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW)
        .hasMessageContaining(reason);
  }
}
