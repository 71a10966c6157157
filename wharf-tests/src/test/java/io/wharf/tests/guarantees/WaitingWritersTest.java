package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Many writers that wait for, or validate against, one large change. */
class WaitingWritersTest extends InProcessClusterTest {
  @Test
  void waitingStatementBlocksNobody() {
    createTable(1_100_000);
    InProcessCluster.Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> blocker =
        first.startExecution("UPDATE t SET v = 1 WHERE id % 1000 = 0");
    pause.awaitCall();
    CompletableFuture<String> waiter =
        second.startExecution("DELETE FROM t WHERE id % 10 = 0 AND v = 0");
    SqlClient third = connect(0);
    Concurrency.waitUntil(
        "the DELETE waits",
        () ->
            third.queryLong("SELECT count(*) FROM system.queries WHERE blocked_by IS NOT NULL")
                > 0);

    assertThat(third.execute("INSERT INTO t VALUES (2000010, 0)")).isOne();

    assertThat(waiter).isNotDone();
    pause.resume();
    assertThat(blocker.join()).isEqualTo(SqlClient.SUCCESS);
    assertThat(waiter.join()).isEqualTo("40001");
  }

  @ParameterizedTest
  @MethodSource("listLargeSources")
  void mergeReservesTheRowsOfAnyLargeSource(String source) {
    createTable(30_000);
    first.execute(
        "BEGIN",
        "MERGE INTO t USING %s s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 1"
            .formatted(source));
    second.execute("SET lock_timeout = 50");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 1")).isEqualTo("55P03");
    first.execute("COMMIT");
    assertDurableResult("SELECT sum(v) FROM t", "20000");
  }

  static List<String> listLargeSources() {
    List<String> ids = IntStream.rangeClosed(1, 20_000).mapToObj(Integer::toString).toList();
    return List.of(
        "generate_series(1, 20000)",
        "(SELECT id FROM t FOR TIMESTAMP AS OF now() WHERE id <= 20000)",
        "unnest('{%s}'::integer[])".formatted(String.join(",", ids)),
        "(VALUES (%s))".formatted(String.join("),(", ids)));
  }

  /** The reservation's bounds have a type that only its own transaction knows. */
  @Test
  void uncommittedWideningFailsNoWriterOfOtherRows() {
    first.execute(
        "CREATE TABLE t AS SELECT n::numeric(10, 2) AS price FROM generate_series(1, 1300000) n",
        "BEGIN",
        "ALTER TABLE t ALTER price TYPE numeric(30, 2)",
        "UPDATE t SET price = price + 1 WHERE price > 100 AND price % 1000 = 0");
    assertThat(second.execute("DELETE FROM t WHERE price = 7")).isOne();
    first.execute("ROLLBACK");
    assertDurableResult("SELECT count(*) FROM t", "1299999");
  }

  /** The last predicate fails on a new row, which must not count against the others. */
  @Test
  void writersThatValidateTogetherGetTheirOwnOutcomes() {
    createTable(100);
    List<SqlClient> writers = IntStream.range(0, 41).mapToObj(index -> connect(index % 2)).toList();
    for (int index = 0; index < 40; index++) {
      writers
          .get(index)
          .execute("BEGIN", "DELETE FROM t WHERE id %% 1000 = %d".formatted(index + 1));
    }
    writers.getLast().execute("BEGIN", "DELETE FROM t WHERE id / (1 - v) = 99");
    first.execute("INSERT INTO t SELECT 1000 + 2 * n, 1 FROM generate_series(1, 200000) n");

    List<CompletableFuture<String>> commits =
        writers.stream().map(writer -> writer.startExecution("COMMIT")).toList();

    for (int index = 0; index < 40; index++) {
      assertThat(commits.get(index).join())
          .as("remainder %d", index + 1)
          .isEqualTo(index % 2 == 1 ? "40001" : SqlClient.SUCCESS);
    }
    assertThat(commits.getLast().join()).isEqualTo("40001");
  }
}
