package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.suite.Rows;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks the answers and the plans of queries whose execution depends on how values are spread. */
final class AdaptivePlansTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void createTables() throws SQLException {
    cluster =
        TestCluster.start(
            directory, 1, 2, "--worker-heap=512m", "--coordinator-heap=512m", "--threads=2");
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE visits WITH (target_file_rows = 50000, auto_compaction = false) AS
          SELECT i AS id, nullif('city' || i % 40, 'city0') AS city, 'agent' || i % 3 AS agent, md5(i::text) AS token
          FROM generate_series(1, 240000) s(i)""");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void gathersPartialGroupsOnlyForFewDistinctStrings() throws SQLException {
    assertThat(runQuery("EXPLAIN SELECT city, count(*) FROM visits GROUP BY 1"))
        .doesNotContain("hash by");
    assertThat(runQuery("EXPLAIN SELECT token, count(*) FROM visits GROUP BY 1"))
        .contains("hash by token");
  }

  /** The values do not fit in the statement memory of any one node. */
  @Test
  void countsManyDistinctStringsBesideAnotherAggregate() throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE codes AS SELECT md5(n::text) AS code FROM generate_series(1, 2000000) g(n)");
    }
    assertThat(queryNumbers("SELECT count(DISTINCT code), count(*) FROM codes"))
        .containsExactly(2_000_000L, 2_000_000L);
  }

  @Test
  void filtersScanByHavingResultUnlessItHasManyRows() throws SQLException {
    String template =
        "SELECT count(*) FROM orders WHERE id IN (SELECT id / 4 FROM orders GROUP BY 1 HAVING sum(id) + count(*) < %d)";
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE orders AS SELECT n::bigint AS id FROM generate_series(0, 3999999) g(n)");
      // A write describes its read set, with or without the keys.
      statement.execute("CREATE TABLE totals (total bigint)");
      statement.execute("INSERT INTO totals " + template.formatted(160));
      statement.execute("INSERT INTO totals " + template.formatted(100_000_000));
    }
    assertThat(queryNumbers("SELECT min(total), max(total) FROM totals"))
        .containsExactly(10L, 1_000_000L);
    assertThat(runQuery("EXPLAIN ANALYZE " + template.formatted(160)))
        .contains("in key set 0  (rows: 10,");
    assertThat(runQuery("EXPLAIN ANALYZE " + template.formatted(100_000_000)))
        .contains("in key set 0  (rows: 4000000,");
  }

  @Test
  void findsModeFromPartialCounts() throws SQLException {
    String template =
        "SELECT coalesce(mode() WITHIN GROUP (ORDER BY CASE WHEN id %% 10 < 3 THEN id %% 10 END %s), -1) FROM visits WHERE %s";
    assertThat(runQuery("EXPLAIN " + template.formatted("", "true"))).contains("[partial]");
    assertThat(queryNumbers(template.formatted("", "true"))).containsExactly(0L);
    assertThat(queryNumbers(template.formatted("DESC", "true"))).containsExactly(2L);
    assertThat(queryNumbers(template.formatted("DESC", "id <> 2 AND id <> 10")))
        .containsExactly(1L);
    assertThat(queryNumbers(template.formatted("", "id = 5"))).containsExactly(-1L);
    assertThat(queryNumbers(template.formatted("", "id = 0"))).containsExactly(-1L);
  }

  @Test
  void mergesManySketchesOnWorkers() throws SQLException {
    String query =
        "SELECT count(*), sum(n) FROM (SELECT approx_count_distinct(token) AS n FROM visits WHERE id <= 40000 GROUP BY id) g";
    assertThat(runQuery("EXPLAIN " + query)).contains("hash by id");
    assertThat(queryNumbers(query)).containsExactly(40_000L, 40_000L);
  }

  @Test
  void aggregatesBeforeRepeatingGroupingSets() throws SQLException {
    String query =
        "SELECT count(*), sum(row_count), sum(id_sum) FROM (SELECT count(*) AS row_count, sum(id) AS id_sum FROM visits GROUP BY CUBE (city, agent)) c";
    assertThat(runQuery("EXPLAIN " + query))
        .containsPattern("(?s)Expand.*Aggregate \\[partial\\].*Scan visits");
    assertThat(queryNumbers(query))
        .containsExactly(120L + 40 + 3 + 1, 4 * 240_000L, 4 * 120_000L * 240_001);
  }

  @Test
  void dropsLowRanksBeforeTheExchange() throws SQLException {
    String query =
        "SELECT count(*), count(city), min(id) FROM (SELECT *, rank() OVER (PARTITION BY city ORDER BY id DESC) AS r FROM visits) v WHERE r <= 2";
    assertThat(runQuery("EXPLAIN ANALYZE " + query))
        .containsPattern("RankFilter[^(]*\\(rows: \\d{2,3},");
    assertThat(queryNumbers(query)).containsExactly(80L, 78L, 239_921L);
  }

  /** A percentile has no partial step, so the keys cross the exchange with their dictionaries. */
  @Test
  void exchangesDictionaryColumnsWithNulls() throws SQLException {
    assertThat(
            queryNumbers(
                """
                SELECT count(*), count(city), sum(first_id) FROM (
                  SELECT city, percentile_disc(0) WITHIN GROUP (ORDER BY id) AS first_id FROM visits GROUP BY city, agent) g"""))
        .containsExactly(120L, 117L, 60L * 121);
  }

  /** Nine in ten probe rows have the key 1, and every task needs its build row. */
  @Test
  void dividesFrequentJoinKeyAmongTasks() throws SQLException {
    String query =
        """
        SELECT count(*), count(b.key), max(length(padding)) FROM (
          SELECT CASE WHEN i % 10 > 0 THEN 1 ELSE i END AS key, repeat(md5(i::text), 5) AS padding
          FROM generate_series(1, 300000) s(i)) p
        LEFT JOIN generate_series(1, 200000) b(key) ON b.key = p.key""";
    assertThat(runQuery("EXPLAIN ANALYZE " + query))
        .containsPattern("Join[^\\n]*?rows: 300000,[^)]*skew: 1\\.[0-5]");
    assertThat(queryNumbers(query)).containsExactly(300_000L, 290_000L, 160L);
  }

  /** The build side would have 57 billion pairs. */
  @Test
  @Timeout(120)
  void skipsHugeBuildSideOfEmptyProbeSide() throws SQLException {
    assertThat(
            queryNumbers(
                """
                SELECT count(*), count(pair_count) FROM visits v LEFT JOIN (
                  SELECT (a.id + b.id) % 7 AS key, count(*) AS pair_count FROM visits a, visits b GROUP BY 1) g ON key = v.id
                WHERE v.id % 7 = 8"""))
        .containsExactly(0L, 0L);
  }

  /** With its input skipped, the divisor would be 0. */
  @Test
  @Timeout(120)
  void skipsNoInputOfAnAggregateWhoseResultCanCauseAnError() throws SQLException {
    assertThat(
            queryNumbers(
                """
                SELECT count(*), count(ratio) FROM visits v LEFT JOIN (
                  SELECT 1 / count(*) AS ratio FROM visits a, visits b WHERE a.id <= 11000 AND b.id <= 11000) g ON true
                WHERE v.id % 7 = 8"""))
        .containsExactly(0L, 0L);
  }

  private static String runQuery(String query) throws SQLException {
    return readRows(query).toString();
  }

  private static List<Long> queryNumbers(String query) throws SQLException {
    return readRows(query).getFirst().stream()
        .map(value -> ((BigDecimal) value).longValueExact())
        .toList();
  }

  private static List<? extends List<?>> readRows(String query) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      return Rows.read(statement, query);
    }
  }
}
