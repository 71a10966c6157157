package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Isolation, idempotency keys, read modes, timeouts and cancellation. */
class TransactionTest extends InProcessClusterTest {
  private static final int CURSOR_ROW_COUNT = 30_000;
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 1";

  @BeforeEach
  void createThreeRows() {
    createTable(3);
  }

  @Test
  void statementsSeeOwnWritesAndNewCommitsOnceAcrossCompaction() {
    first.execute("BEGIN", INCREMENT, INCREMENT, "INSERT INTO t VALUES (4, 0)");
    second.execute("DELETE FROM t WHERE id = 2", "OPTIMIZE t");
    assertThat(second.query(ROWS)).isEqualTo("1 0, 3 0");
    assertThat(first.query(ROWS)).isEqualTo("1 2, 3 0, 4 0");
    first.execute("DELETE FROM t WHERE id = 4", "COMMIT");
    assertDurableResult(ROWS, "1 2, 3 0");
  }

  @Test
  void savepointRestoresRowsAndFailedTransactionAcrossCompaction() {
    first.execute("BEGIN", INCREMENT, "SAVEPOINT s", "DELETE FROM t WHERE id <> 2");
    second.execute("DELETE FROM t WHERE id = 2", "OPTIMIZE t");
    assertThat(first.query(ROWS)).isEmpty();
    assertThat(first.tryExecute("SELECT 1 / 0")).isEqualTo("22012");
    assertThat(first.tryExecute("SELECT 1")).isEqualTo("25P02");
    first.execute("ROLLBACK TO s", "COMMIT");
    assertDurableResult(ROWS, "1 1, 3 0");
  }

