package io.wharf.tests.faults;

import static io.wharf.tests.faults.PartitionableCluster.COORDINATORS;
import static io.wharf.tests.faults.PartitionableCluster.STORE;
import static io.wharf.tests.faults.PartitionableCluster.deleteDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.wharf.bench.BenchCommand;
import io.wharf.simulator.StoreFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code bench history} with its default limits while random faults follow each other. Those
 * limits depend on the machine's speed, so {@link HistoryTest} is the version for CI.
 */
@EnabledIfSystemProperty(named = "wharf.history.seconds", matches = "\\d+")
final class LongHistoryTest {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int MAX_FAULT_SECONDS = 40;

  /** The time that is left for the nodes of the last fault to start before the final checks. */
  private static final int RESTART_SECONDS = 45;

  private static final StoreFaults STORE_FAULTS =
      new StoreFaults(
          Long.getLong("wharf.history.readMillis", 2),
          Long.getLong("wharf.history.writeMillis", 2),
          0.2,
          0.2,
          0.01,
          2000);

  private final Random random = new Random(Long.getLong("wharf.history.seed", 1));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private PartitionableCluster cluster;

  private enum Fault {
    PARTITION,
    ONE_WAY_PARTITION,
    ISOLATED_COORDINATOR,
    PAUSE,
    KILL,
    KILL_WITH_OLD_DISK,
    KILL_WITH_EMPTY_DISK,
    KILL_OF_ALL_NODES
  }

  @Test
  void everyPromiseHoldsUnderRandomFaults() throws Exception {
    int durationSeconds = Integer.getInteger("wharf.history.seconds");
    Path outputFile = directory.resolve("checker.log");
    System.out.println("the logs and the record are in " + directory);
    try (PartitionableCluster started =
        new PartitionableCluster(
            directory,
            Integer.getInteger("wharf.history.workers", 8),
            /* startsQuickly= */ false)) {
      cluster = started;
      for (String node : cluster.nodes) {
        cluster.startNode(node);
      }
      waitUntil("all nodes are up", cluster::areAllNodesReachable);
      Process checker = startChecker(durationSeconds, outputFile);
      try {
        waitUntil(
            "the clients run", () -> Files.readString(outputFile).contains("inject faults now"));
        cluster.store.setFaults(STORE_FAULTS);
        injectFaultsUntil(
            Instant.now().plusSeconds(durationSeconds - MAX_FAULT_SECONDS - RESTART_SECONDS));
        cluster.store.setFaults(StoreFaults.NONE);
        int exitCode = checker.waitFor();
        System.out.println(Files.readString(outputFile));
        assertThat(exitCode).as("the checker's exit code").isZero();
        waitUntil("no node has exited", cluster::areAllNodesReachable);
      } finally {
        checker.destroyForcibly();
      }
    }
  }

