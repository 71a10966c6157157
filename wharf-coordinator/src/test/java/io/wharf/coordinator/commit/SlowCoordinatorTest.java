package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Suspends coordinators for nine tenths of the time, in simulated time. */
class SlowCoordinatorTest {
  private static final List<NodeAddress> ADDRESSES =
      List.of(new NodeAddress("coordinator", 1), new NodeAddress("coordinator", 2));

  private final EventLoop loop = new EventLoop(0);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore(true);
  private final List<CompletableFuture<?>> commits = new ArrayList<>();
  private SimulatedCoordinator leader;
  private SimulatedCoordinator peer;

  @ParameterizedTest(name = "period of {0} ms")
  @ValueSource(ints = {100, 500})
  void slowLeaderLosesItsRoleAndItsNewClientsUntilItRecovers(int periodMillis) {
    loop.runScenario(
        () -> {
          startCluster();

          throttleNodes(List.of(leader), periodMillis, 3);

          assertThat(peer.service.isCommitter()).isTrue();
          assertThat(leader.service.defersToPeer()).isTrue();
          assertThat(peer.service.defersToPeer()).isFalse();
          for (int second = 0; second < 10; second++) {
            throttleNodes(List.of(leader), periodMillis, 1);
            assertThat(peer.service.isCommitter()).isTrue();
          }
          loop.runFor(SECONDS.toNanos(3));
          assertThat(leader.service.defersToPeer()).isFalse();
          assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
        });
  }

  @Test
  void oneLongPauseMakesNoCoordinatorSlow() {
    loop.runScenario(
        () -> {
          startCluster();
          leader.process.pause(SECONDS.toNanos(30));

          assertThat(loop.runUntil(leader.service::defersToPeer, SECONDS.toNanos(40))).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "draining", "crashed"})
  void slowCoordinatorKeepsServingWithoutHealthyPeer(String peerState) {
    loop.runScenario(
        () -> {
          startCluster();
          switch (peerState) {
            case "draining" -> peer.process.execute(peer.service::startDraining);
            case "crashed" -> peer.process.crash();
            default -> {}
          }

          throttleNodes(peerState.equals("slow") ? List.of(leader, peer) : List.of(leader), 100, 6);

          assertThat(leader.service.defersToPeer()).isFalse();
          loop.runFor(SECONDS.toNanos(3));
          assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
        });
  }

  private void startCluster() {
    leader = startNode(ADDRESSES.getFirst());
    peer = startNode(ADDRESSES.getLast());
    assertThat(leader.service.isCommitter()).isTrue();
  }

  private SimulatedCoordinator startNode(NodeAddress address) {
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop,
            network.startProcess(address),
            store,
            new CommitOracle(loop),
            CommitBug.NONE,
            () -> 0);
    node.process.execute(
        () -> node.start(ADDRESSES, JoinOptions.DEFAULT, new SimulatedExitDetector(0, _ -> false)));
    loop.runFor(SECONDS.toNanos(5));
    return node;
  }

  /** In each period, a client of each of the {@code nodes} starts a commit. */
  private void throttleNodes(List<SimulatedCoordinator> nodes, int periodMillis, int seconds) {
    long periodNanos = MILLISECONDS.toNanos(periodMillis);
    for (long nanos = 0; nanos < SECONDS.toNanos(seconds); nanos += periodNanos) {
      for (SimulatedCoordinator node : nodes) {
        CommitRequest request =
            CommitRequest.of(
                node.service.getLastKnownSnapshot().getSequence(),
                "CREATE SCHEMA",
                new Change.CreateSchema("schema_" + commits.size()));
        commits.add(
            CompletableFuture.runAsync(
                () -> node.service.commit(request, Duration.ZERO), node.process));
        node.process.pause(periodNanos * 9 / 10);
      }
      loop.runFor(periodNanos);
    }
  }
}
