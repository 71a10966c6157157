package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.server.cli.WharfCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes of different warehouses, or of one before and after a restore, refuse each other. */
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
          .hasMessageContaining("no longer holds warehouse");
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
