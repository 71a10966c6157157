package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.log.CommitLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table adopts each file once, and tracks its original until that is deleted. */
class AdoptedLocationsTest extends ExternalFileTestBase {
  private static final String COPY_TABLE =
      "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t; BEGIN;";
  private static final String STAGED_COPY =
      "CREATE TABLE s AS TABLE t; DROP TABLE t; CREATE TABLE t WITH (erase_key = 'id') AS TABLE s; DROP TABLE s;";
  private static final String CREATE_TABLE = "CREATE TABLE t (id integer) WITH (erase_key = 'id');";
  private static final String ROTATION = "ALTER TABLE t RENAME TO v;" + CREATE_TABLE;
  private static final String LAST_ERASURE_STATE =
      "SELECT state FROM system.erasures ORDER BY last_sequence DESC LIMIT 1";

  private Path original;

  @BeforeEach
  void createTable() throws IOException {
    original = writeFile("day1/a.parquet", "SELECT unnest([1, 2, 3]) AS id");
    client.execute("CREATE TABLE t (id integer) WITH (erase_key = 'id')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; RESTORE TABLE t TO VERSION AS OF %d",
        "TRUNCATE t; RESTORE TABLE t TO VERSION AS OF %d",
        COPY_TABLE + "ERASE FROM u LIKE t; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT",
        "BEGIN; ALTER TABLE t RENAME TO v; CREATE TABLE t (LIKE v INCLUDING ALL); INSERT INTO t TABLE v; DROP TABLE v; COMMIT",
        "OPTIMIZE t;"
            + COPY_TABLE
            + "ALTER TABLE t RENAME TO v; ALTER TABLE u RENAME TO t; COMMIT; DROP TABLE v"
      })
  void keepsAdoptionsOfReplacedTable(String script) throws IOException {
    client.execute(formatAddFiles(""), "DELETE FROM t WHERE id = 1");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(script.formatted(version).split(";"));

    client.execute(formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
    assertPurgeWaitsForOriginal();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY_TABLE + "COMMIT; DROP TABLE t; ALTER TABLE u RENAME TO t",
        ROTATION
            + "INSERT INTO t SELECT unnest(ids) FROM (SELECT array_agg(id) AS ids FROM v) a; DROP TABLE v",
        COPY_TABLE + "COMMIT; ALTER TABLE t RENAME TO v; ALTER TABLE u RENAME TO t; DROP TABLE v",
        "ALTER TABLE t RENAME TO v; CREATE TABLE t WITH (erase_key = 'id') AS TABLE v; DROP TABLE v"
      })
  void refusesAdoptionsOfTableThatWasReplacedInSeveralCommits(String script) throws IOException {
    client.execute(formatAddFiles(""), "DELETE FROM t WHERE id = 1");
    client.execute(script.split(";"));

    assertOptionDecides("", "2, 3", "1, 2, 2, 3, 3");
    assertPurgeWaitsForOriginal();
  }

  private void assertPurgeWaitsForOriginal() throws IOException {

    client.execute("ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM RETAIN '0 seconds'");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    Files.delete(original);
    client.execute("VACUUM");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
  }

