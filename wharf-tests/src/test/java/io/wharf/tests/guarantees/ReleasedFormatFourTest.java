package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.ReleasedFormatThreeTest.assertIntact;
import static io.wharf.tests.guarantees.ReleasedFormatThreeTest.shareAdoptedFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import io.wharf.table.backup.Restore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store and the backup that {@code released/format-4.sql} wrote open whole. */
class ReleasedFormatFourTest {
  /** The store names its adopted file by this absolute path. */
  private static final Path LAKE_DIRECTORY = Path.of("/tmp/wharf-released-f031c429/lake");

  private static final String EXPECTED_PARCELS =
      """
      SELECT n AS id, n % 100 AS customer_id,
        CASE WHEN n = 1 THEN 1000 ELSE n % 50 + (n <= 5)::integer END AS charge
      FROM generate_series(1, 6000) AS g(n) WHERE n % 100 NOT IN (7, 42)
      UNION ALL SELECT 7001, 1, 5
      """;

  @TempDir Path directory;

  @Test
  void opensStoreWithInlineFilesViewsAndPolicies() throws Exception {
    try (ObjectStore store = unpackStoreAndLake()) {
      assertIntact(store);
      try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
        assertWholeWarehouse(cluster);
      }
    }
  }

  @Test
  void restoresBackup() throws Exception {
    ObjectStore restored = new MemoryObjectStore();
    try (ObjectStore store = unpackStoreAndLake();
        ObjectStore backup =
            ObjectStores.open(directory.resolve("backup").toUri(), S3Options.DEFAULT)) {
      assertIntact(backup);
      Restore.run(backup, restored, store, false);
    }
    try (InProcessCluster cluster = new InProcessCluster(directory, restored)) {
      assertWholeWarehouse(cluster);
    }
  }

  private ObjectStore unpackStoreAndLake() throws Exception {
    ObjectStore store = ReleasedStoreTest.unpackStore("format-4.tar.gz", directory);
    shareAdoptedFiles(directory, LAKE_DIRECTORY, List.of("day1.parquet"));
    return store;
  }

  private static void assertWholeWarehouse(InProcessCluster cluster) throws Exception {
    SqlClient client = cluster.connect(0);
    assertCurrentState(cluster);
    assertThat(client.query("RESOLVE IDEMPOTENCY KEY 'job-1'")).matches("t \\d+ 0 UPDATE 4 4");
    assertThat(client.execute("INSERT INTO parcels VALUES (42, 42, 0)")).isZero();
    assertThat(client.execute("INSERT INTO scans VALUES (42, 42)")).isZero();

    client.execute(
        "REFRESH MATERIALIZED VIEW top_rates",
        "OPTIMIZE parcels PURGE",
        "OPTIMIZE scans PURGE",
        "VACUUM RETAIN '0 seconds'");
    cluster.close();
    cluster.restartNodes();

    assertCurrentState(cluster);
    assertIntact(cluster.store);
  }

  private static void assertCurrentState(InProcessCluster cluster) {
    SqlClient client = cluster.connect(1);
    assertThat(client.queryRows("SELECT * FROM parcels ORDER BY id"))
        .hasSize(5881)
        .isEqualTo(client.queryRows(EXPECTED_PARCELS + " ORDER BY id"));
    assertThat(client.queryRows("SELECT * FROM totals ORDER BY 1"))
        .isEqualTo(
            client.queryRows(
                "SELECT customer_id, count(*), sum(charge) FROM ("
                    + EXPECTED_PARCELS
                    + ") p GROUP BY 1 ORDER BY 1"));
    assertThat(client.query("SELECT count(*), count(DISTINCT customer_id) FROM scans"))
        .isEqualTo("49500 99");
    assertThat(client.queryRows("SELECT zone, add_tax(price)::text FROM top_rates ORDER BY 1"))
        .containsExactly("2 3.000", "3 10.800");

    client.execute("SET ROLE analyst");
    assertThat(client.query("SELECT count(id), max(id) FROM parcels")).isEqualTo("9 10");
  }
}
