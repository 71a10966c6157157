package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A distinct count that is large enough to be split by ranges of its argument. */
class DistinctCountTest extends InProcessClusterTest {
  /** Each value occurs twice, far apart. They are of both signs, and wrap around the ranges. */
  private static final String VALUES =
      """
      (SELECT i, i % 2 = 1 AS is_odd, CASE WHEN i > 10 THEN (i % 6000000 - 3000000) * 37 END AS x
       FROM generate_series(1::bigint, 12000000) i) v
      """;

  @Test
  void addsCountsOfRanges() {
    String query =
        "SELECT is_odd, count(DISTINCT x), count(x), min(x), sum(i) FROM %s GROUP BY 1 ORDER BY 1"
            .formatted(VALUES);

    assertThat(first.query("EXPLAIN " + query)).contains("x_range");
    assertThat(first.queryRows(query))
        .containsExactly(
            "f 3000000 5999995 -111000000 36000006000000",
            "t 3000000 5999995 -110999963 36000000000000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(DISTINCT x), sum(amount) | 1500000 74250000
          count(DISTINCT x), avg(amount)::real | 1500000 49.5
          count(DISTINCT shipped_at) | 1500000
          count(DISTINCT x), count(DISTINCT -x) FILTER (WHERE amount < 50), count(*) | 1500000 750000 1500000
          """)
  void spillsSetsThatRangesCannotDivide(String selectList, String expected) {
    SqlClient limited = createTableAndLimitedUser();

    assertThat(limited.query("SELECT %s FROM s".formatted(selectList))).isEqualTo(expected);
    limited.execute(
        "CREATE TABLE result AS SELECT to_json(q)::text FROM (SELECT %s FROM s) q"
            .formatted(selectList));
  }

  @Test
  void spillsSetsOfGroupingSets() {
    SqlClient limited = createTableAndLimitedUser();
    String query = "SELECT nullif(amount %% 2, 1), %s FROM s GROUP BY %s ORDER BY 2, 1";
    String rollup = "ROLLUP (nullif(amount % 2, 1))";

    assertThat(limited.query(query.formatted("count(DISTINCT shipped_at), sum(amount)", rollup)))
        .isEqualTo("0 750000 36750000, null 750000 37500000, null 1500000 74250000");
    assertThat(
            limited.query(
                query.formatted(
                    "count(DISTINCT x::text), count(DISTINCT x) FILTER (WHERE amount = 0), count(*)",
                    rollup)))
        .isEqualTo("0 750000 15000 750000, null 750000 0 750000, null 1500000 15000 1500000");
    assertThat(
            limited.query(
                "SELECT count(DISTINCT x), count(*) FROM s WHERE x % 100003 <> 0 GROUP BY ROLLUP (amount)"))
        .isEqualTo("0 0");
    assertThat(
            limited.query(
                "SELECT count(*), max(n) FROM (SELECT count(DISTINCT x) AS n FROM s GROUP BY CUBE (amount, x % 1000)) q"))
        .isEqualTo("2101 1500000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s WHERE amount >= (SELECT amount FROM s ORDER BY amount LIMIT 1)",
        "s JOIN generate_series(0, 99) amounts(amount) USING (amount)",
        "(SELECT * FROM s ORDER BY x DESC) sorted",
        "(SELECT i * 100003 AS x FROM generate_series(1::bigint, 1500000) i) series"
      })
  void spillsSetsBesideCallThatObservesOrder(String input) {
    SqlClient limited = createTableAndLimitedUser();

    assertThat(
            limited.query(
                "SELECT count(DISTINCT x::text), array_agg(x) FILTER (WHERE x = 100003) FROM "
                    + input))
        .isEqualTo("1500000 {100003}");
  }

  @Test
  void keepsNoSortKeysInStatesOfGroupingSets() {
    first.execute(
        "CREATE TABLE scans AS SELECT id, id % 2 AS hub FROM generate_series(1, 100000) id");
    String query =
        """
        SELECT left(string_agg(id::text, '>'), 17), count(DISTINCT (id % 100)::text)
        FROM (SELECT * FROM scans ORDER BY id DESC LIMIT 99999) s GROUP BY ROLLUP (hub) ORDER BY hub
        """;

    assertThat(first.query("EXPLAIN " + query))
        .doesNotContainPattern("(?i)string_agg\\([^)]*ORDER BY");
    assertThat(first.query(query))
        .isEqualTo("100000>99998>9999 50, 99999>99997>99995 50, 100000>99999>9999 100");
  }

  @Test
  void groupsTextUnderGroupingSetsWhateverItsEstimatedSize() {
    first.execute(
        "CREATE TABLE visits AS SELECT 'v' || i % 1000 AS visitor, i % 2 AS hub FROM generate_series(1, 100000) i");
    String query =
        "SELECT count(DISTINCT visitor), count(*) FROM visits GROUP BY ROLLUP (hub) ORDER BY 1";

    assertThat(first.query("EXPLAIN " + query)).doesNotContainIgnoringCase("count(DISTINCT");
    assertThat(first.query(query)).isEqualTo("500 50000, 500 50000, 1000 100000");
  }

  private SqlClient createTableAndLimitedUser() {
    String userName = "user_" + getSchemaName();
    first.execute(
        "CREATE TABLE s AS SELECT i * 100003 AS x, (i % 100)::int AS amount,"
            + " timestamp '2020-01-01' + i * interval '1 second' AS shipped_at"
            + " FROM generate_series(1::bigint, 1500000) i",
        "CREATE USER %s; ALTER USER %1$s SET wharf.max_memory = '8MB'".formatted(userName),
        "GRANT ALL ON SCHEMA %s TO %s; GRANT SELECT ON s TO %2$s"
            .formatted(getSchemaName(), userName));
    return cluster.connect(0, "user=%s&currentSchema=%s".formatted(userName, getSchemaName()));
  }

  @Test
  void countsZeroWithoutValues() {
    String query = "SELECT count(DISTINCT x) FILTER (WHERE i < 0) FROM " + VALUES;

    assertThat(first.query("EXPLAIN " + query)).contains("x_range");
    assertThat(first.query(query)).isEqualTo("0");
  }
}
