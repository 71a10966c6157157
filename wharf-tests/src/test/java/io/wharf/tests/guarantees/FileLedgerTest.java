package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** However the rows of a file have reached a table, ADD FILES does not add them again. */
class FileLedgerTest extends ExternalFileTestBase {
  private static final String IDS = "SELECT id FROM t ORDER BY id";
  private static final String CREATE =
      "CREATE TABLE t (id integer) WITH (erase_key = 'id', auto_compaction = false);";
  private static final String RECREATE = "ALTER TABLE t RENAME TO o; CREATE TABLE t (LIKE o);";
  private static final String EXPORT = "COPY t TO '$/export.parquet' (FORMAT parquet);";
  private static final String LOAD = "COPY t FROM '$/export.parquet' (FORMAT parquet);";
  private static final String RELOAD = EXPORT + "DROP TABLE t;" + CREATE + LOAD;
  private static final String SWAP = "BEGIN; DROP TABLE t; ALTER TABLE s RENAME TO t; COMMIT;";
  private static final String PURGE =
      "ERASE FROM t WHERE id = 2; OPTIMIZE t PURGE; VACUUM RETAIN '0 seconds';";
  private static final String LAST_ERASURE_STATE =
      "SELECT state FROM system.erasures ORDER BY last_sequence DESC LIMIT 1";

  private Path original;

  @BeforeEach
  void createTable() throws IOException {
    original = writeFile("lake/a.parquet", "SELECT unnest([1, 2, 3]) AS id");
    writeFile("other.parquet", "SELECT 4 AS id");
    runScript(CREATE);
  }

  @AfterEach
  void dropCopies() {
    client.execute("ROLLBACK", "DROP TABLE IF EXISTS b, o, s");
  }

  /** Runs each statement by itself. A '$' stands for the directory of the input files. */
  private void runScript(String script) {
    client.execute(script.replace("$", directory.toString()).split(";"));
  }

