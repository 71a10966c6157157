package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Portals and parameters, in message sequences that the JDBC driver does not send. */
class ExtendedProtocolTest extends WireProtocolTest {
  private static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final int BPCHAR_OID = 1042;
  private static final int INTERVAL_OID = 1186;

  @BeforeEach
  void createRows() {
    createTable(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryReadsTheSnapshotOfItsBind(boolean isOwnWrite) throws IOException {
    runQuery("BEGIN");
    bindPortal("p", "SELECT count(*) FROM t");
    sendSync();
    if (isOwnWrite) {
      runQuery("DELETE FROM t");
    } else {
      second.execute("DELETE FROM t");
    }
    assertThat(executePortal("p", 0)).isEqualTo("3, SELECT 1");
  }

  @ParameterizedTest
  @CsvSource({"false, 0, '3, SELECT 1'", "false, 5, 72000", "true, 0, 72000"})
  void flushAfterBindOpensNoCursor(boolean sendsSync, int rowLimit, String expected)
      throws IOException {
    runQuery("ALTER TABLE t SET (erase_key = 'id')");
    runQuery("BEGIN");
    bindPortal("p", "SELECT count(v) FROM t");
    writeMessage('H');
    readUntil('2');
    if (sendsSync) {
      sendSync();
    }

    second.execute("ERASE FROM t WHERE id = 2");

    assertThat(executePortal("p", rowLimit)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t RETURNING v | 2 | false | 40001",
        "UPDATE t SET v = 1 RETURNING v | 2 | false | 40001",
        "INSERT INTO t VALUES (8, 0), (9, 0) RETURNING v | 9 | false | 40001",
        "WITH d AS (DELETE FROM t RETURNING v) TABLE d | 2 | false | 40001",
        "DELETE FROM t RETURNING v | 2 | true | 72000",
        "DELETE FROM t WHERE id < 3 RETURNING v | 3 | false | 0, DELETE 2"
      })
  void returningPortalFailsAfterErasureOfItsRows(
      String write, int key, boolean isOwnErasure, String expected) throws IOException {
    runQuery("ALTER TABLE t SET (erase_key = 'id')");
    runQuery("BEGIN");
    bindPortal("p", write);
    executePortal("p", 1);

    String erase = "ERASE FROM t WHERE id = " + key;
    if (isOwnErasure) {
      runQuery(erase);
    } else {
      second.execute(erase);
    }

    assertThat(executePortal("p", 0)).isEqualTo(expected);
    assertThat(runQuery("COMMIT")).isEqualTo(expected.contains("DELETE") ? "COMMIT" : "ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM queue USING t WHERE t.id = queue.id RETURNING t.v | 72000",
        "DELETE FROM queue RETURNING (SELECT v FROM t WHERE t.id = queue.id) | 72000",
        "WITH d AS (DELETE FROM queue RETURNING id) SELECT v FROM d JOIN t USING (id) | 72000",
        "DELETE FROM queue RETURNING 0 | 0, DELETE 2"
      })
  void returningPortalFailsAfterOwnErasureOfItsSource(String write, String expected)
      throws IOException {
    runQuery("ALTER TABLE t SET (erase_key = 'id')");
    runQuery("BEGIN; CREATE TABLE queue AS SELECT id FROM t WHERE id < 3");
    bindPortal("p", write);
    executePortal("p", 1);

    runQuery("ERASE FROM t WHERE id = 2");

    assertThat(executePortal("p", 0)).isEqualTo(expected);
    runQuery("ROLLBACK");
  }

  @Test
  void returningPortalFailsAfterOwnErasureOfRebuiltSource() throws IOException {
    runQuery("ALTER TABLE t SET (erase_key = 'id')");
    runQuery("BEGIN; CREATE TABLE queue AS SELECT id FROM t WHERE id < 3");
    bindPortal("p", "DELETE FROM queue USING t WHERE t.id = queue.id RETURNING t.v");
    executePortal("p", 1);

    runQuery("CREATE TABLE v2 (LIKE t INCLUDING ALL); INSERT INTO v2 TABLE t; DROP TABLE t");
    runQuery("ERASE FROM v2 WHERE id = 2");

    assertThat(executePortal("p", 0)).isEqualTo("72000");
    runQuery("ROLLBACK");
  }

  @Test
  void bindHasNoEffectAndLeavesErrorsToExecute() throws IOException {
    runQuery("BEGIN");
    bindPortal("write", "DELETE FROM t RETURNING id");
    bindPortal("setting", "SELECT set_config('TimeZone', 'Asia/Tokyo', false)");
    bindPortal("failing", "SELECT 1 / 0");
    assertThat(sendSync()).isEmpty();
    assertThat(runQuery("SELECT count(*) || current_setting('TimeZone') FROM t"))
        .isEqualTo("3UTC, SELECT 1");
    assertThat(executePortal("failing", 0)).isEqualTo("22012");
  }

  @ParameterizedTest
  @CsvSource({"ROLLBACK, false", "COMMIT, false", "ROLLBACK, true", "COMMIT, true"})
  void endOfImplicitTransactionClosesItsPortals(String command, boolean isSimpleQuery)
      throws IOException {
    bindPortal("p", "INSERT INTO t VALUES (8, 0), (9, 0) RETURNING id");
    writeMessage('E', "p", 1);
    if (isSimpleQuery) {
      runQuery(command + "; BEGIN");
    } else {
      bindPortal("", command);
      writeMessage('E', "", 0);
    }
    assertThat(executePortal("p", 0)).endsWith("34000");
    runQuery("ROLLBACK");
    assertThat(second.query("SELECT count(*) FROM t"))
        .isEqualTo(command.equals("COMMIT") ? "5" : "3");
  }

  @Test
  void rollbackToSavepointClosesOnlyLaterPortals() throws IOException {
    runQuery("BEGIN");
    bindPortal("earlier", "SELECT count(*) FROM t");
    runQuery("SAVEPOINT s; INSERT INTO t VALUES (4, 0)");
    bindPortal("later", "SELECT id FROM t");
    executePortal("later", 1);
    bindPortal("", "ROLLBACK TO s");
    assertThat(executePortal("", 0)).isEqualTo("ROLLBACK");
    assertThat(executePortal("earlier", 0)).isEqualTo("3, SELECT 1");
    assertThat(executePortal("later", 0)).isEqualTo("34000");
  }

  @Test
  void literalKeepsTheTimeZoneOfItsParse() throws IOException {
    runQuery("SET TIME ZONE 'Asia/Tokyo'");
    writeMessage('P', "s", "SELECT timestamptz '2024-01-01 12:00'", ZERO);
    sendSync();
    runQuery("SET TIME ZONE 'UTC'");
    writeMessage('B', "", "s", ZERO, ZERO, ZERO);
    assertThat(executePortal("", 0)).isEqualTo("2024-01-01 03:00:00+00, SELECT 1");
  }

  @Test
  void commandTagCountsTheRowsOfTheLastExecute() throws IOException {
    bindPortal("p", "SELECT id FROM t ORDER BY id");
    writeMessage('E', "p", 2);
    assertThat(executePortal("p", 0)).isEqualTo("1, 2, 3, SELECT 1");
  }

  @Test
  void copyThatFailsBeforeItsDataGetsOneReadyForQuery() throws IOException {
    bindPortal("", "COPY t FROM STDIN (FORMAT csv, FORCE_NULL (missing))");
    writeMessage('E', "", 0);
    writeMessage('S');
    assertThat(readUntil('E')).startsWith("42");
    writeMessage('c');
    sendSync();
    assertThat(runQuery("SELECT 7")).isEqualTo("7, SELECT 1");
  }

  @Test
  void refusesWriteThatIsPipelinedBehindRepeatedKey() throws IOException {
    String job = "SET LOCAL wharf.idempotency_key = 'batch'; INSERT INTO t VALUES (4, 0)";
    String remainder = "UPDATE t SET v = v + 1";
    runQuery(job);
    runQuery(remainder);
    writeMessage('Q', job);
    writeMessage('Q', remainder);
    assertThat(readUntil('E')).isEqualTo("SET, INSERT 0 1, 55000");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "4 4");
  }

  @Test
  void bpcharParameterLosesItsPadding() throws IOException {
    writeMessage('P', "", "SELECT 'ab'::char(4) = $1", ONE, BPCHAR_OID);
    writeMessage('B', "", "", ZERO, ONE, 4, "ab  ".getBytes(UTF_8), ZERO);
    assertThat(executePortal("", 0)).isEqualTo("t, SELECT 1");
  }

  @Test
  void bpcharParameterIgnoresTrailingSpacesOfVarchar() throws IOException {
    writeMessage('P', "", "SELECT 'ab '::varchar = $1", ONE, BPCHAR_OID);
    writeMessage('B', "", "", ZERO, ONE, 4, "ab  ".getBytes(UTF_8), ZERO);
    assertThat(executePortal("", 0)).isEqualTo("t, SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, Integer.MAX_VALUE})
  void refusesBinaryInfiniteInterval(int limit) throws IOException {
    writeMessage('P', "", "SELECT $1", ONE, INTERVAL_OID);
    writeMessage('B', "", "", ONE, ONE, ONE, 16, limit, limit < 0 ? 0 : -1, limit, limit, ZERO);
    assertThat(executePortal("", 0)).isEqualTo("22008");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO events (day, created_at) VALUES ($1, $1)",
        "INSERT INTO events (day, created_at) VALUES ($1, $1::timestamp)",
        "INSERT INTO events (day, created_at) SELECT $1, $1",
        "UPDATE events SET day = $1, created_at = $1",
        "MERGE INTO events USING t ON false WHEN NOT MATCHED THEN INSERT (day, created_at) VALUES ($1, $1)"
      })
  void refusesParameterWhoseUsesNeedDifferentTypes(String sql) {
    first.execute(
        "CREATE TABLE events (day date, created_at timestamp, code varchar(8), note text)",
        "PREPARE strings AS INSERT INTO events (code, note) VALUES ($1, $1)",
        "PREPARE declared (timestamp) AS " + sql);
    assertThat(first.tryExecute("PREPARE inferred AS " + sql)).isEqualTo("42P08");
  }

  @ParameterizedTest
  @CsvSource({
    "'INSERT INTO t VALUES (4, 0)', INSERT 0 1",
    "'INSERT INTO t VALUES (4, 0) RETURNING id', 55000"
  })
  void refusesRemainderOfResentBatch(String write, String retryResult) throws IOException {
    assertThat(runKeyedBatch(write, INCREMENT)).endsWith("INSERT 0 1; UPDATE 1");
    assertThat(runKeyedBatch(write, INCREMENT)).endsWith(retryResult + "; 55000");
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    assertDurableResult("SELECT count(*), sum(v) FROM t", "4 1");
  }

  @Test
  void refusesRemainderOfBatchWhoseRetryOverlapsTheFirstCommit() throws IOException {
    String job =
        "SET LOCAL wharf.idempotency_key = '%s'; INSERT INTO t VALUES (4, 0)"
            .formatted(getSchemaName());
    InProcessCluster.Pause pause = cluster.pauseNextCall(InProcessCluster.StoreCall::appendsToLog);
    CompletableFuture<String> firstRun = first.startExecution(job);
    pause.awaitCall();
    writeMessage('Q', job);
    writeMessage('Q', INCREMENT);
    output.flush();
    Concurrency.waitUntil(
        "both runs are committing",
        () ->
            second.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'committing'")
                == 2);
    pause.resume();
    assertThat(firstRun.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(readUntil('Z') + "; " + readUntil('Z')).isEqualTo("SET, INSERT 0 1; 55000");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "4 0");
  }

  /** The padding fills the session's queue, so the remainder is not decoded before the result. */
  @ParameterizedTest
  @CsvSource({"'INSERT INTO t VALUES (4, 0)', 'SET, INSERT 0 1'", "DELETE FROM t, 55000"})
  void refusesRemainderThatHasArrivedButIsNotDecoded(String write, String result)
      throws IOException {
    String setKey = "SET LOCAL wharf.idempotency_key = '%s'; ".formatted(getSchemaName());
    InProcessCluster.Pause pause = cluster.pauseNextCall(InProcessCluster.StoreCall::appendsToLog);
    CompletableFuture<String> firstRun =
        first.startExecution(setKey + "INSERT INTO t VALUES (4, 0)");
    pause.awaitCall();
    writeMessage('Q', setKey + write);
    writeMessage('Q', "RESET TimeZone" + " ".repeat(1 << 20));
    writeMessage('Q', INCREMENT);
    output.flush();
    Concurrency.waitUntil("the remainder has reached the server's socket", this::isSendQueueEmpty);
    Concurrency.waitUntil(
        "both runs are committing",
        () ->
            second.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'committing'")
                == 2);
    pause.resume();
    assertThat(firstRun.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(readUntil('Z')).endsWith(result);
    assertThat(readUntil('Z') + "; " + readUntil('Z')).isEqualTo("RESET; 55000");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "4 0");
  }

  /** A flush returns while bytes are still in this socket's send buffer. */
  private boolean isSendQueueEmpty() {
    Pattern emptyQueue =
        Pattern.compile(
            ":%04X \\p{XDigit}+:%04X 01 00000000:"
                .formatted(socket.getLocalPort(), socket.getPort()));
    return Stream.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))
        .filter(Files::exists)
        .anyMatch(table -> emptyQueue.matcher(Assertions.contentOf(table.toFile())).find());
  }

