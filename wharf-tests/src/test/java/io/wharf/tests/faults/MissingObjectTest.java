package io.wharf.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.tests.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MissingObjectTest {
  @Test
  void aVacuumedFileIsAnExpiredSnapshotAndALostFileIsNot(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1, "--cache-percent=0");
        Connection first = cluster.connect(0);
        Connection second = cluster.connect(0);
        Statement reader = first.createStatement();
        Statement writer = second.createStatement()) {
      writer.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 100000) ids (id)");
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM system.files");
      writer.execute("UPDATE t SET id = id + 1");
      writer.execute("VACUUM RETAIN '0 seconds'");
      assertScanFails(reader, "72000");

      reader.execute(
          "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t SELECT generate_series(1, 5000)");
      writer.execute("VACUUM RETAIN '0 seconds'");
      assertScanFails(reader, "72000");

      try (ResultSet files =
          writer.executeQuery("SELECT object_name FROM system.files WHERE table_name = 't'")) {
        while (files.next()) {
          Files.delete(directory.resolve("store").resolve(files.getString(1)));
        }
      }
      assertScanFails(writer, "58P01");
    }
  }

  @Test
  void reportsExpiredSnapshotWhileRowsAreStreamed(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1, "--cache-percent=0");
        Connection first = cluster.connect(0);
        Connection second = cluster.connect(0);
        Statement reader = first.createStatement();
        Statement writer = second.createStatement()) {
      writer.execute(
          "CREATE TABLE t WITH (partitioning = 'part') AS SELECT id % 200 AS part, id FROM generate_series(1, 4000000) ids (id)");
      first.setAutoCommit(false);
      reader.setFetchSize(10_000);
      try (ResultSet rows = reader.executeQuery("SELECT repeat('x', 300) || id FROM t")) {
        writer.execute("TRUNCATE t");
        writer.execute("VACUUM RETAIN '0 seconds'");

        assertThatThrownBy(
                () -> {
                  while (rows.next()) {
                    rows.getString(1);
                  }
                })
            .hasFieldOrPropertyWithValue("SQLState", "72000");
      }
    }
  }

  private static void assertScanFails(Statement statement, String sqlState) {
    assertThatThrownBy(() -> statement.execute("SELECT sum(id % 7) FROM t"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
  }
}
