package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * {@code unique_key}, ERASE, RESTORE and {@code table_changes}, alone and in fixed interleavings.
 */
class TableKeysTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, customer, v FROM t ORDER BY id";
  private static final String UPSERT =
      "MERGE INTO t USING %s ON t.id = s.id WHEN MATCHED THEN UPDATE SET customer = s.customer, v = v + 1"
          + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.customer, 0)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1, 1, 0)",
        "INSERT INTO t VALUES (7, 1, 0), (7, 2, 0)",
        "INSERT INTO t SELECT 10 + n % 29999, n, 0 FROM generate_series(1, 30000) n",
        "UPDATE t SET id = 2 WHERE id = 1",
        "UPDATE t SET id = 9",
        "MERGE INTO t USING (VALUES (8), (8)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, 0)",
        "MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 3",
        "INSERT INTO t VALUES (7, 1, 0); MERGE INTO t USING (VALUES (1), (8)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (7, 1, 0)",
        "ALTER TABLE t SET (unique_key = 'v')",
        "CREATE TABLE u WITH (unique_key = 'v') AS SELECT * FROM t"
      })
  void duplicateKeyFailsStatement(String sql) {
    createKeyedTable();
    assertThat(first.tryExecute(sql)).isEqualTo("23505");
    assertThat(first.query(ROWS)).isEqualTo("1 10 0, 2 20 0, 3 10 0");
  }

  @Test
  void keysAreUniqueAtEndOfStatementAndNullsAreDistinct() {
    createKeyedTable();
    first.execute(
        "UPDATE t SET id = id + 1",
        "INSERT INTO t VALUES (NULL, 1, 0), (NULL, 1, 1), (1, 1, 0)",
        "ALTER TABLE t SET (unique_key = 'id, customer')",
        "INSERT INTO t VALUES (1, 2, 0)");
    assertThat(first.tryExecute("INSERT INTO t VALUES (1, 2, 5)")).isEqualTo("23505");
    assertDurableResult("SELECT count(*), sum(id) FROM t", "7 11");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t VALUES (7, 1, 0)|INSERT INTO t VALUES (7, 2, 0)|23505",
        "INSERT INTO t VALUES (7, 1, 0)|UPDATE t SET id = 7 WHERE id = 1|23505",
        "UPDATE t SET id = 7 WHERE id = 1|INSERT INTO t VALUES (7, 2, 0)|23505",
        "INSERT INTO t VALUES (6, 1, 0), (8, 1, 0)|INSERT INTO t VALUES (7, 2, 0)|00000",
        "INSERT INTO t VALUES (7, 1, 0); DELETE FROM t WHERE id = 7|INSERT INTO t VALUES (7, 2, 0)|40001",
        "INSERT INTO t VALUES (7, 1, 0)|MERGE INTO t USING (VALUES (7)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (7, 1, 0)|40001",
        "INSERT INTO t VALUES (7, 10, 0)|ALTER TABLE t SET (unique_key = 'customer, id')|40001",
        "ERASE FROM t WHERE customer = 30|INSERT INTO t VALUES (7, 30, 0)|40001",
        "ERASE FROM t WHERE customer = 30|UPDATE t SET customer = 30 WHERE id = 2|40001",
        "ERASE FROM t WHERE customer = 30|INSERT INTO t VALUES (7, 29, 0), (8, 31, 0)|00000",
        "ERASE FROM t WHERE customer = 30|ERASE FROM t WHERE customer = 30|00000",
        "ERASE FROM t WHERE customer = 10|UPDATE t SET v = 1 WHERE id = 1|40001",
        "INSERT INTO t VALUES (7, 30, 0)|ERASE FROM t WHERE customer = 30|40001"
      })
  void laterOfTwoConcurrentStatementsEndsWith(String winner, String later, String expectedState) {
    createKeyedTable();
    second.execute("BEGIN", later);
    first.execute(winner);
    assertThat(second.tryExecute("COMMIT")).isEqualTo(expectedState);
  }

  @Test
  void erasedKeyIsSkippedByInsertsAndRefusedByUpdates() throws SQLException, IOException {
    createKeyedTable();
    assertThat(first.tryExecute("ERASE FROM t WHERE customer IN (10, 30, NULL)"))
        .isEqualTo(SUCCESS);
    first.execute("ERASE FROM t WHERE customer = 10");
    try (Statement statement = second.getConnection().createStatement()) {
      assertThat(
              statement.executeUpdate("INSERT INTO t VALUES (4, 10, 0), (5, 30, 0), (6, NULL, 0)"))
          .isOne();
      assertThat(statement.getWarnings().getMessage()).isEqualTo("skipped 2 rows with erased keys");
    }
    assertThat(second.query("INSERT INTO t VALUES (7, 10, 0), (8, 40, 0) RETURNING id"))
        .isEqualTo("8");
    assertThat(
            second
                .getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY t FROM STDIN", new StringReader("9\t30\t0\n10\t50\t0\n")))
        .isOne();
    assertThat(
            second.execute(
                UPSERT.formatted("(VALUES (1, 10), (2, 20), (11, 60)) s (id, customer)")))
        .isEqualTo(2);
    assertThat(second.tryExecute("UPDATE t SET customer = 30 WHERE id = 2")).isEqualTo("23514");
    assertThat(second.tryExecute(UPSERT.formatted("(VALUES (2, 10)) s (id, customer)")))
        .isEqualTo("23514");
    assertDurableResult(ROWS, "2 20 1, 6 null 0, 8 40 0, 10 50 0, 11 60 0");
  }

  @Test
  void createTableAsSetsEraseKey() {
    first.execute(
        "CREATE TABLE t WITH (unique_key = 'id', erase_key = 'id') AS SELECT generate_series(1, 3) id",
        "ERASE FROM t WHERE id = 2",
        "INSERT INTO t VALUES (2), (4)");
    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 3, 4");
  }

  @Test
  void keyLongerThanItsColumnErasesNoOtherKey() {
    first.execute(
        "CREATE TABLE t (code varchar(3)) WITH (erase_key = 'code', index_columns = 'code')",
        "INSERT INTO t VALUES ('abc'), ('def'), ('ghi')",
        "ERASE FROM t WHERE code IN ('abc ', 'abcd', 'ghi')",
        "ERASE FROM t WHERE code IN (SELECT 'def  ')",
        "INSERT INTO t VALUES ('abc'), ('ghi')");
    assertDurableResult("SELECT code FROM t ORDER BY code", "abc, abc, def");
  }

  @Test
  void eraseIsAtomicAndRedacted() {
    createKeyedTable();
    first.execute(
        "BEGIN",
        "ERASE FROM t WHERE customer = 10",
        "ROLLBACK",
        "INSERT INTO t VALUES (4, 10, 0)",
        "ERASE FROM t WHERE customer IN (SELECT customer FROM t WHERE id = 2 UNION SELECT 987654)");
    assertThat(first.query(ROWS)).isEqualTo("1 10 0, 3 10 0, 4 10 0");
    assertThat(first.query("SELECT query FROM system.queries"))
        .contains("ERASE FROM t WHERE <redacted>")
        .doesNotContain("987654");
    assertThat(
            first.query(
                "SELECT key_count, state FROM system.erasures WHERE schema_name = current_schema()"))
        .isEqualTo("2 open");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ERASE FROM t WHERE customer > 1|0A000",
        "ERASE FROM t WHERE id = 1|0A000",
        "ERASE FROM t WHERE customer = 9.6|42804",
        "CREATE TABLE u (k integer); ERASE FROM u WHERE k = 1|55000",
        "ALTER TABLE t SET (erase_key = 'id')|0A000",
        "ALTER TABLE t DROP COLUMN customer|2BP01",
        "RESTORE TABLE t TO VERSION AS OF 0|42P01",
        "SELECT * FROM table_changes('t', 2, 1)|22023"
      })
  void invalidStatementIsRefused(String sql, String expectedState) {
    createKeyedTable();
    assertThat(first.tryExecute(sql)).isEqualTo(expectedState);
  }

  /** A source of 20,000 rows makes the MERGE reserve, and its last 100 rows are new customers. */
  @Test
  void eraseOfCustomerThatRunningMergeInsertsWaitsAndLeavesNoRow() {
    createKeyedTable();
    first.execute(
        "CREATE TABLE s AS SELECT 100 + n AS id, 100 + n AS customer FROM generate_series(1, 20000) n",
        "INSERT INTO t SELECT id, customer, 0 FROM s WHERE id <= 20000",
        "ERASE FROM t WHERE customer = 20001");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> merge = first.startExecution(UPSERT.formatted("s"));
    pause.awaitCall();
    second.execute("SET lock_timeout = '200ms'");
    assertThat(second.tryExecute("ERASE FROM t WHERE customer = 10")).isEqualTo(SUCCESS);
    assertThat(second.tryExecute("ERASE FROM t WHERE customer = 20050")).isEqualTo("55P03");
    SqlClient eraser = connect(1);
    CompletableFuture<Void> erase =
        Concurrency.startThreads(
            1, _ -> eraser.executeWithRetries("ERASE FROM t WHERE customer = 20050"));
    pause.resume();
    assertThat(merge.join()).isEqualTo(SUCCESS);
    erase.join();
    assertDurableResult(
        "SELECT count(*), count(*) FILTER (WHERE customer IN (10, 20001, 20050)) FROM t",
        "19999 0");
  }

  @Test
  void mergeReservesOnlyCustomersThatItsClausesMayWrite() {
    createKeyedTable();
    first.execute(
        "CREATE TABLE s AS SELECT 100 + n AS id, 100 + n AS customer FROM generate_series(1, 20000) n");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> merge =
        first.startExecution(
            "MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND s.id > 20000 THEN INSERT VALUES (s.id, s.customer, 0)");
    pause.awaitCall();
    second.execute("SET lock_timeout = '200ms'");
    assertThat(second.tryExecute("ERASE FROM t WHERE customer = 20000")).isEqualTo(SUCCESS);
    assertThat(second.tryExecute("ERASE FROM t WHERE customer = 20001")).isEqualTo("55P03");
    pause.resume();
    assertThat(merge.join()).isEqualTo(SUCCESS);
  }

  @Test
  void changesAreNetAndIgnoreCompaction() {
    createKeyedTable();
    long start = getVersion();
    first.execute(
        "INSERT INTO t VALUES (4, 40, 0), (5, 50, 0)",
        "UPDATE t SET v = 1 WHERE id = 1",
        "DELETE FROM t WHERE id IN (2, 5)");
    long changed = getVersion();
    first.execute("OPTIMIZE t");
    String expected = "1 0 update_preimage, 1 1 update_postimage, 2 0 delete, 4 0 insert";
    assertThat(queryChanges(start, changed)).isEqualTo(expected);
    assertThat(queryChanges(start, getVersion())).isEqualTo(expected);
    assertThat(queryChanges(changed, getVersion())).isEmpty();
    assertThat(queryChanges(0, start)).isEqualTo("1 0 insert, 2 0 insert, 3 0 insert");
  }

  @Test
  void restoreIsNewCommitThatCanItselfBeUndone() {
    createKeyedTable();
    long start = getVersion();
    first.execute(
        "INSERT INTO t VALUES (4, 40, 0)",
        "UPDATE t SET v = 1 WHERE id = 1",
        "DELETE FROM t WHERE id = 2");
    long changed = getVersion();
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertThat(second.query(ROWS)).isEqualTo("1 10 0, 2 20 0, 3 10 0");
    assertThat(queryChanges(changed, getVersion()))
        .isEqualTo("1 0 update_postimage, 1 1 update_preimage, 2 0 insert, 4 0 delete");
    first.execute("OPTIMIZE t", "TRUNCATE t", "RESTORE TABLE t TO VERSION AS OF " + changed);
    assertDurableResult(ROWS, "1 10 1, 3 10 0, 4 40 0");
  }

  @Test
  void erasedRowsAreHiddenFromHistory() {
    createKeyedTable();
    long start = getVersion();
    first.execute("UPDATE t SET v = 1", "ERASE FROM t WHERE customer = 10");
    assertThat(second.query("SELECT id, v FROM t FOR VERSION AS OF " + start)).isEqualTo("2 0");
    assertThat(queryChanges(start, getVersion()))
        .isEqualTo("2 0 update_preimage, 2 1 update_postimage");
    assertThat(queryChanges(0, start)).isEqualTo("2 0 insert");
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertThat(second.query(ROWS)).isEqualTo("2 20 0");
    first.execute(SqlClient.ignoreErasures("DROP TABLE t"));
    assertThat(second.tryExecute("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("72000");
  }

  @ParameterizedTest
  @CsvSource({"UPDATE t SET v = 1", "ERASE FROM t WHERE customer = 20"})
  void writeBesideDropOfErasedTableIsOrdinaryConflict(String write) {
    createKeyedTable();
    first.execute("ERASE FROM t WHERE customer = 10", "BEGIN", write);

    second.execute(SqlClient.ignoreErasures("DROP TABLE t"));

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void eraseAndDropInOneTransactionEndHistory() {
    createKeyedTable();
    long start = getVersion();
    first.execute(SqlClient.ignoreErasures("ERASE FROM t WHERE customer = 10; DROP TABLE t"));
    assertThat(second.tryExecute("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("72000");
  }

  @ParameterizedTest
  @CsvSource({"text, '1, 2'", "char(3), 1", "integer, 1"})
  void untypedArrayParameterOfEraseTakesTheKeyType(String keyType, String remainingIds)
      throws SQLException {
    first.execute(
        "CREATE TABLE t (id int, code %s) WITH (erase_key = 'code')".formatted(keyType),
        "INSERT INTO t VALUES (1, '1'), (2, '2'), (3, '3')");
    try (PreparedStatement erase =
        first.getConnection().prepareStatement("ERASE FROM t WHERE code = ANY (?)")) {
      erase.setObject(1, "{\"2 \",3,NULL}", Types.OTHER);
      erase.execute();
    }
    assertThat(first.query("SELECT id FROM t ORDER BY id")).isEqualTo(remainingIds);
  }

  @ParameterizedTest
  @CsvSource({"integer, code::int", "integer, 500 / (id - 1)", "text, code::int::text"})
  void eraseEvaluatesNoKeyOfRowsThatItsSubqueryOmits(String keyType, String key) {
    first.execute(
        "CREATE TABLE t (k %s) WITH (erase_key = 'k')".formatted(keyType),
        "INSERT INTO t VALUES ('500'), ('7')",
        "CREATE TABLE customers AS VALUES (1, 'guest'), (2, '500')",
        "CREATE TABLE requests AS SELECT * FROM (VALUES (0), (2), (3)) v (id)",
        "ERASE FROM t WHERE k IN (SELECT %s FROM customers c (id, code) JOIN requests USING (id))"
            .formatted(key));
    assertThat(first.query("SELECT k FROM t")).isEqualTo("7");
  }

  @Test
  void keysOfOtherTypesAreEnforcedAfterRenaming() {
    first.execute(
        "CREATE TABLE t (a text, b date, email varchar(20)) WITH (unique_key = 'a, b', erase_key = 'email')",
        "ALTER TABLE t RENAME email TO contact",
        "ERASE FROM t WHERE contact = ANY (string_to_array('x,y', ','))",
        "ERASE FROM t WHERE contact = ANY ('{}')");
    second.execute(
        "BEGIN",
        "INSERT INTO t VALUES ('k', '2026-01-02', 'z'), ('l', '2026-01-01', 'z'), ('k', '2026-01-03', 'x')");
    first.execute("INSERT INTO t VALUES ('k', '2026-01-01', 'z'), ('k', '2026-01-03', 'z')");
    second.execute("COMMIT", "BEGIN", "INSERT INTO t VALUES ('m', '2026-01-01', 'z')");
    first.execute("INSERT INTO t VALUES ('m', '2026-01-01', 'w')");
    assertThat(second.tryExecute("COMMIT")).isEqualTo("23505");
    assertDurableResult("SELECT count(*), count(DISTINCT contact) FROM t", "5 2");
  }

  @Test
  void statementsThatKeepBothKeysAddNoCheck() {
    createKeyedTable();
    assertThat(first.query("EXPLAIN UPDATE t SET v = 1")).doesNotContain("tombstones");
    assertThat(first.query("EXPLAIN UPDATE t SET customer = v"))
        .contains("tombstones", "keyed_hash(<secret>");
  }

  private void createKeyedTable() {
    first.execute(
        "CREATE TABLE t (id integer, customer bigint, v integer) WITH (unique_key = 'id', erase_key = 'customer', auto_compaction = false)",
        "INSERT INTO t VALUES (1, 10, 0), (2, 20, 0), (3, 10, 0)");
  }

  private long getVersion() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }

  private String queryChanges(long from, long to) {
    return second.query(
        "SELECT id, v, _change_type FROM table_changes('t', %d, %d) ORDER BY 1, 2"
            .formatted(from, to));
  }

  @Test
  void insertOfManyKeysProbesIndexOfTombstones() {
    first.execute(
        "CREATE TABLE bulk (customer integer) WITH (erase_key = 'customer')",
        "ERASE FROM bulk WHERE customer IN (SELECT generate_series(1, 100000))");
    long probeCount = FastPath.KEY_INDEX_PROBE.getUseCount();

    assertThat(second.execute("INSERT INTO bulk SELECT generate_series(99901, 100600)"))
        .isEqualTo(600);

    assertThat(FastPath.KEY_INDEX_PROBE.getUseCount()).isGreaterThan(probeCount);
  }
}