  /** The client would resend the whole batch. */
  @Test
  void refusesRemainderOfBatchWhoseKeyedTransactionFailed() throws IOException {
    assertThat(runKeyedBatch("UPDATE t SET v = 1 / v", INCREMENT)).endsWith("22012; 55000");
    assertDurableResult("SELECT sum(v) FROM t", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET wharf.idempotency_key", "SELECT 1", "BEGIN; COMMIT"})
  void acceptsPipelinedWriteAfterTheEndOfResentBatch(String batchEnd) throws IOException {
    runKeyedBatch("DELETE FROM t WHERE id = 3", "RESET ALL");
    assertThat(runKeyedBatch("DELETE FROM t WHERE id = 3", batchEnd + "; " + INCREMENT))
        .endsWith("UPDATE 1");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "2 1");
  }

  /** Sends two transactions at once. The first has a key, and sleeps while the second arrives. */
  private String runKeyedBatch(String keyedWrite, String remainder) throws IOException {
    writeMessage(
        'Q',
        "SET LOCAL wharf.idempotency_key = '%s'; SELECT pg_sleep(0.5); %s"
            .formatted(getSchemaName(), keyedWrite));
    writeMessage('Q', remainder);
    return readUntil('Z') + "; " + readUntil('Z');
  }
}
