package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction whose writes run late or again commits all of them unchanged, or none. */
class SecondRunTest extends WireProtocolTest {
  private static final String OVERWRITE =
      "INSERT INTO t VALUES (%s) ON CONFLICT (id) DO UPDATE SET v = excluded.v";
  private static final String CONTENT = "SELECT * FROM t ORDER BY id";
  private static final int SMALLINT_OID = 21;
  private static final int INTEGER_OID = 23;

  @BeforeEach
  void createKeyedTable() {
    first.execute("CREATE TABLE t (id integer PRIMARY KEY, v integer)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parseInsideBatchReportsFailedSecondRun(boolean isExplicit) throws IOException {
    parseStatement("small", OVERWRITE.formatted("$1, 0"), SMALLINT_OID);
    sendSync();
    if (isExplicit) {
      runQuery("BEGIN");
    }
    sendWritesWhoseSecondRunFails();

    executeStatement("small", 3);
    parseStatement("", OVERWRITE.formatted("$1, 0"), INTEGER_OID);
    executeStatement("", 4);

    assertThat(sendSync()).isEqualTo("40001");
    runQuery("COMMIT");
    assertDurableResult(CONTENT, "1 9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SAVEPOINT s", "INSERT INTO t VALUES (5, 0)"})
  void unfetchedPortalDoesNotHideFailedSecondRun(String nextStatement) throws IOException {
    writeMessage('P', "report", CONTENT, ZERO);
    runQuery("BEGIN");
    sendWritesWhoseSecondRunFails();
    writeMessage('B', "cursor", "report", ZERO, ZERO, ZERO);
    sendSync();

    assertThat(runQuery(nextStatement)).isEqualTo("40001");
    runQuery("COMMIT");
    assertThat(runQuery("INSERT INTO t VALUES (6, 0)")).isEqualTo("INSERT 0 1");
    assertDurableResult(CONTENT, "1 9, 6 0");
  }

  /** The first write's row count becomes 0, so a second run stops before the other one. */
  private void sendWritesWhoseSecondRunFails() throws IOException {
    for (String rows : new String[] {"(1, 0) ON CONFLICT DO NOTHING", "(2, 0)"}) {
      bindPortal("", "INSERT INTO t VALUES " + rows);
      writeMessage('E', "", 0);
      writeMessage('H');
      assertThat(readUntil('C')).isEqualTo("INSERT 0 1");
    }
    second.execute("INSERT INTO t VALUES (1, 9)");
  }

  @Test
  void unfetchedPortalDoesNotHideFailedDeferredUpserts() throws IOException {
    writeMessage('P', "report", CONTENT, ZERO);
    runQuery("BEGIN");
    sendBatchOfNulls();
    second.execute("ALTER TABLE t ALTER v SET NOT NULL");
    writeMessage('B', "cursor", "report", ZERO, ZERO, ZERO);
    sendSync();

    assertThat(runQuery("COMMIT")).isEqualTo("40001");
  }

  /** pgjdbc's {@code autosave} reuses one name, and returns to it after any error. */
  @Test
  void rollbackToFailedSavepointDoesNotUndoEarlierBatch() throws IOException {
    runQuery("BEGIN; SAVEPOINT autosave");
    sendBatchOfNulls();
    second.execute("ALTER TABLE t ALTER v SET NOT NULL");

    runQuery("SAVEPOINT autosave; SELECT 1 / 0");
    runQuery("ROLLBACK TO autosave");

    assertThat(runQuery("COMMIT")).isEqualTo("40001");
  }

  private void sendBatchOfNulls() throws IOException {
    parseStatement("", OVERWRITE.formatted("$1, NULL"), INTEGER_OID);
    executeStatement("", 1);
    executeStatement("", 2);
    assertThat(sendSync()).isEqualTo("INSERT 0 1, INSERT 0 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 5 WHERE id = 1",
        "DELETE FROM t WHERE id = 1",
        "MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 5",
        "EXECUTE assignment"
      })
  void writeKeepsItsConflictBesideUpsert(String write) {
    first.execute(
        "INSERT INTO t VALUES (1, 0)", "PREPARE assignment AS UPDATE t SET v = 5 WHERE id = 1");
    first.execute("BEGIN", OVERWRITE.formatted("2, 0"), write);
    second.execute("UPDATE t SET v = 9 WHERE id = 1");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult(CONTENT, "1 9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, 0 FROM read_csv('%s')",
        "VALUES (3, 0), ((SELECT max(id) FROM read_csv('%s')), 0)",
        "WITH lines AS MATERIALIZED (SELECT id FROM read_csv('%s')) SELECT a.id, b.id FROM lines a, lines b",
        "SELECT 2, count(*) FROM system.queries",
        "VALUES (2, extract(second FROM clock_timestamp()))"
      })
  void writeWithExternalInputDoesNotRunAgain(String source, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("chunk.csv"), "id\n2\n");
    first.execute("BEGIN", "INSERT INTO t " + source.formatted(file), OVERWRITE.formatted("1, 0"));
    Files.writeString(file, "id\n4\n");
    second.execute("INSERT INTO t VALUES (1, 9)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult(CONTENT, "1 9");
  }

  @ParameterizedTest
  @CsvSource({"SELECT now(), 00000, 1 5", "SELECT (SELECT max(v) FROM t), 40001, 1 9"})
  void upsertRunsAgainUnlessALaterQueryReadsATable(String query, String sqlState, String rows) {
    first.execute("BEGIN", OVERWRITE.formatted("1, 5"), query);
    second.execute("INSERT INTO t VALUES (1, 9)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo(sqlState);
    assertDurableResult(CONTENT, rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_has_role('wharf', 'member')", "has_table_privilege('t', 'select')"})
  void upsertThatReadsAccessRunsAgain(String condition) {
    first.execute("BEGIN", OVERWRITE.formatted("1, CASE WHEN %s THEN 5 END".formatted(condition)));
    second.execute("INSERT INTO t VALUES (1, 9)");

    first.execute("COMMIT");
    assertDurableResult(CONTENT, "1 5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upsertDoesNotRunAgainOnOtherColumns(boolean isDeferred) throws IOException {
    first.execute("ALTER TABLE t ADD w integer", "ALTER TABLE t ADD x integer");
    runQuery("BEGIN");
    parseStatement(
        "",
        "INSERT INTO t VALUES ($1, 5, 6) ON CONFLICT (id) DO UPDATE SET w = excluded.w",
        INTEGER_OID);
    executeStatement("", 1);
    if (isDeferred) {
      executeStatement("", 2);
    }
    sendSync();
    second.execute("ALTER TABLE t DROP v");

    assertThat(runQuery("COMMIT")).isEqualTo("40001");
  }

  @Test
  void upsertDoesNotRunAgainOnReplacedView() {
    first.execute("CREATE VIEW source AS SELECT 1 AS id, 5 AS v", "BEGIN");
    first.execute("INSERT INTO t TABLE source ON CONFLICT (id) DO UPDATE SET v = excluded.v");
    second.execute("CREATE OR REPLACE VIEW source AS SELECT 2 AS id, 6 AS v");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void upsertRunsAgainAfterErasureOfOtherKey() {
    first.execute("ALTER TABLE t SET (erase_key = 'id')", "BEGIN", OVERWRITE.formatted("1, 0"));
    second.execute("ERASE FROM t WHERE id = 2", "INSERT INTO t VALUES (1, 9)");
    first.execute("COMMIT");

    assertDurableResult(CONTENT, "1 0");
  }

  @Test
  void upsertOfRandomValueRunsAgain() {
    first.execute("BEGIN", OVERWRITE.formatted("1, floor(random())"));
    second.execute("INSERT INTO t VALUES (1, 9)");
    first.execute("COMMIT");

    assertDurableResult(CONTENT, "1 0");
  }

  @Test
  void deallocatedUpsertRunsAgain() {
    first.execute("BEGIN", "PREPARE p (integer) AS " + OVERWRITE.formatted("$1, 0"));
    first.execute("EXECUTE p (1)", "DEALLOCATE p");
    second.execute("INSERT INTO t VALUES (1, 9)");
    first.execute("COMMIT");

    assertThat(first.tryExecute("EXECUTE p (2)")).isEqualTo("26000");
    assertDurableResult(CONTENT, "1 0");
  }

  @Test
  void batchOfMixedTypesRunsAgain() throws IOException {
    parseStatement("small", OVERWRITE.formatted("$1, 0"), SMALLINT_OID);
    parseStatement("large", OVERWRITE.formatted("$1, 0"), INTEGER_OID);
    runQuery("BEGIN");
    for (int id : new int[] {1, 2, 3, 4, 40_001, 40_002, 5, 40_003, 6}) {
      executeStatement(id > Short.MAX_VALUE ? "large" : "small", id);
    }
    sendSync();
    second.execute("INSERT INTO t VALUES (1, 9)");

    assertThat(runQuery("COMMIT")).isEqualTo("COMMIT");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "9 0");
  }

  /** A SET takes no snapshot, so only the commit can find the conflict. */
  @Test
  void conflictAtSyncReplacesLastCommandTag() throws IOException {
    first.execute("INSERT INTO t VALUES (1, 0)");
    bindPortal("", "UPDATE t SET v = 5");
    writeMessage('E', "", 0);
    writeMessage('H');
    assertThat(readUntil('C')).isEqualTo("UPDATE 1");
    second.execute("UPDATE t SET v = 9");
    bindPortal("", "SET TimeZone = 'CET'");

    assertThat(executePortal("", 0)).isEqualTo("40001");
    assertDurableResult(CONTENT, "1 9");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void batchReportsInvalidArrayElement(int secondId) throws IOException {
    first.execute("ALTER TABLE t ADD weights numeric[]");
    runQuery("BEGIN");
    writeMessage(
        'P',
        "",
        "INSERT INTO t VALUES ($1, 0, $2) ON CONFLICT (id) DO UPDATE SET weights = excluded.weights",
        ZERO);
    executeStatement("", 1, "{0.1234567891}");
    executeStatement("", secondId, "{1.5000000000}");

    assertThat(sendSync()).isEqualTo("22003");
  }

  private void parseStatement(String name, String sql, int parameterOid) throws IOException {
    writeMessage('P', name, sql, ONE, parameterOid);
  }

  private void executeStatement(String name, Object... parameters) throws IOException {
    List<Object> fields = new ArrayList<>(List.of("", name, ZERO, (short) parameters.length));
    for (Object parameter : parameters) {
      byte[] text = parameter.toString().getBytes(UTF_8);
      fields.addAll(List.of(text.length, text));
    }
    fields.add(ZERO);
    writeMessage('B', fields.toArray());
    writeMessage('E', "", 0);
  }
}
