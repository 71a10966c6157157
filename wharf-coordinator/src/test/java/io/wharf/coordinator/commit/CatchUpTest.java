package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.commit.CommitMessages.SubmitCommit;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the requests of a coordinator that has fallen behind, in simulated time. */
class CatchUpTest {
  private static final List<NodeAddress> COORDINATORS =
      List.of(new NodeAddress("coordinator", 1), new NodeAddress("coordinator", 2));
  private static final int MISSED_ENTRY_COUNT = 300;
  private static final long OUTAGE_NANOS = SECONDS.toNanos(40);
  private static final Pattern SLOT_NAME = Pattern.compile("log/.*(\\d{20})");

  private final EventLoop loop = new EventLoop(0);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore();
  private int readCount;

  /** After a purge, the peer's replies have no entries, so all of them come from the store. */
  @Test
  void heartbeatsDoNotMultiplyTheReadsOfMissedEntries() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator committer = startNode(0, store);
          SimulatedCoordinator follower = startNode(1, createCountingStore());
          follower.process.pause(OUTAGE_NANOS);
          network.addPartition((_, _) -> true, OUTAGE_NANOS);
          CompletableFuture<?> commits =
              CompletableFuture.runAsync(() -> commitAndPurge(committer), committer.process);
          readCount = 0;
          loop.runFor(OUTAGE_NANOS);
          assertThat(commits).isCompleted();
          long tailSequence = committer.service.getLastKnownSnapshot().getSequence();

          assertThat(
                  loop.runUntil(
                      () -> follower.service.getLastKnownSnapshot().getSequence() >= tailSequence,
                      MINUTES.toNanos(1)))
              .isTrue();
          loop.runFor(SECONDS.toNanos(5));

          assertThat(readCount).isBetween(MISSED_ENTRY_COUNT, 3 * MISSED_ENTRY_COUNT);
          CompletableFuture<Snapshot> read =
              CompletableFuture.supplyAsync(follower.service::getFreshSnapshot, follower.process);
          assertThat(loop.runUntil(read::isDone, MINUTES.toNanos(1))).isTrue();
          assertThat(read.join().getSequence()).isEqualTo(tailSequence);
        });
  }

  @Test
  void fewLateSubmissionsReadTheLogFromTheStoreAtOnce() {
    loop.runScenario(
        () -> {
          // A validation reads each entry since its snapshot once, in order.
          Map<Long, Integer> readCountsBySequence = new HashMap<>();
          SimulatedCoordinator committer =
              startNode(
                  0,
                  new ForwardingObjectStore(store) {
                    @Override
                    public byte[] get(String name) throws IOException {
                      Matcher slot = SLOT_NAME.matcher(name);
                      if (slot.matches()) {
                        readCountsBySequence.merge(Long.valueOf(slot.group(1)), 1, Integer::sum);
                      }
                      return super.get(name);
                    }
                  });
          long oldSequence = committer.service.getLastKnownSnapshot().getSequence();
          committer.runToCompletion(CatchUpTest::commitAndPurge);
          readCountsBySequence.clear();

          CompletableFuture<?> commits =
              CompletableFuture.allOf(
                  IntStream.range(0, 12)
                      .mapToObj(index -> new Change.CreateSchema("late" + index))
                      .map(change -> CommitRequest.of(oldSequence, "CREATE SCHEMA", change))
                      .map(
                          request ->
                              CompletableFuture.runAsync(
                                  () -> committer.service.commit(request, Duration.ZERO),
                                  committer.process))
                      .toArray(CompletableFuture<?>[]::new));
          int maxReplayCount = 0;
          for (int second = 0; second < 300 && !commits.isDone(); second++) {
            loop.runFor(SECONDS.toNanos(1));
            maxReplayCount =
                Math.max(
                    maxReplayCount,
                    readCountsBySequence.getOrDefault(oldSequence + 10, 0)
                        - readCountsBySequence.getOrDefault(oldSequence + 290, 0));
          }

          assertThat(commits).isCompleted();
          assertThat(maxReplayCount).isEqualTo(CommitQueue.MAX_REPLAY_COUNT);
        });
  }

  @Test
  void expiryOfAReservationSubmitsOneReleaseAtATime() {
    loop.runScenario(
        () -> {
          SimulatedCoordinator node = startNode(0, store);
          UUID ownerId = new UUID(1, 1);
          node.runToCompletion(
              _ ->
                  node.service
                      .reserve(
                          new Reservation(
                              ownerId, 0, List.of(TestCluster.TABLE_ID), List.of(), false),
                          Set.of(),
                          Duration.ZERO,
                          () -> {})
                      .setIdle(true));
          Set<UUID> releaseIds = new HashSet<>();
          node.process
              .getTransport()
              .setInterceptor(
                  (_, request, sender) -> {
                    if (request instanceof SubmitCommit submit) {
                      releaseIds.add(submit.request().summary().id());
                    }
                    return sender.apply(request);
                  });
          // This spans four expiries, and is too short for the first release to fail.
          long outageNanos = SECONDS.toNanos(11);
          node.store.outageEndNanos = loop.getNanos() + outageNanos;

          loop.runFor(outageNanos + SECONDS.toNanos(5));

          assertThat(releaseIds).hasSize(1);
          assertThat(node.service.getLastKnownSnapshot().findReservation(ownerId)).isNull();
        });
  }

  private static void commitAndPurge(SimulatedCoordinator node) {
    long sequence = node.service.getLastKnownSnapshot().getSequence();
    for (int index = 0; index < MISSED_ENTRY_COUNT; index++) {
      CommitRequest request =
          CommitRequest.of(sequence, "CREATE SCHEMA", new Change.CreateSchema("s" + index));
      sequence = node.service.commit(request, Duration.ZERO).sequence();
    }
    node.service
        .getHistory()
        .invalidate(new ManagedCache.Purge(sequence, _ -> true, _ -> true, _ -> false));
  }

  private ObjectStore createCountingStore() {
    return new ForwardingObjectStore(store) {
      @Override
      public byte[] get(String name) throws IOException {
        readCount++;
        return super.get(name);
      }
    };
  }

  private SimulatedCoordinator startNode(int index, ObjectStore nodeStore) {
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop,
            network.startProcess(COORDINATORS.get(index)),
            nodeStore,
            new CommitOracle(loop),
            CommitBug.NONE,
            () -> 0);
    node.process.execute(
        () ->
            node.start(
                COORDINATORS, JoinOptions.DEFAULT, new SimulatedExitDetector(0, _ -> false)));
    loop.runFor(SECONDS.toNanos(5));
    return node;
  }
}
