package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries that run on dictionary codes give DuckDB's answers, with the result cache on and off. */
class DictionaryQueriesTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT title, brand, sum(id) FROM lines JOIN products USING (sku) WHERE category <> 'c1' GROUP BY 1, 2",
          "SELECT title, kind, count(*) FROM lines JOIN products USING (sku) WHERE category = 'c1' GROUP BY 1, 2",
          "SELECT category, count(*), count(title) FROM lines LEFT JOIN products USING (sku) GROUP BY 1",
          "SELECT kind, count(*) FROM lines l WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.sku = l.sku) GROUP BY 1",
          "SELECT category, count(*) FROM lines l JOIN products p ON l.sku IS NOT DISTINCT FROM p.sku GROUP BY 1",
          "SELECT kind || '/' || route, concat(route, kind), count(*) FROM lines GROUP BY 1, 2",
          "SELECT count(*), count(note) FROM lines WHERE note ILIKE '%E 1%'",
          "SELECT count(*), count(note) FROM lines WHERE coalesce(note, '7') LIKE '%7%'",
          "SELECT count(*) FROM lines WHERE upper(route) LIKE '%1' AND (kind = 'k2' OR route > 'r3')",
          "SELECT sum(CASE WHEN kind <> 'k0' THEN length(route) % substr(kind, 2)::int END) FROM lines",
          "SELECT CASE WHEN id % 5 = 0 THEN 'a' WHEN kind = 'k1' THEN '' WHEN id < 999 THEN NULL ELSE 'a' END, count(*) FROM lines GROUP BY 1",
          "SELECT (id - id % 700) * 1000000000::bigint, kind, count(*) FROM lines GROUP BY 1, 2",
          "SELECT kind, (percentile_cont(0.5) WITHIN GROUP (ORDER BY id) * 2)::bigint, percentile_disc(0.75) WITHIN GROUP (ORDER BY id % 977 DESC) FILTER (WHERE route > 'r2'), count(*) FROM lines GROUP BY ROLLUP (1)",
          "SELECT (id - id % 9000)::numeric(30), route, count(*) FROM lines GROUP BY 1, 2");

  private static final List<String> WRITES =
      List.of(
          formatInsert(1),
          "DELETE FROM lines WHERE id % 1001 = 3",
          "UPDATE products SET sku = 's' || (number + 1), title = 'moved' WHERE number % 10 = 9",
          "UPDATE lines SET kind = 'k7', sku = 's1' WHERE id % 53 = 0",
          "INSERT INTO products VALUES (0, 's1', NULL, 'b1', 'c1')");

  @Test
  void answersEqualDuckDbsAfterEachWrite(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory);
        SqlClient oracle = new SqlClient("jdbc:duckdb:")) {
      SqlClient client = cluster.connect(0);
      for (SqlClient engine : List.of(client, oracle)) {
        engine.execute(
            "CREATE TABLE lines (id bigint, sku text, kind text, route text, note text)",
            formatInsert(0),
            """
            CREATE TABLE products AS
            SELECT i AS number, 's' || nullif(i, 7) AS sku, 't' || i AS title, 'b' || nullif(i % 600, 3) AS brand, 'c' || i % 4 AS category
            FROM generate_series(1, 9000) s(i) WHERE i % 10 > 0
            """);
      }
      for (String write : WRITES) {
        client.execute(write);
        oracle.execute(write);
        for (String query : QUERIES) {
          List<String> expected = oracle.queryRows(query).stream().sorted().toList();
          for (String cacheSetting : List.of("off", "on", "on", "on")) {
            client.execute("SET wharf.result_cache = " + cacheSetting);
            assertThat(client.queryRows(query).stream().sorted().toList())
                .as("%s after %s, with the cache %s", query, write, cacheSetting)
                .isEqualTo(expected);
          }
        }
      }
    }
  }

  /** The files have the same kinds in different orders, and different routes. */
  private static String formatInsert(int fileIndex) {
    return """
        INSERT INTO lines
        SELECT i, 's' || nullif(i * i %% 9001 %% (1 + i %% 8999), 5), 'k' || nullif((i + %1$d) %% 5, 4), 'r' || nullif(i %% (41 + %1$d), 9),
          CASE WHEN i %% 20 = 0 THEN 'note ' || i END
        FROM generate_series(1::bigint, 140000) s(i)
        """
        .formatted(fileIndex);
  }
}