  @Test
  void adoptionConflictsWithRestoreOfTheSameFile() {
    client.execute(formatAddFiles(""), "DELETE FROM t WHERE id = 1");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("TRUNCATE t", "BEGIN", formatAddFiles(""));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(
          "RESTORE TABLE %s.t TO VERSION AS OF %d"
              .formatted(client.query("SELECT current_schema()"), version));
    }

    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
  }

  @Test
  void emptyCopyOfTableAdoptsTheSameFiles() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO source",
        "CREATE TABLE t (LIKE source INCLUDING ALL)",
        formatAddFiles(""),
        "DROP TABLE source");

    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "current/", "day1/"})
  void loadsLinkedFileOnce(String firstPattern) throws IOException {
    Files.createSymbolicLink(directory.resolve("current"), Path.of("day1"));
    client.execute(formatAddFiles(firstPattern), "DELETE FROM t WHERE id = 1");

    client.execute(formatAddFiles("current/"), formatAddFiles("day1/"), formatAddFiles(""));

    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
    assertThat(client.execute(formatCopy(""))).isEqualTo(3);
  }

  @Test
  void prefersPathWithoutLink() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("current"), Path.of("day1"));
    client.execute(formatAddFiles(""));
    Files.delete(link);

    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3");
  }

  @Test
  void keepsRowsWhenLinkMoves() throws IOException {
    writeFile("day2/a.parquet", "SELECT unnest([4, 5, 6]) AS id");
    for (String target : List.of("day1", "day2")) {
      Files.deleteIfExists(directory.resolve("current"));
      Files.createSymbolicLink(directory.resolve("current"), Path.of(target));
      client.execute(formatAddFiles("current/"));
    }

    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4, 5, 6");
  }

  @Test
  void skipsTargetOfLinkInStoredPath() throws IOException {
    client.execute("ALTER TABLE t SET (auto_compaction = false)", formatAddFiles("day1/"));
    Path moved = Files.move(directory.resolve("day1"), directory.resolve("moved"));
    Files.createSymbolicLink(directory.resolve("day1"), moved);

    client.execute(formatAddFiles("moved/"), "OPTIMIZE t", formatAddFiles("moved/"));
    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTargetOfLinkInPathOfCompactedFile(boolean repeatsLinkFirst) throws IOException {
    client.execute(formatAddFiles("day1/"), "DELETE FROM t WHERE id = 1", "OPTIMIZE t");
    Path moved = Files.move(directory.resolve("day1"), directory.resolve("moved"));
    Path link = Files.createSymbolicLink(directory.resolve("day1"), moved);

    assertOptionDecides(repeatsLinkFirst ? "day1/" : "moved/", "2, 3", "1, 2, 2, 3, 3");
    Files.delete(link);
    client.execute(formatAddFiles("moved/"));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r"})
  void loadsFileWhosePathHasLineTerminator(String terminator) throws IOException {
    Files.move(original, original.resolveSibling("a" + terminator + ".parquet"));
    writeFile("b.parquet", "SELECT 4 AS id");

    client.execute(formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");
  }

  @Test
  void adoptsForeignFileBesidePublishedTables() throws IOException {
    Path foreign = writeFile(storeDirectory + "/iceberg/sales/data/a.parquet", "SELECT 7 AS id");
    Path published = writeFile(storeDirectory + "/iceberg/tables/1/a.parquet", "SELECT 8 AS id");

    assertThat(client.tryExecute("ALTER TABLE t ADD FILES '" + published + "'")).isEqualTo("22023");
    client.execute("ALTER TABLE t ADD FILES '" + foreign + "'");
    assertThat(client.query("TABLE t")).isEqualTo("7");
    // The later tests' purges would wait for this original.
    Files.delete(foreign);
  }

  @Test
  void refusesLinkIntoStore() throws IOException {
    Path stored = writeFile(storeDirectory + "/data/1/a.parquet", "SELECT 1 AS id");
    Files.createSymbolicLink(directory.resolve("link.parquet"), stored);

    assertThat(client.tryExecute(formatAddFiles("link.parquet"))).isEqualTo("22023");
  }

  @Test
  void tableThatWasFilledAfterDropNeedsOption() {
    client.execute(
        formatAddFiles(""),
        "DROP TABLE t",
        "CREATE TABLE u AS SELECT 4 AS id",
        "ALTER TABLE u RENAME TO t");

    assertOptionDecides("", "4", "1, 2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildSeesAdoptionsAndTruncateOfItsTransaction(boolean truncates) {
    client.execute(
        truncates ? formatAddFiles("") : "SELECT 1",
        "BEGIN",
        truncates ? "TRUNCATE t" : formatAddFiles(""),
        "CREATE TABLE u AS TABLE t",
        "DROP TABLE t",
        "ALTER TABLE u RENAME TO t",
        "COMMIT");

    if (truncates) {
      client.execute(formatAddFiles(""));
      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3");
    } else {
      assertOptionDecides("", "1, 2, 3", "1, 1, 2, 2, 3, 3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO v; CREATE TABLE t AS SELECT * FROM v WHERE id > 1; DROP TABLE v",
        "CREATE TEMP TABLE v AS SELECT * FROM t WHERE id > 1; DROP TABLE t; CREATE TABLE t AS TABLE v; DROP TABLE v",
        "BEGIN; CREATE TABLE v AS SELECT * FROM t WHERE id > 1; DROP TABLE t; CREATE TABLE t AS TABLE v; DROP TABLE v; COMMIT",
        "ALTER TABLE t RENAME TO v; CREATE TABLE t AS SELECT * FROM v WHERE id > 1; DROP TABLE v; CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t"
      })
  void refusesFilesOfPartialCopyUntilOptionDecides(String script) throws IOException {
    client.execute(formatAddFiles(""));
    client.execute(script.split(";", -1));
    writeFile("day2/a.parquet", "SELECT 4 AS id");
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");

    client.execute(formatAddFiles("day2/"));
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");

    client.execute("BEGIN", "ALTER TABLE t SET (copied_files = 'add')", formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 2, 3, 3, 4");
    client.execute("ROLLBACK", formatAddFiles("", "skip"));
    client.execute("ALTER TABLE t SET (copied_files = 'refuse')", formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3, 4");
  }

  @Test
  void rowsThatLikeRebuildOmitsCountAsDeleted() throws IOException {
    client.execute(
        formatAddFiles(""),
        "BEGIN; ALTER TABLE t RENAME TO v; CREATE TABLE t (LIKE v); INSERT INTO t SELECT 2 FROM v WHERE id = 2; INSERT INTO t SELECT * FROM v WHERE id = 3; DROP TABLE v; COMMIT");
    writeFile("day2/a.parquet", "SELECT 4 AS id");

    client.execute(formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3, 4");
  }

  @Test
  void refusesFilesOfPartialCopyIntoTableThatIsSwappedBack() {
    client.execute(
        "ALTER TABLE t RENAME TO standby",
        "CREATE TABLE t (id integer)",
        formatAddFiles(""),
        "INSERT INTO standby TABLE t",
        "DELETE FROM standby WHERE id = 1",
        "BEGIN; DROP TABLE t; ALTER TABLE standby RENAME TO t; COMMIT");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
    client.execute("TRUNCATE t", formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3");
  }

  @Test
  void partsOfCopyCommitConcurrentlyAndPurgeWaitsForOriginal() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO v",
        "CREATE TABLE t (LIKE v INCLUDING ALL)",
        "BEGIN",
        "INSERT INTO t SELECT * FROM v WHERE id = 2");
    try (SqlClient other = cluster.connect(1)) {
      other.execute("INSERT INTO t SELECT * FROM v WHERE id = 3");
    }
    client.execute("COMMIT", "DROP TABLE v");

    client.execute("ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM RETAIN '0 seconds'");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        STAGED_COPY,
        STAGED_COPY + STAGED_COPY,
        STAGED_COPY + COPY_TABLE + "DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT",
        "CREATE TABLE s AS TABLE t; DROP TABLE t; CREATE TABLE t (id text); DROP TABLE t; CREATE TABLE t WITH (erase_key = 'id') AS TABLE s; DROP TABLE s",
        "ALTER TABLE t RENAME TO v; CREATE TABLE s AS TABLE v; DROP TABLE v; CREATE TABLE t WITH (erase_key = 'id') AS TABLE s; DROP TABLE s",
        "CREATE TABLE s AS TABLE t; DROP TABLE t; CREATE TABLE u WITH (erase_key = 'id') AS TABLE s; DROP TABLE s; ALTER TABLE u RENAME TO t",
        "DROP TABLE t; CREATE TABLE t (id integer) WITH (erase_key = 'id'); COPY t FROM '%s' (FORMAT parquet)",
        STAGED_COPY
            + "VACUUM RETAIN '0 seconds'; DROP TABLE t; CREATE TABLE t (id integer) WITH (erase_key = 'id'); COPY t FROM '%s' (FORMAT parquet)",
        "DROP TABLE t; CREATE TABLE t (id text); DROP TABLE t; CREATE TABLE t (id integer) WITH (erase_key = 'id'); INSERT INTO t VALUES (2), (3)"
      })
  void indirectCopyKeepsMarkersAfterHistoryExpires(String script) throws IOException {
    Path export = writeFile("export.parquet", "SELECT unnest([2, 3]) AS id");
    client.execute(formatAddFiles("day1/"), "DELETE FROM t WHERE id = 1");
    client.execute(script.formatted(export).split(";"));
    client.execute("VACUUM RETAIN '0 seconds'");

    assertThat(client.tryExecute(formatAddFiles("day1/"))).isEqualTo("55000");
    client.execute("ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM RETAIN '0 seconds'");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    assertThat(client.query("SELECT id FROM t")).isEqualTo("3");
  }

  /** Each script follows a copy of t into s, and gets an export and the version of that copy. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE s; DROP TABLE t;"
            + CREATE_TABLE
            + "COPY s FROM '%s' (FORMAT parquet); INSERT INTO t TABLE s",
        "TRUNCATE t; DROP TABLE t;" + CREATE_TABLE + "INSERT INTO t TABLE s",
        "TRUNCATE s; DROP TABLE t;"
            + CREATE_TABLE
            + "INSERT INTO t SELECT * FROM s FOR VERSION AS OF %2$d",
        "TRUNCATE s;"
            + ROTATION
            + "INSERT INTO t VALUES (0); INSERT INTO t SELECT * FROM s FOR VERSION AS OF %2$d; DELETE FROM t WHERE id = 0",
        "DROP TABLE t;"
            + CREATE_TABLE
            + "ERASE FROM t WHERE id = 0; OPTIMIZE t PURGE; VACUUM t; INSERT INTO t TABLE s"
      })
  void unusualRebuildKeepsMarkersAndOriginals(String script) throws IOException {
    Path export = writeFile("export.parquet", "SELECT unnest([2, 3]) AS id");
    client.execute(
        formatAddFiles("day1/"), "DELETE FROM t WHERE id = 1", "CREATE TABLE s AS TABLE t");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(script.formatted(export, version).split(";"));
    client.execute("DROP TABLE IF EXISTS s, v", "VACUUM RETAIN '0 seconds'");

    client.execute("ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM RETAIN '0 seconds'");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    assertThat(client.tryExecute(formatAddFiles("day1/"))).isEqualTo("55000");
    assertThat(client.query("SELECT id FROM t")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY t FROM '%s' (FORMAT parquet)",
        "INSERT INTO t VALUES (0); ALTER TABLE t RENAME TO s; INSERT INTO s TABLE v; CREATE TABLE t AS SELECT * FROM s WHERE id > 0"
      })
  void refusesFilesOfRenamedHolderOfName(String script) throws IOException {
    Path export = writeFile("export.parquet", "SELECT unnest([1, 2, 3]) AS id");
    // Expires the tables that other tests dropped under the name.
    client.execute("VACUUM RETAIN '0 seconds'", formatAddFiles("day1/"));
    client.execute((ROTATION + script.formatted(export)).split(";"));
    client.execute("DROP TABLE IF EXISTS s, v", "VACUUM RETAIN '0 seconds'");

    assertOptionDecides("day1/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void rotatedTablesPurgeWithoutOriginalsOfLiveArchives() throws IOException {
    for (int day = 1; day <= 3; day++) {
      writeFile("day%d/b.parquet".formatted(day), "SELECT %d AS id".formatted(3 + day));
      client.execute(
          formatAddFiles("day%d/".formatted(day)),
          "ALTER TABLE t RENAME TO archive" + day,
          CREATE_TABLE,
          "INSERT INTO t SELECT 0 FROM generate_series(1, %d)".formatted(3 + day));
    }
    client.execute("ERASE FROM t WHERE id = 0", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED");
    String state = client.query(LAST_ERASURE_STATE);
    client.execute("DROP TABLE archive1, archive2, archive3");

    assertThat(state).isEqualTo("purged");
    assertThat(client.tryExecute(formatAddFiles("day3/"))).isEqualTo("55000");
    assertOptionDecides("day1/", "", "1, 2, 3, 4");
  }

  @Test
  void derivedTableNeedsOptionAfterAdoptingTableHasExpired() throws IOException {
    Path other = writeFile("other.parquet", "SELECT 4 AS id");
    client.execute(
        formatAddFiles("day1/"),
        "CREATE TABLE s (id integer)",
        "ALTER TABLE s ADD FILES '%s'".formatted(other));
    for (int generation = 0; generation < 2; generation++) {
      client.execute("DROP TABLE t", "CREATE TABLE t AS TABLE s", "VACUUM RETAIN '0 seconds'");
    }
    client.execute("DROP TABLE s");

    assertOptionDecides("day1/", "4", "1, 2, 3, 4");
  }

  @Test
  void unrelatedTableWaitsForDroppedOriginalUntilItIsForgotten() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO v",
        "DROP TABLE v",
        "CREATE TABLE t (code integer) WITH (erase_key = 'code')",
        "INSERT INTO t VALUES (2), (3), (4)");

    client.execute("ERASE FROM t WHERE code = 2", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED");

    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    client.execute("FORGET FILES '%s'".formatted(directory));
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(50)", "(50), (51), (52)"})
  void writeBeforeTrackedCopyKeepsMarkersForLaterExport(String firstRows) {
    client.execute(formatAddFiles(""));
    client.execute(ROTATION.split(";"));
    client.execute(
        "INSERT INTO t VALUES " + firstRows,
        "INSERT INTO t SELECT * FROM v WHERE id <> 1",
        "DROP TABLE v",
        "VACUUM RETAIN '0 seconds'");

    client.execute("DROP TABLE t", CREATE_TABLE, "INSERT INTO t VALUES (2), (3)");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
    client.execute("ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
  }

  @Test
  void rebuiltTableWaitsForOriginalOfDroppedStagingTableUntilItIsForgotten() {
    client.execute(
        "CREATE TABLE u (LIKE t)",
        "ALTER TABLE u ADD FILES '%s'".formatted(original),
        "DROP TABLE u",
        "INSERT INTO t VALUES (7), (8), (9)");
    client.execute(
        (COPY_TABLE + "ERASE FROM u LIKE t; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT")
            .split(";"));

    client.execute("ERASE FROM t WHERE id = 7", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED");

    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    client.execute("FORGET FILES '%s'".formatted(directory));
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u AS TABLE s; ALTER TABLE u ADD FILES '%s'; BEGIN; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT",
        "CREATE TABLE u AS SELECT 4 AS id; ALTER TABLE u ADD FILES '%s'; DROP TABLE t; ALTER TABLE u RENAME TO t",
        ROTATION + "INSERT INTO t TABLE s; ALTER TABLE t ADD FILES '%s'; DROP TABLE v",
        "DROP TABLE t; CREATE TABLE t AS TABLE s; ALTER TABLE t ADD FILES '%s'"
      })
  void repeatedRebuildAdoptsTheSameFilesWithOption(String script) {
    client.execute("CREATE TABLE s AS SELECT 4 AS id");
    for (int generation = 0; generation < 3; generation++) {
      for (String statement : script.formatted(original).split(";", -1)) {
        if (generation == 0 || !statement.contains("ADD FILES")) {
          client.execute(statement);
          continue;
        }
        String query =
            "SELECT id FROM %s ORDER BY id".formatted(statement.contains("TABLE u") ? "u" : "t");
        assertThat(client.tryExecute(statement)).isEqualTo("55000");
        assertThat(client.query(query)).isEqualTo("4");
        client.execute("BEGIN", statement + " WITH (copied_files = 'skip')", statement);
        assertThat(client.query(query)).isEqualTo("4");
        client.execute("ROLLBACK", statement + " WITH (copied_files = 'add')");
      }
      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");

      client.execute(formatAddFiles(""));

      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");
    }
    client.execute("DROP TABLE s");
  }

  @Test
  void restoredTableRefusesLaterFileWhoseRowsReturnFromCopy() throws IOException {
    writeFile("day2/a.parquet", "SELECT 4 AS id");
    client.execute(formatAddFiles("day1/"));
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(
        formatAddFiles("day2/"),
        "CREATE TABLE s AS TABLE t",
        "DROP TABLE t",
        "RESTORE TABLE t TO VERSION AS OF " + version);

    client.execute("INSERT INTO t SELECT * FROM s WHERE id = 4", "DROP TABLE s");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");
  }

  @Test
  void copyOfRestoredArchiveKeepsMarkers() {
    client.execute(formatAddFiles(""), "DELETE FROM t WHERE id = 1", "ALTER TABLE t RENAME TO s");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("DROP TABLE s", "RESTORE TABLE s TO VERSION AS OF " + version);

    client.execute(CREATE_TABLE, "INSERT INTO t TABLE s", "DROP TABLE s");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
  }

  @Test
  void checkpointKeepsFilesOfDroppedTable() throws IOException {
    client.execute(formatAddFiles(""), "DROP TABLE t");
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    cluster.restartCoordinators();
    client = cluster.connect(0);

    client.execute(CREATE_TABLE, "INSERT INTO t VALUES (2), (3)");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
  }

  @Test
  void recreatedTableNeedsOptionAfterAdoptingTableHasExpired() {
    client.execute(formatAddFiles(""));
    for (int generation = 0; generation < 2; generation++) {
      client.execute(
          "DROP TABLE t",
          "CREATE TABLE t (id integer)",
          "INSERT INTO t VALUES (4)",
          "VACUUM RETAIN '0 seconds'");
    }

    assertOptionDecides("", "4", "1, 2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (4); DROP TABLE t; RESTORE TABLE t TO VERSION AS OF ?",
        "%1$s; DROP TABLE t; RESTORE TABLE t TO VERSION AS OF ?",
        "%1$s;" + STAGED_COPY,
        "%1$s; DROP TABLE t;" + CREATE_TABLE + "INSERT INTO t VALUES (4)",
        "INSERT INTO t VALUES (4); ALTER TABLE t RENAME TO v; ALTER TABLE u RENAME TO t; INSERT INTO t TABLE v; DROP TABLE v",
        "INSERT INTO t VALUES (4); INSERT INTO u TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t"
      })
  void copyAfterTruncateNeverSkipsTheTruncatedFiles(String script) throws IOException {
    writeFile("day2/a.parquet", "SELECT 4 AS id");
    client.execute(
        "ALTER TABLE t RENAME TO u", CREATE_TABLE, formatAddFiles("day1/"), "TRUNCATE t");
    String[] parts = script.formatted(formatAddFiles("day2/")).split(";", 2);
    client.execute(parts[0]);
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(parts[1].replace("?", Long.toString(version)).split(";"));

    client.execute("DROP TABLE IF EXISTS u");

    boolean hasWrittenRows = script.contains("INSERT") || script.contains(STAGED_COPY);
    if (hasWrittenRows) {
      assertOptionDecides("day1/", "4", "1, 2, 3, 4");
    } else {
      client.execute(formatAddFiles("day1/"));
      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");
    }
  }

  @Test
  void truncateClearsSkippedFilesAndWrittenRows() {
    client.execute(formatAddFiles(""));
    client.execute(STAGED_COPY.split(";"));
    client.execute(formatAddFiles("", "skip"));

    client.execute("TRUNCATE t", "INSERT INTO t VALUES (4)");

    assertOptionDecides("", "4", "1, 2, 3, 4");
    client.execute("TRUNCATE t", formatAddFiles(""));
    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3");
  }

  @Test
  void copyUnderOtherNameNeedsOption() {
    client.execute(formatAddFiles(""), "CREATE TABLE u AS SELECT -id AS id FROM t");
    String addFiles = "ALTER TABLE u ADD FILES '%s'".formatted(original);

    assertThat(client.tryExecute(addFiles)).isEqualTo("55000");
    client.execute(addFiles + " WITH (copied_files = 'add')");
    assertThat(client.queryLong("SELECT count(*) FROM u")).isEqualTo(6);
    client.execute("DROP TABLE u");
  }

  @Test
  void adoptionConflictsWithPartialCopy() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO v",
        "CREATE TABLE t (LIKE v)",
        "BEGIN",
        formatAddFiles(""));
    try (SqlClient other = cluster.connect(1)) {
      other.execute("INSERT INTO t SELECT * FROM v WHERE id = 3");
    }

    String state = client.tryExecute("COMMIT");
    client.execute("DROP TABLE v");
    assertThat(state).isEqualTo("40001");
    assertThat(client.query("SELECT id FROM t")).isEqualTo("3");
  }

  @Test
  void refusesFilesAfterCopyThatRacedRenameOfEmptyTable() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO v",
        "CREATE TABLE u (LIKE v)",
        "BEGIN",
        "ALTER TABLE u RENAME TO t");
    try (SqlClient other = cluster.connect(1)) {
      other.execute("INSERT INTO u TABLE v");
    }

    client.execute("COMMIT", "DROP TABLE v");
    assertOptionDecides("", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void recreatedTableAdoptsTheSameFilesUntilItWritesRows() throws IOException {
    writeFile("day2/a.parquet", "SELECT 4 AS id");
    client.execute(
        formatAddFiles(""),
        "DROP TABLE t",
        "CREATE TABLE t (id integer)",
        formatAddFiles("day1/"),
        "UPDATE t SET id = -id");

    assertOptionDecides("", "-3, -2, -1", "-3, -2, -1, 4");
  }

  @Test
  void summaryOfAdoptedRowsNeedsOption() {
    client.execute(
        formatAddFiles(""),
        "ALTER TABLE t RENAME TO v",
        "CREATE TABLE t AS SELECT max(id) + 1 AS id FROM v",
        "DROP TABLE v");

    assertOptionDecides("", "4", "1, 2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneRebuildInheritsNoLocation(boolean isAtomic) throws IOException {
    client.execute(
        formatAddFiles(""),
        "CREATE TABLE u AS TABLE t",
        "ALTER TABLE t RENAME TO v",
        "ALTER TABLE u RENAME TO t",
        formatAddFiles("", "skip"));
    writeFile("day2/a.parquet", "SELECT 4 AS id");
    client.execute(
        formatAddFiles(""),
        isAtomic ? "BEGIN" : "SELECT 1",
        "DROP TABLE t",
        "ALTER TABLE v RENAME TO t",
        "COMMIT");

    client.execute(formatAddFiles(""));

    assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3, 4");
  }

  @Test
  void purgeOfOtherTableKeepsLocationsThatRestoreInherits() {
    client.execute(
        "ALTER TABLE t RENAME TO undone",
        "ALTER TABLE undone ADD FILES '%s'".formatted(original),
        "DELETE FROM undone WHERE id = 3",
        "OPTIMIZE undone PURGE",
        "VACUUM undone RETAIN '0 seconds'",
        "INSERT INTO undone VALUES (4)");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(
        "DROP TABLE undone",
        "CREATE TABLE unrelated WITH (erase_key = 'id') AS SELECT 1 AS id",
        "ERASE FROM unrelated WHERE id = 1",
        "OPTIMIZE unrelated PURGE",
        "VACUUM unrelated",
        SqlClient.ignoreErasures("RESTORE TABLE undone TO VERSION AS OF " + version),
        "ERASE FROM undone WHERE id = 2",
        "OPTIMIZE undone PURGE",
        "VACUUM undone",
        "VACUUM DROPPED");

    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
  }
}