  @Test
  void refusesFileThatCopyHasLoaded() {
    client.execute(formatCopy("lake/"));

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COPY t FROM '%s' (FORMAT parquet)", "ALTER TABLE t ADD FILES '%s'"})
  void refusesFileThatMovedIntoPartitionDirectory(String load) throws IOException {
    Path file = writeFile("incoming/a.parquet", "SELECT unnest([1, 2]) AS id, 7 AS day");
    createPartitionedTable();
    client.execute(load.formatted(file), "OPTIMIZE t");
    Files.move(file, Files.createDirectories(directory.resolve("days/day=7")).resolve("a.parquet"));

    assertOptionDecides("days/", "1, 2", "1, 1, 2, 2");
  }

  @Test
  void refusesFileOfPartitionDirectoryThatClientHasSent() throws Exception {
    createPartitionedTable();
    sendFile(writeFile("days/day=7/a.parquet", "SELECT unnest([1, 2]) AS id, 7 AS day"));

    assertOptionDecides("days/", "1, 2", "1, 1, 2, 2");
  }

  private void createPartitionedTable() {
    runScript(
        "DROP TABLE t; CREATE TABLE t (id integer, day integer) WITH (partitioning = 'day', auto_compaction = false)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN;"})
  void refusesFileThatCopyHasLoadedIntoTemporaryTable(String begin) {
    runScript(
        begin
            + "CREATE TEMP TABLE s (id integer); COPY s FROM '$/lake/' (FORMAT parquet); INSERT INTO t TABLE s; DROP TABLE s; COMMIT");

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void refusesFileThatClientHasSent() throws Exception {
    sendFile(original);

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  private static void sendFile(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      client
          .getConnection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN (FORMAT parquet)", input);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE t; DROP TABLE t; VACUUM RETAIN '0 seconds'; CREATE TABLE t AS TABLE s",
        EXPORT + RECREATE + LOAD,
        RECREATE
            + "INSERT INTO t SELECT unnest(ids) FROM (SELECT array_agg(id) AS ids FROM o) AS a",
        EXPORT
            + "DROP TABLE t;"
            + CREATE
            + "CREATE TABLE s (id integer); COPY s FROM '$/export.parquet' (FORMAT parquet); INSERT INTO t TABLE s",
        RECREATE
            + "INSERT INTO t VALUES (0); ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; DELETE FROM b WHERE id = 0; CREATE TABLE t AS TABLE b",
        "CREATE TABLE s AS TABLE t; TRUNCATE t; DROP TABLE t; CREATE TABLE t AS TABLE s",
        RELOAD
            + "VACUUM RETAIN '0 seconds'; COPY t TO '$/second.parquet' (FORMAT parquet); DROP TABLE t;"
            + CREATE
            + "COPY t FROM '$/second.parquet' (FORMAT parquet)",
        EXPORT
            + "DROP TABLE t; CREATE TABLE s (id integer); COPY s FROM '$/export.parquet' (FORMAT parquet); ALTER TABLE s RENAME TO t",
        RELOAD + "TRUNCATE t;" + LOAD,
        "DROP TABLE t; VACUUM RETAIN '0 seconds';"
            + CREATE
            + "BEGIN; ALTER TABLE t ADD FILES '$/lake/'; CREATE TABLE s AS TABLE t; DROP TABLE t; COMMIT; CREATE TABLE t AS TABLE s",
        "CREATE TABLE s AS TABLE t; TRUNCATE t; ALTER TABLE t ADD FILES '$/other.parquet'; DROP TABLE t; CREATE TABLE t AS TABLE s",
        RECREATE + "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2), (3)",
        "ALTER TABLE t RENAME TO o;"
            + CREATE
            + "COPY (SELECT 0 AS id) TO '$/export.parquet' (FORMAT parquet); ALTER TABLE t ADD FILES '$/export.parquet'; ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; CREATE TABLE t AS SELECT * FROM b WHERE id > 0",
        "DROP TABLE t;"
            + CREATE
            + "ALTER TABLE t ADD FILES '$/other.parquet'; DROP TABLE t;"
            + CREATE
            + "ALTER TABLE t ADD FILES '$/lake/';"
            + RECREATE
            + "INSERT INTO t VALUES (0); ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; CREATE TABLE t AS SELECT * FROM b WHERE id > 0",
        EXPORT + "TRUNCATE t; ALTER TABLE t ADD FILES '$/export.parquet'",
        "CREATE TABLE s AS TABLE t;" + SWAP,
        "CREATE TABLE s (LIKE t); TRUNCATE s; INSERT INTO s TABLE t;" + SWAP
      })
  void refusesFileWhoseRowsWereCopied(String script) {
    client.execute(formatAddFiles("lake/"));
    runScript(script);

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void refusesFileWhoseCopyRacedTruncate() {
    client.execute(
        formatAddFiles("lake/"), "CREATE TABLE s AS TABLE t", "BEGIN", "INSERT INTO s TABLE t");
    try (SqlClient other = cluster.connect(1)) {
      other.execute("TRUNCATE s");
    }
    runScript("COMMIT; DROP TABLE t; CREATE TABLE t AS TABLE s");

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved/", "run=2/"})
  void refusesMovedFileAndAddsNewOneBesideIt(String newDirectory) throws IOException {
    client.execute(formatAddFiles("lake/"), "DELETE FROM t WHERE id = 1", "OPTIMIZE t");
    Files.move(original.getParent(), directory.resolve(newDirectory));
    writeFile(newDirectory + "b.parquet", "SELECT 5 AS id");

    assertOptionDecides(newDirectory, "2, 3, 5", "1, 2, 2, 3, 3, 5");
  }

  @Test
  void refusesTwoCopiesInOneStatement() throws IOException {
    Files.copy(original, original.resolveSibling("b.parquet"));

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void replaysAdoptionThatNeedsManifest() throws IOException {
    for (int index = 1; index < 2500; index++) {
      Files.copy(original, original.resolveSibling(index + ".parquet"));
    }
    client.execute(formatAddFiles("lake/", "add"));
    runScript(
        "CREATE TABLE s (LIKE t INCLUDING ALL); INSERT INTO s TABLE t;"
            + SWAP
            + "ERASE FROM t WHERE id = 2; OPTIMIZE t PURGE; VACUUM");
    cluster.restartCoordinators();
    client = cluster.connect(0);

    client.execute(formatAddFiles("lake/"));
    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(5000);
  }

  @Test
  void addsEqualFilesOfDifferentPartitionsAndIgnoresEmptyOnes() throws IOException {
    for (String partition : List.of("days/day=1/", "days/day=2/")) {
      writeFile(partition + "a.parquet", "SELECT 1 AS id");
      writeFile(partition + "b.parquet", "SELECT 1 AS id LIMIT 0");
      writeFile(partition + "c.parquet", "SELECT 1 AS id LIMIT 0");
    }
    runScript(
        "CREATE TABLE s (id integer, day integer) WITH (partitioning = 'day'); ALTER TABLE s ADD FILES '$/days/'");

    assertThat(client.query("TABLE s ORDER BY day")).isEqualTo("1 1, 1 2");
  }

  @Test
  void refusesExportOfTableThatHasHadRows() {
    runScript("ALTER TABLE t ADD FILES '$/lake/';" + EXPORT + "DELETE FROM t");

    assertOptionDecides("export.parquet", "", "1, 2, 3");
  }

  @Test
  void refusesOriginalBesideItsExportInOneStatement() {
    runScript(
        "ALTER TABLE t ADD FILES '$/lake/'; COPY t TO '$/lake/z.parquet' (FORMAT parquet); TRUNCATE t");

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @Test
  void addsExportOfOtherWarehouse(@TempDir Path otherDirectory) throws IOException {
    Files.createDirectory(otherDirectory.resolve("store"));
    try (InProcessCluster other = new InProcessCluster(otherDirectory, QUERY_MEMORY_BYTES)) {
      other
          .connect(0)
          .execute(
              "COPY (SELECT 5 AS id) TO '%s/export.parquet' (FORMAT parquet)".formatted(directory));
    }
    client.execute("INSERT INTO t VALUES (1)", formatAddFiles("export.parquet"));

    assertThat(client.query(IDS)).isEqualTo("1, 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "DROP TABLE t", "TRUNCATE t", "INSERT INTO t VALUES (9)"})
  void restoredTableAddsFileThatItAdoptedAfterThatVersion(String statement) {
    client.execute(formatAddFiles("lake/"), "DELETE FROM t WHERE id = 1");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(
        formatAddFiles("other.parquet"), statement, "RESTORE TABLE t TO VERSION AS OF " + version);

    client.execute(formatAddFiles(""));
    assertThat(client.query(IDS)).isEqualTo("2, 3, 4");
  }

  @Test
  void restoreBringsBackWrittenRowsAndTheirRefusal() {
    client.execute(formatCopy("lake/"));
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("TRUNCATE t", "RESTORE TABLE t TO VERSION AS OF " + version);

    assertOptionDecides("lake/", "1, 2, 3", "1, 1, 2, 2, 3, 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ALTER TABLE s ADD FILES '$/other.parquet';"})
  void likeTableWithoutWrittenRowsTakesNoFiles(String load) {
    runScript("ALTER TABLE t ADD FILES '$/lake/'; CREATE TABLE s (LIKE t);" + load + SWAP);

    client.execute(formatAddFiles(""));
    assertThat(client.query(IDS)).isEqualTo("1, 2, 3, 4");
  }

  @Test
  void likeTableTakesFilesOnlyOnce() {
    String exchange =
        "BEGIN; ALTER TABLE t RENAME TO o; ALTER TABLE s RENAME TO t; ALTER TABLE o RENAME TO s; COMMIT;";
    runScript("ALTER TABLE t ADD FILES '$/lake/'; CREATE TABLE s (LIKE t); INSERT INTO s TABLE t");
    runScript(exchange + exchange + "ALTER TABLE t ADD FILES '$/other.parquet';" + exchange);

    assertOptionDecides("", "1, 2, 3", "1, 2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD FILES '$/lake/'",
        "ALTER TABLE t ADD FILES '$/copy.parquet'",
        "COPY t FROM '$/copy.parquet' (FORMAT parquet)"
      })
  void commitRepeatsDecision(String concurrentLoad) throws IOException {
    Files.copy(original, directory.resolve("copy.parquet"));
    // The first adoption alters the table, which would conflict by itself.
    client.execute(formatAddFiles("other.parquet"), "BEGIN", formatAddFiles("lake/"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(concurrentLoad.replace("$", directory.toString()));
    }

    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(client.query(IDS)).isEqualTo("1, 2, 3, 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESTORE TABLE t TO VERSION AS OF %d", "TRUNCATE t"})
  void skipConflictsWithReplacementOfAdoptedFiles(String replacement) {
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(formatAddFiles("lake/"), "BEGIN", formatAddFiles("lake/"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(replacement.formatted(version));
    }

    assertThat(client.tryExecute("CREATE TABLE s (id integer); COMMIT")).isEqualTo("40001");
    client.execute("ROLLBACK", formatAddFiles("lake/"));
    assertThat(client.query(IDS)).isEqualTo("1, 2, 3");
  }

  @Test
  void newFileCommitsBesideConcurrentInsert() {
    client.execute(formatAddFiles("other.parquet"), "BEGIN", formatAddFiles("lake/"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute("INSERT INTO t VALUES (5)");
    }

    client.execute("COMMIT");
    assertThat(client.query(IDS)).isEqualTo("1, 2, 3, 4, 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD FILES '$/lake/' WITH (copied_files = 'ignore')",
        "ALTER TABLE t ADD FILES '$/lake/' WITH (copies = 'add')",
        "ALTER TABLE t SET (copied_files = 'skip')",
        "FORGET FILES ''",
        "FORGET FILES 'lake/'"
      })
  void rejectsInvalidArgument(String statement) {
    assertThat(client.tryExecute(statement.replace("$", directory.toString()))).isEqualTo("22023");
    assertThat(client.query(IDS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXPORT + "ALTER TABLE t RENAME TO o;" + CREATE + LOAD + "DROP TABLE o;",
        "CREATE TABLE s AS TABLE t; DROP TABLE t;"
            + CREATE
            + "ALTER TABLE t ADD FILES '$/other.parquet'; ERASE FROM t WHERE id = 0; OPTIMIZE t PURGE; VACUUM t; INSERT INTO t TABLE s;"
      })
  void purgeWaitsForOriginalOfDroppedTable(String script) throws IOException {
    client.execute(formatAddFiles("lake/"));
    runScript(script + PURGE);
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("residual");
    assertThat(listOriginals()).isEqualTo(original.toString());

    Files.delete(original);
    client.execute("VACUUM t");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE s ADD FILES '$/lake/'; DROP TABLE o;",
        "DROP TABLE o; ALTER TABLE s ADD FILES '$/lake/';"
      })
  void purgeListsNoOriginalThatLiveTableReads(String script) {
    runScript(
        "CREATE TABLE o (id integer); CREATE TABLE s (id integer) WITH (auto_compaction = false)");
    runScript("ALTER TABLE o ADD FILES '$/lake/';" + script + PURGE);

    assertThat(listOriginals()).isEmpty();
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
  }

  @Test
  void administratorDismissesOriginalsOfWholeDirectoryNames() {
    runScript("ALTER TABLE t ADD FILES '$/lake/';" + RELOAD + PURGE + "CREATE ROLE clerk LOGIN");
    try (SqlClient clerk = cluster.connect(0, "user=clerk")) {
      assertThat(clerk.tryExecute("FORGET FILES '/'")).isEqualTo("42501");
    }
    runScript("FORGET FILES '$/la'");
    assertThat(listOriginals()).isEqualTo(original.toString());

    runScript("FORGET FILES '$/lake'");
    assertThat(client.query(LAST_ERASURE_STATE)).isEqualTo("purged");
    assertThat(original).exists();
    assertThat(client.tryExecute(formatAddFiles("lake/"))).isEqualTo("55000");
  }

  private String listOriginals() {
    return client.query(
        "SELECT DISTINCT location FROM system.residual_copies WHERE location LIKE '%s/%%'"
            .formatted(directory));
  }
}
