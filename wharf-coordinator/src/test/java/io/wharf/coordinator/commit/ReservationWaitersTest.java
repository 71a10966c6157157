package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.Seeds;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReservationWaitersTest {
  private static final int WAITER_COUNT = 50;

  /** The times are simulated. */
  @ParameterizedTest
  @CsvSource({"1, 1000", "20, 5000"})
  void writersResumeMoreSlowlyAfterALongerWait(int waitSeconds, long expectedMillis) {
    Seeds.runSeed(
        0,
        loop -> {
          SimulatedProcess process =
              new SimulatedNetwork(loop).startProcess(new NodeAddress("coordinator", 0));
          CompletableFuture<Long> resumptionNanos =
              CompletableFuture.supplyAsync(
                  () -> measureResumption(loop, process, waitSeconds), process);
          assertThat(loop.runUntil(resumptionNanos::isDone, TimeUnit.MINUTES.toNanos(1))).isTrue();

          assertThat(TimeUnit.NANOSECONDS.toMillis(resumptionNanos.join()))
              .isBetween(expectedMillis, expectedMillis + 300);
        });
  }

  /** Returns the time from the release of a reservation to the commit of its last waiter. */
  private static long measureResumption(EventLoop loop, SimulatedProcess process, int waitSeconds) {
    CommitService service =
        SimulatedCommits.startService(
            loop, process, new MemoryObjectStore(), List.of(process.getAddress()));
    Consumer<Change> committer =
        change ->
            service.commit(
                CommitRequest.of(service.getLastKnownSnapshot().getSequence(), "TEST", change),
                Duration.ZERO);
    committer.accept(new Change.CreateTable(TestCluster.TABLE));
    Reservation reservation =
        new Reservation(
            UUID.randomUUID(),
            0,
            TestCluster.TABLE_ID,
            List.of(ScanRead.ofWholeTable(TestCluster.TABLE)),
            false);
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    try (var _ = service.reserve(reservation, Duration.ZERO, () -> {})) {
      while (writes.size() < WAITER_COUNT) {
        writes.add(
            CompletableFuture.runAsync(
                () -> committer.accept(new Change.Truncate(TestCluster.TABLE_ID)), process));
      }
      process.sleep(TimeUnit.SECONDS.toNanos(waitSeconds));
    }
    long releaseNanos = process.getNanos();
    writes.forEach(process::join);
    return process.getNanos() - releaseNanos;
  }
}
