package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Idempotency keys, their resolution, and the versions that statements report. */
class IdempotencyTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id, v";
  private static final String INCREMENT = "UPDATE t SET v = v + 1 WHERE id = 1";
  private static final String INSERT = "INSERT INTO t VALUES (4, 0)";

  @BeforeEach
  void createThreeRows() {
    createTable(3);
  }

  @Test
  void failedCommitThatSetsTheNextKeyAppliesNothing() {
    first.execute(
        "BEGIN",
        setKey(),
        INCREMENT,
        "SET wharf.idempotency_key = 'next-%s'".formatted(getSchemaName()));
    AtomicInteger appendCount = new AtomicInteger();
    cluster.setInterceptor(
        call -> {
          if (call.appendsToLog() && appendCount.incrementAndGet() > 1) {
            throw new WharfException(SqlState.DISK_FULL, "injected: the disk is full");
          }
          return call.action().call();
        });

    assertThat(first.tryExecute("COMMIT")).isEqualTo("53100");

    cluster.removeInterceptor();
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  @Test
  void reportsSnapshotAndCommitThatTimeTravelConfirms() throws SQLException {
    assertThat(collectNotices(ROWS)).isEmpty();
    first.execute("SET wharf.report_versions = on", setKey());
    List<String> notices = collectNotices(INCREMENT);
    long sequence =
        first.queryLong(
            "SELECT sequence FROM system.commits WHERE idempotency_key = '%s'"
                .formatted(getSchemaName()));

    assertThat(notices).hasSize(2).endsWith("commit " + sequence + " position 0");
    String valueAt = "SELECT v FROM t FOR VERSION AS OF %s WHERE id = 1";
    assertThat(first.query(valueAt.replace("%s", notices.getFirst().replace("snapshot ", ""))))
        .isEqualTo("0");
    assertThat(first.query(valueAt.replace("%s", Long.toString(sequence)))).isEqualTo("1");
    assertThat(second.query(resolveKey())).isEqualTo("t " + sequence + " 0 UPDATE 1 1");
    assertThat(collectNotices("DELETE FROM t WHERE id = 9"))
        .singleElement()
        .asString()
        .startsWith("snapshot ");
    first.execute(setKey());
    assertThat(collectNotices(INCREMENT)).contains(notices.getLast());
  }

  @Test
  void keyResolvedAsNotCommittedRefusesRunningAndLaterWrites() {
    first.execute(setKey(), "BEGIN", INCREMENT);
    assertThat(second.query(resolveKey())).isEqualTo("f null null null null");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    first.execute(setKey());
    assertThat(first.tryExecute(INCREMENT)).isEqualTo("55000");
    assertThat(first.query(resolveKey())).isEqualTo("f null null null null");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0");
  }

  /** Behind a pooler, the statement after one client's SET can be another client's. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (5, 0)",
        "DELETE FROM t",
        "ERASE FROM t WHERE id = 2",
        "TRUNCATE t",
        "EXPLAIN ANALYZE DELETE FROM t"
      })
  void refusesOtherStatementUnderCommittedKeyAndStillSkipsTheRetry(String other) {
    first.execute(
        "ALTER TABLE t SET (erase_key = 'id')", setKey(), "INSERT INTO t VALUES (4, 0)", setKey());
    assertThat(first.tryExecute(other)).isEqualTo("55000");
    assertThat(first.execute("insert into t /* attempt 2 */ values (4,0);")).isOne();
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void eraseIsBoundToItsKeysAlsoInTheSimpleProtocol() throws SQLException {
    first.execute("ALTER TABLE t SET (erase_key = 'id')");
    try (SqlClient client =
        new SqlClient(
            first.getConnection().getMetaData().getURL()
                + "&preferQueryMode=simple&currentSchema="
                + getSchemaName())) {
      for (int run = 0; run < 2; run++) {
        assertThat(client.tryExecute(setKey() + "; ERASE FROM t WHERE id = 1"))
            .isEqualTo(SqlClient.SUCCESS);
      }
      assertThat(client.tryExecute(setKey() + "; ERASE FROM t WHERE id = 2")).isEqualTo("55000");
    }
    assertDurableResult(ROWS, "2 0, 3 0");
  }

  @Test
  void refusesRetryWithOtherParametersOrPreparedText() throws SQLException {
    first.execute(setKey());
    insertBatch(4, 1);
    first.execute(setKey());
    assertRefused(() -> insertBatch(5, 1));

    String otherKey = setKey().replace("= '", "= 'other-");
    first.execute("PREPARE p AS " + INCREMENT, otherKey, "EXECUTE p");
    second.execute("PREPARE p AS DELETE FROM t", otherKey);
    assertThat(second.tryExecute("EXECUTE p")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  @Test
  void refusesRetryWithMoreOrFewerWrites() {
    first.execute(setKey(), "BEGIN", INCREMENT, INCREMENT, "COMMIT");
    first.execute(setKey());
    assertThat(first.tryExecute(INCREMENT)).isEqualTo("55000");
    first.execute(setKey(), "BEGIN", INCREMENT, INCREMENT, "DELETE FROM t");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 2, 2 0, 3 0");
  }

  @Test
  void refusesRetryOnReplacedTable() {
    first.execute(setKey(), INCREMENT, "DROP TABLE t");
    createTable(1);
    first.execute(setKey());
    assertThat(first.tryExecute(INCREMENT)).isEqualTo("55000");
  }

  @Test
  void rolledBackSavepointLeavesKeyAndCommandTagUnused() {
    first.execute(setKey(), "BEGIN", "SAVEPOINT s", INCREMENT, "ROLLBACK TO s", "COMMIT");
    first.execute(
        setKey(), "BEGIN", INCREMENT, "SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s", "COMMIT");
    assertThat(first.query(resolveKey())).endsWith(" UPDATE 1 1");
    assertThat(first.execute(setKey(), INCREMENT)).isOne();
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "SELECT 1"})
  void temporaryTablesNeitherConsumeKeyNorAreDiscarded(String prologue) {
    for (SqlClient client : List.of(first, second)) {
      client.execute(
          prologue,
          setKey(),
          "CREATE TEMP TABLE staging (id integer)",
          "INSERT INTO staging VALUES (4)",
          "INSERT INTO t SELECT id, 0 FROM staging",
          "INSERT INTO staging VALUES (5)",
          "COMMIT");
      assertThat(client.query("SELECT id FROM staging ORDER BY id")).isEqualTo("4, 5");
    }
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void keyOutlivesHistoryAndResetBeforeCommit() {
    for (int run = 0; run < 2; run++) {
      first.execute(
          "BEGIN",
          setKey(),
          INCREMENT,
          "RESET wharf.idempotency_key",
          "COMMIT",
          "VACUUM RETAIN '0 seconds'",
          "VACUUM RETAIN '0 seconds'");
    }
    assertDurableResult(ROWS, "1 1, 2 0, 3 0");
  }

  @Test
  void longBatchIsRefusedInAutocommitModeAndAppliedOnceInTransaction() throws SQLException {
    first.execute(setKey());
    assertRefused(() -> insertBatch(4, 270));
    assertThat(first.queryLong("SELECT count(*) FROM t")).isEqualTo(3);
    for (int run = 0; run < 2; run++) {
      first.execute(setKey(), "BEGIN");
      insertBatch(4, 270);
      first.execute("COMMIT");
    }
    assertDurableResult("SELECT count(*), count(DISTINCT id) FROM t", "273 273");
  }

  @Test
  void refusesRemainderOfRepeatedBatch() throws SQLException {
    first.execute(setKey());
    insertBatch(4, 2);
    insertBatch(6, 2);
    first.execute(setKey());
    insertBatch(4, 2);
    assertRefused(() -> insertBatch(6, 2));
    first.execute("RESET wharf.idempotency_key");
    insertBatch(8, 1);
    assertDurableResult("SELECT count(*), max(id) FROM t", "8 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET wharf.idempotency_key", "SELECT 1", "BEGIN"})
  void refusesRemainderOfBatchThatCommitsEachStatement(String batchEnd) {
    List<String> remainder = List.of("INSERT INTO t VALUES (5, 0)", "INSERT INTO t VALUES (6, -1)");
    first.execute(setKey(), INSERT);
    remainder.forEach(first::execute);
    second.execute(setKey(), INSERT, "CREATE TEMP TABLE staging (id integer)");
    assertThat(remainder).map(second::tryExecute).containsOnly("55000");
    second.execute(batchEnd, "DELETE FROM t WHERE id = 2", "COMMIT");
    assertDurableResult(ROWS, "1 0, 3 0, 4 0, 5 0, 6 -1");
  }

  @Test
  void refusesRemainderOfBatchWhoseRetryOverlapsTheFirstCommit() {
    Pause pause = cluster.pauseNextCall(StoreCall::appendsToLog);
    CompletableFuture<String> firstRun = first.startExecution(setKey() + "; " + INSERT);
    pause.awaitCall();
    CompletableFuture<String> retry = second.startExecution(setKey() + "; " + INSERT);
    SqlClient observer = cluster.connect(1);
    Concurrency.waitUntil(
        "both runs are committing",
        () ->
            observer.queryLong("SELECT count(*) FROM system.queries WHERE phase = 'committing'")
                == 2);
    pause.resume();
    assertThat(List.of(firstRun.join(), retry.join())).containsOnly(SqlClient.SUCCESS);
    first.execute("INSERT INTO t VALUES (5, 0)");
    assertThat(second.tryExecute("INSERT INTO t VALUES (5, 0)")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0, 5 0");
  }

  @Test
  void refusesRemainderOfPipelinedBatchOfDifferentStatements() throws SQLException {
    SqlClient client = cluster.connect(0, "user=wharf&preferQueryMode=simple");
    client.execute("SET search_path = " + getSchemaName(), setKey());
    executeBatch(client, INSERT, INCREMENT);
    client.execute(setKey());
    assertRefused(() -> executeBatch(client, INSERT, INCREMENT));
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  /** Each argument tells whether a pool sends that run's write to the session of its SET. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "false, false"})
  void refusesRetryIfPoolSeparatedKeyFromWrite(boolean isFirstRunKeyed, boolean isRetryKeyed)
      throws IOException {
    first.execute(setKey());
    (isFirstRunKeyed ? first : connect(1)).execute(INCREMENT);
    connect(0).execute("VACUUM RETAIN '0 seconds'");
    cluster.restartCoordinators();
    first = connect(0);
    second = connect(1);
    second.execute(setKey());

    assertThat((isRetryKeyed ? second : first).tryExecute(INCREMENT)).isEqualTo("55000");
    second.execute(setKey());
    assertThat((isRetryKeyed ? second : first).tryExecute(INCREMENT)).isEqualTo("55000");
    first.execute(INSERT);
    assertDurableResult(ROWS, "1 1, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRepeatedEraseBesideAnotherSessionsRetry() {
    second.execute("ALTER TABLE t SET (erase_key = 'id')");
    for (int run = 0; run < 2; run++) {
      first.execute(setKey(), "DISCARD ALL");
      second.execute("ERASE FROM t WHERE id = 2");
    }

    assertDurableResult(ROWS, "1 0, 3 0");
  }

  @Test
  void refusesRetryIfPoolDiscardsTheKey() {
    first.execute(setKey(), "DISCARD ALL");
    second.execute(INCREMENT);
    first.execute(setKey(), "DISCARD ALL");

    assertThat(second.tryExecute(INCREMENT)).isEqualTo("55000");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, false"})
  void refusesFirstRunThatCommitsAfterItsRetryIfEitherWasSeparated(
      boolean isFirstRunKeyed, boolean isRetryKeyed) {
    (isFirstRunKeyed ? second : first).execute(setKey());
    second.execute("BEGIN", INSERT);
    first.execute(setKey());
    (isRetryKeyed ? first : connect(0)).execute(INSERT);

    assertThat(second.tryExecute("COMMIT")).isEqualTo("55000");
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  @Test
  void refusesKeyedCommitThatItsSeparatedRetryOvertakes() {
    // The change to this many partitions is stored in a manifest, after its request is complete.
    String insert = "INSERT INTO t SELECT id, 1 FROM generate_series(4, 1003) id";
    first.execute("ALTER TABLE t SET (partitioning = 'id')", setKey());
    Pause pause = cluster.pauseNextCall(call -> call.writes(".manifest"));
    CompletableFuture<String> firstRun = first.startExecution(insert);
    pause.awaitCall();

    second.execute(setKey());
    connect(1).execute(insert);
    pause.resume();

    assertThat(firstRun.join()).isEqualTo("55000");
    assertThat(second.query("SELECT count(*) FROM t")).isEqualTo("1003");
  }

  @Test
  void resentScriptAppliesOnlyTheWritesThatItsFirstRunDidNotReach() {
    first.execute(setKey(), INSERT, "SELECT 1", INCREMENT);
    second.execute(setKey(), INSERT, "SELECT 1");

    assertThat(second.tryExecute(INCREMENT)).isEqualTo("55000");
    second.execute("DELETE FROM t WHERE id = 2");
    assertThat(second.query(ROWS)).isEqualTo("1 1, 3 0, 4 0");
    second.execute("RESET wharf.idempotency_key", INCREMENT);
    assertDurableResult(ROWS, "1 2, 3 0, 4 0");
  }

  @Test
  void acceptsRecurringWriteWithoutKeyBesideAnotherSessionsRetry() {
    SqlClient pooled = connect(0);
    first.execute(setKey(), INSERT);
    pooled.execute(INCREMENT);
    first.execute(setKey());
    pooled.execute(INCREMENT);
    first.execute(INSERT);
    assertDurableResult(ROWS, "1 2, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRecurringWriteWithoutKeyBesideRetryOnNewConnection() {
    SqlClient other = connect(0);
    first.execute(setKey(), "BEGIN", INSERT);
    other.execute(INCREMENT);
    first.close();
    second.execute(setKey());
    other.execute(INCREMENT);
    second.execute(INSERT);
    assertDurableResult(ROWS, "1 2, 2 0, 3 0, 4 0");
  }

  @Test
  void acceptsRetryAfterConflictWithEqualWriteWithoutKey() {
    SqlClient other = connect(0);
    first.execute(setKey(), "BEGIN", INCREMENT);
    other.execute(INCREMENT);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    first.execute(setKey(), INCREMENT);
    other.execute(INCREMENT);
    assertDurableResult(ROWS, "1 3, 2 0, 3 0");
  }

  @Test
  void refusesCopyWithOtherRows() throws SQLException, IOException {
    CopyManager copy = first.getConnection().unwrap(PGConnection.class).getCopyAPI();
    first.execute(setKey());
    copy.copyIn("COPY t FROM STDIN", new StringReader("4\t0\n"));
    first.execute(setKey());
    assertRefused(() -> copy.copyIn("COPY t FROM STDIN", new StringReader("5\t0\n")));
    assertDurableResult(ROWS, "1 0, 2 0, 3 0, 4 0");
  }

  private static void executeBatch(SqlClient client, String... statements) throws SQLException {
    try (Statement batch = client.getConnection().createStatement()) {
      for (String sql : statements) {
        batch.addBatch(sql);
      }
      batch.executeBatch();
    }
  }

  private void insertBatch(int firstId, int rowCount) throws SQLException {
    try (PreparedStatement insert =
        first.getConnection().prepareStatement("INSERT INTO t VALUES (?, 0)")) {
      for (int index = 0; index < rowCount; index++) {
        insert.setInt(1, firstId + index);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
  }

  private String setKey() {
    return "SET wharf.idempotency_key = '%s'".formatted(getSchemaName());
  }

  private String resolveKey() {
    return "RESOLVE IDEMPOTENCY KEY '%s'".formatted(getSchemaName());
  }

  private List<String> collectNotices(String sql) throws SQLException {
    try (Statement statement = first.getConnection().createStatement()) {
      statement.execute(sql);
      return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .toList();
    }
  }
}
