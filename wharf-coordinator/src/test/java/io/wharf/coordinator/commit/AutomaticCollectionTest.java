package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.model.GcWatermark;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AutomaticCollectionTest {
  private static final NodeAddress ADDRESS = new NodeAddress("coordinator", 1);

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedNetwork network = new SimulatedNetwork(loop);
  private final ObjectStore store = new MemoryObjectStore();

  @Test
  void committerThatNeverRunsForAnHourExpiresHistory() {
    loop.runScenario(
        () -> {
          for (int day = 0; day < 6; day++) {
            assertThat(runCommitterAndWaitForOneDay().snapshotSequence()).isZero();
          }
          runCommitterAndWaitForOneDay();
          runCommitterAndWaitForOneDay();

          assertThat(runCommitterAndWaitForOneDay().snapshotSequence()).isPositive();
        });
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
