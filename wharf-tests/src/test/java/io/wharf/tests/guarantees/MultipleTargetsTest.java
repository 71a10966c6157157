package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts and keyed retries of statements with several reads or targets. */
class MultipleTargetsTest extends InProcessClusterTest {
  private static final String MOVE =
      "WITH moved AS (DELETE FROM staging RETURNING id) INSERT INTO t SELECT id, 0 FROM moved";
  private static final String CREATE_STAGING = "CREATE TEMPORARY TABLE staging AS SELECT 7 AS id";

  @ParameterizedTest
  @ValueSource(strings = {MOVE, "TRUNCATE staging, t", "DROP TABLE t, staging"})
  void retryDoesNotSkipChangeOfTemporaryTable(String write) {
    createTable(1);
    first.execute(CREATE_STAGING, "BEGIN", formatKeySetting(), write, "COMMIT");
    second.execute(CREATE_STAGING, "BEGIN", formatKeySetting());

    assertThat(second.tryExecute(write)).isEqualTo("55000");
  }

  @Test
  void overlappingRunDoesNotDiscardChangeOfTemporaryTable() {
    createTable(1);
    first.execute(CREATE_STAGING, "BEGIN", formatKeySetting(), MOVE);
    second.execute(CREATE_STAGING, "BEGIN", formatKeySetting(), MOVE, "COMMIT");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 7");
  }

  @Test
  void finalQueryOfWritingStatementPreventsWriteSkew() {
    createTable(0);
    first.execute("CREATE TABLE u (id integer)", "BEGIN");
    assertThat(first.query("WITH added AS (INSERT INTO t VALUES (1, 0)) SELECT count(*) FROM u"))
        .isEqualTo("0");
    assertThat(second.query("WITH added AS (INSERT INTO u VALUES (1)) SELECT count(*) FROM t"))
        .isEqualTo("0");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT count(*) FROM t", "0");
  }

  @Test
  void finalQueryConflictsOnlyWithRowsThatItReads() {
    createTable(2);
    first.execute("CREATE TABLE u (id integer)", "BEGIN");
    assertThat(first.query("WITH added AS (INSERT INTO u VALUES (1)) SELECT v FROM t WHERE id = 1"))
        .isEqualTo("0");
    second.execute("UPDATE t SET v = 1 WHERE id = 2");

    assertThat(first.tryExecute("COMMIT")).isEqualTo(SqlClient.SUCCESS);
  }

  /** The first concurrent commit opens a check only for the key, because its range spans it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (VALUES (50, 2)) s (id, v) ON t.id = s.id AND t.v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.v)",
        "DELETE FROM t WHERE v = 2; INSERT INTO t VALUES (50, 2)"
      })
  void conflictTakesPrecedenceOverDuplicateKey(String write) {
    first.execute("CREATE TABLE t (id integer PRIMARY KEY, v integer) WITH (partitioning = 'v')");
    first.execute("BEGIN", write);
    second.execute("INSERT INTO t VALUES (1, 1), (99, 1)", write);

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  private String formatKeySetting() {
    return "SET LOCAL wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }
}
