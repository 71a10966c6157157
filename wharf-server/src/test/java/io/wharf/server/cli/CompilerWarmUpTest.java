package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.S3Options;
import io.wharf.testports.TestPorts;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.RestartCheck;
import io.wharf.worker.TaskActivity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompilerWarmUpTest {
  private static final Duration ENDLESS_PERIOD = Duration.ofHours(1);
  private static final int ROW_COUNT = 1000;
  private static final TaskActivity IDLE = new TaskActivity(0, 0);
  private static final TaskActivity IN_USE = new TaskActivity(1000, 1);

  @TempDir Path directory;
  private NodeAddress coordinatorAddress;
  private NodeConfiguration worker;

  @BeforeEach
  void configureWorker() {
    coordinatorAddress = new NodeAddress("127.0.0.1", TestPorts.reserveRange(1));
    worker = configureNode(new NodeAddress(coordinatorAddress.host(), 1));
  }

  @Test
  void busyNodeRunsNoStatement() {
    AtomicInteger checkCount = new AtomicInteger();
    CompilerWarmUp warmUp = new CompilerWarmUp(worker, ENDLESS_PERIOD, ROW_COUNT);

    warmUp.runWhileIdle(
        () -> checkCount.incrementAndGet() <= 3 ? new TaskActivity(1, 1) : IN_USE, Duration.ZERO);

    assertThat(warmUp.awaitStatementCount()).isZero();
    assertThat(worker.localDirectory().resolve("warm-up")).doesNotExist();
  }

  @Test
  void nodeThatGetsWorkWithinTheStartDelayRunsNoStatement() {
    AtomicInteger checkCount = new AtomicInteger();
    CompilerWarmUp warmUp = new CompilerWarmUp(worker, ENDLESS_PERIOD, ROW_COUNT);

    warmUp.runWhileIdle(() -> checkCount.incrementAndGet() <= 3 ? IDLE : IN_USE, ENDLESS_PERIOD);

    assertThat(warmUp.awaitStatementCount()).isZero();
  }

  @Test
  void realWorkEndsTheFirstPeriodAtTheNextStatement() {
    AtomicInteger checkCount = new AtomicInteger();
    CompilerWarmUp warmUp = new CompilerWarmUp(worker, ENDLESS_PERIOD, ROW_COUNT);

    // The first check precedes the creation of the warehouse.
    warmUp.runWhileIdle(() -> checkCount.incrementAndGet() <= 1 + 6 ? IDLE : IN_USE, Duration.ZERO);

    assertThat(warmUp.awaitStatementCount()).isEqualTo(6);
  }

  @Test
  void onlyARestartedWorkerOfAClusterThatLacksWorkersSkipsItsFirstPeriod() throws IOException {
    assertThat(RestartCheck.isWorkerNeeded(worker, ENDLESS_PERIOD)).as("an empty store").isFalse();
    NodeConfiguration configuration = configureNode(coordinatorAddress);
    Node node = Node.open(configuration);
    try (Coordinator _ =
        Coordinator.start(
            configuration,
            node,
            JoinOptions.DEFAULT,
            new IcebergImporter(),
            AdmissionLimits.DEFAULT)) {
      assertThat(RestartCheck.isWorkerNeeded(worker, ENDLESS_PERIOD)).as("a new worker").isFalse();
      Node.open(worker).close();
      assertThat(RestartCheck.isWorkerNeeded(worker, ENDLESS_PERIOD))
          .as("no other worker")
          .isTrue();
    }
    assertThat(RestartCheck.isWorkerNeeded(worker, ENDLESS_PERIOD)).as("no coordinator").isTrue();

    try (Node other = Node.open(configuration)) {
      other.rpc().registerNonBlocking(Membership.HasEnoughWorkers.class, _ -> true);
      other.rpc().listen(configuration.bindAddress());
      assertThat(RestartCheck.isWorkerNeeded(worker, ENDLESS_PERIOD))
          .as("enough workers")
          .isFalse();
    }
  }

  @Test
  void deletesDirectoryInWhichJobStillCreatesFiles() throws IOException, InterruptedException {
    Path warehouse = Files.createDirectory(directory.resolve("warm-up"));
    for (int index = 0; index < 1000; index++) {
      Files.createFile(warehouse.resolve("old-" + index));
    }
    Thread job = Thread.ofPlatform().start(() -> createFilesUntilFailure(warehouse));
    try {
      CompilerWarmUp.deleteDirectory(warehouse);
    } finally {
      job.interrupt();
      job.join();
    }

    assertThat(directory).isEmptyDirectory();
  }

  private static void createFilesUntilFailure(Path parent) {
    try {
      for (int index = 0; !Thread.interrupted(); index++) {
        Files.createFile(parent.resolve("new-" + index));
        LockSupport.parkNanos(100_000);
      }
    } catch (IOException _) {
      // The directory is gone.
    }
  }

  private NodeConfiguration configureNode(NodeAddress address) {
    return new NodeConfiguration(
        address,
        new InetSocketAddress(address.host(), address.port()),
        "",
        "",
        null,
        List.of(coordinatorAddress),
        directory.resolve("store").toUri(),
        S3Options.DEFAULT,
        directory.resolve("node-" + address.port()),
        2,
        1,
        32 << 20,
        128 << 20,
        0);
  }
}
