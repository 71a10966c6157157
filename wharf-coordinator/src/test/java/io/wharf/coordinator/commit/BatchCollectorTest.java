package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Commits in simulated time, with appends of 50 ms. */
class BatchCollectorTest {
  private static final long APPEND_NANOS = MILLISECONDS.toNanos(50);

  private record Commit(long startNanos, Runnable endAction) {}

  /** A leader, and the latencies of its commits. */
  private static final class Leader {
    final EventLoop loop = new EventLoop(0);
    final SimulatedProcess process =
        new SimulatedNetwork(loop).startProcess(new NodeAddress("coordinator", 0));
    final BlockingQueue<Commit> queue = new LinkedBlockingQueue<>();
    final LongSummaryStatistics latencyNanos = new LongSummaryStatistics();

    void commitBatches(boolean delays) {
      BatchCollector<Commit> collector = new BatchCollector<>(queue, process, delays);
      while (process.isAlive()) {
        List<Commit> batch = collector.collectBatch();
        if (!batch.isEmpty()) {
          process.sleep(APPEND_NANOS);
          collector.recordBatch(batch.size(), APPEND_NANOS);
          for (Commit commit : batch) {
            latencyNanos.accept(loop.getNanos() - commit.startNanos());
            commit.endAction().run();
          }
        }
      }
    }

    /** Submits a commit 5 to 15 ms after the end of the previous one. */
    void runLoopingClient() {
      process.schedule(
          loop.drawNanos(MILLISECONDS.toNanos(5), MILLISECONDS.toNanos(15)),
          () -> queue.add(new Commit(loop.getNanos(), this::runLoopingClient)));
    }

    void runPoissonArrivals(double ratePerSecond) {
      queue.add(new Commit(loop.getNanos(), () -> {}));
      process.schedule(
          (long) (1e9 * loop.getRandom().nextExponential() / ratePerSecond),
          () -> runPoissonArrivals(ratePerSecond));
    }
  }

  @Test
  void loopingClientsShareEachAppend() {
    Consumer<Leader> clients =
        leader -> {
          for (int index = 0; index < 50; index++) {
            leader.runLoopingClient();
          }
        };

    assertThat(measureMeanLatency(false, clients)).isGreaterThan(1.7 * APPEND_NANOS);
    assertThat(measureMeanLatency(true, clients)).isLessThan(1.3 * APPEND_NANOS);
  }

  @Test
  void independentClientsAreHardlyDelayed() {
    for (double ratePerSecond : List.of(5.0, 50.0, 100.0, 200.0, 1000.0)) {
      Consumer<Leader> clients = leader -> leader.runPoissonArrivals(ratePerSecond);

      assertThat(measureMeanLatency(true, clients))
          .as("mean latency at %s commits a second", ratePerSecond)
          .isLessThan(1.05 * measureMeanLatency(false, clients));
    }
  }

  private static double measureMeanLatency(boolean delays, Consumer<Leader> clients) {
    Leader leader = new Leader();
    leader.loop.runScenario(
        () -> {
          leader.process.execute(() -> leader.commitBatches(delays));
          clients.accept(leader);
          leader.loop.runFor(SECONDS.toNanos(60));
        });
    return leader.latencyNanos.getAverage();
  }
}
