package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store and the backup that {@code released/format-2.sql} wrote open whole. */
class ReleasedFormatTwoTest {
  /** The rows that the script leaves of its first load. */
  private static final String EXPECTED_ROWS =
      """
      SELECT n, n % 100, DATE '2026-01-01' + n % 2, 'c' || n % 7, n % 50 + (n % 10 = 0)::integer, 0.125,
        't' || n % 3, TIMESTAMPTZ '2026-01-01 12:00+00', (n % 5)::text, 5
      FROM generate_series(2, 10000) AS g(n) WHERE n % 100 NOT IN (7, 42)
      """;

  private static final String ACTUAL_ROWS =
      """
      SELECT id, customer_id, day, code::text, charge, ratio, tags[1], slots[1], details ->> 'hub', priority
      FROM sales.parcels
      """;

  @TempDir Path directory;

  @Test
  void opensStoreWithItsHistory() throws Exception {
    try (ObjectStore store = ReleasedStoreTest.unpackStore("format-2.tar.gz", directory)) {
      assertThat(Verifier.verify(store, true).corruptions()).isEmpty();
      long loadSequence =
          StoreAudit.openLog(store).readCommits(0, 20).stream()
              .filter(commit -> commit.summary().rowCount() == 10_000)
              .findFirst()
              .orElseThrow()
              .sequence();
      try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
        assertThat(
                cluster
                    .connect(0)
                    .query(
                        "SELECT count(*), sum(charge) FROM sales.parcels FOR VERSION AS OF "
                            + loadSequence))
            .as("the first load, without the erased customer and the row that got its key")
            .isEqualTo("9899 240799.00");
        assertWholeWarehouse(cluster);
      }
    }
  }

  @Test
  void restoresBackup() throws Exception {
    ObjectStore restored = new MemoryObjectStore();
    try (ObjectStore store = ReleasedStoreTest.unpackStore("format-2.tar.gz", directory);
        ObjectStore backup =
            ObjectStores.open(directory.resolve("backup").toUri(), S3Options.DEFAULT)) {
      assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
      Restore.run(backup, restored, store, false);
    }
    try (InProcessCluster cluster = new InProcessCluster(directory, restored)) {
      assertWholeWarehouse(cluster);
    }
  }

  private static void assertWholeWarehouse(InProcessCluster cluster) throws Exception {
    SqlClient client = cluster.connect(0);
    assertCurrentState(cluster);
    // However old the store is, the retention of its keys starts at the upgrade.
    for (String key : new String[] {"job-1", "job-2", "job-3"}) {
      assertThat(client.query("RESOLVE IDEMPOTENCY KEY '" + key + "'")).startsWith("t ");
    }
    assertThat(
            client.tryExecute(
                "SET LOCAL wharf.idempotency_key = 'aborted'; INSERT INTO sales.parcels (id) VALUES (0)"))
        .isEqualTo("55000");
    assertThat(
            client.tryExecute(
                "SET LOCAL wharf.idempotency_key = 'job-3'; INSERT INTO sales.parcels (id, customer_id) VALUES (10003, 3)"))
        .isEqualTo("55000");
    assertThat(client.tryExecute("INSERT INTO sales.parcels (id) VALUES (2)")).isEqualTo("23505");
    assertThat(client.execute("INSERT INTO sales.parcels (id, customer_id) VALUES (42, 42)"))
        .isZero();

    client.execute("OPTIMIZE sales.parcels PURGE", "VACUUM RETAIN '0 seconds'");
    cluster.close();
    cluster.restartNodes();

    assertCurrentState(cluster);
    assertThat(Verifier.verify(cluster.store, true).corruptions()).isEmpty();
  }

  private static void assertCurrentState(InProcessCluster cluster) {
    SqlClient client = cluster.connect(1);
    assertThat(client.queryLong("SELECT count(*) FROM sales.parcels")).isEqualTo(9802);
    assertThat(
            client.query(
                "SELECT id, customer_id, priority FROM (%s EXCEPT ALL %s) extra ORDER BY id"
                    .formatted(ACTUAL_ROWS, EXPECTED_ROWS)))
        .isEqualTo("10001 1 9, 10002 2 5, 10003 3 5");
    assertThat(client.queryLong("SELECT count(*) FROM sales.parcels WHERE customer_id = 1"))
        .isEqualTo(100);
    assertThat(client.query("SELECT obj_description('sales.parcels'::regclass, 'pg_class')"))
        .isEqualTo("revision 1100");
    SqlClient reader = cluster.connect(0, "user=reader");
    assertThat(reader.query("SELECT count(*), sum(total) FROM sales.daily"))
        .isEqualTo("2 241099.00");
    assertThat(reader.tryExecute("TABLE sales.parcels")).isEqualTo("42501");
  }
}
