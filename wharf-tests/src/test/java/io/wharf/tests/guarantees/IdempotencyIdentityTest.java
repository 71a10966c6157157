package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key acknowledges each retry of its transaction, and no other transaction. */
class IdempotencyIdentityTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INSERT = "INSERT INTO t VALUES (2, 0)";

  @BeforeEach
  void createOneRow() {
    createTable(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t",
        "DROP TABLE t",
        "ALTER TABLE t ADD COLUMN note text",
        "COMMENT ON TABLE t IS 'note'",
        "CREATE TABLE created (id integer)",
        "DROP VIEW feed",
        "INSERT INTO :schema.t SELECT * FROM t",
        "INSERT INTO :schema.t SELECT * FROM feed"
      })
  void refusesEqualTextThatNamesAnotherSchemasRelation(String template) {
    String sql = template.replace(":schema", getSchemaName());
    first.execute("CREATE VIEW feed AS SELECT 2 AS id, 0 AS v", addKey(sql));
    first.execute(
        "CREATE SCHEMA other_" + getSchemaName(),
        "SET search_path = other_" + getSchemaName(),
        "CREATE VIEW feed AS SELECT 3 AS id, 0 AS v");
    createTable(1);
    assertThat(first.tryExecute(addKey(sql))).isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE IF NOT EXISTS t (id integer); " + INSERT, "TRUNCATE t"})
  void refusesWriteToReplacedTable(String sql) {
    first.execute(addKey(sql), "DROP TABLE t");
    createTable(1);
    assertThat(first.tryExecute(addKey(sql))).isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS u (id integer); INSERT INTO u VALUES (1)",
        "CREATE TABLE IF NOT EXISTS u AS SELECT * FROM t",
        "DROP TABLE IF EXISTS u; CREATE TABLE u AS SELECT * FROM t",
        "ALTER TABLE t ADD COLUMN IF NOT EXISTS note text",
        "CREATE TABLE u AS SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"
      })
  void acceptsRetryThatFindsTheTablesOfItsFirstRun(String prologue) {
    first.execute(addKey(prologue + "; " + INSERT));
    second.execute(addKey(prologue + "; " + INSERT));
    assertDurableResult(ROWS, "1 0, 2 0");
  }

  @Test
  void acceptsRetryThatChangesAndThenReplacesTable() {
    String sql =
        addKey(
            INSERT
                + "; CREATE TABLE u AS SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t");
    first.execute(sql);
    assertThat(second.tryExecute(sql)).isEqualTo(SqlClient.SUCCESS);
    assertThat(connect(0).tryExecute(addKey(INSERT))).isEqualTo("55000");
    assertThat(second.query(ROWS)).isEqualTo("1 0, 2 0");

    second.execute("DROP TABLE t", "CREATE TABLE t (id integer, v integer)");
    assertThat(second.tryExecute(sql)).isEqualTo("55000");
  }

  @Test
  void comparesOnlySearchPathAndTheSettingsThatTheWriteReads() {
    String sql = addKey("INSERT INTO t VALUES (current_setting('app.tenant')::integer, 0)");
    first.execute("SET app.tenant = 2", sql);
    first.execute("SET app.attempt = 2", sql);
    assertThat(
            first.tryExecute(
                "SET LOCAL search_path = public, %s; %s".formatted(getSchemaName(), sql)))
        .isEqualTo("55000");
    first.execute("SET app.tenant = 3");
    assertThat(first.tryExecute(sql)).isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0");
  }

  @Test
  void keyAcknowledgesNoWriteOfAnotherRole() {
    first.execute("CREATE ROLE loader LOGIN SUPERUSER");
    String options = "user=loader&currentSchema=" + getSchemaName();
    cluster.connect(0, options).execute(addKey(INSERT));
    first.execute("DROP ROLE loader", "CREATE ROLE loader LOGIN SUPERUSER");
    assertThat(cluster.connect(0, options).tryExecute(addKey(INSERT))).isEqualTo("55000");
  }

  @Test
  void builtInRoleCannotUseAnotherUsersPrefix() {
    assertThat(first.tryExecute("RESOLVE IDEMPOTENCY KEY '\"bob\".k'")).isEqualTo("22023");
    assertThat(first.tryExecute("SET LOCAL wharf.idempotency_key = '\"bob\".k'; " + INSERT))
        .isEqualTo("22023");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsRetryThatRollsBackToSavepoint(boolean updatesFirst) {
    first.execute("ALTER TABLE t SET (unique_key = 'id')");
    String update = "UPDATE t SET v = v + 1";
    for (SqlClient client : new SqlClient[] {first, second}) {
      client.execute("BEGIN", addKey(updatesFirst ? update : "SELECT 1"), "SAVEPOINT s");
      assertThat(client.tryExecute("INSERT INTO t VALUES (1, 1)")).isEqualTo("23505");
      client.execute("ROLLBACK TO s", updatesFirst ? "SELECT 1" : update, "COMMIT");
    }
    assertThat(
            first.tryExecute("BEGIN; " + addKey(update + "; SAVEPOINT s; " + INSERT + "; COMMIT")))
        .isEqualTo("55000");
    assertDurableResult(ROWS, "1 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + " RETURNING id",
        INSERT + " RETURNING random(); DELETE FROM t WHERE false"
      })
  void retryThatCannotReproduceItsResultReportsTheCommit(String sql) {
    first.execute(addKey(sql));
    assertThatThrownBy(() -> second.execute(addKey(sql)))
        .hasMessageContainingAll("SQLSTATE 55000", "is already committed");
    assertDurableResult(ROWS, "1 0, 2 0");
  }

  @Test
  void repeatedExplainAnalyzeReturnsRows() {
    String explain = "EXPLAIN ANALYZE " + INSERT;
    first.execute(addKey(explain));
    second.execute("BEGIN", "SET LOCAL wharf.idempotency_key = '%s'".formatted(getSchemaName()));
    assertThat(second.query(explain)).startsWith("Not executed").endsWith("INSERT 0 1");
    second.execute("COMMIT");
    assertDurableResult(ROWS, "1 0, 2 0");
  }

  private String addKey(String sql) {
    return "SET LOCAL wharf.idempotency_key = '%s'; %s".formatted(getSchemaName(), sql);
  }
}
