package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Idempotency keys, their resolution, and the versions that statements report. */
class IdempotencyTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String INSERT = "INSERT INTO t VALUES (4, 0)";

  @BeforeEach
  void createThreeRows() {
    createTable(3);
  }

  @Test
  void reportsSnapshotAndCommitThatTimeTravelConfirms() throws SQLException {
    assertThat(first.collectNotices(ROWS)).isEmpty();
    first.execute("SET wharf.report_versions = on");
    List<String> notices = first.collectNotices(addKey(INCREMENT));
    long sequence =
        first.queryLong(
            "SELECT sequence FROM system.commits WHERE idempotency_key = '%s'"
                .formatted(getSchemaName()));

    assertThat(notices).hasSize(2).endsWith("commit " + sequence + " position 0");
    String valueAt = "SELECT v FROM t FOR VERSION AS OF %s WHERE id = 1";
    assertThat(first.query(valueAt.replace("%s", notices.getFirst().replace("snapshot ", ""))))
        .isEqualTo("0");
    assertThat(first.query(valueAt.replace("%s", Long.toString(sequence)))).isEqualTo("1");
    assertThat(second.query(resolveKey())).isEqualTo("t " + sequence + " 0 UPDATE 1 1");
    assertThat(first.collectNotices("DELETE FROM t WHERE id = 9"))
        .singleElement()
        .asString()
        .startsWith("snapshot ");
    assertThat(first.collectNotices(addKey(INCREMENT))).contains(notices.getLast());
  }

  @Test
  void keyResolvedAsNotCommittedRefusesRunningAndLaterWrites() {
    first.execute("BEGIN", setKey(), INCREMENT);
    assertThat(second.query(resolveKey())).isEqualTo("f null null null null");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    assertThat(first.tryExecute(addKey(INCREMENT))).isEqualTo("55000");
    assertThat(first.query(resolveKey())).isEqualTo("f null null null null");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (5, 0)",
        "DELETE FROM t",
        "ERASE FROM t WHERE id = 2",
        "TRUNCATE t",
        "EXPLAIN ANALYZE DELETE FROM t"
      })
  void refusesOtherStatementUnderCommittedKeyAndStillSkipsTheRetry(String other) {
    first.execute("ALTER TABLE t SET (erase_key = 'id')", addKey(INSERT));
    assertThat(first.tryExecute(addKey(other))).isEqualTo("55000");
    assertThat(first.execute("BEGIN", setKey(), "insert into t /* attempt 2 */ values (4,0);"))
        .isOne();
    first.execute("COMMIT");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void eraseIsBoundToItsKeysAlsoInTheSimpleProtocol() throws SQLException {
    first.execute("ALTER TABLE t SET (erase_key = 'id')");
    try (SqlClient client =
        new SqlClient(
            first.getConnection().getMetaData().getURL()
                + "&preferQueryMode=simple&currentSchema="
                + getSchemaName())) {
      for (int run = 0; run < 2; run++) {
        assertThat(client.tryExecute(setKey() + "; ERASE FROM t WHERE id = 1"))
            .isEqualTo(SqlClient.SUCCESS);
      }
      assertThat(client.tryExecute(setKey() + "; ERASE FROM t WHERE id = 2")).isEqualTo("55000");
    }
    assertDurableResult(ROWS, "2 0, 3 0");
  }

  @Test
  void refusesRetryWithOtherParametersOrPreparedText() throws SQLException {
    first.execute("BEGIN", setKey());
    insertBatch(4, 1);
    first.execute("COMMIT", "BEGIN", setKey());
    assertRefused(() -> insertBatch(5, 1));
    first.execute("ROLLBACK");

    String otherKey = setKey().replace("= '", "= 'other-");
    first.execute("PREPARE p AS " + INCREMENT, otherKey + "; EXECUTE p");
    second.execute("PREPARE p AS DELETE FROM t");
    assertThat(second.tryExecute(otherKey + "; EXECUTE p")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  @Test
  void refusesRetryWithMoreOrFewerWrites() {
    first.execute("BEGIN", setKey(), INCREMENT, INCREMENT, "COMMIT");
    assertThat(first.tryExecute(addKey(INCREMENT))).isEqualTo("55000");
    first.execute("BEGIN", setKey(), INCREMENT, INCREMENT);
    assertThat(first.tryExecute("DELETE FROM t")).isEqualTo("55000");
    first.execute("ROLLBACK");
    assertDurableResult(ROWS, "1 2, 2 0, 3 0");
  }

  @Test
  void refusesRetryOnReplacedTable() {
    first.execute(addKey(INCREMENT), "DROP TABLE t");
    createTable(1);
    assertThat(first.tryExecute(addKey(INCREMENT))).isEqualTo("55000");
  }

  @Test
  void rolledBackSavepointLeavesKeyAndCommandTagUnused() {
    first.execute("BEGIN", setKey(), "SAVEPOINT s", INCREMENT, "ROLLBACK TO s", "COMMIT");
    first.execute(
        "BEGIN", setKey(), INCREMENT, "SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s", "COMMIT");
    assertThat(first.query(resolveKey())).endsWith(" UPDATE 1 1");
    assertThat(first.execute("BEGIN", setKey(), INCREMENT)).isOne();
    first.execute("COMMIT");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void temporaryTablesNeitherConsumeKeyNorAreDiscarded() {
    for (SqlClient client : List.of(first, second)) {
      client.execute(
          "BEGIN",
          setKey(),
          "CREATE TEMP TABLE staging (id integer)",
          "INSERT INTO staging VALUES (4)",
          "INSERT INTO t SELECT id, 0 FROM staging",
          "INSERT INTO staging VALUES (5)",
          "COMMIT");
      assertThat(client.query("SELECT id FROM staging ORDER BY id")).isEqualTo("4, 5");
    }
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void keyOutlivesHistoryAndResetBeforeCommit() {
    for (int run = 0; run < 2; run++) {
      first.execute(
          "BEGIN",
          setKey(),
          INCREMENT,
          "RESET wharf.idempotency_key",
          "COMMIT",
          "VACUUM RETAIN '0 seconds'",
          "VACUUM RETAIN '0 seconds'");
    }
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void longBatchIsRefusedInAutocommitModeAndAppliedOnceInTransaction() throws SQLException {
    for (int setCount : new int[] {1, 20}) {
      String[] batch =
          Stream.concat(
                  Collections.nCopies(setCount, setKey()).stream(),
                  Collections.nCopies(270, INSERT).stream())
              .toArray(String[]::new);
      assertRefused(() -> executeBatch(first, batch));
    }
    assertThat(first.queryLong("SELECT count(*) FROM t")).isEqualTo(3);
    for (int run = 0; run < 2; run++) {
      first.execute("BEGIN", setKey());
      insertBatch(4, 270);
      first.execute("COMMIT");
    }
    assertDurableResult("SELECT count(*), count(DISTINCT id) FROM t", "273 273");
  }

  @Test
  void retryThatOverlapsTheFirstCommitReturnsNoDiscardedRows() {
    Pause pause = cluster.pauseNextCall(StoreCall::appendsToLog);
    CompletableFuture<String> firstRun =
        first.startExecution(addKey(INSERT + " RETURNING random()"));
    pause.awaitCall();
    CompletableFuture<String> retry = second.startExecution(addKey(INSERT + " RETURNING random()"));
    SqlClient observer = cluster.connect(1);
    Concurrency.waitUntil(
        "both runs are committing",
        () ->
            observer.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'committing'")
                == 2);
    pause.resume();
    assertThat(List.of(firstRun.join(), retry.join())).containsExactly(SqlClient.SUCCESS, "40001");
    assertThat(second.tryExecute(addKey(INSERT + " RETURNING random()"))).isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRecurringWriteWithoutKeyBesideAnotherSessionsRetry() {
    SqlClient pooled = connect(0);
    first.execute(addKey(INSERT));
    pooled.execute(INCREMENT);
    first.execute("BEGIN", setKey());
    pooled.execute(INCREMENT);
    first.execute(INSERT, "COMMIT");
    assertDurableResult(ROWS, "1 2, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRecurringWriteWithoutKeyBesideRetryOnNewConnection() {
    SqlClient other = connect(0);
    first.execute("BEGIN", setKey(), INSERT);
    other.execute(INCREMENT);
    first.close();
    second.execute("BEGIN", setKey());
    other.execute(INCREMENT);
    second.execute(INSERT, "COMMIT");
    assertDurableResult(ROWS, "1 2, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRetryAfterConflictWithEqualWriteWithoutKey() {
    SqlClient other = connect(0);
    first.execute("BEGIN", setKey(), INCREMENT);
    other.execute(INCREMENT);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    first.execute(addKey(INCREMENT));
    other.execute(INCREMENT);
    assertDurableResult(ROWS, "1 3, 2 0, 3 0");
  }

  @Test
  void refusesCopyWithOtherRows() throws SQLException, IOException {
    CopyManager copy = first.getConnection().unwrap(PGConnection.class).getCopyAPI();
    first.execute("BEGIN", setKey());
    copy.copyIn("COPY t FROM STDIN", new StringReader("4\t0\n"));
    first.execute("COMMIT", "BEGIN", setKey());
    copy.copyIn("COPY t FROM STDIN", new StringReader("5\t0\n"));
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  private static void executeBatch(SqlClient client, String... statements) throws SQLException {
    try (Statement batch = client.getConnection().createStatement()) {
      for (String sql : statements) {
        batch.addBatch(sql);
      }
      batch.executeBatch();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t",
        "SELECT count(*) FROM t_view",
        "SELECT sum(live_row_count) FROM system.tables WHERE schema_name = current_schema()",
        "FETCH ALL FROM report"
      })
  void retryReadsTheWritesOfItsFirstRunOnce(String query) {
    first.execute("CREATE VIEW t_view AS SELECT * FROM t");
    String declare = "DECLARE report CURSOR WITH HOLD FOR SELECT count(*) FROM t";
    first.execute(
        "BEGIN", setKey(), INSERT, "INSERT INTO t VALUES (5, 0)", declare, query, "COMMIT");

    second.execute("BEGIN", setKey(), INSERT, "INSERT INTO t VALUES (5, 0)", declare);
    second.execute("EXPLAIN SELECT * FROM t", "PREPARE planned AS SELECT * FROM t");
    assertThat(second.query(query)).isEqualTo("5");
    second.execute("COMMIT");
    assertDurableResult("SELECT count(*) FROM t", "5");
  }

  @Test
  void statisticsOfRetryOmitTheWritesThatItsCommitDiscards() {
    String statistics =
        "SELECT n_live_tup, reltuples::int FROM pg_stat_user_tables JOIN pg_class c ON oid = relid WHERE c.relname = '%s' AND pg_table_is_visible(oid)";
    first.execute("CREATE TEMPORARY TABLE progress (id int)");
    for (int run = 1; run <= 2; run++) {
      first.execute(
          "BEGIN",
          setKey(),
          INSERT,
          "INSERT INTO t VALUES (5, 0)",
          "INSERT INTO progress VALUES (1)");
      assertThat(first.query(statistics.formatted("t"))).isEqualTo("5 5");
      assertThat(first.query(statistics.formatted("progress"))).isEqualTo(run + " " + run);
      first.execute("COMMIT");
    }
    assertDurableResult("SELECT count(*) FROM t", "5");
  }

  @Test
  void statisticsOfRetryCountTheCommittedReplacementOfTable() {
    first.execute(
        "CREATE ROLE rebuilder",
        "GRANT ALL ON SCHEMA %s TO rebuilder".formatted(getSchemaName()),
        "ALTER TABLE t OWNER TO rebuilder",
        "SET ROLE rebuilder");
    for (int run = 1; run <= 2; run++) {
      first.execute(
          "BEGIN",
          setKey(),
          "CREATE TABLE rebuilt AS SELECT * FROM t",
          "INSERT INTO rebuilt VALUES (5, 0)",
          "DROP TABLE t",
          "ALTER TABLE rebuilt RENAME TO t");
      assertThat(
              first.query(
                  "SELECT n_live_tup FROM pg_stat_user_tables WHERE schemaname = current_schema() AND relname = 't'"))
          .isEqualTo("4");
      first.execute("COMMIT");
    }
    assertDurableResult("SELECT count(*) FROM t", "4");
  }

  @Test
  void overlappingRetryThatReadItsWritesIsNotAcknowledged() {
    second.execute("BEGIN", setKey(), INSERT, "SELECT count(*) FROM t");
    first.execute("BEGIN", setKey(), INSERT, "SELECT count(*) FROM t", "COMMIT");
    assertThat(second.tryExecute("COMMIT")).isEqualTo("40001");

    second.execute("BEGIN", setKey(), INSERT);
    assertThat(second.query("SELECT count(*) FROM t")).as("after a skipped write").isEqualTo("4");
    second.execute("COMMIT");
  }

  @Test
  void definitionWithNothingToDoCommitsItsKey() {
    String rename = addKey("ALTER TABLE IF EXISTS staging RENAME TO archived");
    first.execute(rename, rename);
    assertThat(second.query(resolveKey())).startsWith("t ").endsWith("ALTER TABLE 0");

    first.execute("CREATE TABLE staging (id int)");
    assertThat(first.tryExecute(rename)).isEqualTo("55000");
    assertThat(first.query("SELECT count(*) FROM staging")).isEqualTo("0");
  }

  @Test
  void retryWithNothingToDoRepeatsTheRunThatCreatedTheTable() throws SQLException {
    String create = addKey("CREATE TABLE IF NOT EXISTS staging (id int)");
    first.execute(create);

    assertThat(first.collectNotices(create))
        .anyMatch(notice -> notice.contains("already committed"));
  }

  private void insertBatch(int firstId, int rowCount) throws SQLException {
    try (PreparedStatement insert =
        first.getConnection().prepareStatement("INSERT INTO t VALUES (?, 0)")) {
      for (int index = 0; index < rowCount; index++) {
        insert.setInt(1, firstId + index);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
  }

  private String addKey(String sql) {
    return setKey() + "; " + sql;
  }

  private String setKey() {
    return "SET LOCAL wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }

  private String resolveKey() {
    return "RESOLVE IDEMPOTENCY KEY '%s'".formatted(getSchemaName());
  }
}
