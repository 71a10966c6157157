package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.history.Actor;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.history.HistoryMaintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code system.query_history} and {@code system.audit_log}. */
class DurableHistoryTest extends InProcessClusterTest {
  private static final String SECRET = "Zebediah";

  @Test
  void recordsWhoRanWhatOnWhichTables() {
    createTable(300_000);
    first.execute(
        "CREATE USER reporter",
        "GRANT USAGE ON SCHEMA " + getSchemaName() + " TO reporter",
        "GRANT SELECT ON t TO reporter");
    SqlClient reporter = connectAs("reporter&ApplicationName=report");
    reporter.query(
        "SELECT count(DISTINCT md5(id::text)) FROM t WHERE v IN (0, 1, 2) -- for " + SECRET);

    cluster.flushHistory();

    assertThat(
            second.query(
                """
            SELECT user_name, client_address, application_name, command, state, tables, query,
              cpu_ms > 10, scanned_row_count, queued_ms, ended_at >= started_at
            FROM system.query_history WHERE user_name = 'reporter' AND tables IS NOT NULL"""))
        .isEqualTo(
            "reporter 127.0.0.1 report SELECT finished %s.t SELECT count(DISTINCT md5(id::text)) FROM t WHERE v IN (?, ...) t 300000 0 t"
                .formatted(getSchemaName()));
  }

  @Test
  void chargesTheCpuTimeOfACanceledStatementAndKeepsItsPlan() {
    createTable(100_000);
    first.execute("SET statement_timeout = '1500ms'");
    assertThat(
            first.tryExecute(
                "SELECT count(*) FROM t a, t b WHERE md5((a.id + b.id)::text) = '" + SECRET + "'"))
        .isEqualTo("57014");

    cluster.flushHistory();

    assertThat(
            queryHistory(
                "state, error, cpu_ms > 100, plan LIKE '%Scan t%', plan LIKE '%" + SECRET + "%'",
                "sqlstate = '57014'"))
        .isEqualTo("failed query_canceled t t f");
  }

  @Test
  void storesNoColumnNameThatWasReadFromAFile(@TempDir Path directory) throws IOException {
    createTable(100_000);
    Path file = Files.writeString(directory.resolve("rows.csv"), SECRET + ",other\nx,y\nz,y\n");
    first.execute("SET statement_timeout = '3s'");
    assertThat(
            first.tryExecute(
                "SELECT f.* FROM read_csv('%s') f, t a, t b WHERE md5(f.other || (a.id + b.id)::text) = ''"
                    .formatted(file)))
        .isEqualTo("57014");

    cluster.flushHistory();

    assertThat(queryHistory("plan", "sqlstate = '57014'"))
        .contains("ExternalInput", "Scan t [id]")
        .doesNotContainIgnoringCase(SECRET);
  }

  @Test
  void storesNoLiteralParameterCommentOrErrorMessage() throws SQLException {
    first.execute(
        "CREATE TABLE t (id bigint, name text DEFAULT '%s') WITH (erase_key = 'id')"
            .formatted(SECRET));
    for (String sql :
        List.of(
            "INSERT INTO t VALUES (777123, 'S'), (-777123, E'S\\n'), (1, $x$S$x$) /* S */",
            "SELECT name::integer FROM t",
            "SELECT * FROM t WHERE name = \"S\"",
            "SELECT * FROM t WHERE name = S",
            "COMMENT ON TABLE t IS 'S'",
            "ERASE FROM t WHERE id = 777123",
            "CREATE USER holder SUPERUSER PASSWORD 'S'",
            "ALTER ROLE holder SET password = S",
            "ALTER ROLE holder SET app.customer TO S",
            "SELECT '" + "S ".repeat(10_000) + "'")) {
      first.tryExecute(sql.replaceAll("\\bS\\b", SECRET));
    }
    try (PreparedStatement query =
        first.getConnection().prepareStatement("SELECT * FROM t WHERE name = ?")) {
      query.setString(1, SECRET);
      query.execute();
    }

    cluster.flushHistory();

    for (String table : List.of("query_history", "audit_log")) {
      assertThat(first.query("SELECT * FROM system." + table))
          .doesNotContainIgnoringCase(SECRET)
          .doesNotContain(" 777123", "777123,");
    }
    assertThat(queryHistory("query", "sqlstate = '42703'"))
        .isEqualTo("SELECT * FROM t WHERE name = ?, SELECT * FROM t WHERE name = ?");
    assertThat(queryAudit("query", "action = 'ALTER ROLE'"))
        .isEqualTo("ALTER ROLE holder SET app.customer TO ?");
    assertThat(queryAudit("query", "action = 'CREATE ROLE'"))
        .isEqualTo("CREATE USER holder SUPERUSER PASSWORD ?");
  }

