package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys of a join exclude no file that has a matching row. */
@ExtendWith(BucketedSmallWrites.class)
class KeySetPruningTest {
  private static final String CURRENT_VERSION = "SELECT max(sequence) FROM system.commits";

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 1);
    client = cluster.connect(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "numeric(12), integer",
    "integer, numeric(10)",
    "bigint, smallint",
    "text, varchar(9)"
  })
  void findsBucketsOfKeysOfAnotherType(String columnType, String keyType) {
    client.execute(
        "DROP TABLE IF EXISTS t, s",
        "CREATE TABLE t (id %s) WITH (partitioning = 'bucket(id, 8)')".formatted(columnType),
        "INSERT INTO t SELECT generate_series(1, 1000)",
        "CREATE TABLE s (id %s)".formatted(keyType),
        "INSERT INTO s VALUES (501), (502)",
        "DELETE FROM t USING s WHERE t.id = s.id");

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("998");
  }

  /** Only a scan of a million rows gets a dynamic filter. */
  @Test
  void findsRowsWhoseIdIsNotStored() {
    client.execute(
        "CREATE TABLE merged (id integer, charge integer) WITH (auto_compaction = false)",
        "INSERT INTO merged VALUES (0, 0)",
        "MERGE INTO merged USING generate_series(1, 1050000) g ON id = g"
            + " WHEN MATCHED THEN UPDATE SET charge = 1 WHEN NOT MATCHED THEN INSERT VALUES (g, 1)");
    String firstVersion = client.query(CURRENT_VERSION);
    client.execute("OPTIMIZE merged");

    assertThat(
            client.query(
                "SELECT count(*) FROM table_changes('merged', %s, %s) WHERE id <= 10"
                    .formatted(firstVersion, client.query(CURRENT_VERSION))))
        .isEqualTo("0");
  }
}
