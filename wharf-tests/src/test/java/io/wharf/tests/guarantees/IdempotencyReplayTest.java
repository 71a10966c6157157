package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A retry runs no permanent write, and each of its writes returns the first run's result. */
class IdempotencyReplayTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INSERT = "INSERT INTO t VALUES (3, 0)";

  @BeforeEach
  void createTwoRows() {
    createTable(2);
  }

  @Test
  void retryReturnsEachRowCountAndWritesNoObject() throws IOException, SQLException {
    first.execute("ALTER TABLE t SET (unique_key = 'id')");
    List<String> job =
        List.of(INSERT, "UPDATE t SET v = 1 WHERE v = 0", "DELETE FROM t WHERE id < 3");
    assertThat(runJob(first, getSchemaName(), job)).containsExactly("1", "3", "2", "0");
    List<?> objects = cluster.store.list("data/");
    assertThat(runJob(second, getSchemaName(), job)).containsExactly("1", "3", "2", "0");
    assertThat(cluster.store.list("data/")).allMatch(objects::contains);
    assertDurableResult(ROWS, "3 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id, 0 FROM feed; CREATE OR REPLACE VIEW feed AS SELECT id FROM t",
        "INSERT INTO t SELECT id, 0 FROM staging; DROP VIEW feed; DROP TABLE staging",
        "CREATE TABLE u AS TABLE staging; INSERT INTO t SELECT id, 0 FROM u; DROP TABLE u",
        "ALTER TABLE t ADD COLUMN note text; CREATE INDEX ON t (id); GRANT SELECT ON t TO PUBLIC; ANALYZE t; "
            + INSERT,
        "DROP TABLE IF EXISTS old; ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old; "
            + INSERT
      })
  void acceptsRetryWhoseFirstRunChangedTheCatalog(String job) {
    first.execute("CREATE TABLE staging AS SELECT 3 AS id", "CREATE VIEW feed AS TABLE staging");
    for (String mode : List.of("extended", "simple", "extended")) {
      cluster
          .connect(
              1, "user=wharf&preferQueryMode=%s&currentSchema=%s".formatted(mode, getSchemaName()))
          .execute("BEGIN; %s; %s; COMMIT".formatted(setKey(), job));
    }
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void keyAfterWriteIsRefusedInEveryRunSoStatisticsNeverCountTwice() {
    for (SqlClient client : List.of(first, second)) {
      client.execute("BEGIN", INSERT);
      assertThat(
              client.query(
                  "SELECT n_live_tup FROM pg_stat_user_tables WHERE schemaname = current_schema()"))
          .isEqualTo("3");
      assertThatThrownBy(() -> client.execute(setKey()))
          .hasMessageContainingAll("SQLSTATE 55000", "must precede the first write");
      assertThat(client.tryExecute("COMMIT")).startsWith("08");
    }
    assertDurableResult(ROWS, "1 0, 2 0");
  }

  @Test
  void keyStaysUnusedIfEveryWriteWasRolledBack() throws SQLException {
    List<String> job = List.of("SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s");
    assertThat(runJob(first, getSchemaName(), job)).containsExactly("0", "2", "0", "0");
    first.execute(INSERT);
    assertThat(runJob(second, getSchemaName(), job)).containsExactly("0", "3", "0", "0");
    second.execute("BEGIN", setKey(), "DELETE FROM t WHERE id = 1", "COMMIT");
    assertDurableResult(ROWS, "2 0, 3 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void queryOfTableThatTheFirstRunDroppedNamesTheCommittedKey(String mode) {
    first.execute("CREATE TABLE staging AS SELECT 3 AS id");
    first.execute("BEGIN", setKey(), "TABLE staging", "DROP TABLE staging", "COMMIT");
    SqlClient retry =
        cluster.connect(
            1, "user=wharf&preferQueryMode=%s&currentSchema=%s".formatted(mode, getSchemaName()));
    retry.execute("BEGIN", setKey());
    assertThatThrownBy(() -> retry.execute("TABLE staging"))
        .hasMessageContainingAll("SQLSTATE 42P01", "is already committed at version");
  }

  @Test
  void overlappingRunFailsBeforeItReadsBothRuns() {
    second.execute("BEGIN", setKey(), INSERT);
    first.execute("BEGIN", setKey(), INSERT, "COMMIT");
    assertThat(second.tryExecute(ROWS)).isEqualTo("40001");
    second.execute("ROLLBACK", "BEGIN", setKey(), INSERT, "COMMIT");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + " | " + ROWS,
        "CREATE TABLE u (id int) | " + ROWS,
        "CREATE TABLE u (id int) | COMMIT",
        "CREATE SCHEMA overlapping_run | " + ROWS
      })
  void overlappingRunGetsNoErrorFromTheFirstRunsChanges(String script) {
    List<String> statements = List.of(script.split(" \\| "));
    first.execute("ALTER TABLE t SET (unique_key = 'id')");
    second.execute("BEGIN", setKey(), statements.getFirst());
    first.execute("BEGIN", setKey(), statements.getFirst(), "COMMIT");
    assertThat(second.tryExecute(statements.getLast())).isEqualTo("40001");
    second.execute("ROLLBACK", "BEGIN", setKey(), statements.getFirst(), "COMMIT");
  }

  @Test
  void keyedRunGetsUniqueViolationFromAnotherTransaction() {
    first.execute("ALTER TABLE t SET (unique_key = 'id')");
    second.execute("BEGIN", setKey(), INSERT);
    first.execute(INSERT);
    assertThat(second.tryExecute(ROWS)).isEqualTo("23505");
    second.execute("ROLLBACK");
  }

  @Test
  void overlappingRunCommitsOnlyIfItHadTheResultsOfTheFirst() {
    String update = "UPDATE t SET v = v + 1";
    SqlClient third = connect(0);
    third.execute("BEGIN", setKey(), update);
    first.execute(INSERT);
    second.execute("BEGIN", setKey(), update);
    first.execute("BEGIN", setKey(), update, "COMMIT");
    assertThat(second.tryExecute("COMMIT")).as("after UPDATE 3").isEqualTo(SqlClient.SUCCESS);
    assertThat(third.tryExecute("COMMIT")).as("after UPDATE 2").isEqualTo("40001");
    assertDurableResult(ROWS, "1 1, 2 1, 3 1");
  }

  @Test
  void writeThatWaitsForTheFirstRunsReservationBecomesItsRetry() {
    String update = "UPDATE t SET v = v + 1 WHERE id = 1";
    // A conflict makes the next write of each session reserve its rows.
    for (SqlClient client : List.of(first, second)) {
      client.execute("BEGIN", update);
      connect(0).execute(update);
      assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
    }
    first.execute("BEGIN", setKey(), update);
    CompletableFuture<String> rerun = second.startExecution(setKey() + "; " + update);
    SqlClient observer = connect(1);
    Concurrency.waitUntil(
        "the rerun waits for the reservation",
        () ->
            observer.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'blocked'") == 1);
    first.execute("COMMIT");
    assertThat(rerun.join()).isEqualTo(SqlClient.SUCCESS);
    assertDurableResult(ROWS, "1 3, 2 0");
  }

  @Test
  void pinnedSnapshotThatLacksTheFirstRunSkipsNoWrite() {
    second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", setKey(), ROWS);
    first.execute("BEGIN", setKey(), INSERT, "COMMIT");
    assertThat(second.tryExecute(INSERT)).isEqualTo("40001");
  }

  @Test
  void temporaryWritesRunOnTheCommittedRowsInEverySession() {
    for (SqlClient client : List.of(first, first, second)) {
      client.execute(
          "BEGIN",
          setKey(),
          "DROP TABLE IF EXISTS copied",
          INSERT,
          "CREATE TEMP TABLE copied AS SELECT * FROM t",
          "COMMIT");
      assertThat(client.query("SELECT id FROM copied ORDER BY id")).isEqualTo("1, 2, 3");
    }
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void temporaryWriteOfTheFirstRunNeverChangesPermanentNamesake() {
    first.execute("CREATE TABLE progress (id int)", "CREATE TEMP TABLE progress (id int)");
    String job = setKey() + "; INSERT INTO progress VALUES (1); " + INSERT;
    first.execute(job);
    assertThat(second.tryExecute(job)).isEqualTo("55000");
    assertThat(second.queryLong("SELECT count(*) FROM progress")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv", "binary", "parquet"})
  void retryComparesCopyDataWithoutItsTable(String format) throws SQLException, IOException {
    CopyManager copy = first.getConnection().unwrap(PGConnection.class).getCopyAPI();
    List<String> outcomes = new ArrayList<>();
    for (int id : new int[] {3, 3, 4}) {
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      copy.copyOut(
          "COPY (SELECT %d AS id, 0 AS v) TO STDOUT (FORMAT %s)".formatted(id, format), data);
      first.execute("BEGIN", setKey(), "CREATE TABLE staging (LIKE t)");
      assertThat(
              copy.copyIn(
                  "COPY staging FROM STDIN (FORMAT %s)".formatted(format),
                  new ByteArrayInputStream(data.toByteArray())))
          .isOne();
      outcomes.add(first.tryExecute("INSERT INTO t TABLE staging; DROP TABLE staging; COMMIT"));
    }
    assertThat(outcomes).containsExactly(SqlClient.SUCCESS, SqlClient.SUCCESS, "55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void writeToDroppedTableNeedsDeclaredParameterTypes() throws SQLException {
    runStagingJob(Types.INTEGER);
    runStagingJob(Types.INTEGER);
    assertThatThrownBy(() -> runStagingJob(Types.OTHER))
        .hasMessageContaining("is already committed")
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void transactionWithOversizedResultsCommitsOnceAndRefusesItsRetry() {
    String job =
        "BEGIN; "
            + setKey()
            + "; SAVEPOINT s; "
            + "TRUNCATE t; ROLLBACK TO s; ".repeat(420)
            + INSERT
            + "; COMMIT";
    first.execute(job);
    assertThatThrownBy(() -> second.execute(job))
        .hasMessageContainingAll("SQLSTATE 55000", "is already committed", "4096 bytes");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void commitRefusesDifferenceAfterTheLastChecksum() {
    String job = "BEGIN; " + setKey() + "; COMMENT ON TABLE t IS 'x'".repeat(40) + "; %s; COMMIT";
    first.execute(job.replace("%s", INSERT), job.replace("%s", INSERT));
    assertThat(first.tryExecute(job.replace("%s", "INSERT INTO t VALUES (4, 0)")))
        .isEqualTo("55000");
    assertThat(
            second.tryExecute(
                job.replace("%s", "SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; " + INSERT)))
        .isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void retryCannotCommitTheResultOfRolledBackWrite() {
    first.execute(
        "BEGIN", setKey(), "SAVEPOINT s", "DELETE FROM t WHERE random() < 0.5", "ROLLBACK TO s");
    first.execute("DELETE FROM t WHERE random() < 0.5", "COMMIT");
    assertThat(second.tryExecute(setKey() + "; DELETE FROM t WHERE random() < 0.5"))
        .isEqualTo("55000");
  }

  @Test
  void randomJobsReturnEqualResultsInEachRun() throws SQLException {
    first.execute("ALTER TABLE t SET (unique_key = 'id')");
    List<String> writes =
        List.of(
            "INSERT INTO t VALUES (#, 0)",
            "INSERT INTO t VALUES (#, 1)",
            "DELETE FROM t WHERE id = #",
            "UPDATE t SET v = v + 1 WHERE id <= #",
            "CREATE TABLE u# AS TABLE t",
            "DROP TABLE u#",
            "DROP TABLE IF EXISTS u#",
            "INSERT INTO u# TABLE t",
            "ROLLBACK TO start");
    SplittableRandom random = new SplittableRandom(1);
    List<String> allResults = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      List<String> job =
          random
              .ints(random.nextInt(7), 0, writes.size())
              .mapToObj(
                  choice -> writes.get(choice).replace("#", Integer.toString(random.nextInt(3))))
              .collect(Collectors.toCollection(ArrayList::new));
      job.add("UPDATE t SET v = v + 1");
      List<String> expected = runJob(first, getSchemaName() + "-" + index, job);
      String rows = first.query(ROWS);
      assertThat(runJob(second, getSchemaName() + "-" + index, job))
          .as("%s", job)
          .isEqualTo(expected)
          .endsWith("0");
      assertThat(second.query(ROWS)).isEqualTo(rows);
      allResults.addAll(expected);
    }
    assertThat(allResults).contains("23505", "42P01", "42P07", "2");
  }

  @Test
  void archivedKeysAreFoundByEveryCoordinatorAfterCollection() throws IOException {
    List<String> jobs =
        IntStream.range(0, 400)
            .mapToObj(
                index ->
                    "SET LOCAL wharf.idempotency_key = '%0256d'; INSERT INTO t VALUES (%d, 1)"
                        .formatted(index, index))
            .toList();
    jobs.forEach(first::execute);
    Concurrency.waitUntil(
        "the keys are archived",
        () -> second.queryLong("SELECT count(*) FROM system.idempotency_runs") > 0);
    first.execute("VACUUM RETAIN '0 seconds'", "CREATE USER visitor");
    String objectNames = "SELECT object_names FROM system.idempotency_runs";
    assertThat(cluster.store.list("data/0/"))
        .extracting(object -> object.name())
        .containsExactlyInAnyOrder(first.query(objectNames).split(", ", -1));
    assertThat(cluster.connect(0, "user=visitor").query(objectNames)).isEmpty();
    jobs.forEach(first::execute);
    jobs.forEach(second::execute);
    assertThat(second.query("RESOLVE IDEMPOTENCY KEY '%0256d'".formatted(0)))
        .matches("t \\d+ 0 INSERT 0 1 1");
    assertDurableResult("SELECT sum(v) FROM t", "400");
  }

  private void runStagingJob(int parameterType) throws SQLException {
    first.execute("BEGIN", setKey(), "CREATE TABLE staging (id int)");
    try (PreparedStatement insert =
        first.getConnection().prepareStatement("INSERT INTO staging VALUES (?)")) {
      insert.setObject(1, "3", parameterType);
      insert.execute();
    }
    first.execute("INSERT INTO t SELECT id, 0 FROM staging", "DROP TABLE staging", "COMMIT");
  }

  /**
   * Returns the row count or SQLSTATE of each statement and of COMMIT. It continues after errors.
   */
  private static List<String> runJob(SqlClient client, String key, List<String> job)
      throws SQLException {
    client.execute(
        "BEGIN", "SET LOCAL wharf.idempotency_key = '%s'".formatted(key), "SAVEPOINT start");
    List<String> results = new ArrayList<>();
    try (Statement statement = client.getConnection().createStatement()) {
      for (String sql : job) {
        client.execute("SAVEPOINT step");
        try {
          results.add(Integer.toString(statement.executeUpdate(sql)));
        } catch (SQLException e) {
          results.add(e.getSQLState());
          client.execute("ROLLBACK TO step");
        }
      }
      results.add(Integer.toString(statement.executeUpdate("COMMIT")));
    }
    return results;
  }

  private String setKey() {
    return "SET LOCAL wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }
}
