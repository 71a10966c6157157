package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The retry after a 40001 commits, and no writer waits forever for reservations. */
class RetryProgressTest extends InProcessClusterTest {
  private static final String KEEP_RESERVATION =
      "SET LOCAL wharf.reservation_idle_timeout = '1min'";
  private static final String SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE";

  @BeforeEach
  void createTables() {
    createTable(3);
    first.execute("CREATE TABLE u AS SELECT * FROM t");
    second.execute("SET lock_timeout = 1");
  }

  /** Returns the SQLSTATEs of {@code concurrentWrite} and of the COMMIT. */
  private String runAttempt(
      String begin, String earlierSql, String concurrentWrite, String laterSql) {
    first.execute(begin, KEEP_RESERVATION, earlierSql);
    String writeState = second.tryExecute(concurrentWrite);
    first.execute(laterSql);
    return writeState + " " + first.tryExecute("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM t WHERE id = 1",
        "SELECT sum(v) FROM t",
        "SELECT 1",
        "SELECT v FROM u WHERE id = 2"
      })
  void serializableRetryReservesAllItsReadsBeforeItsSnapshot(String firstQuery) {
    String write = "UPDATE t SET v = v + 1 WHERE id = 1";
    String rest = "SELECT v FROM t WHERE id = 1; UPDATE t SET v = v + 10 WHERE id = 3";

    assertThat(runAttempt(SERIALIZABLE, firstQuery, write, rest)).isEqualTo("00000 40001");
    assertThat(runAttempt(SERIALIZABLE, firstQuery, write, rest)).isEqualTo("55P03 00000");
    assertThat(runAttempt(SERIALIZABLE, firstQuery, write, rest)).isEqualTo("00000 40001");
    assertDurableResult("SELECT v FROM t ORDER BY id", "2, 0, 10");
  }

  @Test
  void serializableRetryBlocksNoWriterOfOtherRows() {
    String query = "SELECT v FROM t WHERE id = 1";
    String write = "UPDATE t SET v = v + 1 WHERE id = ";

    assertThat(runAttempt(SERIALIZABLE, query, write + 1, write + 1)).isEqualTo("00000 40001");
    assertThat(runAttempt(SERIALIZABLE, query, write + 2, write + 1)).isEqualTo("00000 00000");
  }

  @Test
  void otherTransactionsAfterAConflictReserveNothing() {
    String query = "SELECT v FROM t WHERE id = 1";
    String write = "UPDATE t SET v = v + 1 WHERE id = 1";
    assertThat(runAttempt(SERIALIZABLE, query, write, write)).isEqualTo("00000 40001");

    assertThat(runAttempt(SERIALIZABLE, "SELECT count(*) FROM t", write, query))
        .isEqualTo("00000 00000");
    assertThat(runAttempt(SERIALIZABLE + " READ ONLY", query, write, query))
        .isEqualTo("00000 00000");
    assertThat(runAttempt(SERIALIZABLE, query, write, write)).isEqualTo("55P03 00000");
  }