  @Test
  void rollbackErrorAndDisconnectionApplyNothing() {
    first.execute("BEGIN", INCREMENT, "ROLLBACK");
    assertThat(first.tryExecute(INCREMENT + "; SELECT 1 / 0")).isEqualTo("22012");
    second.execute("BEGIN", "TRUNCATE t");
    second.close();
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void repeatableReadKeepsItsSnapshot() {
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", ROWS);
    second.execute(INCREMENT, "OPTIMIZE t");
    assertThat(first.query(ROWS)).isEqualTo("1 0, 2 0, 3 0");
    first.execute("COMMIT");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t WHERE v = 0 | INSERT INTO t VALUES (9, 0) | 40001",
        "DELETE FROM t WHERE v = 0 | INSERT INTO t VALUES (9, 1) | 00000",
        "DELETE FROM t WHERE id = 1 OR v = 5 | UPDATE t SET v = 5 WHERE id = 2 | 40001",
        "DELETE FROM t WHERE id % 2 = 1 | INSERT INTO t VALUES (2, 0), (8, 0) | 00000",
        "INSERT INTO t SELECT max(id) + 1, 0 FROM t | INSERT INTO t VALUES (4, 0) | 40001",
        "MERGE INTO t USING (VALUES (9)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (9, 0) | INSERT INTO t VALUES (9, 1) | 40001",
        "MERGE INTO t USING (VALUES (9), (1)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0) | DELETE FROM t WHERE id = 1 | 40001",
        "MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE | INSERT INTO t VALUES (9, 0) | 40001",
        "DELETE FROM t WHERE id = 1 AND id NOT IN (SELECT v FROM t) | INSERT INTO t VALUES (9, NULL) | 40001",
        "DELETE FROM t WHERE id = 1 AND NOT EXISTS (SELECT FROM t u WHERE u.v = t.id) | INSERT INTO t VALUES (9, 1) | 40001",
        "DELETE FROM t WHERE id IN (SELECT min(id) FROM t) | INSERT INTO t VALUES (0, 0) | 40001",
        "DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 1) | INSERT INTO t VALUES (0, 0) | 40001",
        "UPDATE t SET v = 1 WHERE id = 1 | TRUNCATE t | 40001",
        "UPDATE t SET v = 1 WHERE id = 1 | ALTER TABLE t ADD COLUMN w integer | 40001",
        "UPDATE t SET v = 1 WHERE id = 1 | UPDATE t SET v = 1 WHERE id = 2 | 00000"
      })
  void commitConflictsExactlyWithChangesOfItsReadSet(
      String prepared, String concurrent, String expectedState) {
    first.execute("BEGIN", prepared);
    second.execute(concurrent);
    assertThat(first.tryExecute("COMMIT")).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
  void writeSkewIsRefused(String level) {
    first.execute("BEGIN ISOLATION LEVEL " + level, "SELECT sum(v) FROM t", INCREMENT);
    second.execute(
        "BEGIN ISOLATION LEVEL " + level,
        "SELECT sum(v) FROM t",
        "UPDATE t SET v = 1 WHERE id = 2");
    first.execute("COMMIT");
    assertThat(second.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void conflictIsReportedBeforeNextStatementCanSeeRowTwice() {
    first.execute("BEGIN", INCREMENT);
    second.execute(INCREMENT);
    assertThat(first.tryExecute(ROWS)).isEqualTo("40001");
  }

  @Test
  void idempotencyKeyCoversOneCommitAndReturnsItsResult() {
    assertThat(first.execute("BEGIN", setKey(), "DELETE FROM t WHERE id > 1")).isEqualTo(2);
    first.execute("COMMIT");
    assertThat(second.execute("BEGIN", setKey(), "DELETE FROM t WHERE id > 1")).isEqualTo(2);
    second.execute("COMMIT");
    second.execute(INCREMENT);
    assertDurableResult(ROWS, "1 1");
  }

  @Test
  void idempotencyKeyCoversExplicitTransaction() {
    first.execute("BEGIN", setKey(), INCREMENT, "INSERT INTO t VALUES (4, 0)");
    second.execute("BEGIN", setKey(), INCREMENT, "INSERT INTO t VALUES (4, 0)", "COMMIT");
    assertThat(first.tryExecute("COMMIT")).isEqualTo(SUCCESS);
    second.execute("BEGIN", setKey(), INCREMENT, "INSERT INTO t VALUES (4, 0)", "COMMIT");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  @Test
  void idempotencyKeyKeepsImplicitTransactionAtomic() {
    assertThat(first.tryExecute(setKey() + "; " + INCREMENT + "; SELECT 1 / 0")).isEqualTo("22012");
    assertThat(second.query(ROWS)).isEqualTo("1 0, 2 0, 3 0");
    for (int run = 0; run < 2; run++) {
      first.execute(setKey() + "; " + INCREMENT + "; INSERT INTO t VALUES (4, 0)");
    }
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  @Test
  void keyOfFailedRerunDoesNotDiscardNextWrite() {
    String create = "CREATE TABLE copied AS SELECT * FROM t";
    first.execute(setKey() + "; " + create);
    assertThat(first.tryExecute(setKey() + "; " + create)).isEqualTo(SqlClient.SUCCESS);
    assertThat(first.tryExecute(setKey() + "; " + create + " LIMIT 1")).isEqualTo("55000");
    first.execute(INCREMENT);
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void keyOfRolledBackTransactionStaysUnused() {
    first.execute("BEGIN", setKey(), INCREMENT, "ROLLBACK", "DELETE FROM t WHERE false");
    first.execute(setKey() + "; " + INCREMENT);
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void idempotencyKeyCoversCopyFromClient() throws IOException, SQLException {
    for (int run = 0; run < 2; run++) {
      first.execute("BEGIN", setKey());
      assertThat(
              first
                  .getConnection()
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader("4,0\n")))
          .isOne();
      first.execute("COMMIT");
    }
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void rerunAfterLostConnectionIsAppliedOnce() throws SQLException {
    Pause pause = cluster.pauseNextCall(StoreCall::appendsToLog);
    CompletableFuture<String> lost = first.startExecution(setKey() + "; " + INCREMENT);
    pause.awaitCall();
    first.getConnection().abort(Runnable::run);
    assertThat(lost.join()).startsWith("08");
    CompletableFuture<String> rerun = second.startExecution(setKey() + "; " + INCREMENT);
    pause.resume();
    assertThat(rerun.join()).isEqualTo(SUCCESS);
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void pastVersionIsReadableUntilItExpires() {
    String pastRows =
        "SELECT id, v FROM t FOR VERSION AS OF %d ORDER BY id".formatted(getSequence());
    first.execute(INCREMENT, "DELETE FROM t WHERE id = 2", "OPTIMIZE t");
    assertThat(second.query(pastRows)).isEqualTo("1 0, 2 0, 3 0");
    first.execute("VACUUM RETAIN '0 seconds'");
    assertThat(second.tryExecute(pastRows)).isEqualTo("72000");
  }

  /** P7. */
  @Test
  void coordinatorWithoutPeerAndStoreServesOnlyLastKnownReads() {
    String pastRows =
        "SELECT id, v FROM t FOR VERSION AS OF %d ORDER BY id".formatted(getSequence());
    assertThat(first.query(ROWS)).isEqualTo("1 0, 2 0, 3 0");
    cluster.killNode("coordinator-1");
    assertThat(first.query(ROWS)).as("with the store's proof").isEqualTo("1 0, 2 0, 3 0");
    disconnectFirstCoordinatorFromStore();
    assertThat(first.tryExecute(ROWS)).isEqualTo("57P03");
    assertThat(first.tryExecute(pastRows)).isEqualTo("57P03");
    first.execute("SET wharf.read_mode = 'last_known'");
    assertThat(first.query(pastRows)).isEqualTo("1 0, 2 0, 3 0");
    assertThat(first.query(ROWS)).isEqualTo("1 0, 2 0, 3 0");
    assertThat(first.tryExecute(INCREMENT)).isEqualTo("25006");
  }

  /** P1: the proof of a Parse holds only for an Execute that had arrived by then. */
  @Test
  void executeThatArrivesAfterItsParseNeedsAProofOfItsOwn() throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/wharf?user=wharf&prepareThreshold=-1"
            .formatted(cluster.getClientPort(0));
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement statement = connection.prepareStatement(ROWS)) {
      connection.setSchema(first.query("SELECT current_schema()"));
      statement.executeQuery().close();
      try (PreparedStatement other = connection.prepareStatement("SELECT v FROM t")) {
        assertThat(other.getMetaData().getColumnCount()).isEqualTo(1);
      }
      cluster.killNode("coordinator-1");
      disconnectFirstCoordinatorFromStore();
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(statement::executeQuery)
          .extracting(SQLException::getSQLState)
          .isEqualTo("57P03");
    }
  }

  private void disconnectFirstCoordinatorFromStore() {
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().equals("coordinator-0")) {
            throw new IOException("connection timed out");
          }
          return call.action().call();
        });
  }

  @Test
  void waitForReservationEndsByTimeoutOrCancelAndRetrySucceeds() {
    Reserved merge = startReservedMerge();
    assertThat(second.execute("DELETE FROM t WHERE id = 3"))
        .as("a row outside the reservation")
        .isOne();
    second.execute("SET lock_timeout = '100ms'");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 1")).isEqualTo("55P03");
    second.execute("SET lock_timeout = '1h'", "SET statement_timeout = '200ms'");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 1")).isEqualTo("57014");
    second.execute(
        "RESET ALL", "SET search_path = " + getSchemaName(), "BEGIN", "DELETE FROM t WHERE id = 1");
    assertCancelEnds(second, "COMMIT");

    second.execute("BEGIN", "DELETE FROM t WHERE id = 1");
    CompletableFuture<String> commit = second.startExecution("COMMIT");
    merge.pause().resume();
    assertThat(merge.sqlState().join()).isEqualTo(SUCCESS);
    assertThat(commit.join()).isEqualTo("40001");
    second.execute("DELETE FROM t WHERE id = 1");
    assertDurableResult(ROWS, "2 1");
  }

  /** The key set is stored after the statement's first snapshot, and before its reservation. */
  @Test
  void longStatementPinsItsSnapshotAfterItsReservation() {
    first.execute(
        "CREATE TABLE s AS SELECT id FROM generate_series(1, 50000) id",
        "BEGIN ISOLATION LEVEL SERIALIZABLE");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".keys"));
    CompletableFuture<String> merge =
        first.startExecution(
            "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = v + 1; COMMIT");
    pause.awaitCall();
    second.execute("DELETE FROM t WHERE id = 1");
    pause.resume();
    assertThat(merge.join()).isEqualTo(SUCCESS);
    assertDurableResult(ROWS, "2 1, 3 1");
  }

  @Test
  void reservationOfIdleTransactionExpires() {
    first.execute("BEGIN");
    Reserved merge = startReservedMerge();
    merge.pause().resume();
    assertThat(merge.sqlState().join()).isEqualTo(SUCCESS);
    second.execute("DELETE FROM t WHERE id = 1");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_sleep(1000)",
        "SELECT pg_sleep(1000) FROM t",
        "VALUES (pg_sleep(1000))",
        "UPDATE t SET v = length(pg_sleep(1000))",
        "SELECT count(*) FROM generate_series(1, 1000000000000000) n WHERE n % 7 = 9"
      })
  void cancelAndTimeoutEndRunningStatement(String sql) {
    assertCancelEnds(first, sql);
    first.execute("SET statement_timeout = '50ms'");
    assertThat(first.tryExecute(sql)).isEqualTo("57014");
  }

