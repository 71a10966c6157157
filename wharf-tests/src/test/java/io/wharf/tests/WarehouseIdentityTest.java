package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.protocol.task.FindEndedStatements;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.cli.WharfCommand;
import io.wharf.storage.S3Options;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.WorkerSupervisor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes of different warehouses, or of one before and after a restore, refuse each other. */
@Tag("slow")
class WarehouseIdentityTest {
  @TempDir Path directory;

  @Test
  void workersThatOutliveARestoreForgetTheOldHistory() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      Path store = directory.resolve("store");
      Path backup = directory.resolve("backup");
      execute(
          cluster,
          "CREATE TABLE r WITH (auto_compaction = false) AS SELECT id FROM generate_series(1, 50000) id");
      runWharf("backup", "--store=" + store, "--to=" + backup);
      execute(cluster, "DELETE FROM r WHERE id = 1");
      assertThat(execute(cluster, "SELECT sum(id) FROM r WHERE id < 4")).isEqualTo(2 + 3);
      long workerPid = cluster.getPid("worker-0");

      cluster.killNode("coordinator-0");
      Files.move(store, directory.resolve("old-store"));
      runWharf("restore", "--from=" + backup, "--store=" + store, "--ignore-later-erasures");
      cluster.restartNodes();
      execute(cluster, "DELETE FROM r WHERE id = 2");

      assertThat(cluster.getPid("worker-0")).isEqualTo(workerPid);
      assertThat(execute(cluster, "SELECT sum(id) FROM r WHERE id < 4")).isEqualTo(1 + 3);
    }
  }

  @Test
  void writeToADirectoryThatLostItsWarehouseIsNotAcknowledged() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      execute(cluster, "CREATE TABLE r (id bigint)");
      Files.move(directory.resolve("store/log"), directory.resolve("old-log"));
      Files.createDirectory(directory.resolve("store/log"));

      assertThatThrownBy(() -> execute(cluster, "INSERT INTO r SELECT generate_series(1, 200000)"))
          .message()
          // The coordinator's periodic check of the tail can precede the worker's write.
          .containsAnyOf(
              "no longer holds warehouse", "is missing, but this node has read that entry");
    }
  }

  @Test
  void workerWithAnotherStoreDoesNotJoin() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1);
        Connection connection = cluster.connect(0);
        ResultSet coordinator =
            connection
                .createStatement()
                .executeQuery("SELECT address FROM system.nodes WHERE role = 'coordinator'")) {
      coordinator.next();
      Path mistyped = directory.resolve("mistyped");
      int port = TestCluster.findFreePorts(1);
      NodeConfiguration configuration =
          new NodeConfiguration(
              new NodeAddress("127.0.0.1", port),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              "",
              Files.readString(directory.resolve("node.secret")).strip(),
              null,
              List.of(NodeAddress.parse(coordinator.getString(1))),
              mistyped.toUri(),
              S3Options.DEFAULT,
              directory.resolve("local"),
              1,
              1,
              16 << 20,
              64 << 20,
              0);
      String countWorkers = "SELECT count(*) FROM system.nodes WHERE role = 'worker'";

      try (Node node = Node.open(configuration)) {
        assertThatThrownBy(
                node.rpc()
                        .call(
                            configuration.coordinators().getFirst(),
                            new FindEndedStatements(List.of()))
                    ::join)
            .hasMessageContaining("warehouse");
      }
      try (WorkerSupervisor _ = new WorkerSupervisor(configuration, _ -> {})) {
        execute(cluster, "CREATE TABLE r AS SELECT id FROM generate_series(1, 2000000) id");

        assertThat(execute(cluster, "SELECT sum(id) FROM r")).isEqualTo(2_000_001_000_000L);
        assertThat(execute(cluster, countWorkers)).isOne();
        assertThat(mistyped.resolve("data")).doesNotExist();
      }
    }
  }

  @Test
  void coordinatorRefusesStoreThatLostItsLastEntry() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      execute(cluster, "CREATE TABLE r (id bigint)");
      cluster.killNode("coordinator-0");
      Path lastEntry = findLastEntry();
      Files.delete(lastEntry);

      assertThatThrownBy(cluster::restartNodes)
          .hasMessageContaining(directory.resolve("store").relativize(lastEntry).toString())
          .hasMessageContaining("log-position");
    }
  }

  @Test
  void coordinatorCreatesNoWarehouseInPlaceOfItsOwn() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      cluster.killNode("coordinator-0");
      Files.move(directory.resolve("store"), directory.resolve("unmounted"));

      assertThatThrownBy(cluster::restartNodes).hasMessageContaining("Check --store");
      assertThat(directory.resolve("store/log")).doesNotExist();
    }
  }

  @Test
  void workerThatOutlivesRollbackForgetsTheLostDeletes() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      execute(
          cluster,
          "CREATE TABLE r WITH (auto_compaction = false) AS SELECT id FROM generate_series(1, 50000) id");
      Path lastKeptEntry = findLastEntry();
      execute(cluster, "DELETE FROM r WHERE id = 1");
      assertThat(execute(cluster, "SELECT sum(id) FROM r WHERE id < 4")).isEqualTo(2 + 3);
      cluster.killNode("coordinator-0");
      while (!findLastEntry().equals(lastKeptEntry)) {
        Files.delete(findLastEntry());
      }
      Files.deleteIfExists(directory.resolve("nodes/coordinator-0/local/log-position"));

      cluster.restartNodes();
      execute(cluster, "DELETE FROM r WHERE id = 2");

      assertThat(execute(cluster, "SELECT sum(id) FROM r WHERE id < 4")).isEqualTo(1 + 3);
    }
  }

  private Path findLastEntry() throws IOException {
    try (Stream<Path> entries = Files.walk(directory.resolve("store/log"))) {
      return entries.max(Comparator.naturalOrder()).orElseThrow();
    }
  }

  /** Returns the first value of a query's result, or the row count of another statement. */
  private static long execute(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getLong(1)
          : statement.getUpdateCount();
    }
  }

  private static void runWharf(String... arguments) {
    assertThat(WharfCommand.createCommandLine().execute(arguments)).isZero();
  }
}
