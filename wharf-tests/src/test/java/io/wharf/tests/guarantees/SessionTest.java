package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.workload.AdmissionLimits;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;

/** Session commands, prepared statements, idle transactions and idle cursors. */
class SessionTest extends InProcessClusterTest {
  @Test
  void cancelRequestBetweenFetchesSparesThePortal() throws SQLException {
    first.getConnection().setAutoCommit(false);
    try (Statement statement = first.getConnection().createStatement()) {
      statement.setFetchSize(10_000);
      ResultSet rows = statement.executeQuery("SELECT generate_series(1, 1000000)");
      first.cancel();
      int rowCount = 0;
      while (rows.next()) {
        rowCount++;
      }
      assertThat(rowCount).isEqualTo(1_000_000);
    }
  }

  @Test
  void createsTemporaryTableIfSearchPathStartsWithItsSchema() {
    first.execute(
        "SET search_path = pg_temp, " + getSchemaName(), "CREATE TABLE staging (id integer)");
    assertThat(first.tryExecute("TABLE pg_temp.staging")).isEqualTo(SqlClient.SUCCESS);
    assertThat(second.tryExecute("TABLE staging")).isEqualTo("42P01");
  }

  @Test
  void discardAllIsRefusedInsideTransaction() {
    first.execute("CREATE TEMP TABLE scratch AS SELECT 1 id", "BEGIN");
    assertThat(first.tryExecute("DISCARD ALL")).isEqualTo("25001");
    first.execute("ROLLBACK");
    assertThat(first.query("SELECT id FROM scratch")).isEqualTo("1");
  }

  @Test
  void readOnlyTransactionStaysSoAfterItsFirstQuery() {
    first.execute(
        "BEGIN READ ONLY", "SET TRANSACTION READ WRITE", "SELECT 1", "SET TRANSACTION READ ONLY");
    assertThat(first.tryExecute("SET TRANSACTION READ WRITE")).isEqualTo("25001");
  }

  @Test
  void statementTimestampAdvancesInsideTransaction() {
    assertThat(first.query("SELECT statement_timestamp() = now()")).isEqualTo("t");
    first.execute(
        "CREATE TABLE events (id integer, at timestamptz DEFAULT statement_timestamp())",
        "CREATE VIEW clock AS SELECT statement_timestamp() at",
        "BEGIN",
        "SELECT pg_sleep(0.01)",
        "INSERT INTO events (id) VALUES (1)");
    assertThat(
            first.query(
                "SELECT statement_timestamp() > now(), events.at > now(), clock.at > now() FROM events, clock"))
        .isEqualTo("t t t");
  }

