package io.wharf.tests.guarantees;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plans that move few bytes between many workers with plans that shuffle. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FewBytesTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static SqlClient client;

  /** The keys are skewed, and NULL is a frequent one. */
  @BeforeAll
  static void startCluster() throws IOException {
    cluster = InProcessCluster.startWithWorkers(directory, 40);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t (id bigint, part integer, k bigint, name text, v numeric(12,2)) WITH (partitioning = 'part', auto_compaction = false)",
        """
        INSERT INTO t SELECT id, id / 6000, nullif(k, 3), 'n' || nullif(k, 5), (id * 31 % 997) / 100.0
        FROM (SELECT id, power(1e9::float8, (id * 1000003 % 600011) / 600011.0::float8)::bigint AS k
              FROM generate_series(0::bigint, 599999) id) s
        """);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** A limit of 1,000 is too large for thresholds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "k, sum(v)",
        "name, count(*), max(v), avg(v)",
        "id, count(*)",
        "id, sum(v)",
        "k, sum(v - 5)",
        "k, sum(-v)",
        "k, sum(CASE WHEN k = 2 AND part = 7 THEN -1000 ELSE v END)",
        "k, sum(CASE WHEN id % 97 = 0 THEN -1 ELSE v END)",
        "k, sum(CASE WHEN k % 9001 <> 77 THEN v END)",
        "k, sum(CASE WHEN part > 0 THEN v END)",
        "k, sum(v * 1e20)",
        "k + 1, count(*) FILTER (WHERE part = 3 OR k > 9)"
      })
  void findsTheSameTopGroupsByThresholds(String columns) {
    for (String nulls : List.of("FIRST", "LAST")) {
      String ordering = " ORDER BY 2 DESC NULLS " + nulls + ", 1 LIMIT ";
      String groups = "SELECT " + columns + " FROM t GROUP BY 1" + ordering;
      assertThat(client.query("EXPLAIN " + groups + "12 OFFSET 1")).contains("TopKeys");
      assertThat(client.query(groups + "12 OFFSET 1"))
          .isEqualTo(
              client.query("SELECT * FROM (" + groups + "1000) g" + ordering + "12 OFFSET 1"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "WHERE id % 7 <> id % 7",
        "GROUP BY part ORDER BY part",
        "GROUP BY k > 9 ORDER BY k > 9"
      })
  void computesDistinctCallsBesideOthersAsEachAlone(String clauses) {
    List<String> calls =
        List.of(
            "count(DISTINCT name)",
            "count(DISTINCT name) FILTER (WHERE v > 9)",
            "sum(DISTINCT v)",
            "avg(DISTINCT v)",
            "count(DISTINCT k)",
            "count(*)",
            "max(name)",
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY id)");
    String template = "SELECT %s FROM (SELECT * FROM t WHERE part < 40 AND %s) t %s";
    List<List<String>> columns =
        calls.stream()
            .map(
                call ->
                    List.of(client.query(template.formatted(call, "true", clauses)).split(", ")))
            .toList();
    String expected =
        IntStream.range(0, columns.getFirst().size())
            .mapToObj(row -> columns.stream().map(column -> column.get(row)).collect(joining(" ")))
            .collect(joining(", "));
    // A volatile input is evaluated once and shared, instead of copied.
    for (String predicate : List.of("true", "random() <> 2")) {
      String sql = template.formatted(String.join(", ", calls), predicate, clauses);
      assertThat(client.query("EXPLAIN " + sql))
          .contains("any_value")
          .doesNotContain("DISTINCT name");
      assertThat(client.query(sql)).isEqualTo(expected);
    }
  }

  /** Most tasks have 50 groups and leave them undivided, while others need several consumers. */
  @Test
  void mergesSmallAndLargeOutputsOfOneStage() {
    assertThat(
            client.query(
                """
            SELECT count(*), max(n), sum(n) FROM (
              SELECT md5((CASE WHEN part < 20 THEN id ELSE id % 50 END)::text), count(*) AS n FROM t GROUP BY 1) g
            """))
        .isEqualTo("120000 9601 600000");
  }

  @Test
  void countsDistinctIntegersByRanges() {
    String sql =
        "SELECT count(DISTINCT id % 450000 * 61 - 9000000), max(id) FROM generate_series(1::bigint, 2000000) id";
    assertThat(client.query("EXPLAIN " + sql)).contains("_range");
    assertThat(client.query(sql)).isEqualTo("450000 2000000");
  }

  @Test
  void findsNoTopGroupInNoRows() {
    assertThat(
            client.query(
                "SELECT k, sum(v) FROM t WHERE id % 7 <> id % 7 GROUP BY 1 ORDER BY 2 DESC LIMIT 5"))
        .isEmpty();
  }

  @Test
  void aggregatesOnlyCandidatesInTheSecondScan() {
    assertThat(
            client.query(
                "EXPLAIN ANALYZE SELECT k, sum(v) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 5"))
        .containsPattern("sum\\(sum_state\\) +\\(rows: 5,");
  }
}
