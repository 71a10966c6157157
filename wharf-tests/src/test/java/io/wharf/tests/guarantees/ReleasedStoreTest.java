package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store that {@code released/format-1.sql} wrote opens whole. */
class ReleasedStoreTest {
  /** The rows that the script leaves, but for the last inserted one. */
  private static final String EXPECTED_ROWS =
      """
      SELECT n, n % 100, DATE '2026-01-01' + n % 2, 'note ' || n % 7, n % 50 + (n % 10 = 0)::integer, 0.125,
        TIMESTAMPTZ '2026-01-01 00:00+00', NULL::integer
      FROM generate_series(1, 10000) AS g(n) WHERE n % 100 NOT IN (7, 42)
      """;

  @Test
  void opensRowsHistoryKeysViewsAndPrivileges(@TempDir Path directory) throws Exception {
    try (ObjectStore store = unpackStore("format-1.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      assertCurrentState(cluster);
      assertThat(
              client.query(
                  "SELECT count(*), count(obsolete), sum(charge) FROM sales.parcels FOR VERSION AS OF "
                      + client.query(
                          "SELECT min(sequence) FROM system.commits WHERE row_count = 10000")))
          .as("the first load, without the erased customer")
          .isEqualTo("9900 0 240800.00");

      assertThat(
              client.tryExecute(
                  "SET LOCAL wharf.idempotency_key = 'job-1'; INSERT INTO sales.parcels (id) VALUES (10002)"))
          .as("a key without a digest acknowledges no write")
          .isEqualTo("55000");
      assertThat(client.query("RESOLVE IDEMPOTENCY KEY 'job-1'")).matches("t \\d+ 0 INSERT 0 1 1");
      assertThat(client.tryExecute("INSERT INTO sales.parcels (id) VALUES (1)")).isEqualTo("23505");
      assertThat(client.execute("INSERT INTO sales.parcels (id, customer_id) VALUES (42, 42)"))
          .isZero();
      client.execute("OPTIMIZE sales.parcels PURGE", "VACUUM RETAIN '0 seconds'");
      cluster.close();
      cluster.restartNodes();

      assertCurrentState(cluster);
    }
  }

  @Test
  void replaysKeyAnnouncementsAndRefusesRetriesOfStoredKeys(@TempDir Path directory)
      throws Exception {
    try (ObjectStore store = unpackStore("keys.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      for (String retry :
          new String[] {
            "SET LOCAL wharf.idempotency_key = 'announced'; INSERT INTO events (id) VALUES (1)",
            "SET LOCAL wharf.idempotency_key = 'several'; INSERT INTO events (id) VALUES (2); UPDATE events SET id = id + 10"
          }) {
        assertThatThrownBy(() -> client.execute(retry))
            .hasMessageContainingAll("SQLSTATE 55000", "is already committed at version");
      }
      try (PreparedStatement insert =
          client
              .getConnection()
              .prepareStatement(
                  "SET LOCAL wharf.idempotency_key = 'parameters'; INSERT INTO events VALUES (?, ?, ?)")) {
        insert.setInt(1, 3);
        insert.setString(2, "Zürich");
        insert.setBytes(3, "z".repeat(10_000).getBytes(UTF_8));
        assertThatThrownBy(insert::execute).hasMessageContaining("is already committed at version");
      }
      assertThatThrownBy(
              () ->
                  client.execute(
                      "SET LOCAL wharf.idempotency_key = 'announced'; DELETE FROM events"))
          .hasMessageContaining("SQLSTATE 55000")
          .hasMessageNotContaining("new key");
      assertThat(client.query("SELECT id FROM events ORDER BY id")).isEqualTo("3, 11, 12");
    }
  }

  @Test
  void readsStoredLiteralsInUtcInEverySession(@TempDir Path directory) throws Exception {
    try (ObjectStore store = unpackStore("literals.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      client.execute("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO events (id) VALUES (2)");
      String query =
          "SELECT count(*), count(DISTINCT created_at), bool_and(read_at = now()) FROM outer_noon";
      assertThat(client.query(query)).isEqualTo("2 2 t");

      client.execute(
          "ALTER TABLE events ADD COLUMN note text",
          "SET TIME ZONE 'America/Lima'",
          "INSERT INTO events (id) VALUES (3)");
      assertThat(client.query(query)).isEqualTo("3 3 t");
    }
  }

  @Test
  void fixesColumnsOfStoredViewsBeforeTheirTablesChange(@TempDir Path directory) throws Exception {
    try (ObjectStore store = unpackStore("format-1.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      cluster.connect(0).execute("ALTER TABLE sales.parcels ADD COLUMN passport text");
      cluster.close();
      cluster.restartNodes();
      SqlClient client = cluster.connect(1);
      assertThat(client.tryExecute("SELECT passport FROM sales.all_parcels")).isEqualTo("42703");
      assertCurrentState(cluster);
      client.execute("ALTER TABLE sales.parcels DROP COLUMN note");
      assertThat(client.tryExecute("TABLE sales.all_parcels")).isEqualTo("42703");
    }
  }

  static ObjectStore unpackStore(String archiveName, Path directory) throws Exception {
    Path archive = Path.of(ReleasedStoreTest.class.getResource("/released/" + archiveName).toURI());
    assertThat(
            new ProcessBuilder("tar", "xzf", archive.toString(), "-C", directory.toString())
                .start()
                .waitFor())
        .isZero();
    return ObjectStores.open(directory.resolve("store").toUri(), S3Options.DEFAULT);
  }

  private static void assertCurrentState(InProcessCluster cluster) {
    SqlClient client = cluster.connect(1);
    assertThat(client.queryLong("SELECT count(DISTINCT id) FROM sales.parcels")).isEqualTo(9801);
    assertThat(
            client.query(
                "SELECT id, customer_id, day, priority FROM (TABLE sales.all_parcels EXCEPT ALL %s) extra"
                    .formatted(EXPECTED_ROWS)))
        .isEqualTo("10001 1 2026-01-03 5");
    assertThat(client.queryLong("SELECT count(*) FROM sales.parcels WHERE customer_id = 1"))
        .isEqualTo(101);
    SqlClient reader = cluster.connect(0, "user=reader");
    assertThat(reader.query("SELECT count(*), sum(total) FROM sales.daily"))
        .isEqualTo("3 241100.00");
    assertThat(reader.tryExecute("TABLE sales.parcels")).isEqualTo("42501");
  }
}
