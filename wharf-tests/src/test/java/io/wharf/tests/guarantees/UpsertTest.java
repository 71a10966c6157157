package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** ON CONFLICT and batches beside concurrent transactions, idempotency keys and privileges. */
class UpsertTest extends InProcessClusterTest {
  private static final String INCREMENT =
      "INSERT INTO t VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1";
  private static final String OVERWRITE =
      "INSERT INTO t VALUES (?, 3) ON CONFLICT (id) DO UPDATE SET v = excluded.v";
  private static final String CONTENT = "SELECT * FROM t ORDER BY id";

  @BeforeEach
  void createKeyedTable() {
    first.execute("CREATE TABLE t (id integer PRIMARY KEY, v integer)");
  }

  @Test
  void repeatsUpsertThatConflictsAtCommit() {
    first.execute("BEGIN", INCREMENT.formatted(1));
    second.execute(INCREMENT.formatted(1));

    first.execute("COMMIT");

    assertDurableResult(CONTENT, "1 2");
  }

  @Test
  void repeatsAllWritesWhenNextStatementFindsConflict() {
    first.execute("BEGIN", "INSERT INTO t VALUES (2, 0)", INCREMENT.formatted(1));
    second.execute("INSERT INTO t VALUES (1, 10)");

    assertThat(first.query(CONTENT)).isEqualTo("1 11, 2 0");
    first.execute("COMMIT");

    assertDurableResult(CONTENT, "1 11, 2 0");
  }

  @Test
  void refusesRepetitionThatClientCouldNotice() {
    for (String statement :
        List.of(
            "SELECT v FROM t",
            "SAVEPOINT s",
            "SET LOCAL TimeZone = 'CET'",
            "UPDATE t SET v = 5 WHERE id = 1 RETURNING v",
            "UPDATE t SET v = 5 WHERE v = 1",
            "CREATE TABLE u AS TABLE t")) {
      first.execute("BEGIN", INCREMENT.formatted(1), statement);
      second.execute(INCREMENT.formatted(1));

      assertThat(first.tryExecute("COMMIT")).as(statement).isEqualTo("40001");
      assertThat(first.query(CONTENT)).isEqualTo("1 1");
      first.execute("DELETE FROM t");
    }
  }