  @Test
  void commitsAnAuditRecordWithItsChangeInOneStoreWrite() throws IOException {
    createTable(1);
    List<String> writes = new CopyOnWriteArrayList<>();
    cluster.setInterceptor(
        call -> {
          if (call.methodName().startsWith("put")) {
            writes.add(call.objectName());
          }
          return call.action().call();
        });
    first.execute("GRANT SELECT ON t TO PUBLIC");
    cluster.removeInterceptor();
    long sequence = cluster.getCommits().getLastKnownSnapshot().getSequence();
    int processId = first.getProcessId();

    cluster.restartCoordinators();

    assertThat(writes).singleElement().asString().startsWith("log/");
    assertThat(
            connect(1)
                .query(
                    "SELECT category, outcome, user_name, query, tables, sequence FROM system.audit_log WHERE action = 'GRANT' AND pid = "
                        + processId))
        .isEqualTo(
            "access committed wharf GRANT SELECT ON t TO PUBLIC %s.t %d"
                .formatted(getSchemaName(), sequence));
  }

  @Test
  void userSeesNoStatementOfADroppedUserOfItsName() {
    String sql = "SELECT count(*) FROM system.queries WHERE query = 'SELECT 424242'";
    first.execute("CREATE USER namesake");
    SqlClient predecessor = connectAs("namesake");
    predecessor.query("SELECT 424242");
    assertThat(predecessor.queryLong(sql)).isEqualTo(1);

    first.execute("DROP USER namesake", "CREATE USER namesake");

    assertThat(connectAs("namesake").queryLong(sql)).isZero();
  }

  @Test
  void auditsTheTablesThatACommandOnAccessEnumerates() {
    first.execute(
        "CREATE TABLE a (id integer)",
        "CREATE TABLE b (id integer)",
        "CREATE ROLE leaver",
        "GRANT SELECT ON ALL TABLES IN SCHEMA %s TO leaver".formatted(getSchemaName()),
        "ALTER TABLE a OWNER TO leaver",
        "REASSIGN OWNED BY leaver TO wharf",
        "GRANT SELECT ON a TO leaver",
        "DROP OWNED BY leaver");

    assertThat(
            first
                .query(
                    "SELECT tables FROM system.audit_log WHERE query ~ '(ALL TABLES|OWNED BY).* leaver' ORDER BY sequence")
                .replace(getSchemaName() + ".", ""))
        .isEqualTo("a, b, a, a, b");
  }

  @Test
  void auditsExactlyTheCommittedChanges() {
    first.execute(
        "BEGIN",
        "CREATE TABLE kept (id integer) WITH (erase_key = 'id')",
        "SAVEPOINT s",
        "CREATE TABLE undone (id integer)",
        "ROLLBACK TO s",
        "INSERT INTO kept VALUES (1)",
        "ERASE FROM kept WHERE id = 1",
        "COMMIT",
        "BEGIN",
        "DROP TABLE kept",
        "ROLLBACK",
        "CREATE TEMP TABLE scratch (id integer)",
        "BEGIN",
        "ALTER TABLE kept ADD COLUMN loser integer");
    second.execute("ALTER TABLE kept ADD COLUMN winner integer");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    for (int attempt = 0; attempt < 2; attempt++) {
      first.execute(
          "BEGIN", "SET LOCAL wharf.idempotency_key = 'truncate'", "TRUNCATE kept", "COMMIT");
    }
    first.execute(
        "OPTIMIZE kept PURGE",
        "VACUUM kept RETAIN '0 seconds'",
        SqlClient.ignoreErasures("SELECT * FROM kept"));

    cluster.flushHistory();

    assertThat(
            first.queryRows(
                "SELECT category, action, outcome FROM system.audit_log WHERE tables LIKE '%s.%%' OR (pid = %d AND action <> 'CREATE SCHEMA')"
                    .formatted(getSchemaName(), first.getProcessId())))
        .containsExactlyInAnyOrder(
            "ddl CREATE TABLE committed",
            "erasure ERASE committed",
            "ddl ALTER TABLE committed",
            "ddl TRUNCATE TABLE committed",
            "erasure OPTIMIZE PURGE started",
            "override VACUUM started",
            "override IGNORE ERASURES started");
  }