  private Process startChecker(int durationSeconds, Path outputFile) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + System.getProperty("wharf.history.checkerHeap", "8g"),
                "-XX:+UseZGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                BenchCommand.class.getName(),
                "history",
                "--rows=400000",
                "--duration=" + durationSeconds,
                "--store=" + cluster.getBucketUrl(),
                "--data-directory=" + directory.resolve("generated"),
                "--calls=" + directory.resolve("calls.log"),
                "--record=" + directory.resolve("record")));
    IntStream.range(0, COORDINATORS.size())
        .forEach(index -> command.add("--url=" + cluster.getUrl(index)));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(outputFile.toFile())
        .start();
  }

  /** Each cycle has every kind of fault once, in a random order. */
  private void injectFaultsUntil(Instant deadline) throws Exception {
    List<Fault> cycle = new ArrayList<>();
    while (Instant.now().isBefore(deadline)) {
      if (cycle.isEmpty()) {
        cycle.addAll(List.of(Fault.values()));
        Collections.shuffle(cycle, random);
      }
      injectFault(cycle.removeLast());
      waitUntil("all nodes are up after a fault", cluster::areAllNodesReachable);
      Thread.sleep(Duration.ofSeconds(random.nextInt(1, 8)));
    }
  }

  private void injectFault(Fault fault) throws Exception {
    List<String> targets =
        switch (fault) {
          case KILL_OF_ALL_NODES -> cluster.nodes;
          case ISOLATED_COORDINATOR ->
              List.of(COORDINATORS.get(random.nextInt(COORDINATORS.size())));
          case PARTITION, ONE_WAY_PARTITION -> drawHosts(List.of(STORE));
          case PAUSE, KILL, KILL_WITH_OLD_DISK, KILL_WITH_EMPTY_DISK -> drawHosts(List.of());
        };
    Duration duration =
        Duration.ofSeconds(random.nextInt(4) == 0 ? MAX_FAULT_SECONDS : random.nextInt(1, 15));
    System.out.printf(
        "%s: %s of %s for %d s%n", Instant.now(), fault, targets, duration.toSeconds());
    switch (fault) {
      case PARTITION, ISOLATED_COORDINATOR ->
          partitionNetwork(
              (sender, receiver) -> targets.contains(sender) != targets.contains(receiver),
              duration);
      case ONE_WAY_PARTITION ->
          partitionNetwork(
              (sender, receiver) -> targets.contains(sender) && !targets.contains(receiver),
              duration);
      case PAUSE -> {
        sendSignal(targets, "STOP");
        Thread.sleep(duration);
        sendSignal(targets, "CONT");
      }
      case KILL, KILL_WITH_OLD_DISK, KILL_WITH_EMPTY_DISK, KILL_OF_ALL_NODES -> {
        targets.forEach(cluster::killNode);
        Thread.sleep(duration);
        for (String node : targets) {
          prepareDisk(node, fault);
          cluster.startNode(node);
        }
      }
    }
  }

  /** Returns one to three workers, and each coordinator and optional host with probability 1/3. */
  private List<String> drawHosts(List<String> optionalHosts) {
    List<String> workers = cluster.nodes.subList(COORDINATORS.size(), cluster.nodes.size());
    return Stream.concat(
            Stream.concat(COORDINATORS.stream(), optionalHosts.stream())
                .filter(_ -> random.nextInt(3) == 0),
            random.ints(random.nextInt(1, 4), 0, workers.size()).distinct().mapToObj(workers::get))
        .toList();
  }

  private void partitionNetwork(BiPredicate<String, String> isBlocked, Duration duration)
      throws InterruptedException {
    cluster.network.setPartition(isBlocked);
    Thread.sleep(duration);
    cluster.network.heal();
  }

  private void sendSignal(List<String> nodes, String signal) throws Exception {
    for (String node : nodes) {
      cluster.sendSignal(node, signal);
    }
  }

  /** An old disk is the one that the stopped {@code node} had when it last got another. */
  private void prepareDisk(String node, Fault fault) throws IOException {
    if (fault != Fault.KILL_WITH_OLD_DISK && fault != Fault.KILL_WITH_EMPTY_DISK) {
      return;
    }
    Path localDirectory = cluster.getLocalDirectory(node);
    Path oldDirectory = directory.resolve(node + "-old");
    Path removedDirectory = Files.move(localDirectory, directory.resolve("removed"));
    if (Files.exists(oldDirectory)) {
      if (fault == Fault.KILL_WITH_OLD_DISK) {
        Files.move(oldDirectory, localDirectory);
        System.out.println(node + " starts with an old disk");
      } else {
        deleteDirectory(oldDirectory);
      }
    }
    Files.move(removedDirectory, oldDirectory);
  }

  private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (!condition.call()) {
      if (!Instant.now().isBefore(deadline)) {
        cluster.dumpThreads();
        fail("timeout before: %s (logs and thread dumps are in %s)", description, directory);
      }
      Thread.sleep(100);
    }
  }
}
