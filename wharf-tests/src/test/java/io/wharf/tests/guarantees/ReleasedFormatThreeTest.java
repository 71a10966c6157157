package io.wharf.tests.guarantees;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store and the backup that {@code released/format-3.sql} wrote open whole. */
class ReleasedFormatThreeTest {
  /** The store names its adopted files by this absolute path. */
  static final Path LAKE_DIRECTORY = Path.of("/tmp/wharf-released-c25ce429/lake");

  private static final String EXPECTED_PARCELS =
      """
      SELECT n, n % 100, n % 50 + (n <= 5)::integer AS charge
      FROM generate_series(1, 6000) AS g(n) WHERE n % 100 NOT IN (7, 42, 43)
      """;

  @TempDir Path directory;

  @Test
  void opensStoreWithAdoptedFilesAndPendingPurges() throws Exception {
    try (ObjectStore store = unpackStoreAndLake(directory)) {
      assertIntact(store);
      try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
        cluster
            .connect(0)
            .execute(
                "ALTER TABLE parcels ADD FILES '%s/day1.parquet'".formatted(LAKE_DIRECTORY),
                "ALTER TABLE scans ADD FILES '%s/day2.parquet'".formatted(LAKE_DIRECTORY));
        assertWholeWarehouse(cluster);
      }
    }
  }

  @Test
  void restoresBackup() throws Exception {
    ObjectStore restored = new MemoryObjectStore();
    try (ObjectStore store = unpackStoreAndLake(directory);
        ObjectStore backup =
            ObjectStores.open(directory.resolve("backup").toUri(), S3Options.DEFAULT)) {
      assertIntact(backup);
      Restore.run(backup, restored, store, false);
    }
    try (InProcessCluster cluster = new InProcessCluster(directory, restored)) {
      assertWholeWarehouse(cluster);
    }
  }

  static ObjectStore unpackStoreAndLake(Path directory) throws Exception {
    ObjectStore store = ReleasedStoreTest.unpackStore("format-3.tar.gz", directory);
    shareAdoptedFiles(directory, LAKE_DIRECTORY, List.of("day1.parquet", "day2.parquet"));
    return store;
  }

  /** Concurrent test runs share the adopted files, so no test may change or delete them. */
  static void shareAdoptedFiles(Path directory, Path lakeDirectory, List<String> names)
      throws Exception {
    Files.createDirectories(lakeDirectory);
    for (String name : names) {
      if (!Files.exists(lakeDirectory.resolve(name))) {
        Path copy = Files.createTempFile(lakeDirectory.getParent(), name, null);
        Files.write(copy, Files.readAllBytes(directory.resolve("lake").resolve(name)));
        Files.move(copy, lakeDirectory.resolve(name), ATOMIC_MOVE);
      }
    }
  }

  private static void assertWholeWarehouse(InProcessCluster cluster) throws Exception {
    SqlClient client = cluster.connect(0);
    assertCurrentState(cluster);
    assertThat(client.query("RESOLVE IDEMPOTENCY KEY 'job-1'")).matches("t \\d+ 0 UPDATE 5 5");
    assertThat(client.execute("INSERT INTO parcels VALUES (42, 42, 0), (43, 43, 0)")).isZero();
    assertThat(client.execute("INSERT INTO contacts VALUES ('a@example.com', 'a')")).isZero();

    client.execute(
        "OPTIMIZE parcels PURGE", "OPTIMIZE contacts PURGE", "VACUUM RETAIN '0 seconds'");
    cluster.close();
    cluster.restartNodes();

    assertCurrentState(cluster);
    assertIntact(cluster.store);
  }

  static void assertIntact(ObjectStore store) throws Exception {
    try (ExternalFiles files = new ExternalFiles(S3Options.DEFAULT)) {
      assertThat(Verifier.verify(new AdoptingObjectStore(store, files), true).corruptions())
          .isEmpty();
    }
  }

  private static void assertCurrentState(InProcessCluster cluster) {
    SqlClient client = cluster.connect(1);
    assertThat(client.queryRows("SELECT * FROM parcels ORDER BY id"))
        .hasSize(5820)
        .isEqualTo(client.queryRows(EXPECTED_PARCELS + " ORDER BY n"));
    assertThat(client.queryLong("SELECT count(*) FROM parcels WHERE customer_id = 1"))
        .isEqualTo(60);
    assertThat(client.query("SELECT count(*), sum(charge) FROM scans")).isEqualTo("900 22500");
    assertThat(client.query("SELECT email, code::text FROM contacts")).isEqualTo("b@example.com b");
    assertThat(client.query("TABLE averages")).isEqualTo("24.3101");
  }
}