  @Test
  void refusesConflictWithPinnedSnapshot() {
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", INCREMENT.formatted(1));
    second.execute(INCREMENT.formatted(1));

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void upsertThatOverlapsErasureRevivesNoKey() {
    first.execute("ALTER TABLE t SET (erase_key = 'id')", "BEGIN", INCREMENT.formatted(1));
    second.execute("ERASE FROM t WHERE id = 1");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(first.execute(INCREMENT.formatted(1))).isZero();
    assertDurableResult(CONTENT, "");
  }

  @Test
  void concurrentUpsertsOfOneKeyAllSucceed() {
    List<Long> rowCounts =
        runConcurrently(
            client -> {
              long insertedCount = 0;
              for (int id = 1; id <= 10; id++) {
                insertedCount +=
                    client.execute(
                        "INSERT INTO t VALUES (%d, 0) ON CONFLICT DO NOTHING".formatted(id));
                client.execute(INCREMENT.formatted(id));
                assertThat(client.queryLong(INCREMENT.formatted(id) + " RETURNING v"))
                    .isGreaterThan(1);
              }
              return insertedCount;
            });

    assertThat(rowCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(10);
    assertDurableResult("SELECT count(*), min(v), max(v) FROM t", "10 12 12");
  }

  @Test
  void concurrentBatchesOfSameKeysAllSucceed() {
    var _ =
        runConcurrently(
            client -> {
              List<Integer> ids = new ArrayList<>(IntStream.range(0, 300).boxed().toList());
              for (int round = 0; round < 4; round++) {
                Collections.shuffle(ids, new Random(client.getProcessId() + round));
                client.execute("BEGIN");
                assertThat(executeBatch(client, INCREMENT.formatted("?"), ids)).containsOnly(1);
                client.execute("COMMIT");
              }
              return 0;
            });

    assertDurableResult("SELECT count(*), min(v), max(v) FROM t", "300 24 24");
  }

  @Test
  void concurrentBatchesOfSeveralRoundsAllSucceed() {
    var _ =
        runConcurrently(
            client -> {
              for (int count = 0; count < 8; count++) {
                assertThat(
                        executeBatch(
                            client, INCREMENT.formatted("?"), List.of(1, 2, 1, 2, 1, 2, 1, 2)))
                    .containsOnly(1);
              }
              return 0;
            });

    assertDurableResult(CONTENT, "1 192, 2 192");
  }

  @Test
  void batchWritesOneFile() {
    first.execute("ALTER TABLE t SET (auto_compaction = false)");
    List<Integer> ids = IntStream.range(0, 200).map(index -> index % 150).boxed().toList();

    assertThat(executeBatch(first, OVERWRITE, ids)).hasSize(200).containsOnly(1);

    assertThat(queryFiles("count(*), sum(row_count)")).isEqualTo("1 150");
  }

  @Test
  void upsertsOfTransactionBlockShareOneFile() {
    first.execute("ALTER TABLE t SET (auto_compaction = false)", "BEGIN");
    assertThat(executeBatch(first, OVERWRITE, IntStream.range(0, 2000).boxed().toList()))
        .hasSize(2000)
        .containsOnly(1);
    first.execute("COMMIT");

    assertThat(queryFiles("count(*), sum(row_count)")).isEqualTo("1 2000");
  }

  @Test
  void deferredUpsertsKeepTheirPositionInTransaction() {
    first.execute("BEGIN");
    overwriteRows(1, 2);
    assertThat(executeBatch(first, "DELETE FROM t WHERE id = ?", List.of(2, 3)))
        .containsExactly(1, 0);
    overwriteRows(3, 4);
    assertThat(first.query(CONTENT)).isEqualTo("1 3, 3 3, 4 3");
    overwriteRows(5, 6);
    first.execute("SAVEPOINT s");
    overwriteRows(7, 8);
    first.execute("ROLLBACK TO s");
    overwriteRows(9, 10);
    assertThat(first.tryExecute("syntax error")).isEqualTo("42601");
    first.execute("ROLLBACK TO s", "COMMIT", "BEGIN");
    overwriteRows(11, 12);
    first.execute("ROLLBACK");

    assertDurableResult(CONTENT, "1 3, 3 3, 4 3, 5 3, 6 3");
  }

  @Test
  void deferredUpsertsFailAsWholeAfterConcurrentChange() {
    first.execute("ALTER TABLE t SET (erase_key = 'id')");
    for (String change : List.of("ERASE FROM t WHERE id = 2", "ALTER TABLE t RENAME v TO w")) {
      first.execute("BEGIN");
      overwriteRows(1, change.startsWith("ERASE") ? 2 : 3);
      second.execute(change);

      assertThat(first.tryExecute("COMMIT")).as(change).isEqualTo("40001");
      assertThat(first.query(CONTENT)).isEmpty();
    }
  }

  @Test
  void deferredUpdateToConcurrentlyErasedKeyIsConflict() {
    first.execute("ALTER TABLE t SET (erase_key = 'v')", "INSERT INTO t VALUES (1, 0)", "BEGIN");
    overwriteRows(1, 2);
    second.execute("ERASE FROM t WHERE v = 3");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    first.execute("BEGIN");
    assertThatThrownBy(() -> overwriteRows(1, 2)).hasMessageStartingWith("23514 Batch entry 0 ");
    first.execute("ROLLBACK");
    assertDurableResult(CONTENT, "1 0");
  }

  private void overwriteRows(Integer... ids) {
    assertThat(executeBatch(first, OVERWRITE, List.of(ids))).containsOnly(1);
  }

  @Test
  void retryOfKeyedBatchReturnsItsRowCounts() {
    first.execute("INSERT INTO t VALUES (1, 0), (3, 0)");
    String sql = "UPDATE t SET v = v + 1 WHERE id = ?";
    for (SqlClient client : List.of(first, second)) {
      client.execute("BEGIN", "SET LOCAL wharf.idempotency_key = 'batch'");
      assertThat(executeBatch(client, sql, List.of(1, 2, 3, 1))).containsExactly(1, 0, 1, 1);
      client.execute("COMMIT");
    }

    first.execute("BEGIN", "SET LOCAL wharf.idempotency_key = 'batch'");
    assertThatThrownBy(() -> executeBatch(first, sql, List.of(1, 2, 4, 1)))
        .hasMessageStartingWith("55000");
    first.execute("ROLLBACK");
    assertDurableResult(CONTENT, "1 2, 3 1");
  }

  @Test
  void keyedUpsertIsAppliedOnceDespiteConflicts() {
    String[] statements = {
      "BEGIN", "SET LOCAL wharf.idempotency_key = 'upsert'", INCREMENT.formatted(1)
    };
    SqlClient third = connect(0);
    first.execute(statements);
    third.execute(statements);
    second.execute(INCREMENT.formatted(1));

    first.execute("COMMIT");
    third.execute("COMMIT");
    assertThat(third.execute(statements)).isOne();
    third.execute("COMMIT");

    assertDurableResult(CONTENT, "1 2");
  }

  @Test
  void failedBatchIsUndoneByRollbackToSavepoint() {
    first.execute("BEGIN", "INSERT INTO t VALUES (5, 0)", "SAVEPOINT s");
    assertThatThrownBy(
            () -> executeBatch(first, "INSERT INTO t VALUES (?, 1)", List.of(1, 2, 3, 4, 5, 6)))
        .hasMessageStartingWith("23505 Batch entry 4 ");

    first.execute("ROLLBACK TO s", "COMMIT");

    assertDurableResult(CONTENT, "5 0");
  }

  @Test
  void requiresPrivilegeOfEachAction() {
    String name = getSchemaName() + "_writer";
    first.execute(
        "CREATE ROLE " + name,
        "GRANT USAGE ON SCHEMA %s TO %s".formatted(getSchemaName(), name),
        "GRANT INSERT ON t TO " + name);
    second.execute("SET ROLE " + name);
    String withTarget = "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO NOTHING";
    String update = "INSERT INTO t VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET v = 2";

    assertThat(
            executeBatch(
                second, "INSERT INTO t VALUES (?, 1) ON CONFLICT DO NOTHING", List.of(1, 1)))
        .containsExactly(1, 0);
    assertThat(second.tryExecute(withTarget)).isEqualTo("42501");
    first.execute("GRANT UPDATE ON t TO " + name);
    assertThatThrownBy(() -> executeBatch(second, update, List.of(1, 2)))
        .hasMessageStartingWith("42501");
    first.execute("REVOKE UPDATE ON t FROM " + name, "GRANT SELECT ON t TO " + name);
    assertThat(second.execute(withTarget)).isZero();
    assertThatThrownBy(() -> executeBatch(second, update, List.of(1, 2)))
        .hasMessageStartingWith("42501");
    first.execute("GRANT UPDATE ON t TO " + name);
    assertThat(executeBatch(second, update, List.of(1, 2))).containsExactly(1, 1);

    second.execute("BEGIN", INCREMENT.formatted(1));
    first.execute("REVOKE UPDATE ON t FROM " + name);
    assertThat(second.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult(CONTENT, "1 2, 2 1");
  }

  /** Runs {@code work} in six sessions on both coordinators. */
  private <T> List<T> runConcurrently(Function<SqlClient, T> work) {
    return IntStream.range(0, 6)
        .mapToObj(index -> connect(index % 2))
        .map(
            client ->
                CompletableFuture.supplyAsync(() -> work.apply(client), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Returns the row counts, or throws an exception whose message starts with the SQLSTATE. */
  private static int[] executeBatch(SqlClient client, String sql, List<Integer> values) {
    try (PreparedStatement statement = client.getConnection().prepareStatement(sql)) {
      for (int value : values) {
        statement.setInt(1, value);
        statement.addBatch();
      }
      return statement.executeBatch();
    } catch (SQLException e) {
      throw new IllegalStateException(e.getSQLState() + " " + e.getMessage(), e);
    }
  }
}
