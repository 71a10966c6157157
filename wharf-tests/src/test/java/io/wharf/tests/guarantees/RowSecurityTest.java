package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Row policies and column privileges where they meet what PostgreSQL lacks. */
class RowSecurityTest extends InProcessClusterTest {
  private static final String DENIED = "42501";

  private SqlClient analyst;
  private String analystName;
  private long loadedVersion;

  /** The analyst sees the even ids. A secret of another row is no integer. */
  @BeforeEach
  void createRestrictedTable() {
    analystName = "analyst_" + getSchemaName();
    first.execute(
        "CREATE TABLE t (id integer PRIMARY KEY, region integer, secret text) WITH (erase_key = 'id')",
        "INSERT INTO t SELECT id, id % 2, CASE id % 2 WHEN 0 THEN '1' ELSE 'hidden' END FROM generate_series(1, 6) id");
    loadedVersion = getVersion();
    first.execute(
        "CREATE USER " + analystName,
        "GRANT ALL ON SCHEMA %s TO %s".formatted(getSchemaName(), analystName),
        "GRANT ALL ON t TO " + analystName,
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY even ON t USING (region = 0)");
    analyst = connectAsAnalyst();
  }

  @Test
  void appliesThePresentPolicyToPastVersionsAndChanges() {
    first.execute(
        "UPDATE t SET region = 1 - region WHERE id IN (1, 2)", "DELETE FROM t WHERE id IN (3, 4)");
    String past =
        "SELECT id FROM t FOR VERSION AS OF %d WHERE secret::integer = 1 ORDER BY 1"
            .formatted(loadedVersion);

    assertThat(analyst.query(past)).isEqualTo("2, 4, 6");
    assertThat(
            analyst.query(
                "SELECT id, _change_type FROM table_changes('t', %d, %d) ORDER BY 1"
                    .formatted(loadedVersion, getVersion())))
        .isEqualTo("1 update_postimage, 2 update_preimage, 4 delete");

    first.execute(
        "ALTER TABLE t ADD COLUMN is_open boolean DEFAULT false",
        "CREATE POLICY open ON t AS RESTRICTIVE USING (is_open OR id = 6)");
    assertThat(analyst.query(past)).isEqualTo("6");
  }

  @Test
  void hidesAColumnInPastVersionsAndChanges() {
    first.execute(
        "REVOKE ALL ON t FROM " + analystName,
        "GRANT SELECT (id, region) ON t TO " + analystName,
        "ALTER TABLE t DROP COLUMN secret",
        "ALTER TABLE t ADD COLUMN secret text",
        "GRANT SELECT (secret) ON t TO " + analystName);

    assertThat(analyst.query("SELECT count(secret) FROM t")).isEqualTo("0");
    for (String source :
        List.of(
            "t FOR VERSION AS OF " + loadedVersion,
            "table_changes('t', %d, %d)".formatted(loadedVersion - 1, loadedVersion))) {
      assertThat(analyst.query("SELECT sum(id) FROM " + source)).isEqualTo("12");
      assertThat(analyst.tryExecute("SELECT secret FROM " + source)).isEqualTo(DENIED);
    }
  }

  @Test
  void grantOnAColumnDoesNotCoverTheDroppedColumnOfItsName() {
    first.execute(
        "ALTER TABLE t DISABLE ROW LEVEL SECURITY",
        "REVOKE ALL ON t FROM " + analystName,
        "ALTER TABLE t DROP COLUMN secret",
        "ALTER TABLE t ADD COLUMN secret text",
        "GRANT SELECT (id, secret) ON t TO " + analystName);
    String sql =
        "SELECT max(secret) FROM table_changes('t', %d, %d)".formatted(loadedVersion, getVersion());

    assertThat(analyst.tryExecute(sql)).isEqualTo(DENIED);

    first.execute("GRANT SELECT ON t TO " + analystName);
    assertThat(analyst.query(sql)).isEqualTo("hidden");
  }

  @Test
  void policyDoesNotAdmitARowByTheDroppedColumnOfItsName() {
    first.execute(
        "DROP POLICY even ON t",
        "ALTER TABLE t DROP COLUMN region",
        "ALTER TABLE t ADD COLUMN region integer DEFAULT 1",
        "CREATE POLICY even ON t USING (region = 0)");

    assertThat(analyst.query("SELECT id FROM t FOR VERSION AS OF " + loadedVersion)).isEmpty();
    assertThat(
            analyst.tryExecute(
                "SELECT id FROM table_changes('t', %d, %d)".formatted(loadedVersion, getVersion())))
        .isEqualTo(DENIED);
  }

  @Test
  void refusesWhatNeedsAllRowsAndHidesStatistics() {
    for (String sql :
        List.of(
            "RESTORE TABLE t TO VERSION AS OF " + loadedVersion,
            "ERASE FROM t WHERE id = 1",
            "EXPLAIN TABLE t",
            "EXPLAIN ANALYZE DELETE FROM t",
            "EXPLAIN INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING",
            "CREATE TABLE copy (LIKE t INCLUDING ALL)")) {
      assertThat(analyst.tryExecute(sql)).as(sql).isEqualTo(DENIED);
    }
    for (String table : List.of("files", "tables")) {
      assertThat(analyst.query("SELECT * FROM system.%s WHERE table_name = 't'".formatted(table)))
          .isEmpty();
    }
    assertThat(analyst.query("SELECT reltuples FROM pg_class WHERE oid = 't'::regclass"))
        .isEqualTo("0");
    assertThatThrownBy(() -> analyst.execute("UPDATE t SET id = id + 1 WHERE id = 2"))
        .hasMessageContaining("23505")
        .hasMessageNotContaining("(3)");
  }

  @Test
  void historyOfAnInsertDoesNotCountTheRowsOfItsKeyCheck() {
    analyst.execute("INSERT INTO t VALUES (0, 0), (8, 0)");
    cluster.flushHistory();

    assertThat(
            analyst.query(
                "SELECT state, scanned_row_count FROM system.query_history WHERE command = 'INSERT'"))
        .isEqualTo("finished null");
  }

  @Test
  void conflictWithAHiddenRowRevealsNoValue() {
    for (String action :
        List.of(
            "secret = t.secret::integer",
            "secret = 'x' WHERE t.secret::integer = 1",
            "secret = 'x' WHERE t.secret = 'other'",
            "secret = 'x' WHERE t.secret = 'hidden'")) {
      for (String rows : List.of("(1, 0)", "(1, 0), (2, 0)")) {
        assertThat(
                analyst.tryExecute(
                    "INSERT INTO t VALUES %s ON CONFLICT (id) DO UPDATE SET %s"
                        .formatted(rows, action)))
            .as(action)
            .isEqualTo(DENIED);
      }
    }
    assertThat(
            analyst.query(
                "INSERT INTO t VALUES (1, 0, '2'), (8, 0, '2') ON CONFLICT DO NOTHING RETURNING id, secret::integer"))
        .isEqualTo("8 2");
  }

  @Test
  void checksCopiedRows() throws SQLException, IOException {
    CopyManager copies = analyst.getConnection().unwrap(PGConnection.class).getCopyAPI();

    assertThatThrownBy(
            () -> copies.copyIn("COPY t (id, region) FROM STDIN", new StringReader("8\t0\n9\t1\n")))
        .hasMessageContaining("violates row-level security");
    copies.copyIn("COPY t (id, region) FROM STDIN", new StringReader("10\t0\n"));
    StringWriter output = new StringWriter();
    copies.copyOut("COPY t (id) TO STDOUT", output);

    assertThat(output.toString().lines()).containsExactlyInAnyOrder("2", "4", "6", "10");
    first.execute(
        "REVOKE INSERT ON t FROM " + analystName, "GRANT INSERT (id) ON t TO " + analystName);
    assertThatThrownBy(
            () -> copies.copyIn("COPY t (id, region) FROM STDIN", new StringReader("12\t0\n")))
        .hasMessageContaining("column region");
  }

  @Test
  void sharesNoCachedResultViewOrPlanBetweenRoles() throws SQLException {
    String sql = "SELECT region, count(*), max(secret) FROM t GROUP BY 1 ORDER BY 1";
    first.execute(
        "CREATE MATERIALIZED VIEW totals AS SELECT region, count(*), max(secret) FROM t GROUP BY 1",
        "REFRESH MATERIALIZED VIEW totals");
    assertThatThrownBy(
            () ->
                analyst.execute(
                    "CREATE MATERIALIZED VIEW own WITH (incremental = true) AS SELECT count(*) FROM t"))
        .hasMessageContaining("depends on the session");

    try (PreparedStatement query =
        second.getConnection().prepareStatement("SELECT count(*) FROM t WHERE id > ?")) {
      query.setInt(1, 0);
      for (int round = 0; round < 20; round++) {
        boolean isRestricted = round % 8 > 5;
        second.execute(isRestricted ? "SET ROLE " + analystName : "RESET ROLE");
        assertThat(queryInteger(query)).isEqualTo(isRestricted ? 3 : 6);
        assertThat(second.query(sql)).isEqualTo(isRestricted ? "0 3 1" : "0 3 1, 1 3 hidden");
        assertThat(analyst.query(sql)).isEqualTo("0 3 1");
      }
    }
  }

  @Test
  void viewRewritingRaisesNoErrorForAHiddenGroup() {
    first.execute(
        "UPDATE t SET secret = '2000000000' WHERE region = 1",
        "CREATE TABLE allowed AS SELECT 0 AS region",
        "GRANT SELECT ON allowed TO PUBLIC",
        "CREATE VIEW visible AS SELECT t.* FROM t JOIN allowed USING (region)",
        "GRANT SELECT ON visible TO PUBLIC",
        "ALTER POLICY even ON t USING (region IN (TABLE allowed))",
        "CREATE MATERIALIZED VIEW totals AS SELECT region, secret, count(*) FROM t GROUP BY 1, 2");
    second.execute("REFRESH MATERIALIZED VIEW totals");

    for (String source : List.of("t", "visible")) {
      for (String condition :
          List.of(
              "chr(secret::integer) <> 'x'",
              "replace(secret, '2000000000', 'NaN')::numeric > 0",
              "to_number('1', replace(replace(secret, '1', '9'), '2000000000', '9.9.9')) = 1",
              "repeat('x', secret::integer / 2) <> 'x'")) {
        assertThat(analyst.query("SELECT count(*) FROM %s WHERE %s".formatted(source, condition)))
            .as(condition)
            .isEqualTo("3");
      }
    }
  }

  @Test
  void failureOfAViewQuotesNoValue() {
    first.execute("CREATE MATERIALIZED VIEW totals AS SELECT max(chr(id + 2000000000)) FROM t");

    assertThat(first.collectNotices("REFRESH MATERIALIZED VIEW totals"))
        .singleElement()
        .asString()
        .contains("54000")
        .doesNotContain("200000000");
  }

  @Test
  void conditionThatFailsOnAConcurrentRowIsAConflict() {
    analyst.execute("BEGIN", "DELETE FROM t WHERE secret::numeric > 1");
    analyst.execute("UPDATE t SET secret = '2' WHERE id = 2");
    first.execute("INSERT INTO t VALUES (8, 0, 'NaN')");

    assertThat(analyst.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void refreshDoesNotReportAFailureOnAHiddenRow() {
    first.execute("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    analyst.execute(
        "CREATE MATERIALIZED VIEW totals WITH (incremental = true) AS SELECT sum(secret::integer) FROM t");
    String refresh = "REFRESH MATERIALIZED VIEW totals";
    assertThat(analyst.collectNotices(refresh)).singleElement().asString().contains("22P02");

    first.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY");

    assertThat(analyst.collectNotices(refresh))
        .singleElement()
        .asString()
        .endsWith("query would be affected by row-level security policy for table \"t\"")
        .doesNotContain("22P02");
    assertThat(analyst.query("TABLE totals")).isEqualTo("3");
  }

  @Test
  void repeatedPreparedStatementFollowsEachChangeOfAccess() throws SQLException {
    Map<String, Integer> sumsByChange = new LinkedHashMap<>();
    sumsByChange.put("ALTER TABLE t DISABLE ROW LEVEL SECURITY", 21);
    sumsByChange.put("ALTER TABLE t ENABLE ROW LEVEL SECURITY", 12);
    sumsByChange.put("ALTER ROLE %s BYPASSRLS".formatted(analystName), 21);
    sumsByChange.put("ALTER ROLE %s NOBYPASSRLS".formatted(analystName), 12);
    sumsByChange.put(
        "CREATE ROLE juniors; CREATE POLICY low ON t AS RESTRICTIVE TO juniors USING (id < 5)", 12);
    sumsByChange.put("GRANT juniors TO " + analystName, 6);
    sumsByChange.put(
        "ALTER POLICY even ON t USING (region = current_setting('app.region')::integer)", 4);
    analyst.execute("SET app.region = 1");

    try (PreparedStatement query =
        analyst.getConnection().prepareStatement("SELECT sum(id) FROM t WHERE id > ?")) {
      query.setInt(1, 0);
      for (Map.Entry<String, Integer> change : sumsByChange.entrySet()) {
        first.execute(change.getKey());
        for (int round = 0; round < 8; round++) {
          assertThat(queryInteger(query)).as(change.getKey()).isEqualTo(change.getValue());
        }
      }
      analyst.execute("SET app.region = 0");
      assertThat(queryInteger(query)).isEqualTo(6);

      first.execute(
          "REVOKE ALL ON t FROM " + analystName, "GRANT SELECT (region) ON t TO " + analystName);
      assertThatThrownBy(() -> queryInteger(query)).hasMessageContaining("column id");
    }
  }

  @Test
  void newPolicyReachesAPinnedSnapshotAndAbortsAnUncommittedWrite() {
    SqlClient writer = connectAsAnalyst();
    writer.execute("BEGIN", "UPDATE t SET secret = '2' WHERE id = 2");
    analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE t");

    second.execute("ALTER POLICY even ON t USING (id = 4)");

    assertThat(analyst.query("SELECT id FROM t")).isEqualTo("4");
    assertThat(writer.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void enablingPoliciesAbortsAnUncommittedWrite() {
    first.execute("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    analyst.execute("BEGIN", "DELETE FROM t WHERE id = 1");
    first.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY");

    assertThat(analyst.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void concurrentDefinitionsLoseNoPolicy() {
    first.execute("BEGIN", "CREATE POLICY low ON t AS RESTRICTIVE USING (id < 5)");
    second.execute("CREATE POLICY high ON t AS RESTRICTIVE USING (id > 3)");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");

    first.execute("BEGIN", "ALTER TABLE t DROP COLUMN secret");
    second.execute("CREATE POLICY known ON t AS RESTRICTIVE USING (secret IS NOT NULL)");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("2BP01");
  }

  @Test
  void policyResolvesItsTablesWhenItIsCreated() {
    first.execute(
        "CREATE TABLE allowed AS SELECT 4 AS id",
        "GRANT SELECT ON allowed TO PUBLIC",
        "ALTER POLICY even ON t USING (id IN (TABLE allowed))");
    analyst.execute("CREATE TEMP TABLE allowed AS SELECT 1 AS id");

    assertThat(analyst.query("SELECT id FROM t")).isEqualTo("4");

    first.execute("DROP TABLE allowed");
    assertThat(analyst.tryExecute("SELECT id FROM t")).isEqualTo("42P01");
  }

  @Test
  void rebuildReportsTheGrantsAndTheRowSecurityThatItLoses() {
    first.execute("GRANT SELECT (id) ON t TO PUBLIC");
    String swap =
        "BEGIN; CREATE TABLE rebuilt (LIKE t INCLUDING ALL); DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; %s; COMMIT";
    String grants = "GRANT ALL ON t TO %s; GRANT SELECT (id) ON t TO PUBLIC".formatted(analystName);

    assertThat(
            first.collectNotices(
                swap.formatted(grants + "; ALTER TABLE t ENABLE ROW LEVEL SECURITY")))
        .isEmpty();
    assertThat(first.collectNotices(swap.formatted(grants)))
        .singleElement()
        .asString()
        .contains("lacks the row security");
    assertThat(first.collectNotices(swap.formatted("GRANT SELECT ON t TO " + analystName)))
        .singleElement()
        .asString()
        .contains("granted to %s, public".formatted(analystName));
  }

  @Test
  void keepsPoliciesInACheckpoint() throws IOException {
    first.execute(
        "REVOKE ALL ON t FROM " + analystName,
        "GRANT SELECT (id) ON t TO " + analystName,
        "ALTER ROLE %s CREATEROLE".formatted(analystName));
    analyst.execute("CREATE ROLE apprentice");
    cluster.writeCheckpoint();
    cluster.restartCoordinators();

    SqlClient client = connectAsAnalyst();
    assertThat(client.query("SELECT id FROM t ORDER BY 1")).isEqualTo("2, 4, 6");
    assertThat(client.tryExecute("SELECT secret FROM t")).isEqualTo(DENIED);
    client.execute("DROP ROLE apprentice");
  }

  private static int queryInteger(PreparedStatement query) throws SQLException {
    try (ResultSet result = query.executeQuery()) {
      assertThat(result.next()).isTrue();
      return result.getInt(1);
    }
  }

  private long getVersion() {
    return cluster.getCommits().getFreshSnapshot().getSequence();
  }

  private SqlClient connectAsAnalyst() {
    SqlClient client = cluster.connect(1, "user=" + analystName);
    client.execute("SET search_path = " + getSchemaName());
    return client;
  }
}
