package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AutomaticCollectionTest {
  private static final NodeAddress ADDRESS = new NodeAddress("coordinator", 1);

  private static final Duration UPTIME = Duration.ofMinutes(2);

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore();

  @Test
  void committerThatNeverRunsForAnHourExpiresHistory() throws IOException {
    logRunningTime(GarbageCollector.DEFAULT_RETENTION.minusMinutes(13));
    loop.runScenario(
        () -> {
          loop.runFor(GarbageCollector.DEFAULT_RETENTION.toNanos());
          Snapshot snapshot = runCommitterAndWaitForOneDay();
          while (snapshot.getWarehouseWatermark().snapshotSequence() == 0) {
            // A committer's first collection requires that history has been expired for an hour.
            assertThat(Duration.ofMillis(snapshot.getRunningMillis()))
                .isLessThan(GarbageCollector.DEFAULT_RETENTION.plusHours(1).plus(UPTIME));
            long previousMillis = snapshot.getRunningMillis();
            snapshot = runCommitterAndWaitForOneDay();
            assertThat(Duration.ofMillis(snapshot.getRunningMillis() - previousMillis))
                .isBetween(UPTIME.dividedBy(2), UPTIME);
          }

          assertThat(Duration.ofMillis(snapshot.getRunningMillis()))
              .isGreaterThanOrEqualTo(GarbageCollector.DEFAULT_RETENTION);
        });
  }

  /** Creates a warehouse whose version 1 has the given {@code age}. */
  private void logRunningTime(Duration age) throws IOException {
    AtomicLong clockMillis = new AtomicLong();
    CommitLog log =
        CommitLog.open(
            Environment.createSteady(store, loop.getRandom(), clockMillis::get, Runnable::run), 0);
    log.append(new EntryBuilder(log, log.getLatest(), "").build());
    clockMillis.set(age.toMillis());
    log.append(new EntryBuilder(log, log.getLatest(), "").build());
  }

  /** Returns the snapshot after {@link #UPTIME}. */
  private Snapshot runCommitterAndWaitForOneDay() {
    SimulatedProcess process = network.startProcess(ADDRESS);
    CompletableFuture<CommitService> service =
        CompletableFuture.supplyAsync(
            () -> SimulatedCommits.startService(loop, process, store, List.of(ADDRESS)), process);
    loop.runFor(UPTIME.toNanos());
    assertThat(service).isCompleted();
    process.crash();
    loop.runFor(Duration.ofDays(1).plusHours(2).toNanos());
    return service.join().getLastKnownSnapshot();
  }
}