  @Test
  void statementTimeoutExcludesTheTimeBetweenFetches() throws Exception {
    first.execute("SET statement_timeout = '3s'");
    try (Statement statement = first.getConnection().createStatement()) {
      ResultSet rows = openLargeCursor(statement);
      Thread.sleep(3100);
      assertThat(countRows(rows)).isEqualTo(CURSOR_ROW_COUNT);
    }
  }

  @Test
  void cancelReachesACursorThatIsOlderThanTheLastStatement() throws Exception {
    try (Statement statement = first.getConnection().createStatement()) {
      ResultSet rows = openLargeCursor(statement);
      first.execute("SELECT 1");
      for (int row = 0; row <= statement.getFetchSize(); row++) {
        assertThat(rows.next()).isTrue();
      }
      // A cancel request has an effect only during a fetch, as in PostgreSQL.
      rows.setFetchSize(1);
      CompletableFuture<Throwable> failure =
          CompletableFuture.supplyAsync(() -> catchThrowable(() -> countRows(rows)));
      while (!failure.isDone()) {
        first.cancel();
      }
      assertThat(failure.join()).hasFieldOrPropertyWithValue("SQLState", "57014");
    }
  }

  /** The result exceeds what a task returns with its reply, so reading it needs further fetches. */
  private static ResultSet openLargeCursor(Statement statement) throws SQLException {
    statement.getConnection().setAutoCommit(false);
    statement.setFetchSize(100);
    return statement.executeQuery(
        "SELECT repeat(md5(i::text), 16) FROM generate_series(1, " + CURSOR_ROW_COUNT + ") i");
  }

  private static int countRows(ResultSet rows) throws SQLException {
    int rowCount = 0;
    while (rows.next()) {
      rowCount++;
    }
    return rowCount;
  }

  private record Reserved(Pause pause, CompletableFuture<String> sqlState) {}

  /** Returns while a MERGE of ids 1 and 2 holds its reservation. */
  private Reserved startReservedMerge() {
    second.execute("CREATE TABLE s AS SELECT id FROM generate_series(1, 50000) id WHERE id <> 3");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> merge =
        first.startExecution(
            "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = v + 1");
    pause.awaitCall();
    return new Reserved(pause, merge);
  }

  /** A cancel request that precedes the statement is ignored, so it is repeated. */
  private static void assertCancelEnds(SqlClient client, String sql) {
    CompletableFuture<String> sqlState = client.startExecution(sql);
    Concurrency.waitUntil(
        "the statement is canceled",
        () -> {
          client.cancel();
          return sqlState.isDone();
        });
    assertThat(sqlState.join()).isEqualTo("57014");
  }

  private String setKey() {
    return "SET wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }

  private long getSequence() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }
}
