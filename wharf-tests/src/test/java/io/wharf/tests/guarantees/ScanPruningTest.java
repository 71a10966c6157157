package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares statements whose scans skip rows with forms of them that read every row. */
class ScanPruningTest {
  private static final List<String> COLUMNS = List.of("id", "n", "d", "s", "u", "w", "created");
  private static final int ROW_COUNT = 60_000;

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 1);
    client = cluster.connect(0);
    String rows =
        """
        SELECT i AS id, nullif(i * 7919 % 1000, 5) - 500 AS n,
          CASE i % 9001 WHEN 1 THEN 'NaN' WHEN 2 THEN NULL ELSE sin(i) END AS d,
          CASE WHEN i % 3 = 0 THEN 'zzzzzzzzz' ELSE '' END || left(md5(i::text), (i % 12)::int) AS s,
          md5(i::text)::uuid AS u, ((i * 31 % 9973 - 4000) * 100000000)::numeric(30, 8) AS w,
          timestamp '2010-01-01' + i * interval '21 minutes' AS created,
          timestamptz '2010-01-01 UTC' + i * interval '21 minutes' AS instant,
          date '2010-01-01' + (i / 70)::int AS day
        FROM generate_series(
        """;
    client.execute(
        "CREATE TABLE t WITH (target_file_rows = 10000, auto_compaction = false) AS "
            + rows
            + "1::bigint, 57000) i");
    for (int first = 57_001; first < ROW_COUNT; first += 300) {
      client.execute(
          "INSERT INTO t " + rows + "%d::bigint, %d) i".formatted(first, first + 249),
          "INSERT INTO t " + rows + "%d::bigint, %d) i".formatted(first + 250, first + 299));
    }
    client.execute("DELETE FROM t WHERE id < 4 OR id > 59990 OR n = 499 OR id % 101 = 0");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void topRowsEqualThoseOfAFullSort() {
    Random random = new Random(1);
    for (String column : COLUMNS) {
      for (String order : List.of("ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST")) {
        String prefix =
            "SELECT id, s FROM t WHERE "
                + (random.nextBoolean() ? "true" : "id % 7 = 1")
                + " ORDER BY ";
        String suffix =
            " %s, id LIMIT %d OFFSET %d"
                .formatted(order, 1 << random.nextInt(12), random.nextInt(3));
        assertThat(client.query(prefix + column + suffix))
            .as(prefix + column + suffix)
            .isEqualTo(client.query(prefix + wrapColumn(column) + suffix));
      }
    }
  }

  @Test
  void extremaIgnoreDeletedRowsAndKeepTheCount() {
    for (String column : List.of("id", "n", "d", "s", "w", "created")) {
      for (String calls :
          List.of("min(?)", "max(?)", "max(?), min(?), max(id)", "min(?), count(*)")) {
        String query = "SELECT " + calls + " FROM t";
        assertThat(client.query(query.replace("?", column)))
            .as("%s of %s", calls, column)
            .isEqualTo(client.query(query.replace("?", wrapColumn(column))));
      }
    }
  }

  @Test
  void repeatedLookupsFindEveryRow() {
    for (String column : List.of("s", "u", "w")) {
      for (int id = 1000; id < ROW_COUNT; id += 4999) {
        String query =
            "SELECT count(*), sum(id) FROM t WHERE ? = '"
                + client.query("SELECT %s::text FROM t WHERE id = %d".formatted(column, id))
                + "'";
        assertThat(client.query(query.replace("?", column)))
            .as(query)
            .doesNotStartWith("0")
            .isEqualTo(client.query(query.replace("?", wrapColumn(column))));
      }
    }
  }

  /** One zone sets its clocks back across midnight, and the other skips 30 December 2011. */
  @ParameterizedTest
  @CsvSource({"America/St_Johns, 2010-11-07", "Pacific/Apia, 2011-12-30"})
  void monotonicExpressionsSelectTheSameRows(String zone, String date) {
    client.execute("SET TimeZone = '" + zone + "'");
    for (String column : List.of("created", "instant", "day")) {
      for (String expression :
          List.of(
              "?::timestamptz::date",
              "date_trunc('day', ?)",
              "date_trunc('week', ?) + interval '6 days'",
              "?::timestamptz AT TIME ZONE 'America/St_Johns'",
              "? + interval '1 month'")) {
        assertSameRows(column, expression, "'" + date + "'");
      }
      assertSameRows(column, "extract(year FROM ?)", "2011");
      assertSameRows(column, "extract(month FROM ?)", "3");
    }
    for (String expression :
        List.of("? / 100", "? * 3 + 3", "? * -3", "5 - ?", "floor(? / 7.5)", "? % 7")) {
      assertSameRows("n", expression, "0");
    }
  }

  @Test
  void monotonicExpressionsBecomeBoundsOfTheirColumn() {
    assertThat(
            client.query(
                "EXPLAIN SELECT id FROM t WHERE date_trunc('month', created) = '2011-03-01'"))
        .contains("2011-03-31 23:59:59.999999")
        .doesNotContainIgnoringCase("date_trunc");
    assertThat(client.query("EXPLAIN SELECT id FROM t WHERE id / 1000 = 7"))
        .contains("7000", "7999");
  }

  private static void assertSameRows(String column, String expression, String constant) {
    for (String operator : List.of("=", "<", ">")) {
      String query =
          "SELECT count(*), sum(id) FROM t WHERE %s %s %s"
              .formatted(expression, operator, constant);
      assertThat(client.query(query.replace("?", column)))
          .as("%s on %s", query, column)
          .isEqualTo(client.query(query.replace("?", wrapColumn(column))));
    }
  }

  /** Returns an expression with the value of {@code column} that no rule traces to it. */
  private static String wrapColumn(String column) {
    return "(CASE WHEN id % 2 < 2 THEN " + column + " END)";
  }
}