  @Test
  void serializableRetryAfterAlterOrDropCommits() {
    String query = "SELECT v FROM t WHERE id = 1";
    String rest = "SELECT * FROM u; UPDATE t SET v = 5 WHERE id = 1";
    String definitions = "ALTER TABLE t ADD COLUMN w integer; DROP TABLE u; CREATE TABLE u (a int)";

    assertThat(runAttempt(SERIALIZABLE, query, definitions, rest)).isEqualTo("00000 40001");
    assertThat(runAttempt(SERIALIZABLE, query, "DELETE FROM t", rest)).isEqualTo("55P03 00000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT 1 | ALTER TABLE t ADD PRIMARY KEY (id)
          SELECT 1 | ALTER TABLE t ADD UNIQUE (id)
          SELECT 1 | CREATE UNIQUE INDEX ON t (id)
          SELECT 1 | ALTER TABLE t SET (unique_key = 'id')
          ALTER TABLE u SET (erase_key = 'id') | ERASE FROM u WHERE id IN (SELECT id FROM t)
          CREATE ERASE DOMAIN retried AS integer; ALTER TABLE u SET (erase_key = 'id', erase_domain = 'retried') \
            | ERASE FROM DOMAIN retried WHERE VALUE IN (SELECT id FROM t)
          """)
  void retryOfStatementThatReadsTheTableCommitsBesideInserts(String setup, String statement) {
    String insert = "INSERT INTO t SELECT max(id) + 1, 0 FROM t";
    first.execute(setup);

    assertThat(runAttempt("BEGIN", statement, insert, "SET LOCAL lock_timeout = 0"))
        .isEqualTo("00000 40001");
    assertThat(runAttempt("BEGIN", statement, insert, "SET LOCAL lock_timeout = 0"))
        .isEqualTo("55P03 00000");
  }

  @Test
  void serializableRetryReservesNoConditionOnItsOwnUncommittedColumn() {
    String query = "SELECT 1";
    String migration = "ALTER TABLE t ADD quantity integer; DELETE FROM t WHERE quantity = 7";

    assertThat(runAttempt(SERIALIZABLE, query, "ALTER TABLE t ADD note text", migration))
        .isEqualTo("00000 40001");
    assertThat(runAttempt(SERIALIZABLE, query, "INSERT INTO t VALUES (4, 0, 'a')", migration))
        .isEqualTo("55P03 00000");
  }

  @Test
  void keyDeclarationOnLargeTableReservesAtOnce() {
    first.execute("INSERT INTO t SELECT id, 0 FROM generate_series(4, 1000000) id");

    assertThat(
            runAttempt(
                "BEGIN",
                "ALTER TABLE t ADD PRIMARY KEY (id)",
                "INSERT INTO t VALUES (1, 0)",
                "SELECT 1"))
        .isEqualTo("55P03 00000");
  }

  @Test
  void keyDeclarationChecksTheRowsOfTheReservationThatItAwaited() {
    SqlClient writer = beginReservedWrite("UPDATE t SET id = 2 WHERE id = 1");
    causeConflict(first);

    CompletableFuture<String> alter = first.startExecution("ALTER TABLE t ADD PRIMARY KEY (id)");
    Concurrency.waitUntil("the statement is blocked", () -> isBlocked(first));
    writer.execute("COMMIT");

    assertThat(alter.join()).isEqualTo("23505");
  }

  @Test
  void retryWaitsForEachTableThatAnOlderRetryHasWritten() {
    String write = "UPDATE t SET v = v + 1 WHERE id = 1";
    SqlClient writer = beginReservedWrite(write + "; UPDATE u SET v = 7 WHERE id = 1");
    causeConflict(first);

    CompletableFuture<String> retry = first.startExecution(write);
    Concurrency.waitUntil("the statement is blocked", () -> isBlocked(first));
    writer.execute("COMMIT");

    assertThat(retry.join()).isEqualTo(SUCCESS);
    assertDurableResult("SELECT sum(v) FROM t", "2");
  }

  @Test
  void secondRetryWaitsForOlderWritersByOtherColumns() {
    SqlClient writer = beginReservedWrite("UPDATE t SET v = v + 1 WHERE v = 0");
    causeConflict(first);
    first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT * FROM u");
    second.execute("UPDATE u SET v = v + 1");
    first.execute("INSERT INTO u VALUES (9, 9)");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");

    CompletableFuture<String> retry = first.startExecution("UPDATE t SET v = v + 1 WHERE id = 1");
    Concurrency.waitUntil("the statement is blocked", () -> isBlocked(first));
    writer.execute("COMMIT");

    assertThat(retry.join()).isEqualTo(SUCCESS);
    assertDurableResult("SELECT sum(v) FROM t", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (9, 0)", "ALTER TABLE t ADD COLUMN w integer"})
  void writerPassesAChainOfOverlappingReservations(String statement) {
    String read = "INSERT INTO u SELECT count(*), 0 FROM t";
    SqlClient holder = beginReservedWrite(read);
    CompletableFuture<String> write = first.startExecution(statement);

    for (int holderCount = 1; !write.isDone(); holderCount++) {
      assertThat(holderCount).as("reservations that blocked the writer").isLessThan(7);
      String holderId = Integer.toString(holder.getProcessId());
      Concurrency.waitUntil(
          "the statement is blocked", () -> write.isDone() || queryBlocker(first).equals(holderId));
      if (!write.isDone()) {
        SqlClient next = connect(1);
        causeConflict(next);
        // A retry would otherwise wait for the writer's own reservation.
        next.execute("SET lock_timeout = 1", "BEGIN", KEEP_RESERVATION, read);
        holder.execute("ROLLBACK");
        holder = next;
      }
    }

    assertThat(write.join()).isEqualTo(SUCCESS);
  }

  @Test
  void everyClientOfAContendedRowCommitsAtItsSecondAttempt() {
    List<CompletableFuture<Integer>> clients = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      SqlClient client = connect(index % 2);
      clients.add(
          CompletableFuture.supplyAsync(
              () -> IntStream.range(0, 5).map(_ -> incrementValue(client)).max().orElseThrow(),
              Thread::startVirtualThread));
    }

    assertThat(clients).allSatisfy(client -> assertThat(client.join()).isLessThanOrEqualTo(2));
    assertDurableResult("SELECT v FROM t WHERE id = 1", "40");
  }

  /** Returns the number of attempts. */
  private static int incrementValue(SqlClient client) {
    for (int attemptCount = 1; ; attemptCount++) {
      client.execute(SERIALIZABLE, KEEP_RESERVATION);
      long value = client.queryLong("SELECT v FROM t WHERE id = 1");
      client.execute("UPDATE t SET v = %d WHERE id = 1".formatted(value + 1));
      if (client.tryExecute("COMMIT").equals(SUCCESS)) {
        return attemptCount;
      }
    }
  }

  /** Makes the next write of {@code client} a retry. */
  private void causeConflict(SqlClient client) {
    second.execute("CREATE TABLE IF NOT EXISTS contended AS SELECT 0 AS v");
    client.execute("BEGIN", "UPDATE contended SET v = v + 1");
    second.execute("UPDATE contended SET v = v + 1");
    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
  }

  private SqlClient beginReservedWrite(String sql) {
    SqlClient client = connect(1);
    causeConflict(client);
    client.execute("BEGIN", KEEP_RESERVATION, sql);
    return client;
  }

  private boolean isBlocked(SqlClient client) {
    return !queryBlocker(client).isEmpty();
  }

  private String queryBlocker(SqlClient client) {
    return second.query(
        "SELECT blocked_by FROM system.queries WHERE state = 'running' AND blocked_by IS NOT NULL AND pid = "
            + client.getProcessId());
  }
}