  @Test
  void auditsLoginsAndDenialsButNotAnUnknownName() {
    createTable(1);
    first.execute("CREATE USER visitor PASSWORD 'right'");
    assertThatThrownBy(() -> connectAs("visitor&password=wrong")).hasMessageContaining("28P01");
    assertThatThrownBy(() -> connectAs(SECRET)).hasMessageContaining("28000");
    assertThat(connectAs("visitor&password=right").tryExecute("DELETE FROM t WHERE id = 5"))
        .isEqualTo("42501");

    cluster.flushHistory();

    assertThat(
            first.queryRows(
                "SELECT DISTINCT user_name, category, action, outcome, sqlstate, query FROM system.audit_log WHERE user_name = 'visitor' OR user_name IS NULL"))
        .containsExactlyInAnyOrder(
            "visitor login SQL PASSWORD failed 28P01 null",
            "null login SQL TRUST failed 28000 null",
            "visitor login SQL PASSWORD succeeded null null",
            "visitor denial DELETE failed 42501 DELETE FROM t WHERE id = ?");
  }

  @Test
  void showsAUserOnlyTheirOwnRowsAndLetsNobodyChangeThem() {
    createTable(10);
    first.execute(
        "CREATE USER reader",
        "CREATE VIEW v AS SELECT id FROM t WHERE id < 3",
        "GRANT USAGE ON SCHEMA " + getSchemaName() + " TO reader",
        "GRANT SELECT ON v TO reader");
    SqlClient reader = connectAs("reader");
    reader.query("TABLE v");
    cluster.flushHistory();

    assertThat(reader.query("SELECT user_name, query, scanned_row_count FROM system.query_history"))
        .isEqualTo("reader TABLE v null");
    assertThat(
            first.query(
                "SELECT scanned_row_count > 0 FROM system.query_history WHERE user_name = 'reader'"))
        .isEqualTo("t");
    assertThat(
            reader.query(
                "SELECT DISTINCT user_name FROM system.audit_log WHERE 1 / (CASE user_name WHEN 'wharf' THEN 0 ELSE 1 END) = 1"))
        .isEqualTo("reader");
    assertThat(reader.tryExecute("EXPLAIN ANALYZE TABLE system.audit_log")).isEqualTo("42501");
    for (String sql :
        List.of(
            "DELETE FROM system.audit_log",
            "TRUNCATE system.audit_log",
            "DROP TABLE system.query_history")) {
      assertThat(first.tryExecute(sql)).as(sql).isEqualTo("42501");
    }

    first.execute("DROP OWNED BY reader", "DROP USER reader", "CREATE USER reader");
    assertThat(connectAs("reader").query("TABLE system.query_history")).isEmpty();
  }

  @Test
  void appendsEachRowOnceAfterALostReply() {
    first.query("SELECT 1 AS marker");
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.setInterceptor(
        call -> {
          Object result = call.action().call();
          if (call.appendsToLog() && !hasFailed.getAndSet(true)) {
            throw new IOException("the reply was lost");
          }
          return result;
        });

    cluster.flushHistory();
    cluster.flushHistory();

    assertThat(hasFailed).isTrue();
    assertThat(queryHistory("query", "true")).containsOnlyOnce("SELECT ? AS marker");
  }

  @Test
  void recordsAWriteWithTheOutcomeOfItsTransaction() {
    createTable(3);
    first.execute("BEGIN", "UPDATE t SET v = 1", "SAVEPOINT s", "DELETE FROM t");
    cluster.flushHistory();
    first.execute(
        "ROLLBACK TO s",
        "COMMIT",
        "BEGIN",
        "MERGE INTO t USING t s ON t.id = s.id WHEN MATCHED THEN DELETE");
    first.tryExecute("SELECT 1 / 0");
    first.execute("COMMIT");
    cluster.flushHistory();

    assertThat(
            queryHistory("command, state", "command IN ('UPDATE', 'DELETE', 'MERGE')").split(", "))
        .containsExactlyInAnyOrder("UPDATE finished", "DELETE rolled_back", "MERGE rolled_back");
  }

  @Test
  void auditsAnExportWithoutItsLocation(@TempDir Path directory) throws IOException {
    // COPY TO resolves the path that stands for the store.
    Files.createDirectory(directory.resolve("store"));
    try (InProcessCluster exporting = new InProcessCluster(directory)) {
      SqlClient client = exporting.connect(0);
      client.execute(
          "CREATE TABLE t AS SELECT 1 AS id",
          "COPY t TO '%s' (FORMAT csv)".formatted(directory.resolve("t.csv")));
      exporting.flushHistory();

      assertThat(
              client.query("SELECT query, tables FROM system.audit_log WHERE category = 'export'"))
          .isEqualTo("COPY t TO ? (FORMAT csv) public.t");
    }
  }

