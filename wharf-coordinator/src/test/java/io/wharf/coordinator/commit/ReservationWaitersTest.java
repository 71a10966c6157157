package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReservationWaitersTest {
  private static final int WAITER_COUNT = 50;

  @ParameterizedTest
  @CsvSource({"1, 1000", "20, 5000"})
  void writersResumeMoreSlowlyAfterALongerWait(int waitSeconds, long expectedMillis) {
    long millis =
        measureResumption(
            scenario -> scenario.blockWriters(WAITER_COUNT, Duration.ofSeconds(waitSeconds)));

    assertThat(millis).isBetween(expectedMillis, expectedMillis + 300);
  }

  @Test
  void writerDoesNotQueueBehindTheWaitersOfAnotherReservation() {
    long millis =
        measureResumption(
            scenario -> {
              var _ = scenario.blockWriters(WAITER_COUNT, Duration.ofSeconds(20));
              return scenario.blockWriters(1, Duration.ofMillis(400));
            });

    assertThat(millis).isBetween(20L, 300L);
  }

  /** Returns the simulated milliseconds from the end of {@code setup} to that of its writes. */
  private static long measureResumption(Function<Scenario, List<CompletableFuture<Void>>> setup) {
    AtomicLong elapsedNanos = new AtomicLong();
    Seeds.runSeed(
        0,
        loop -> {
          SimulatedProcess process =
              new SimulatedNetwork(loop).startProcess(new NodeAddress("coordinator", 0));
          CompletableFuture<Long> resumptionNanos =
              CompletableFuture.supplyAsync(
                  () -> {
                    Scenario scenario =
                        new Scenario(
                            process,
                            SimulatedCommits.startService(
                                loop,
                                process,
                                new MemoryObjectStore(),
                                List.of(process.getAddress())));
                    scenario.commitChange(new Change.CreateTable(TestCluster.TABLE));
                    List<CompletableFuture<Void>> writes = setup.apply(scenario);
                    long releaseNanos = process.getNanos();
                    writes.forEach(process::join);
                    return process.getNanos() - releaseNanos;
                  },
                  process);
          assertThat(loop.runUntil(resumptionNanos::isDone, TimeUnit.MINUTES.toNanos(1))).isTrue();
          elapsedNanos.set(resumptionNanos.join());
        });
    return TimeUnit.NANOSECONDS.toMillis(elapsedNanos.get());
  }

  private record Scenario(SimulatedProcess process, CommitService service) {
    void commitChange(Change change) {
      var _ =
          service.commit(
              CommitRequest.of(service.getLastKnownSnapshot().getSequence(), "TEST", change),
              Duration.ZERO);
    }

    /** Holds a reservation for {@code duration}, and returns the writes that wait for it. */
    List<CompletableFuture<Void>> blockWriters(int writerCount, Duration duration) {
      Reservation reservation =
          new Reservation(
              UUID.randomUUID(),
              0,
              List.of(TestCluster.TABLE_ID),
              List.of(ScanRead.ofWholeTable(TestCluster.TABLE)),
              false);
      List<CompletableFuture<Void>> writes = new ArrayList<>();
      try (var _ = service.reserve(reservation, Set.of(), Duration.ZERO, () -> {})) {
        while (writes.size() < writerCount) {
          writes.add(
              CompletableFuture.runAsync(
                  () -> commitChange(new Change.Truncate(TestCluster.TABLE_ID)), process));
        }
        process.sleep(duration.toNanos());
      }
      return writes;
    }
  }
}
