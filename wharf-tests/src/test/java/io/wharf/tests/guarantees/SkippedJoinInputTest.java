package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow join input is skipped only beside an empty scan, which stays in the read set. */
final class SkippedJoinInputTest {
  /** It has 10^11 pairs, but too few rows for a write to reserve its read set. */
  private static final String HUGE_SOURCE =
      "(SELECT a.id, max(b.id # c.id # d.id) AS m FROM few a JOIN few b USING (k) JOIN few c USING (k) JOIN few d USING (k) GROUP BY 1) s";

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 64 << 20);
    client = cluster.connect(0);
    client.execute(
        "SET statement_timeout = '60s'",
        "CREATE TABLE few AS SELECT id, id % 2 AS k FROM generate_series(1, 1000) id",
        "CREATE TABLE target AS SELECT id, md5(id::text) AS note FROM generate_series(1, 100) id",
        "CREATE TABLE audit (id integer)");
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

  /** The rollup cache must not take the skipped aggregation for a small one, and compute it. */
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
}
