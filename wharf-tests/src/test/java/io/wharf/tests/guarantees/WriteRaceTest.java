package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.tests.guarantees.InProcessCluster.StoreCall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Races of statements with each other, with compaction, with the log and with collection. */
class WriteRaceTest extends InProcessClusterTest {
  private static final String SUMMARY =
      "SELECT count(*), count(DISTINCT id), sum(id), sum(v) FROM t";

  /** F1. The letters order the commits: C is the paused compaction, O a whole further one. */
  @ParameterizedTest
  @CsvSource({
    "CDU,false",
    "CUD,false",
    "DCU,false",
    "DUC,false",
    "UCD,false",
    "UDC,false",
    "CDU,true",
    "CUD,true",
    "DCU,true",
    "DUC,true",
    "UCD,true",
    "UDC,true",
    "CUOD,false",
    "CDOU,true"
  })
  void compactionNeitherLosesNorMisappliesDelete(String commitOrder, boolean sorts) {
    first.execute(
        "CREATE TABLE t (id integer, v integer) WITH (auto_compaction = false%s)"
            .formatted(sorts ? ", sorted_by = 'id'" : ""),
        "INSERT INTO t SELECT id, 0 FROM generate_series(99999, 1, -2) id",
        "INSERT INTO t SELECT id, 0 FROM generate_series(2, 99996, 2) id",
        "DELETE FROM t WHERE id % 10 = 0");
    first.execute("BEGIN", "DELETE FROM t WHERE id = 15");
    second.execute("BEGIN", "UPDATE t SET v = 1 WHERE id = 25");
    SqlClient compactor = connect(0);
    compactor.execute("INSERT INTO t VALUES (99998, 0)");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".map"));
    CompletableFuture<String> compaction = compactor.startExecution("OPTIMIZE t");
    pause.awaitCall();
    for (String step : commitOrder.split("", commitOrder.length())) {
      switch (step) {
        case "D" -> first.execute("COMMIT");
        case "U" -> second.execute("COMMIT");
        case "O" -> compactor.execute("OPTIMIZE t");
        default -> {
          pause.resume();
          assertThat(compaction.join()).isEqualTo(SUCCESS);
        }
      }
    }
    assertDurableResult(SUMMARY, "89999 89999 4499999985 1");
    assertDurableResult("SELECT id, v FROM t WHERE id IN (15, 25)", "25 1");
  }

  /** In a serial order, the DELETE would have failed on the new row. */
  @Test
  void rowOnWhichPredicateFailsIsConflict() {
    first.execute("CREATE TABLE t (id integer, v integer)", "INSERT INTO t VALUES (1, 5)");
    first.execute("BEGIN", "DELETE FROM t WHERE 10 / v = 2");

    second.execute("INSERT INTO t VALUES (2, 0)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT count(*) FROM t", "2");
  }

  /** The reads of one transaction are validated concurrently, so they can share a scan. */
  @Test
  void eachPredicateIsValidatedWithItsOwnDateStyle() {
    first.execute(
        "CREATE TABLE t (id integer, days text)", "INSERT INTO t VALUES (1, '{2026-01-02}')");
    first.execute("BEGIN", "SET DateStyle = 'ISO, DMY'");
    for (int remainder = 10; remainder < 50; remainder++) {
      first.execute("DELETE FROM t WHERE id % 100 = " + remainder);
    }
    first.execute("RESET DateStyle", "DELETE FROM t WHERE DATE '2026-01-02' = ANY (days::date[])");

    // The date is valid under DMY. Under the default it is ambiguous, and fails the last DELETE.
    second.execute("INSERT INTO t VALUES (2, '{01/02/2026}'), (1002, '{01/02/2026}')");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT count(*) FROM t", "3");
  }

  /** F2. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE t SET v = 1,true",
    "UPDATE t SET v = 1,false",
    "DELETE FROM t,true",
    "DELETE FROM t,false"
  })
  void inlineAndStoredMarkersOfOneRowConflict(String smallChange, boolean smallCommitsFirst) {
    createTable(400_000);
    first.execute("OPTIMIZE t");
    // Scattered positions make a vector that is too large for the log entry.
    String large = "DELETE FROM t WHERE id <= 50000 OR id % 2 = 0";
    String small = smallChange + " WHERE id = 7";
    first.execute("BEGIN", smallCommitsFirst ? small : large);
    second.execute("BEGIN", smallCommitsFirst ? large : small);
    first.execute("COMMIT");
    assertThat(second.tryExecute("COMMIT")).isEqualTo("40001");
    second.execute(smallCommitsFirst ? large : small);
    assertThat(queryFiles("sum(stored_vector_count)")).isNotEqualTo("0");
    assertThat(first.query("SELECT count(*) FROM t"))
        .isEqualTo(first.query("SELECT count(*) FROM t WHERE id + v > 0"));
    assertDurableResult("SELECT count(*), min(id) FROM t", "175000 50001");
  }

  /** F3: the first write arrives after the committer has given up and resubmitted. */
  @Test
  void delayedLogWriteIsAppliedOnce() {
    createTable(100_000);
    List<StoreCall> delayedCalls = new CopyOnWriteArrayList<>();
    cluster.setInterceptor(
        call -> {
          if (call.appendsToLog()) {
            if (delayedCalls.size() < 3) {
              delayedCalls.add(call);
              throw new IOException("timeout");
            }
            delayedCalls.getFirst().action().call();
          }
          return call.action().call();
        });
    assertThat(first.execute("UPDATE t SET v = v + 1")).isEqualTo(100_000);
    assertThat(delayedCalls).hasSize(3);
    assertDurableResult(SUMMARY, "100000 100000 5000050000 100000");
  }

  /** F4. */
  @Test
  void logWriteWhoseReplyIsLostIsAppliedOnce() {
    createTable(100_000);
    cluster.setInterceptor(
        call -> {
          Object result = call.action().call();
          if (call.appendsToLog()) {
            cluster.removeInterceptor();
            throw new IOException("connection reset");
          }
          return result;
        });
    assertThat(first.execute("INSERT INTO t VALUES (100001, 0)")).isOne();
    assertDurableResult("SELECT count(*) FROM t WHERE id = 100001", "1");
  }

  /** F5. */
  @Test
  void pausedCommitterAcknowledgesNothingInCollectedSlot() {
    createTable(10);
    Pause pause = cluster.pauseNextCall(StoreCall::appendsToLog);
    SqlClient pausedClient = connect(0);
    CompletableFuture<String> delete = pausedClient.startExecution("DELETE FROM t WHERE id = 1");
    SqlClient survivor = pause.awaitCall().nodeName().equals("coordinator-0") ? second : first;
    for (int count = 0; count < 20; count++) {
      survivor.execute("UPDATE t SET v = v + 1 WHERE id = 2");
    }
    survivor.execute("VACUUM RETAIN '0 seconds'");
    pause.resume();
    assertThat(delete.join()).isIn(SUCCESS, "72000");
    assertDurableResult(
        "SELECT count(*), sum(v) FROM t", delete.join().equals(SUCCESS) ? "9 20" : "10 20");
  }

  /** F6. A source of 20,000 rows makes the MERGE reserve, which holds back the watermark. */
  @ParameterizedTest
  @CsvSource({"100,72000,0", "20000,00000,20000"})
  void collectionRefusesPreparedMergeOrKeepsItsFiles(
      int sourceRowCount, String expectedState, int expectedSum) {
    createTable(100_000);
    first.execute(
        "CREATE TABLE s AS SELECT id FROM generate_series(1, %d) id".formatted(sourceRowCount));
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> merge =
        first.startExecution(
            "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 1");
    pause.awaitCall();
    second.execute("VACUUM RETAIN '0 seconds'");
    pause.resume();
    assertThat(merge.join()).isEqualTo(expectedState);
    assertDurableResult(SUMMARY, "100000 100000 5000050000 " + expectedSum);
  }

  /** F6. */
  @Test
  void collectionBeforeCommitRefusesTransactionWhoseFilesItDeleted() throws IOException {
    createTable(1000);
    first.execute("BEGIN", "UPDATE t SET v = 1");
    StoreAudit.assertCollectionLeavesReachableSet(second, cluster.store);
    assertThat(first.tryExecute("COMMIT")).isEqualTo("72000");
    assertDurableResult(SUMMARY, "1000 1000 500500 0");
  }

  /** F7. A batch has 2,048 rows, a page 8,192 and a row group 1,048,576. */
  @Test
  void onlyNamedRowsChangeAtEveryBoundary() {
    int rowCount = 1_060_000;
    first.execute(
        "CREATE TABLE t (id integer, v integer) WITH (auto_compaction = false, sorted_by = 'id')",
        "INSERT INTO t SELECT id, 0 FROM generate_series(1, %d) id".formatted(rowCount),
        "OPTIMIZE t");
    assertThat(queryFiles("count(*)")).isEqualTo("1");
    List<String> deletedIds = new ArrayList<>();
    List<String> updatedRows = new ArrayList<>();
    for (int boundary : List.of(2048, 8192, 65_536, 1_048_576, 1_048_576 + 8192, rowCount - 2)) {
      for (int id = boundary - 1; id <= boundary + 2; id++) {
        boolean deletes = (id + deletedIds.size() / 2) % 2 == 0 ? id <= boundary : id > boundary;
        assertThat(
                first.execute(
                    (deletes ? "DELETE FROM t" : "UPDATE t SET v = id") + " WHERE id = " + id))
            .isOne();
        (deletes ? deletedIds : updatedRows).add(deletes ? "" + id : id + " " + id);
      }
    }
    for (String filter : List.of("v > 0", "abs(v) > 0")) {
      assertThat(first.queryRows("SELECT id, v FROM t WHERE %s ORDER BY id".formatted(filter)))
          .isEqualTo(updatedRows);
    }
    assertThat(
            first.queryRows(
                "SELECT id FROM t WHERE id IN (%s)".formatted(String.join(", ", deletedIds))))
        .isEmpty();
    assertDurableResult(
        "SELECT id FROM generate_series(1, %d) id EXCEPT SELECT id FROM t ORDER BY 1"
            .formatted(rowCount),
        String.join(", ", deletedIds));
  }

  /** F8. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "x = 5 | NaN, null",
        "x <> 5 | 5, null",
        "x > 100 | 5, null",
        "x IS NULL | 5, NaN",
        "x NOT IN (7, NULL) | 5, NaN, null"
      })
  void deleteSeesNullAndNanOutsideBounds(String condition, String expectedRows) {
    first.execute(
        "CREATE TABLE t (x double precision)",
        "INSERT INTO t VALUES (5), (NULL), ('NaN')",
        "DELETE FROM t WHERE " + condition);
    assertDurableResult("SELECT x::text FROM t ORDER BY t.x", expectedRows);
  }

  /** F11. */
  @Test
  void deletesOfDifferentRowsOfOneFileAreNeverRefused() {
    createTable(100_000);
    first.execute("OPTIMIZE t");
    Concurrency.repeatDuring(
        Concurrency.startThreads(
            100,
            index -> {
              SqlClient client = connect(index % 2);
              assertThat(client.execute("DELETE FROM t WHERE id = " + (index + 1))).isOne();
              assertThat(client.execute("DELETE FROM t WHERE id = " + (index + 101))).isOne();
            }),
        () -> first.execute("OPTIMIZE t"));
    assertDurableResult("SELECT count(*), min(id) FROM t", "99800 201");
  }

  /** F12. */
  @Test
  void deletedRowsAreCompactedAndCollectedWithoutRequest() throws IOException {
    int commitCount = Integer.getInteger("wharf.debrisCommits", 200);
    createTable(100_000);
    first.execute("OPTIMIZE t", "ALTER TABLE t SET (auto_compaction = true)");
    for (int index = 0; index < commitCount; index++) {
      first.execute(
          "DELETE FROM t WHERE id %% 5 < 3 AND id / 5 %% %d = %d AND v = 0"
              .formatted(commitCount, index));
      if (index % 4 == 0) {
        second.execute("INSERT INTO t VALUES (%d, 1)".formatted(-index));
      }
    }
    Concurrency.waitUntil(
        "the table is compacted",
        () ->
            queryFiles(
                    "count(*) <= 2 AND max(stored_vector_count) <= 4 AND sum(deleted_row_count) <= 0.2 * sum(row_count) + 1024")
                .equals("t"));
    first.execute("ALTER TABLE t SET (auto_compaction = false)");
    assertDurableResult(
        "SELECT count(*) - sum(v), sum(v) FROM t", "40000 " + Math.ceilDiv(commitCount, 4));
  }

  /** P5. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "THEN UPDATE SET v = 1",
        "THEN DELETE",
        "AND s.n = 1 THEN DELETE",
        "AND false THEN DELETE"
      })
  void mergeFailsIfTargetRowMatchesTwoSourceRows(String clause) {
    createTable(10);
    assertThat(
            first.tryExecute(
                "MERGE INTO t USING (VALUES (3, 1), (3, 2), (4, 1)) s (id, n) ON t.id = s.id WHEN MATCHED "
                    + clause))
        .isEqualTo("21000");
    assertDurableResult(SUMMARY, "10 10 55 0");
  }
}
