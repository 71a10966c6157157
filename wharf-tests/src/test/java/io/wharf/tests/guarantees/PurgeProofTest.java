package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.wharf.coordinator.system.ErasuresTable;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.cache.HasMissedPurge;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.backup.DirectoryRecords;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The state {@code purged} covers uncommitted copies, and a rebuild does not falsify it. */
class PurgeProofTest {
  private static final String ROWS =
      "SELECT n::bigint AS id, md5(n::text) AS name FROM generate_series(1, 20000) n";
  private static final String ERASE = "ERASE FROM t WHERE id = 42";
  private static final String[] PURGE = {"OPTIMIZE t PURGE", "VACUUM DROPPED", "VACUUM t"};
  private static final String[] SWAP = {
    "BEGIN", "ALTER TABLE t RENAME TO old", "ALTER TABLE s RENAME TO t", "COMMIT", "DROP TABLE old"
  };

  private Path clusterDirectory;
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createTables(@TempDir Path directory) throws IOException {
    clusterDirectory = directory;
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id', purge_deadline_days = 3) AS " + ROWS,
        "CREATE TABLE other (id bigint, name text) WITH (auto_compaction = false)");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE t",
        "CREATE TEMP TABLE s AS TABLE t",
        "INSERT INTO other TABLE t"
      })
  void purgeDeletesFilesOfRolledBackCopy(String copy) throws IOException {
    SqlClient writer = cluster.connect(1);
    writer.execute("BEGIN");
    List<String> fileNames = listCreatedFiles(writer, copy);
    writer.execute("ROLLBACK");

    client.execute(ERASE);
    client.execute(PURGE);

    assertThat(getStates()).isEqualTo("purged");
    assertThat(listFiles()).doesNotContainAnyElementsOf(fileNames);
  }

  @Test
  void purgeWaitsForOpenWriterOfAnotherTable() throws IOException {
    SqlClient writer = cluster.connect(1);
    writer.execute("BEGIN");
    List<String> fileNames = listCreatedFiles(writer, "INSERT INTO other " + ROWS);

    client.execute(ERASE);
    client.execute(PURGE);
    assertThat(getStates()).isEqualTo("rewritten");

    writer.execute("COMMIT");
    client.execute("VACUUM t");
    assertThat(getStates()).isEqualTo("purged");
    assertThat(listFiles()).containsAll(fileNames);
    assertThat(client.queryLong("SELECT count(DISTINCT name) FROM other")).isEqualTo(20000);
  }

  @Test
  void purgeWaitsForRunningOptimizeOfAnotherTable() {
    client.execute(
        "INSERT INTO other " + ROWS,
        "INSERT INTO other " + ROWS,
        "DELETE FROM other WHERE id % 2 = 0");
    CompletableFuture<Void> stored = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    AtomicBoolean isFirstOutput = new AtomicBoolean(true);
    cluster.setInterceptor(
        call -> {
          Object result = call.action().call();
          if (call.methodName().equals("put")
              && call.objectName().endsWith(".parquet")
              && isFirstOutput.getAndSet(false)) {
            stored.complete(null);
            resumed.join();
          }
          return result;
        });
    CompletableFuture<String> optimize = cluster.connect(1).startExecution("OPTIMIZE other");
    stored.join();

    try {
      client.execute(ERASE);
      client.execute(PURGE);
      assertThat(getStates()).isEqualTo("rewritten");
    } finally {
      resumed.complete(null);
    }

    assertThat(optimize.join()).isEqualTo(SqlClient.SUCCESS);
    client.execute("VACUUM t");
    assertThat(getStates()).isEqualTo("purged");
    assertThat(client.queryLong("SELECT count(name) FROM other")).isEqualTo(20000);
  }

  @Test
  void openWriterFailsAtDeadline() throws IOException {
    SqlClient writer = cluster.connect(1);
    writer.execute("BEGIN");
    List<String> fileNames = listCreatedFiles(writer, "CREATE TABLE s AS " + ROWS);
    client.execute(ERASE, "OPTIMIZE t PURGE");

    purgeAt(Duration.ofHours(70), "purged");

    assertThat(listFiles()).doesNotContainAnyElementsOf(fileNames);
    assertThat(writer.tryExecute("COMMIT")).isEqualTo("72000");
  }

  @Test
  void restartedCoordinatorAppliesEarlierPurge() throws IOException {
    client.execute(ERASE);
    client.execute(PURGE);
    cluster.restartCoordinators();

    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    long tableId = snapshot.getErasures().keySet().iterator().next();
    HasMissedPurge question =
        new HasMissedPurge(
            Map.of(tableId, snapshot.getErasures(tableId).getFirst().purgeSequence()));
    try (RpcNode rpc =
        new RpcNode(NodeAddress.parse("127.0.0.1:1"), snapshot.getWarehouseId(), "", null)) {
      for (String nodeName : List.of("coordinator-0", "coordinator-1")) {
        Concurrency.waitUntil(
            nodeName + " has applied the purge",
            () -> !rpc.call(cluster.getAddress(nodeName), question).join());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITH (erase_key = 'id', erase_domain = 'customer')"})
  void successorKeepsVersionAndDeadlineOfPendingBatch(String options) {
    client.execute(
        "CREATE ERASE DOMAIN customer AS bigint",
        "CREATE TABLE s " + options + " AS " + ROWS,
        ERASE);
    String query =
        "SELECT first_sequence, first_erased_at, purge_deadline FROM system.erasures WHERE schema_name = 'public'";
    String expected = client.query(query);

    client.execute(SWAP);

    assertThat(client.query(query)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"<> 42, purged", "> 0, open purged"})
  void rebuildReopensPurgedRequestOnlyIfItLoadsErasedRows(String condition, String expectedStates) {
    client.execute(ERASE);
    long version = client.queryLong("SELECT first_sequence FROM system.erasures");
    client.execute(PURGE);

    client.execute("CREATE TABLE s AS " + ROWS + " WHERE n " + condition);
    client.execute(SWAP);

    assertThat(
            client.query(
                "SELECT string_agg(state, ' ' ORDER BY state) FROM system.erasures WHERE %d BETWEEN first_sequence AND last_sequence"
                    .formatted(version)))
        .isEqualTo(expectedStates);
  }

  @Test
  void droppedCopyExpiresAtDeadlineOfRebuiltTable() {
    client.execute(
        "CREATE TABLE scratch AS TABLE t",
        "DROP TABLE scratch",
        ERASE,
        "CREATE TABLE s (LIKE t INCLUDING ALL)",
        "INSERT INTO s TABLE t");
    client.execute(SWAP);
    purgeAt(Duration.ofDays(2), "residual");
    long lateMillis = System.currentTimeMillis() + Duration.ofHours(73).toMillis();
    assertThat(cluster.getPurger().countOverdueBatches(lateMillis)).isOne();

    purgeAt(Duration.ofHours(70), "purged");
  }

  @Test
  void deadlineOfSuperuserExpiresDroppedTableOfAnotherOwner() {
    client.execute(
        "CREATE USER analyst",
        "CREATE TABLE scratch AS TABLE t",
        "ALTER TABLE scratch OWNER TO analyst",
        "DROP TABLE scratch",
        ERASE,
        "OPTIMIZE t PURGE",
        "VACUUM t");
    assertThat(getStates()).isEqualTo("residual");

    purgeAt(Duration.ofHours(70), "purged");
  }

  @ParameterizedTest
  @CsvSource({"true, residual", "false, purged"})
  void droppedCopyReopensOnlyBatchThatItMissed(boolean precedesErasure, String expectedStates) {
    String[] copy = {"CREATE TABLE s (LIKE t INCLUDING ALL)", "INSERT INTO s TABLE t"};
    client.execute(precedesErasure ? copy : new String[] {ERASE});
    client.execute(precedesErasure ? new String[] {ERASE} : copy);
    client.execute(PURGE);

    client.execute("DROP TABLE s");

    assertThat(getStates()).isEqualTo(expectedStates);
    client.execute("VACUUM DROPPED");
    assertThat(getStates()).isEqualTo("purged");
  }

  /** The ERASE runs at the bar. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "CREATE TABLE s AS TABLE t|#residual",
        "CREATE TABLE s AS TABLE t; INSERT INTO s TABLE t|OPTIMIZE s#residual",
        "CREATE TABLE s_tmp AS TABLE t; ALTER TABLE s_tmp RENAME TO s|#residual",
        "INSERT INTO other TABLE t; CREATE TABLE s AS TABLE other|#residual",
        "|CREATE TABLE s AS TABLE t#purged",
        "CREATE TABLE s AS TABLE t; DROP TABLE s; CREATE TABLE s (LIKE other)|INSERT INTO s TABLE t#purged",
        "CREATE TABLE s AS SELECT count(*) FROM t|#purged",
        "CREATE TABLE s AS SELECT 42::bigint AS id|#purged"
      })
  void droppedTableReopensBatchWhoseRowsItCopied(String script, String expectedStates) {
    String[] parts = script.split("\\|", -1);
    client.execute(parts[0], ERASE, parts[1]);
    client.execute(PURGE);

    client.execute("DROP TABLE s");

    assertThat(getStates()).isEqualTo(expectedStates);
    client.execute("VACUUM DROPPED");
    assertThat(getStates()).isEqualTo("purged");
  }

  /** The ERASE and its purge run at the bar. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE t|ALTER TABLE t RENAME TO renamed",
        "CREATE TABLE s AS TABLE t|CREATE TABLE rebuilt (LIKE t INCLUDING ALL); INSERT INTO rebuilt TABLE t; BEGIN; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT",
        "CREATE TABLE s AS TABLE t|BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP TABLE t; COMMIT",
        "CREATE TABLE s AS TABLE t; DROP TABLE s; CREATE TABLE s (LIKE other); INSERT INTO s TABLE t|TRUNCATE s"
      })
  void droppedCopyReopensBatchAfterNamesChange(String script) {
    String[] parts = script.split("\\|", -1);
    client.execute(parts[0].split(";"));
    client.execute(ERASE);
    client.execute(PURGE);
    client.execute(parts[1].split(";"));
    client.execute("VACUUM DROPPED", "VACUUM");
    assertThat(getStates()).isEqualTo("purged");

    client.execute("DROP TABLE s");

    assertThat(getStates()).isEqualTo("residual");
    client.execute("VACUUM DROPPED");
    assertThat(getStates()).isEqualTo("purged");
  }

  /** Earlier releases stored no record of an original's directory. */
  @Test
  void unrecordedOriginalCanBeDeletedAfterTheRewrite(@TempDir Path lake) throws IOException {
    Path original = lake.resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(100) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE s (id bigint) WITH (erase_key = 'id')",
        "ALTER TABLE s ADD FILES '%s'".formatted(original));
    for (ObjectStore.ObjectInfo object : cluster.store.list(DirectoryRecords.PREFIX)) {
      cluster.store.delete(object.name());
    }
    client.execute("ERASE FROM s WHERE id = 42", "OPTIMIZE s PURGE");

    Files.delete(original);
    client.execute("VACUUM s");

    assertThat(getStates()).isEqualTo("purged");
  }

  @ParameterizedTest
  @CsvSource({"file, purged", "directory, purged", "volume, residual"})
  void absentOriginalCountsAsDeletedOnlyInItsOwnDirectory(
      String removedPart, String expectedStates, @TempDir Path lake) throws IOException {
    Path volume = Files.createDirectory(lake.resolve("volume"));
    Path original = Files.createDirectory(volume.resolve("day")).resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(100) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE s (id bigint, name text) WITH (erase_key = 'id')",
        "ALTER TABLE s ADD FILES '%s'".formatted(original),
        "ERASE FROM s WHERE id = 42",
        "OPTIMIZE s PURGE");

    if (removedPart.equals("volume")) {
      Files.move(volume, lake.resolve("unmounted"));
      Files.createDirectory(volume);
    } else {
      Files.delete(original);
      if (removedPart.equals("directory")) {
        Files.delete(volume.resolve("day"));
      }
    }
    client.execute("VACUUM s");

    assertThat(getStates()).isEqualTo(expectedStates);
  }

  @ParameterizedTest
  @CsvSource({
    "shipments/day=1/a.parquet, shipments/day=1/.a",
    "shipments/day=1/a.parquet, archive/a.parquet",
    "shipments/day=1, archive/old",
    "shipments, archive/old"
  })
  void movedOriginalStaysResidual(String source, String target, @TempDir Path lake)
      throws IOException {
    Path original = Files.createDirectories(lake.resolve("shipments/day=1")).resolve("a.parquet");
    Files.createDirectory(lake.resolve("archive"));
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(100) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE s (id bigint, day integer) WITH (erase_key = 'id', partitioning = 'day')",
        "ALTER TABLE s ADD FILES '%s'".formatted(original),
        "ERASE FROM s WHERE id = 42",
        "OPTIMIZE s PURGE");

    Files.move(lake.resolve(source), lake.resolve(target));
    client.execute("VACUUM s");
    assertThat(getStates()).isEqualTo("residual");

    Files.delete(lake.resolve(target).resolve(lake.resolve(source).relativize(original)));
    client.execute("VACUUM s");
    assertThat(getStates()).isEqualTo("purged");
  }

  @Test
  void originalThatLeftSubdirectoryOfTableStaysResidual(@TempDir Path lake) throws IOException {
    Path original = Files.createDirectories(lake.resolve("shipments/eu")).resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(100) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE s (id bigint) WITH (erase_key = 'id')",
        "ALTER TABLE s ADD FILES '%s/shipments/'".formatted(lake),
        "ERASE FROM s WHERE id = 42",
        "OPTIMIZE s PURGE");

    Files.move(original, Files.createDirectory(lake.resolve("archive")).resolve("a.parquet"));
    client.execute("VACUUM s");

    assertThat(getStates()).isEqualTo("residual");
  }

  @ParameterizedTest
  @CsvSource({"archive, residual", "shipments/day=2, purged"})
  void copiedOriginalStaysResidualUnlessCopyIsLiveFile(
      String target, String expectedStates, @TempDir Path lake) throws IOException {
    Path original = Files.createDirectories(lake.resolve("shipments/day=1")).resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(100) r(id)) TO '%s'".formatted(original));
    }
    Path copy = Files.createDirectories(lake.resolve(target)).resolve("a.parquet");
    Files.copy(original, copy);
    client.execute(
        "CREATE TABLE s (id bigint, day integer) WITH (erase_key = 'day', partitioning = 'day', auto_compaction = false)",
        "ALTER TABLE s ADD FILES '%s/shipments/'".formatted(lake),
        "ERASE FROM s WHERE day = 1",
        "OPTIMIZE s PURGE");

    Files.delete(original);
    client.execute("VACUUM s");
    assertThat(getStates()).isEqualTo(expectedStates);

    Files.delete(copy);
    client.execute("VACUUM s");
    assertThat(getStates()).isEqualTo("purged");
  }

  @Test
  void replacedDiskStaysResidualUntilItReturns() throws IOException {
    Path disk = clusterDirectory.resolve("worker-0");
    cluster.killNode("worker-0");
    Path replacedDisk = Files.move(disk, clusterDirectory.resolve("unmounted"));
    Path cacheFile =
        Files.createDirectories(replacedDisk.resolve("cache")).resolve("0".repeat(16) + "-0");
    Files.createFile(cacheFile);
    cluster.restartNodes();

    client.execute(ERASE);
    client.execute(PURGE);
    assertThat(getStates()).isEqualTo("residual");
    assertThat(client.query("SELECT DISTINCT kind FROM system.residual_copies"))
        .isEqualTo("local_directory");

    cluster.killNode("worker-0");
    MoreFiles.deleteRecursively(disk);
    Files.move(replacedDisk, disk);
    cluster.restartNodes();
    client.execute("VACUUM t");
    assertThat(getStates()).isEqualTo("purged");
    assertThat(disk.resolve("cache")).isEmptyDirectory();
  }

  @Test
  void directoryThatLeftItsParentStaysResidual() throws IOException {
    cluster.killNode("worker-0");
    Files.move(
        clusterDirectory.resolve("worker-0"),
        Files.createDirectory(clusterDirectory.resolve("archive")).resolve("old"));
    cluster.restartNodes();

    client.execute(ERASE);
    client.execute(PURGE);

    assertThat(getStates()).isEqualTo("residual");
  }

  @Test
  void nodeThatReturnsOnAnotherDiskCompletesNoEarlierPurge() throws IOException {
    cluster.killNode("worker-0");
    cluster.restartCoordinators();
    client = cluster.connect(0);
    client.execute(ERASE);
    client.execute(PURGE);
    Files.move(clusterDirectory.resolve("worker-0"), clusterDirectory.resolve("unmounted"));

    cluster.restartNodes();
    client.execute("VACUUM t");

    assertThat(getStates()).isEqualTo("residual");
  }

  @Test
  void exchangedDisksDelayNoPurge() throws IOException {
    cluster.killNode("worker-0");
    cluster.killNode("worker-1");
    Path parked =
        Files.move(clusterDirectory.resolve("worker-0"), clusterDirectory.resolve("parked"));
    Files.move(clusterDirectory.resolve("worker-1"), clusterDirectory.resolve("worker-0"));
    Files.move(parked, clusterDirectory.resolve("worker-1"));
    cluster.restartNodes();

    client.execute(ERASE);
    client.execute(PURGE);

    assertThat(getStates()).isEqualTo("purged");
  }

  @Test
  void wipedDiskDelaysNoPurge() throws IOException {
    for (int index = 0; index < 2; index++) {
      cluster.killNode("worker-0");
      MoreFiles.deleteRecursively(clusterDirectory.resolve("worker-0"));
      cluster.restartNodes();
    }

    client.execute(ERASE);
    client.execute(PURGE);

    assertThat(getStates()).isEqualTo("purged");
  }

  @Test
  void purgeRedactsStatementThatRanAcrossIt() {
    client.execute("CREATE TABLE names WITH (erase_key = 'name') AS SELECT 'secret' AS name");
    Pause pause =
        cluster.pauseNextCall(
            call -> call.methodName().equals("put") && call.objectName().endsWith(".parquet"));
    CompletableFuture<String> copy =
        cluster
            .connect(0)
            .startExecution("INSERT INTO other SELECT 1, name FROM names WHERE name = 'secret'");
    pause.awaitCall();

    client.execute(
        "ERASE FROM names WHERE name = 'secret'", "OPTIMIZE names PURGE", "VACUUM names");

    assertThat(client.query("SELECT query FROM system.queries")).doesNotContain("secret");
    pause.resume();
    assertThat(copy.join()).isNotEqualTo(SqlClient.SUCCESS);
    assertThat(client.query("SELECT query FROM system.queries")).doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ERASE FROM t WHERE id = \"secret\"", "ALTER USER secret PASSWORD 'x'"})
  void failedStatementWithRedactedTextKeepsNoMessage(String sql) {
    assertThat(
            cluster
                .connect(
                    0,
                    "user=%s&preferQueryMode=simple".formatted(client.query("SELECT current_user")))
                .tryExecute(sql))
        .startsWith("42");

    assertThat(
            cluster.getMonitoring(0).queries().listQueries(10).queries().stream()
                .map(QueryStatus::failure)
                .filter(Objects::nonNull)
                .distinct())
        .singleElement()
        .extracting(QueryStatus.Failure::privateMessage)
        .isNull();
  }

  @Test
  void auditDeletesFileThatFailedStatementStoredAfterPurge() throws IOException {
    long startSequence = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(ERASE);
    client.execute(PURGE);
    String lateName = ObjectNames.create(7, startSequence, ObjectNames.Kind.PARQUET);
    cluster.store.put(lateName, List.of());

    cluster.getPurger().auditOrphans(System.currentTimeMillis() + Duration.ofHours(1).toMillis());

    assertThat(listFiles()).doesNotContain(lateName);
  }

  @Test
  void vacuumSurvivesExpiryOfLogByAnotherVacuum() {
    client.execute("INSERT INTO other TABLE t", "TRUNCATE other");
    Pause pause =
        cluster.pauseNextCall(
            call ->
                call.methodName().equals("list")
                    && call.objectName().equals(ObjectNames.DATA_PREFIX));
    CompletableFuture<String> vacuum =
        cluster.connect(1).startExecution("VACUUM RETAIN '0 seconds'");
    pause.awaitCall();

    client.execute("INSERT INTO other TABLE t", "TRUNCATE other", "VACUUM RETAIN '0 seconds'");
    pause.resume();

    assertThat(vacuum.join()).isEqualTo(SqlClient.SUCCESS);
  }

  @Test
  void refusesPublicationRetentionThatWouldStopCollection() {
    String sql = "ALTER TABLE t SET (publication_retention_seconds = %d)";
    assertThat(client.tryExecute(sql.formatted(604_800))).isEqualTo(SqlClient.SUCCESS);
    assertThat(client.tryExecute(sql.formatted(604_801))).isEqualTo("22023");
  }

  @Test
  void summaryNamesNodeThatPurgeWaitsFor() {
    client.execute(ERASE, "OPTIMIZE t PURGE");
    assertThat(describeAwaitedStep()).contains("history");
    cluster.failListingOfNodes();

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");

    assertThat(describeAwaitedStep()).isEqualTo("An answer from " + cluster.getAddress("worker-0"));
  }

  private String describeAwaitedStep() {
    return ErasuresTable.listSummaries(
            cluster.getCommits().getFreshSnapshot(),
            cluster.getCoordinator(0).getAuthorizer(client.query("SELECT current_user")),
            List.of(cluster.getAddress("worker-0")))
        .getFirst()
        .awaitedStep();
  }

  private void purgeAt(Duration delay, String expectedStates) {
    Concurrency.waitUntil(
        "the batches are " + expectedStates,
        () -> {
          cluster.getPurger().purgeIfDue(System.currentTimeMillis() + delay.toMillis());
          return getStates().equals(expectedStates);
        });
  }

  private String getStates() {
    return client.query("SELECT string_agg(DISTINCT state, ' ') FROM system.erasures");
  }

  private List<String> listCreatedFiles(SqlClient writer, String sql) throws IOException {
    List<String> earlierNames = listFiles();
    writer.execute(sql);
    List<String> names = new ArrayList<>(listFiles());
    names.removeAll(earlierNames);
    assertThat(names).isNotEmpty();
    return names;
  }

  private List<String> listFiles() throws IOException {
    return cluster.store.list(ObjectNames.DATA_PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(name -> name.endsWith(".parquet"))
        .toList();
  }
}
