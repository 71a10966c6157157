package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.storage.S3Options;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger survives an upgrade from {@code released/adoptions.sql}, a restart and a backup. */
class FileLedgerUpgradeTest {
  /** The store names its adopted files by this absolute path. Tests only read it. */
  private static final Path LAKE_DIRECTORY = Path.of("/tmp/wharf-released-adoptions/lake");

  @TempDir Path directory;

  @Test
  void decidesOnFilesOfFormatThreeAfterHistoryHasExpired() throws Exception {
    try (ObjectStore store = unpackStoreAndLake();
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(1);
      assertThat(addFiles(client, "survivor", LAKE_DIRECTORY, "dropped/")).isEqualTo("55000");
      client.execute("VACUUM RETAIN '0 seconds'");
      cluster.close();
      cluster.restartNodes();

      assertDecisions(cluster.connect(0));
    }
  }

  @Test
  void pendingPurgeWaitsForOriginalsOfRetainedDroppedTables() throws Exception {
    try (ObjectStore store = unpackStoreAndLake();
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      Concurrency.waitUntil(
          "the ledger is upgraded",
          () -> !cluster.getCommits().getFreshSnapshot().getFileLedger().needsUpgrade());
      client.execute("OPTIMIZE rebuilt PURGE", "VACUUM RETAIN '0 seconds'");
      assertThat(
              client.query(
                  "SELECT location FROM system.residual_copies WHERE kind = 'adopted_file' ORDER BY 1"))
          .isEqualTo("%1$s/dropped/a.parquet, %1$s/rebuilt/a.parquet", LAKE_DIRECTORY);

      client.execute("FORGET FILES '%s'".formatted(LAKE_DIRECTORY));
      assertThat(
              client.query(
                  "SELECT location FROM system.residual_copies WHERE kind = 'adopted_file'"))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredBackupKeepsLedgerAndRecognizesExportsOfItsSource(
      boolean upgradesFirst, @TempDir Path target) throws Exception {
    try (ObjectStore store = unpackStoreAndLake();
        ObjectStore backup =
            ObjectStores.open(target.resolve("backup").toUri(), S3Options.DEFAULT);
        ObjectStore restored =
            ObjectStores.open(target.resolve("store").toUri(), S3Options.DEFAULT)) {
      Path exportDirectory = upgradesFirst ? target : directory.resolve("lake");
      if (upgradesFirst) {
        try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
          SqlClient client = cluster.connect(0);
          assertThat(addFiles(client, "live", LAKE_DIRECTORY, "live/")).isEqualTo("2, 3");
          client.execute(
              "COPY live TO '%s/export.parquet' (FORMAT parquet)".formatted(exportDirectory));
        }
      }
      try (ExternalFiles externalFiles = new ExternalFiles(S3Options.DEFAULT)) {
        ObjectStore source = new AdoptingObjectStore(store, externalFiles);
        Backup.run(source, backup, false);
        Restore.run(backup, restored, source, false);
      }

      try (InProcessCluster cluster = new InProcessCluster(target, restored)) {
        SqlClient client = cluster.connect(0);
        assertThat(addFiles(client, "live", exportDirectory, "export.parquet")).isEqualTo("55000");
        assertDecisions(client);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1.tar.gz", "format-2.tar.gz"})
  void keepsLedgerInWarehouseOfEarlierFormat(String archiveName) throws Exception {
    Path file = directory.resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT 1 AS id) TO '%s'".formatted(file));
    }
    try (ObjectStore store = ReleasedStoreTest.unpackStore(archiveName, directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE adopting (id integer)");
      assertThat(addFiles(client, "adopting", directory, "a.parquet")).isEqualTo("1");
      client.execute("CREATE TABLE copied AS TABLE adopting");
      cluster.close();
      cluster.restartNodes();

      client = cluster.connect(0);
      assertThat(addFiles(client, "adopting", directory, "a.parquet")).isEqualTo("1");
      assertThat(addFiles(client, "copied", directory, "a.parquet")).isEqualTo("55000");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void decidesOnFilesThatEarlierFormatHasAdopted(int format, boolean expiresHistory)
      throws Exception {
    unpackLake();
    try (ObjectStore store =
            ReleasedStoreTest.unpackStore("adoptions-%d.tar.gz".formatted(format), directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(1);
      assertThat(addFiles(client, "live", LAKE_DIRECTORY, "live/")).isEqualTo("2, 3");
      if (expiresHistory) {
        client.execute("VACUUM RETAIN '0 seconds'");
        cluster.close();
        cluster.restartNodes();
        client = cluster.connect(0);
      }

      assertThat(addFiles(client, "expired", LAKE_DIRECTORY, "refusing/")).isEqualTo("22, 23");
      assertThat(addFiles(client, "late", LAKE_DIRECTORY, "late/")).isEqualTo("71, 72, 73");
      for (String pattern : List.of("linked/", "latest/")) {
        assertThat(addFiles(client, "linked", LAKE_DIRECTORY, pattern)).isEqualTo("61, 62, 63");
      }
      // Each has a table, a pattern and the ids that the table keeps.
      for (String[] refusal :
          new String[][] {
            {"compacted", "linked/", "62, 63"},
            {"emptied", "live/", ""},
            {"survivor", "dropped/", "51, 52, 53"},
            {"rebuilt", "rebuilt/", "12, 13"},
            {"late_copy", "late/", "71, 72, 73"}
          }) {
        assertThat(addFiles(client, refusal[0], LAKE_DIRECTORY, refusal[1]))
            .as(refusal[0])
            .isEqualTo("55000");
        client.execute(
            "ALTER TABLE %s ADD FILES '%s/%s' WITH (copied_files = 'skip')"
                .formatted(refusal[0], LAKE_DIRECTORY, refusal[1]));
        assertThat(addFiles(client, refusal[0], LAKE_DIRECTORY, refusal[1])).isEqualTo(refusal[2]);
      }
      assertThat(addFiles(client, "compacted", LAKE_DIRECTORY, "latest/")).isEqualTo("62, 63");
      for (String table : List.of("live", "late", "linked")) {
        Path copy =
            Files.copy(
                LAKE_DIRECTORY.resolve(table + "/a.parquet"),
                directory.resolve(table + ".parquet"));
        assertThat(addFiles(client, table, directory, copy.getFileName().toString()))
            .as("a copy of the file of %s", table)
            .isEqualTo("55000");
      }
      assertThat(addFiles(client, "rebuilt", LAKE_DIRECTORY, "unused/"))
          .isEqualTo("12, 13, 81, 82, 83");
    }
  }

  private void assertDecisions(SqlClient client) {
    Path copies = directory.resolve("lake");
    assertThat(addFiles(client, "live", LAKE_DIRECTORY, "live/")).isEqualTo("2, 3");
    assertThat(addFiles(client, "rebuilt", LAKE_DIRECTORY, "rebuilt/")).isEqualTo("12, 13");
    assertThat(addFiles(client, "linked", LAKE_DIRECTORY, "latest/")).isEqualTo("61, 62, 63");
    assertThat(addFiles(client, "linked", LAKE_DIRECTORY, "linked/")).isEqualTo("61, 62, 63");
    assertThat(addFiles(client, "refusing", LAKE_DIRECTORY, "refusing/")).isEqualTo("55000");
    assertThat(addFiles(client, "skipping", LAKE_DIRECTORY, "skipping/")).isEqualTo("32, 33");
    assertThat(addFiles(client, "skipping", LAKE_DIRECTORY, "live/"))
        .as("without the option 'skip'")
        .isEqualTo("55000");
    assertThat(addFiles(client, "adding", LAKE_DIRECTORY, "adding/")).isEqualTo("-41, 41, 42, 43");
    assertThat(addFiles(client, "live", copies, "export.parquet")).isEqualTo("55000");
    for (String table : List.of("live", "rebuilt", "linked", "refusing", "skipping", "late")) {
      assertThat(addFiles(client, table, copies, table + "/"))
          .as("a copy of the file of %s", table)
          .isEqualTo("55000");
    }
    assertThat(addFiles(client, "live", LAKE_DIRECTORY, "late/"))
        .as("without written rows")
        .isEqualTo("2, 3, 71, 72, 73");
    assertThat(addFiles(client, "rebuilt", LAKE_DIRECTORY, "unused/"))
        .isEqualTo("12, 13, 81, 82, 83");
  }

  /** Returns the table's ids after the statement, or its SQLSTATE if it fails. */
  private static String addFiles(SqlClient client, String table, Path lake, String pattern) {
    String state =
        client.tryExecute("ALTER TABLE %s ADD FILES '%s/%s'".formatted(table, lake, pattern));
    return state.equals(SqlClient.SUCCESS)
        ? client.query("SELECT id FROM %s ORDER BY id".formatted(table))
        : state;
  }

  private ObjectStore unpackStoreAndLake() throws Exception {
    unpackLake();
    return ReleasedStoreTest.unpackStore("adoptions.tar.gz", directory);
  }

  /** Concurrent builds share the lake, so it appears by an atomic rename. */
  private static void unpackLake() throws Exception {
    if (!Files.exists(LAKE_DIRECTORY)) {
      Path staging =
          Files.createTempDirectory(Files.createDirectories(LAKE_DIRECTORY.getParent()), null);
      ReleasedStoreTest.unpackStore("adoptions.tar.gz", staging).close();
      try {
        Files.move(staging.resolve("lake"), LAKE_DIRECTORY, StandardCopyOption.ATOMIC_MOVE);
      } catch (FileSystemException e) {
        if (!Files.exists(LAKE_DIRECTORY)) {
          throw e;
        }
      }
    }
  }
}