  @Test
  void acceptsResetOfConnectionPool() {
    first.execute(
        "SET client_encoding = '''utf-8'''",
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;");
    assertThat(first.query("SHOW client_encoding")).isEqualTo("UTF8");
    assertThat(first.tryExecute("CLOSE missing")).isEqualTo("34000");
  }

  @Test
  void refusesUnknownDatabase() throws SQLException {
    String url = first.getConnection().getMetaData().getURL();
    assertThatThrownBy(() -> new SqlClient(url.replace("/wharf?", "/staging?")))
        .hasMessageContaining("SQLSTATE 3D000");
  }

  @Test
  void preparedQueryFailsAfterItsColumnsAreReordered() throws SQLException {
    createTable(1);
    try (PreparedStatement query = first.getConnection().prepareStatement("SELECT * FROM t")) {
      query.unwrap(PGStatement.class).setPrepareThreshold(1);
      query.executeQuery().close();
      second.execute("DROP TABLE t", "CREATE TABLE t (v integer, id integer)");
      first.execute("BEGIN");
      assertThatThrownBy(query::executeQuery)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    }
  }

  @Test
  void idleTransactionEndsAtItsTimeout() {
    createTable(1);
    String state = "SELECT state FROM system.sessions WHERE pid = " + first.getProcessId();
    first.execute("BEGIN", "DELETE FROM t", "SET idle_in_transaction_session_timeout = 10");
    Concurrency.waitUntil("the session has ended", () -> second.query(state).isEmpty());
    assertThat(first.tryExecute("COMMIT")).isEqualTo("25P03");
    assertThat(second.query("SELECT id FROM t")).isEqualTo("1");
  }

  @Test
  void shortQueryPassesHeavyQueriesOfTheSameUser() {
    int heavyCount = AdmissionLimits.DEFAULT.maxRunningCount() + 1;
    List<CompletableFuture<String>> heavyQueries =
        Stream.generate(() -> cluster.connect(0).startExecution("SELECT pg_sleep(600)"))
            .limit(heavyCount)
            .toList();
    String heavySessions = " FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'";
    Concurrency.waitUntil(
        "all have arrived",
        () -> second.queryLong("SELECT count(*)" + heavySessions) == heavyCount);

    assertThat(first.query("SELECT 1")).isEqualTo("1");
    assertThat(heavyQueries).noneMatch(CompletableFuture::isDone);
    second.query("SELECT pg_cancel_backend(pid)" + heavySessions);
    assertThat(heavyQueries).map(CompletableFuture::join).containsOnly("57014");
  }

  /**
   * The idle transaction reserves later, so the active one's reservation has outlived an expiry.
   */
  @Test
  void shortStatementsKeepReservation() {
    createTable(2);

    reserveRow(first, 1);
    second.execute("SET lock_timeout = 200");
    for (int round = 0; round < 2; round++) {
      SqlClient idle = connect(0);
      reserveRow(idle, 2);
      Concurrency.waitUntil(
          "the idle reservation has expired",
          () -> {
            first.execute("SAVEPOINT s");
            return second.tryExecute("UPDATE t SET v = 9 WHERE id = 2").equals(SqlClient.SUCCESS);
          });
      idle.execute("ROLLBACK");
    }
    assertThat(second.tryExecute("UPDATE t SET v = 9 WHERE id = 1")).isEqualTo("55P03");
  }

  /** The retry after a conflict reserves its rows. */
  private void reserveRow(SqlClient client, int id) {
    String update = "UPDATE t SET v = v + 1 WHERE id = " + id;
    client.execute("BEGIN", update);
    second.execute(update);
    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
    client.execute("BEGIN", update);
  }

  @Test
  void idleCursorsHoldNoSlot() throws SQLException {
    int cursorCount = AdmissionLimits.DEFAULT.maxRunningCount() + 1;
    List<ResultSet> cursors = new ArrayList<>();
    while (cursors.size() < cursorCount) {
      Connection connection = cluster.connect(0).getConnection();
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.setFetchSize(2);
      cursors.add(statement.executeQuery("SELECT * FROM generate_series(1, 3000)"));
    }
    assertThat(
            first.queryLong(
                "SELECT count(*) FROM system.sessions WHERE state = 'idle in transaction'"))
        .isGreaterThanOrEqualTo(cursorCount);
    long sum = 0;
    cursors.getFirst().setFetchSize(1000);
    while (cursors.getFirst().next()) {
      sum += cursors.getFirst().getLong(1);
    }
    assertThat(sum).isEqualTo(4_501_500);
  }

  @Test
  void commentConflictsWithNoWriteOfRows() {
    first.execute("CREATE TABLE t AS SELECT 1 id", "BEGIN", "UPDATE t SET id = 2");
    second.execute("COMMENT ON COLUMN t.id IS 'key'");
    first.execute("COMMIT");
    assertDurableResult("SELECT id, col_description('t'::regclass, 1) FROM t", "2 key");
  }

  @Test
  void temporaryViewIsPrivateAndEndsWithItsSession() throws InterruptedException {
    first.execute("CREATE TEMP VIEW scratch AS SELECT 1 id");
    String schemaName = first.query("SELECT (current_schemas(true))[1]");
    assertThat(second.tryExecute("TABLE " + schemaName + ".scratch")).isEqualTo("0A000");
    assertThat(cluster.getCommits().getFreshSnapshot().findView(schemaName, "scratch")).isNotNull();
    first.close();
    while (cluster.getCommits().getFreshSnapshot().findView(schemaName, "scratch") != null) {
      Thread.sleep(50);
    }
  }

  @Test
  void fetchHasTimeoutThatIsSetAfterItsDeclaration() {
    first.execute(
        "BEGIN",
        "DECLARE long_series CURSOR FOR SELECT md5(n::text) FROM generate_series(1, 50000000) n");

    assertThat(first.tryExecute("SET LOCAL statement_timeout = 100; MOVE ALL long_series"))
        .isEqualTo("57014");
  }

  /** The second OID is out of range, which only its binary encoding notices. */
  @Test
  void cursorFailsAfterFetchThatCouldNotSendItsRows() throws SQLException {
    Connection connection = cluster.connect(0, "user=wharf&prepareThreshold=-1").getConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "DECLARE held CURSOR WITH HOLD FOR SELECT ('{' || n || '}')::oid[] FROM unnest('{1, -2, 3, 4}'::bigint[]) n");
    }
    try (PreparedStatement fetch = connection.prepareStatement("FETCH 3 held")) {
      assertThatThrownBy(fetch::executeQuery).hasFieldOrPropertyWithValue("SQLState", "22003");
      assertThatThrownBy(fetch::executeQuery).hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  @Test
  void heldCursorOnTableIsUnaffectedByLaterChanges() {
    first.execute(
        "CREATE TABLE streamed AS SELECT i, md5(i::text) FROM generate_series(1, 300000) i",
        "DECLARE held CURSOR WITH HOLD FOR TABLE streamed");
    assertThat(first.queryRows("FETCH 10 held")).hasSize(10);
    second.execute("DELETE FROM streamed WHERE i % 2 = 0", "OPTIMIZE streamed");
    first.cancel();
    assertThat(first.execute("MOVE ALL held")).isEqualTo(299_990);
  }
}