  @Test
  void recordsTheTablesOfEachExecutionOfAPreparedStatement() throws SQLException {
    createTable(1);
    try (PreparedStatement query =
        first.getConnection().prepareStatement("SELECT v AS alias FROM t WHERE id = ?")) {
      for (int id = 0; id < 12; id++) {
        query.setInt(1, id);
        query.execute();
      }
    }
    cluster.flushHistory();

    assertThat(
            second.query(
                "SELECT query, tables, count(*) FROM system.query_history WHERE command = 'SELECT' AND pid = %d GROUP BY 1, 2"
                    .formatted(first.getProcessId())))
        .isEqualTo("SELECT v AS alias FROM t WHERE id = $1 %s.t 12".formatted(getSchemaName()));
  }

  @Test
  void copiesTheHistoryBesideItsAppends() {
    cluster.flushHistory();
    first.execute("BEGIN", "CREATE TABLE archive AS TABLE system.audit_log");
    second.execute("CREATE TABLE other (id integer)");
    first.execute("COMMIT");

    assertThat(first.queryLong("SELECT count(*) FROM archive")).isPositive();
  }

  @Test
  void mergesSmallFilesAndExpiresDaysByTheirRetention() {
    for (int index = 0; index < 40; index++) {
      first.execute("CREATE VIEW v%d AS SELECT 1".formatted(index));
      cluster.flushHistory();
    }
    String audit =
        first.query(
            "SELECT * FROM system.audit_log ORDER BY sequence, occurred_at, pid, client_address, action");
    HistoryMaintenance maintenance = cluster.getCoordinator(0).getHistoryMaintenance();
    long nowMillis = System.currentTimeMillis();

    maintenance.maintainTables(nowMillis + TimeUnit.DAYS.toMillis(1));
    first.execute("VACUUM");

    assertThat(
            first.query(
                "SELECT count(*) <= 4, bool_or(is_inline) FROM system.files WHERE table_name IN ('audit_log', 'query_history')"))
        .isEqualTo("t f");
    assertThat(
            first.query(
                "SELECT * FROM system.audit_log ORDER BY sequence, occurred_at, pid, client_address, action"))
        .isEqualTo(audit);

    first.execute(
        "ALTER SYSTEM SET query_history_days = 2", "ALTER SYSTEM SET audit_log_days TO 10");
    assertThat(first.tryExecute("ALTER SYSTEM SET audit_log_days = 0")).isEqualTo("22023");
    assertThat(second.query("TABLE system.history_retention"))
        .isEqualTo("query_history 2, audit_log 10");
    cluster.flushHistory();
    maintenance.maintainTables(nowMillis + TimeUnit.DAYS.toMillis(4));

    assertThat(first.query("TABLE system.query_history")).isEmpty();
    assertThat(queryAudit("action", "action LIKE 'SET %'"))
        .isEqualTo("SET query_history_days = 2, SET audit_log_days = 10");
  }

  @Test
  void recordOfClockThatIsFarBehindDoesNotExpire() {
    Coordinator coordinator = cluster.getCoordinator(0);
    long nowMillis = System.currentTimeMillis();
    coordinator
        .getHistory()
        .recordEvent(
            new AuditEvent(
                nowMillis - TimeUnit.DAYS.toMillis(500),
                new Actor(
                    coordinator.getCommits().getLastKnownSnapshot().getAccess().findRole("wharf"),
                    null,
                    null,
                    null,
                    first.getProcessId()),
                AuditEvent.Category.EXPORT,
                "BEHIND",
                AuditEvent.Outcome.SUCCEEDED,
                null,
                null,
                null));
    cluster.flushHistory();

    coordinator.getHistoryMaintenance().maintainTables(nowMillis);

    assertThat(queryAudit("action", "action = 'BEHIND'")).isEqualTo("BEHIND");
  }

  private SqlClient connectAs(String login) {
    SqlClient client = cluster.connect(1, "user=" + login);
    client.execute("SET search_path = " + getSchemaName());
    return client;
  }

  private String queryHistory(String columns, String condition) {
    return querySession("query_history", columns, condition);
  }

  private String queryAudit(String columns, String condition) {
    return querySession("audit_log", columns, condition);
  }

  private String querySession(String table, String columns, String condition) {
    return second.query(
        "SELECT %s FROM system.%s WHERE pid = %d AND %s ORDER BY sequence"
            .formatted(columns, table, first.getProcessId(), condition));
  }
}
