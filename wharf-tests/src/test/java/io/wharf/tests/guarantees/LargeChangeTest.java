package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements with so many rows that their key sets are stored, or their partitions divided. */
class LargeChangeTest extends InProcessClusterTest {
  private static final String MERGE =
      "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = v + 1"
          + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 10)";
  private static final String SUMMARY = "SELECT count(*), count(DISTINCT id), sum(v) FROM t";

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "text"})
  void reservationOfStoredKeysIsExactByRow(String keyType) {
    createTables(keyType);
    InProcessCluster.Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> merge = first.startExecution(MERGE);
    pause.awaitCall();

    second.execute("VACUUM t RETAIN '0 seconds'", "SET lock_timeout = '100ms'");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = '50001'")).isEqualTo(SUCCESS);
    assertThat(second.tryExecute("INSERT INTO t VALUES ('400001', 0)")).isEqualTo(SUCCESS);
    assertThat(second.tryExecute("DELETE FROM t WHERE id = '50002'")).isEqualTo("55P03");
    assertThat(second.tryExecute("INSERT INTO t VALUES ('400002', 0)")).isEqualTo("55P03");
    pause.resume();

    assertThat(merge.join()).isEqualTo(SUCCESS);
    assertDurableResult(SUMMARY, "350000 350000 2550000");
  }

  @Test
  void sourceRowThatCommitsBeforeReservationIsMatched() {
    createTables("bigint");
    InProcessCluster.Pause pause = cluster.pauseNextCall(call -> call.writes(".keys"));
    CompletableFuture<String> merge = first.startExecution(MERGE);
    pause.awaitCall();

    second.execute("INSERT INTO s VALUES (50001)");
    pause.resume();

    assertThat(merge.join()).isEqualTo(SUCCESS);
    assertDurableResult(SUMMARY, "350000 350000 2550001");
  }

  @Test
  void uniqueCheckOfStoredKeysFindsEveryDuplicate() {
    String load = "INSERT INTO t SELECT 2 * n, 0 FROM generate_series(1, 300000) n";
    first.execute(
        "CREATE TABLE t (id bigint, v integer) WITH (unique_key = 'id', auto_compaction = false)");

    assertThat(first.tryExecute(load + " UNION ALL VALUES (123456, 0)")).isEqualTo("23505");
    first.execute("BEGIN", load);
    second.execute("INSERT INTO t VALUES (123456, 1)");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("23505");
    assertThat(first.tryExecute(load)).isEqualTo("23505");
    second.execute("DELETE FROM t");
    first.execute("BEGIN", load);
    second.execute("INSERT INTO t VALUES (123457, 1)");
    first.execute("COMMIT");

    assertDurableResult(SUMMARY, "300001 300001 1");
  }

  @Test
  void severalTasksWriteOneLargePartition() {
    first.execute(
        "CREATE TABLE t (id bigint, v integer, note text) WITH (partitioning = 'v', auto_compaction = false)",
        "INSERT INTO t SELECT n, 1, lpad(n::text, 400, 'x') FROM generate_series(1, 100000) n");

    assertThat(queryFiles("count(*)")).isEqualTo("2");
    assertDurableResult(SUMMARY, "100000 100000 100000");
  }

  @Test
  void eraseWaitsForLoadOfTableWithoutTombstones(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "1,5\n2,6\n");
    String copy = "COPY t FROM '%s' (FORMAT csv)".formatted(file);
    first.execute(
        "CREATE TABLE t (id bigint, v integer) WITH (erase_key = 'v', auto_compaction = false)");
    InProcessCluster.Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> load = first.startExecution(copy);
    pause.awaitCall();

    second.execute("SET lock_timeout = '100ms'");
    assertThat(second.tryExecute("ERASE FROM t WHERE v = 5")).isEqualTo("55P03");
    pause.resume();
    assertThat(load.join()).isEqualTo(SUCCESS);
    second.execute("ERASE FROM t WHERE v = 5");

    assertThat(first.execute(copy)).isOne();
    assertDurableResult(SUMMARY, "2 1 12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "1100001 - n"})
  void fileThatSeveralJobsEncodeHasAllRowsAndKeys(String id) {
    first.execute(
        "CREATE TABLE t (id bigint, v integer) WITH (partitioning = 'v', sorted_by = 'id', index_columns = 'id', auto_compaction = false)",
        "INSERT INTO t SELECT nullif(%s, 7), 1 FROM generate_series(1, 1100000) n".formatted(id));

    assertThat(queryFiles("count(*)")).isEqualTo("1");
    assertThat(first.query("SELECT count(*), sum(id) FROM t")).isEqualTo("1100000 605000549993");
    assertThat(first.query("SELECT id FROM t WHERE id IN (0, 7, 8, 1099999) ORDER BY 1"))
        .isEqualTo("8, 1099999");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sorted_by = 'id'", "partitioning = 'part'"})
  void scanningTasksWriteUpdateOfMostRows(String option) {
    String update = "UPDATE t SET v = v + part + 1";
    first.execute(
        "CREATE TABLE t (id bigint, part integer, v integer) WITH (%s, auto_compaction = false)"
            .formatted(option),
        "INSERT INTO t SELECT n, n % 2, 0 FROM generate_series(1, 1200000) n",
        "DELETE FROM t WHERE id = 2");
    assertThat(first.query("EXPLAIN " + update)).contains("To deletion vectors and data files");

    first.execute("BEGIN", update);
    second.execute("OPTIMIZE t");
    first.execute("COMMIT", "UPDATE t SET v = v + 10");

    assertThat(first.tryExecute("UPDATE t SET v = 1 / (id - 1100000)")).isEqualTo("22012");
    assertDurableResult(SUMMARY, "1199999 1199999 13799989");
  }

  /** {@code t} has the ids 1 to 100,000, and {@code s} the even ids to 600,000 in six files. */
  private void createTables(String keyType) {
    first.execute(
        "CREATE TABLE t (id %s, v integer) WITH (auto_compaction = false)".formatted(keyType),
        "INSERT INTO t SELECT n, 0 FROM generate_series(1, 100000) n",
        "CREATE TABLE s (id %s) WITH (auto_compaction = false)".formatted(keyType));
    for (int file = 1; file <= 6; file++) {
      first.execute(
          "INSERT INTO s SELECT n FROM generate_series(%d, 600000, 12) n".formatted(2 * file));
    }
  }
}
