package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.TestCluster;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of permanent tables on a coordinator whose heap holds about 430 of 1,000 columns. */
@Tag("slow")
class FileMetadataLimitTest {
  private static final String COLUMNS =
      IntStream.range(0, 1000)
          .mapToObj(index -> "md5((id + %d)::text) AS c%d".formatted(index, index))
          .collect(Collectors.joining(", "));

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory, 1, 1, "--worker-heap=1g", "--coordinator-heap=256m", "--threads=2");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesOnlyNewFilesOfAFullWarehouse() {
    try (SqlClient client = new SqlClient(cluster.getUrl(0))) {
      client.execute(
          "CREATE TABLE customers (id int) WITH (erase_key = 'id')",
          "INSERT INTO customers VALUES (1), (2), (3)");
      createWideTable(client, 1, 20);

      assertThat(repeatUntilError(client, "INSERT INTO wide " + selectRows(20))).isEqualTo("54000");
      assertThat(repeatUntilError(client, "INSERT INTO wide " + selectRows(1))).isEqualTo("54000");

      client.execute(
          "DELETE FROM customers WHERE id = 1",
          "ERASE FROM customers WHERE id = 2",
          "OPTIMIZE customers",
          "VACUUM RETAIN '0 seconds'",
          "BEGIN",
          "TRUNCATE wide",
          "INSERT INTO wide " + selectRows(20),
          "COMMIT");
      assertThat(client.queryLong("SELECT count(*) FROM wide")).isEqualTo(20);
    }
  }

  @Test
  void refusesAStatementOrTransactionWhoseFilesExceedTheHeap() {
    try (SqlClient client = new SqlClient(cluster.getUrl(0))) {
      createWideTable(client, 1, 1);

      assertThat(client.tryExecute("INSERT INTO wide " + selectRows(1500))).isEqualTo("54000");
      client.execute("BEGIN");
      assertThat(repeatUntilError(client, "INSERT INTO wide " + selectRows(20))).isEqualTo("53200");
      client.execute("ROLLBACK");
      assertThat(client.queryLong("SELECT count(*) FROM wide")).isEqualTo(1);
    }
  }

  /** The check of the key needs the parsed files, so its error shows that they were not charged. */
  @Test
  void chargesAStatementsFilesBeforeItParsesThem() {
    try (SqlClient client = new SqlClient(cluster.getUrl(0));
        SqlClient hoarder = new SqlClient(cluster.getUrl(0))) {
      createWideTable(client, 1, 60);
      client.execute("ALTER TABLE wide SET (unique_key = 'c0')");
      String prepare = "PREPARE p%d AS SELECT length('" + "x".repeat(20_000) + "')";
      assertThat(
              IntStream.range(0, 10_000)
                  .mapToObj(index -> hoarder.tryExecute(prepare.formatted(index)))
                  .filter(state -> !state.equals(SqlClient.SUCCESS))
                  .findFirst())
          .contains("53200");

      assertThat(client.tryExecute("INSERT INTO wide SELECT * FROM wide LIMIT 1"))
          .isEqualTo("23505");
      assertThat(client.tryExecute("INSERT INTO wide SELECT * FROM wide")).isEqualTo("53200");
      hoarder.execute("DEALLOCATE ALL");
      assertThat(client.tryExecute("INSERT INTO wide SELECT * FROM wide")).isEqualTo("23505");
    }
  }

  @Test
  void compactsIntoLargerFilesThanItsTargetIfThoseWouldNotFit() {
    try (SqlClient client = new SqlClient(cluster.getUrl(0))) {
      createWideTable(client, 2000, 1500);

      client.execute(
          "ALTER TABLE wide SET (target_file_rows = 1)",
          "DELETE FROM wide WHERE c0 = md5('1')",
          "OPTIMIZE wide");

      assertThat(client.queryLong("SELECT count(*) FROM wide")).isEqualTo(1499);
      assertThat(client.queryLong("SELECT count(*) FROM system.files")).isBetween(2L, 100L);
    }
  }

  private static void createWideTable(SqlClient client, int rowsPerFile, int rowCount) {
    client.execute(
        "CREATE TABLE wide WITH (auto_compaction = false, target_file_rows = %d) AS %s"
            .formatted(rowsPerFile, selectRows(rowCount)));
  }

  private static String selectRows(int rowCount) {
    return "SELECT " + COLUMNS + " FROM generate_series(1, " + rowCount + ") id";
  }

  private static String repeatUntilError(SqlClient client, String statement) {
    return IntStream.range(0, 1000)
        .mapToObj(_ -> client.tryExecute(statement))
        .filter(state -> !state.equals(SqlClient.SUCCESS))
        .findFirst()
        .orElse(SqlClient.SUCCESS);
  }
}
