package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow join input is skipped only beside an empty scan, which stays in the read set. */
final class SkippedJoinInputTest {
  /** It has 10^11 pairs, but too few rows for a write to reserve its read set. */
  private static final String HUGE_SOURCE =
      "(SELECT a.id, max(b.id # c.id # d.id) AS m FROM few a JOIN few b USING (k) JOIN few c USING (k) JOIN few d USING (k) GROUP BY 1) s";

  /** The planner takes its keys to be uniform, so only its running time shows that it is huge. */
  private static final String SKEWED_SOURCE =
      "(SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed_source a JOIN skewed_source b USING (k) GROUP BY 1) s";

  private static InProcessCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 64 << 20);
    try (SqlClient owner = cluster.connect(0)) {
      owner.execute(
          "CREATE TABLE few AS SELECT id, id % 2 AS k FROM generate_series(1, 1000) id",
          "CREATE TABLE target AS SELECT id, md5(id::text) AS note FROM generate_series(1, 100) id",
          "CREATE TABLE skewed_source AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(10001, 910000) id",
          "CREATE TABLE audit (id integer)");
    }
  }

  /** A session treats its next write after a 40001 as a retry. */
  @BeforeEach
  void connectClient() {
    client = cluster.connect(0);
    client.execute("SET statement_timeout = '60s'");
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"other, 00000", "absent, 40001"})
  void conflictsOnlyWithRowsOfTheEmptyScan(String insertedNote, String expectedState) {
    client.execute("BEGIN", "INSERT INTO audit VALUES (1)");
    assertThat(
            client.execute(
                "DELETE FROM target t USING "
                    + HUGE_SOURCE
                    + " WHERE t.id = s.id AND t.note LIKE '%absent%'"))
        .isZero();
    try (SqlClient other = cluster.connect(1)) {
      other.execute("INSERT INTO target VALUES (7, '%s')".formatted(insertedNote));
    }

    String state = client.tryExecute("COMMIT");
    client.execute("DELETE FROM target WHERE note = '%s'".formatted(insertedNote));
    assertThat(state).isEqualTo(expectedState);
  }

  @Test
  void doesNotConflictWithRowsOfTheSkippedInput() {
    String statement =
        "DELETE FROM target t USING "
            + HUGE_SOURCE
            + " WHERE t.id = s.id AND t.note LIKE '%absent%'";
    assertThat(commitAfterInsert(statement, "few", "(5000, 5000)")).isEqualTo("00000");
  }

  /** The key set of the skipped input would have narrowed the scan of the target. */
  @ParameterizedTest
  @CsvSource({"audit, (5000), 00000", "target, '(5000, ''absent'')', 40001"})
  void conflictsOnlyWithEmptyScanOfAnotherTable(String table, String row, String expectedState) {
    client.execute(
        "DELETE FROM audit", "INSERT INTO audit SELECT id FROM generate_series(1, 1000) id");
    String statement =
        "UPDATE audit u SET id = m FROM "
            + HUGE_SOURCE
            + " WHERE u.id = s.id AND u.id + s.m IN (SELECT id FROM target WHERE note LIKE '%absent%')";
    assertThat(commitAfterInsert(statement, table, row)).isEqualTo(expectedState);
  }

  /** Only a skip makes a row conflict whose key is not in the source. */
  @Test
  void retryDoesNotSkip() {
    String template =
        "DELETE FROM target t USING %s WHERE t.id = s.id AND t.note LIKE '%%absent%%'";
    String slowSource =
        "(SELECT a.id % 1000 AS id FROM few a JOIN few b USING (k) WHERE a.id = 1 AND b.id = 1 GROUP BY 1 HAVING max(pg_sleep(4 * a.id * b.id)) = '') s";
    assertThat(commitAfterInsert(template.formatted(HUGE_SOURCE), "target", "(5000, 'absent')"))
        .isEqualTo("40001");
    assertThat(commitAfterInsert(template.formatted(slowSource), "target", "(5000, 'absent')"))
        .isEqualTo("00000");
  }

  /** No view may take the skipped aggregation for a small one, and compute it. */
  @Test
  void skipsInputOfRepeatedQuery() {
    client.execute(
        "CREATE TABLE skewed AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(1, 900000) id");
    for (int run = 0; run < 2; run++) {
      assertThat(
              client.query(
                  "SELECT count(m) FROM target t JOIN (SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed a JOIN skewed b USING (k) GROUP BY 1) s USING (id) WHERE t.note LIKE '%absent%'"))
          .isEqualTo("0");
    }
  }

  @Test
  void skipsInputBesideEmptyView() {
    client.execute(
        "CREATE TABLE skewed_pairs AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(1, 900000) id",
        "CREATE TABLE notes AS SELECT id % 10 AS g, md5(id::text) AS note FROM generate_series(1, 1100000) id",
        "CREATE MATERIALIZED VIEW absent_notes AS SELECT g, count(*) FROM notes WHERE note LIKE '%absent%' GROUP BY g",
        "REFRESH MATERIALIZED VIEW absent_notes");
    for (int run = 0; run < 3; run++) {
      assertThat(
              client.query(
                  """
                  SELECT count(m), count(n) FROM (SELECT g AS id, count(*) AS n FROM notes WHERE note LIKE '%absent%' GROUP BY g) e
                  JOIN (SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed_pairs a JOIN skewed_pairs b USING (k) GROUP BY 1) s USING (id)"""))
          .isEqualTo("0 0");
    }
  }

  @Test
  void skipsInputBesideEmptyViewWithJoinedTable() {
    client.execute(
        "CREATE TABLE skewed_keys AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(1, 900000) id",
        "CREATE TABLE depot_notes AS SELECT id % 10 AS g, md5(id::text) AS note FROM generate_series(1, 1100000) id",
        "CREATE TABLE depots AS SELECT g, g % 3 AS region FROM generate_series(0, 9) g",
        "CREATE MATERIALIZED VIEW absent_regions AS SELECT region, count(*) FROM depot_notes JOIN depots USING (g) WHERE note LIKE '%absent%' GROUP BY region",
        "REFRESH MATERIALIZED VIEW absent_regions");
    for (int run = 0; run < 3; run++) {
      assertThat(
              client.query(
                  """
                  SELECT count(m), count(n) FROM (SELECT region AS id, count(*) AS n FROM depot_notes JOIN depots USING (g) WHERE note LIKE '%absent%' GROUP BY region) e
                  JOIN (SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed_keys a JOIN skewed_keys b USING (k) GROUP BY 1) s USING (id)"""))
          .isEqualTo("0 0");
    }
  }

  /** No scan is empty. The last input is aggregated in the fragment of the join. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.id FROM target t JOIN (SELECT md5(note) AS note FROM target) hashed USING (note)",
        "SELECT id FROM target GROUP BY id HAVING count(*) > 1",
        "SELECT id FROM generate_series(1, 300000) id GROUP BY id HAVING count(*) > 1"
      })
  void skipsInputBesideEmptyJoinOrHaving(String emptyInput) {
    assertThat(
            client.query(
                "SELECT count(m) FROM (%s) e JOIN %s USING (id)"
                    .formatted(emptyInput, SKEWED_SOURCE)))
        .isEqualTo("0");
  }

  /** The inserted row repeats an id, so it would pass HAVING. */
  @ParameterizedTest
  @CsvSource({"target, '(5000, ''a''), (5000, ''b'')', 40001", "skewed_source, '(5000, 7)', 00000"})
  void conflictsWithRowsThatAnEmptyHavingDependsOn(
      String table, String rows, String expectedState) {
    String insert =
        "INSERT INTO audit SELECT m FROM (SELECT id FROM target GROUP BY id HAVING count(*) > 1) e JOIN %s USING (id)"
            .formatted(SKEWED_SOURCE);
    assertThat(commitAfterInsert(insert, table, rows)).isEqualTo(expectedState);
  }

  @Test
  void keepsSlowInputBesideHavingWithOneRow() {
    assertThat(
            client.query(
                """
                SELECT count(m) FROM (SELECT id FROM target GROUP BY id HAVING min(note) = md5('1')) e JOIN (
                  SELECT a.id, max(pg_sleep(3 * a.id * b.id)) AS m FROM few a JOIN few b USING (k)
                  WHERE a.id = 1 AND b.id = 1 GROUP BY 1) s USING (id)"""))
        .isEqualTo("1");
  }

  @Test
  void keepsSlowInputBesideScanWithOneRow() {
    assertThat(
            client.execute(
                """
                UPDATE target t SET note = note FROM (
                  SELECT a.id, max(pg_sleep(3 * a.id * b.id)) AS m FROM few a JOIN few b USING (k)
                  WHERE a.id = 1 AND b.id = 1 GROUP BY 1) s
                WHERE t.id = s.id AND s.m = '' AND t.note = md5('1')"""))
        .isEqualTo(1);
  }

  /**
   * Returns the SQLSTATE of committing {@code statement} after another session has inserted {@code
   * row}, whose id is 5000. Deletes that row afterwards.
   */
  private String commitAfterInsert(String statement, String table, String row) {
    try (SqlClient other = cluster.connect(1)) {
      client.execute("BEGIN", statement, "INSERT INTO audit VALUES (1)");
      other.execute(
          "SET statement_timeout = '60s'", "INSERT INTO %s VALUES %s".formatted(table, row));
      String state = client.tryExecute("COMMIT");
      other.execute("DELETE FROM %s WHERE id = 5000".formatted(table));
      return state;
    }
  }
}
