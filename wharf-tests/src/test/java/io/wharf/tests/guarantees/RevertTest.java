package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** REVERT, the notice of RESTORE, and the review of a write before its COMMIT. */
class RevertTest extends InProcessClusterTest {
  private static final String MERGE =
      "MERGE INTO t USING (VALUES (1), (2), (3), (4), (7), (8)) s (id) ON t.id = s.id WHEN MATCHED AND s.id = 4 THEN DELETE"
          + " WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.id * 10, 1)";
  private static final String ROWS =
      "SELECT string_agg(concat_ws(':', id, customer, v), ' ' ORDER BY id) FROM t";

  @Test
  void keepsLaterWritesAndDeletions() {
    createKeyedTable("");
    String revert = commitAndFormatRevert(MERGE);
    second.execute(
        "DELETE FROM t WHERE customer IN (10, 70)",
        "UPDATE t SET v = 5 WHERE id IN (2, 5)",
        "INSERT INTO t VALUES (9, 90, 0)",
        "OPTIMIZE t");

    assertThatThrownBy(() -> first.execute(revert))
        .hasMessageContaining("1 rows that later commits updated need updated_rows = 'skip'")
        .hasMessageContaining("1 rows that the commit deleted need deleted_rows");
    assertThat(first.tryExecute(revert + " WITH (deleted_rows = 'skip')")).isEqualTo("55000");
    assertThat(first.query(ROWS)).isEqualTo("2:20:5 3:30:1 5:50:5 8:80:1 9:90:0");
    assertThat(
            first.collectNotices(revert + " WITH (updated_rows = 'skip', deleted_rows = 'skip')"))
        .containsExactly(
            "REVERT skips 1 rows that later commits updated",
            "REVERT skips 1 rows that the commit deleted",
            "REVERT skips 1 rows that later commits deleted");
    assertThat(first.query(ROWS)).isEqualTo("2:20:5 3:30:0 5:50:5 9:90:0");
    assertThat(first.execute(revert + " WITH (updated_rows = 'skip', deleted_rows = 'reinsert')"))
        .isOne();
    assertDurableResult(ROWS, "2:20:5 3:30:0 4:40:0 5:50:5 9:90:0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", erase_key = 'customer'"})
  void neverReinsertsRowThatCameBackAndWasDeletedAgain(String options) throws IOException {
    createKeyedTable(options);
    String revert =
        commitAndFormatRevert("DELETE FROM t WHERE id < 3") + " WITH (deleted_rows = 'reinsert')";
    assertThat(first.execute(revert)).isEqualTo(2);
    first.execute("DELETE FROM t WHERE customer = 10", "OPTIMIZE t");
    cluster.writeCheckpoint();
    cluster.restartCoordinators();
    first = connect(0);
    second = connect(1);

    assertThat(second.execute(revert)).isZero();
    assertDurableResult("SELECT count(*), min(id) FROM t", "4 2");
  }

  @Test
  void reinsertsNoRowWhoseReplacementWasDeleted() {
    createKeyedTable("");
    String revert =
        commitAndFormatRevert(
                "BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 10, 1), (2, 20, 1); COMMIT")
            + " WITH (deleted_rows = 'reinsert')";
    first.execute("DELETE FROM t WHERE customer = 10", "BEGIN", revert);
    assertThat(first.query(ROWS)).isEqualTo("2:20:0 3:30:0 4:40:0 5:50:0");
    first.execute("ROLLBACK", "ALTER TABLE t SET (unique_key = '')");

    assertThatThrownBy(() -> first.execute(revert))
        .hasMessageContaining("1 rows that the commit inserted were deleted later");
    first.execute(revert.replace("reinsert", "reinsert_all"));
    assertDurableResult("SELECT count(*), sum(v) FROM t", "5 0");
  }

  @Test
  void restoresNoErasedRowOrKey() {
    createKeyedTable(", erase_key = 'customer'");
    String revert =
        commitAndFormatRevert(
            "BEGIN; UPDATE t SET customer = 99 WHERE id < 3; DELETE FROM t WHERE id IN (3, 4); COMMIT");
    String revertErase = commitAndFormatRevert("ERASE FROM t WHERE customer IN (10, 30)");

    assertThat(first.tryExecute(revertErase)).isEqualTo("55000");
    assertThatThrownBy(() -> first.execute(revert + " WITH (deleted_rows = 'reinsert')"))
        .hasMessageContaining("2 rows whose erase key the commit changed need erase_keys");
    first.execute(revert + " WITH (deleted_rows = 'reinsert', erase_keys = 'skip')");
    assertThat(first.query(ROWS)).isEqualTo("1:99:0 2:99:0 4:40:0 5:50:0");
    first.execute(revert + " WITH (erase_keys = 'restore')");
    assertDurableResult(ROWS, "2:20:0 4:40:0 5:50:0");
  }

  @Test
  void revertsOverlappingCommitsInReverseOrderByTheirValues() {
    createTable(3);
    String revertFirst = commitAndFormatRevert("UPDATE t SET v = 1");
    first.execute(commitAndFormatRevert("UPDATE t SET v = 2 WHERE id > 1"));

    assertThat(first.tryExecute(revertFirst)).isEqualTo("55000");
    assertThat(first.execute(revertFirst + " WITH (compare_values)")).isEqualTo(3);
    assertDurableResult("SELECT count(*), max(v) FROM t", "3 0");
  }

  @Test
  void revertsOneOfSeveralCommitsOfVersion() {
    createTable(9);
    List<SqlClient> writers = IntStream.range(0, 9).mapToObj(_ -> connect(0)).toList();
    long start = queryLastWrite();
    String sharedVersions =
        "SELECT sequence FROM system.commits WHERE command = 'UPDATE 1' AND sequence > %d GROUP BY 1 HAVING count(*) > 1"
            .formatted(start);
    Concurrency.waitUntil(
        "a version has several commits",
        () -> {
          first.execute("UPDATE t SET v = 0");
          for (int index = 0; index < writers.size(); index++) {
            writers.get(index).execute("BEGIN", "UPDATE t SET v = id WHERE id = " + (index + 1));
          }
          writers.stream()
              .map(writer -> writer.startExecution("COMMIT"))
              .toList()
              .forEach(commit -> assertThat(commit.join()).isEqualTo(SqlClient.SUCCESS));
          return !first.queryRows(sharedVersions).isEmpty();
        });
    long version = first.queryLong(sharedVersions + " LIMIT 1");
    String revert = "REVERT TABLE t VERSION " + version;

    assertThat(first.tryExecute(revert)).isEqualTo("22023");
    long changedCount = 9;
    for (String id :
        first.queryRows(
            "SELECT statement_id FROM system.commits WHERE command = 'UPDATE 1' AND sequence = "
                + version)) {
      assertThat(first.execute(revert + " WITH (statement_id = '%s')".formatted(id))).isOne();
      assertThat(first.queryLong("SELECT count(*) FROM t WHERE v = id")).isEqualTo(--changedCount);
    }
  }

  @Test
  void refusesBadInputAndChangesNothing() {
    createKeyedTable("");
    String revertAlter =
        commitAndFormatRevert("BEGIN; ALTER TABLE t ADD w int; UPDATE t SET w = v; COMMIT");
    String revertDelete = commitAndFormatRevert("DELETE FROM t WHERE id = 1");
    String revertOtherTable = commitAndFormatRevert("CREATE TABLE u AS SELECT 1");
    first.execute("INSERT INTO t VALUES (1, 11, 1)");
    String role = getSchemaName() + "_writer";
    first.execute(
        "CREATE ROLE " + role,
        "GRANT USAGE ON SCHEMA %s TO %s".formatted(getSchemaName(), role),
        "GRANT SELECT, UPDATE, INSERT ON t TO " + role);

    assertThat(first.tryExecute(revertAlter)).isEqualTo("55000");
    assertThat(first.tryExecute(revertDelete + " WITH (deleted_rows = 'reinsert')"))
        .isEqualTo("23505");
    assertThat(
            Stream.of(
                    revertOtherTable,
                    revertDelete + " WITH (deleted_rows = 'yes')",
                    revertDelete + " WITH (force)",
                    revertDelete + " WITH (statement_id = 'x')",
                    "REVERT t VERSION 0",
                    "REVERT t VERSION -1",
                    "REVERT t VERSION 999999999")
                .map(first::tryExecute))
        .containsOnly("22023");
    assertThat(second.tryExecute("SET ROLE %s; %s".formatted(role, revertDelete)))
        .isEqualTo("42501");
    first.execute("VACUUM t RETAIN '0 seconds'");
    assertThat(first.tryExecute(revertDelete + " WITH (deleted_rows = 'skip')")).isEqualTo("72000");
    assertDurableResult("SELECT count(*), sum(customer) FROM t", "5 151");
  }

  @Test
  void followsItsTransactionAndItsIdempotencyKey() {
    createTable(3);
    String revert = commitAndFormatRevert("UPDATE t SET v = 1");
    first.execute(
        "BEGIN",
        "DELETE FROM t WHERE id = 1",
        "UPDATE t SET v = 7 WHERE id = 2",
        revert + " WITH (updated_rows = 'skip')");
    assertThat(first.query("SELECT count(*), sum(v) FROM t")).isEqualTo("2 7");
    first.execute("ROLLBACK");

    for (SqlClient client : List.of(first, second)) {
      assertThat(
              client.execute(
                  "BEGIN",
                  "SET LOCAL wharf.idempotency_key = '%s'".formatted(getSchemaName()),
                  revert))
          .isEqualTo(3);
      client.execute("COMMIT");
    }
    assertDurableResult("SELECT count(*), sum(v) FROM t", "3 0");
  }

  /** The model identifies a row by its id, which no statement changes or reuses. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void agreesWithModelOfRandomHistory(int seed) {
    record Row(int customer, int value, long version) {}
    record Commit(long version, Map<Integer, Row> before, Map<Integer, Row> after) {}
    Random random = new Random(seed);
    first.execute(
        "CREATE TABLE t (id int, customer int, v int) WITH (unique_key = 'id', erase_key = 'customer', partitioning = 'bucket(2, id)')");
    Map<Integer, Row> rows = new TreeMap<>();
    Map<Integer, Long> lastLiveVersions = new HashMap<>();
    Set<Integer> erased = new HashSet<>();
    List<Commit> commits = new ArrayList<>();
    for (int step = 1; step <= 70; step++) {
      Map<Integer, Row> before = Map.copyOf(rows);
      Map<Integer, Row> written = new HashMap<>();
      int customer = step / 8 + random.nextInt(3);
      int action = commits.isEmpty() ? 0 : random.nextInt(20);
      if (action < 5) {
        first.execute(
            "INSERT INTO t VALUES (%d, %d, 0), (%d, %d, 0)"
                .formatted(2 * step, customer, 2 * step + 1, customer + 1));
        written.put(2 * step, new Row(customer, 0, 0));
        written.put(2 * step + 1, new Row(customer + 1, 0, 0));
        written.values().removeIf(row -> erased.contains(row.customer()));
      } else if (action < 9) {
        int value = random.nextInt(3);
        first.execute("UPDATE t SET v = %d WHERE id %% 3 = %d".formatted(value, customer % 3));
        rows.entrySet().stream()
            .filter(entry -> entry.getKey() % 3 == customer % 3)
            .forEach(
                entry ->
                    written.put(entry.getKey(), new Row(entry.getValue().customer(), value, 0)));
      } else if (action < 13) {
        first.execute(
            "%s FROM t WHERE customer = %d".formatted(action == 9 ? "ERASE" : "DELETE", customer));
        rows.values().removeIf(row -> row.customer() == customer);
        if (action == 9) {
          erased.add(customer);
          continue;
        }
      } else if (action < 14) {
        first.execute("OPTIMIZE t");
      } else {
        Commit commit = commits.get(Math.max(0, commits.size() - 1 - random.nextInt(6)));
        boolean reinserts = random.nextBoolean();
        first.execute(
            "REVERT t VERSION %d WITH (updated_rows = 'skip', deleted_rows = '%s')"
                .formatted(commit.version(), reinserts ? "reinsert" : "skip"));
        commit
            .before()
            .forEach(
                (id, old) -> {
                  if (commit.after().containsKey(id)
                      ? rows.containsKey(id) && rows.get(id).version() == commit.version()
                      : reinserts
                          && lastLiveVersions.get(id) < commit.version()
                          && !erased.contains(old.customer())) {
                    written.put(id, old);
                  }
                });
        rows.entrySet()
            .removeIf(
                entry ->
                    !commit.before().containsKey(entry.getKey())
                        && entry.getValue().version() == commit.version());
      }
      long version = queryLastWrite();
      written.forEach(
          (id, row) -> {
            rows.put(id, new Row(row.customer(), row.value(), version));
            lastLiveVersions.put(id, version);
          });
      if (!rows.equals(before)) {
        commits.add(new Commit(version, before, Map.copyOf(rows)));
      }
      assertThat(second.queryRows("SELECT * FROM t ORDER BY id"))
          .as("step %d", step)
          .isEqualTo(
              rows.entrySet().stream()
                  .map(
                      entry ->
                          "%d %d %d"
                              .formatted(
                                  entry.getKey(),
                                  entry.getValue().customer(),
                                  entry.getValue().value()))
                  .toList());
    }
  }

  @Test
  void restoreCountsTheRowsThatItBringsBack() {
    createTable(5);
    long version = queryLastWrite();
    first.execute("UPDATE t SET v = 1", "DELETE FROM t WHERE id < 3", "OPTIMIZE t");

    assertThat(first.collectNotices("RESTORE t TO VERSION AS OF " + version))
        .containsExactly("RESTORE brings back 2 rows that were deleted after version " + version);
    assertThat(first.collectNotices("RESTORE t TO VERSION AS OF " + version)).isEmpty();
  }

  /**
   * The second transaction becomes idle later, so its expiry shows that the first one's was due.
   */
  @Test
  void holdsReservationThroughIdleTimeOnlyWithTheSetting() {
    createTable(30_000);
    first.execute("CREATE TABLE u AS TABLE t");
    String merge =
        "MERGE INTO %s a USING generate_series(1, 20000) s (id) ON a.id = s.id WHEN MATCHED THEN UPDATE SET v = 1";
    SqlClient third = connect(0);
    first.execute(
        "BEGIN", "SET LOCAL wharf.reservation_idle_timeout = '10min'", merge.formatted("t"));
    third.execute("BEGIN", merge.formatted("u"));

    assertThat(second.execute("DELETE FROM u WHERE id = 1")).isOne();
    second.execute("SET lock_timeout = 1000");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 1")).isEqualTo("55P03");
    assertThat(third.tryExecute("COMMIT")).isEqualTo("40001");
    first.execute("COMMIT");
    assertThat(first.tryExecute("SET wharf.reservation_idle_timeout = '2h'")).isEqualTo("22023");
    assertDurableResult("SELECT sum(v) FROM t", "20000");
  }

  private void createKeyedTable(String options) {
    first.execute(
        "CREATE TABLE t (id int, customer int, v int) WITH (unique_key = 'id'%s)"
            .formatted(options),
        "INSERT INTO t SELECT id, id * 10, 0 FROM generate_series(1, 5) id");
  }

  private String commitAndFormatRevert(String sql) {
    first.execute(sql);
    return "REVERT TABLE t VERSION " + queryLastWrite();
  }

  private long queryLastWrite() {
    return first.queryLong(
        "SELECT max(sequence) FROM system.commits WHERE command ~ '^(INSERT|UPDATE|DELETE|MERGE|ERASE|REVERT|SELECT)'");
  }
}
