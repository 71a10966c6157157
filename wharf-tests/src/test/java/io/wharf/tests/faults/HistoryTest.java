package io.wharf.tests.faults;

import static io.wharf.tests.faults.PartitionableCluster.STORE;
import static io.wharf.tests.faults.PartitionableCluster.deleteDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.history.HistoryRun;
import io.wharf.bench.workload.Dataset;
import io.wharf.simulator.StoreFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each fault lasts until the cluster has shown the progress that it promises under that fault, so
 * the test does not depend on the machine's speed. {@code -Dwharf.history.rounds} repeats the
 * faults.
 */
@Tag("slow")
final class HistoryTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);
  private static final int COMMITS_PER_FAULT = 10;
  private static final int DASHBOARD_RATE = 40;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private PartitionableCluster cluster;
  private HistoryRun run;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new PartitionableCluster(directory, 2, /* startsQuickly= */ true);
    run =
        new HistoryRun(
            new Endpoints(List.of(cluster.getUrl(0), cluster.getUrl(1)), Map.of()),
            Dataset.ofDefaultCorrections(1, 20_000, 365),
            directory.resolve("generated"),
            Path::toString,
            DASHBOARD_RATE,
            Optional.of(cluster.getBucketUrl()),
            PROGRESS_TIMEOUT);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    run.writeCalls(directory.resolve("calls.log"));
  }

  @Test
  void everyPromiseHoldsWhileNodesAreKilledPausedAndPartitioned() throws Exception {
    startAllNodes();
    run.start();
    awaitCommits("no fault", 0, 1);
    for (int round = 0; round < Integer.getInteger("wharf.history.rounds", 1); round++) {
      injectPartitions();
      injectStoreFaults();
      injectPauses();
      injectCrashes();
    }
    try {
      waitUntil("every kind of statement succeeds", () -> run.listUnexercisedKinds().isEmpty());
    } catch (AssertionError e) {
      throw new AssertionError("these kinds are unexercised: " + run.listUnexercisedKinds(), e);
    }
    for (String node : cluster.nodes) {
      cluster.killNode(node);
      deleteDirectory(cluster.getLocalDirectory(node));
    }
    startAllNodes();
    HistoryRun.Result result = run.finish();
    System.out.println(result.metrics());
    assertThat(result.violations()).isEmpty();
  }

  private void injectPartitions() throws Exception {
    cluster.network.setPartition(
        (sender, receiver) ->
            sender.startsWith("coordinator") && receiver.startsWith("coordinator"));
    awaitCommits("a partition between the coordinators", 0, 1);
    cluster.network.setPartition((sender, _) -> sender.equals("worker-0"));
    awaitCommits("a worker whose replies are lost", 0, 1);
    cluster.network.setPartition(
        (sender, receiver) -> sender.equals("coordinator-0") && !receiver.startsWith("worker"));
    awaitCommits("a coordinator that reaches only workers", 1);
    waitUntil("that coordinator serves last-known reads", () -> canRead(0, "last_known"));
    cluster.network.setPartition(
        (sender, receiver) -> sender.equals("coordinator-0") || receiver.equals("coordinator-0"));
    awaitCommits("a coordinator that reaches nothing", 1);
    // This query needs no worker, so only the proof of freshness can fail.
    assertThat(cluster.queryCount(0, "last_known", "system.tables")).isPositive();
    assertThat(cluster.queryCount(0, "fresh", "system.tables"))
        .as("the result of a fresh read on that coordinator")
        .isNegative();
    cluster.network.heal();
    awaitCommits("no partition", 0, 1);
    cluster.network.setPartition(
        (sender, receiver) -> sender.equals(STORE) && !receiver.equals("coordinator-1"));
    awaitCommits("a store that answers only one coordinator", 0, 1);
    cluster.network.setPartition((sender, _) -> sender.equals(STORE));
    waitUntil(
        "reads continue while the store's replies are lost",
        () -> canRead(0, "fresh") && canRead(1, "fresh"));
    cluster.network.heal();
  }

  private void injectStoreFaults() throws Exception {
    cluster.store.setFaults(new StoreFaults(1, 1, 5, 5, 2, 500));
    awaitCommits("a store that fails, and loses or delays replies", 0, 1);
    cluster.store.setFaults(StoreFaults.NONE);
  }

  private void injectPauses() throws Exception {
    for (int index = 0; index < 2; index++) {
      cluster.sendSignal("coordinator-" + index, "STOP");
      cluster.sendSignal("worker-" + index, "STOP");
      awaitCommits("a paused coordinator and worker", 1 - index);
      cluster.sendSignal("coordinator-" + index, "CONT");
      cluster.sendSignal("worker-" + index, "CONT");
    }
  }

  /**
   * The coordinator comes back with an empty disk, and the worker with one that has missed commits.
   */
  private void injectCrashes() throws Exception {
    cluster.killNode("worker-1");
    cluster.killNode("coordinator-0");
    awaitCommits("a killed coordinator and worker", 1);
    deleteDirectory(cluster.getLocalDirectory("coordinator-0"));
    cluster.startNode("worker-1");
    cluster.startNode("coordinator-0");
    awaitCommits("restarted nodes", 0, 1);
  }

  private void startAllNodes() throws Exception {
    for (String node : cluster.nodes) {
      cluster.startNode(node);
    }
    waitUntil("all nodes are up", cluster::areAllNodesReachable);
  }

  private void awaitCommits(String fault, int... coordinatorIndexes) throws InterruptedException {
    long[] initialCounts =
        Arrays.stream(coordinatorIndexes).mapToLong(run::getCommitCount).toArray();
    waitUntil(
        "commits and reads continue with " + fault,
        () ->
            IntStream.range(0, initialCounts.length)
                .allMatch(
                    index ->
                        run.getCommitCount(coordinatorIndexes[index])
                                >= initialCounts[index] + COMMITS_PER_FAULT
                            && canRead(coordinatorIndexes[index], "fresh")));
  }

  private boolean canRead(int coordinatorIndex, String readMode) {
    return cluster.queryCount(coordinatorIndex, readMode, "history_constant WHERE id % 2 = 0") > 0;
  }

  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("%s (logs are in %s)", description, directory)
          .isLessThan(PROGRESS_TIMEOUT);
      Thread.sleep(100);
    }
    System.out.printf(
        "%5d ms: %s%n", Duration.ofNanos(System.nanoTime() - startNanos).toMillis(), description);
  }
}
