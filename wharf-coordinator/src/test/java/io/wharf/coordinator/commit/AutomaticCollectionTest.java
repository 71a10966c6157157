package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.model.GcWatermark;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AutomaticCollectionTest {
  private static final NodeAddress ADDRESS = new NodeAddress("coordinator", 1);

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore();

  @Test
  void committerThatNeverRunsForAnHourExpiresHistory() throws IOException {
    logRunningTime(GarbageCollector.DEFAULT_RETENTION.minusMinutes(13));
    loop.runScenario(
        () -> {
          loop.runFor(GarbageCollector.DEFAULT_RETENTION.toNanos());
          for (int day = 0; day < 6; day++) {
            assertThat(runCommitterAndWaitForOneDay().snapshotSequence()).isZero();
          }
          // Each run logs at least a minute, and the collection must be an hour overdue.
          for (int day = 6; day < 13 + 60; day++) {
            runCommitterAndWaitForOneDay();
          }

          assertThat(runCommitterAndWaitForOneDay().snapshotSequence()).isPositive();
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

  /** Returns the warehouse's watermark after an uptime of 2 minutes. */
  private GcWatermark runCommitterAndWaitForOneDay() {
    SimulatedProcess process = network.startProcess(ADDRESS);
    CompletableFuture<CommitService> service =
        CompletableFuture.supplyAsync(
            () -> SimulatedCommits.startService(loop, process, store, List.of(ADDRESS)), process);
    loop.runFor(MINUTES.toNanos(2));
    assertThat(service).isCompleted();
    process.crash();
    loop.runFor(Duration.ofDays(1).plusHours(2).toNanos());
    return service.join().getLastKnownSnapshot().getWarehouseWatermark();
  }
}
