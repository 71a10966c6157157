package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each query has the result that it has on a table without the hidden rows, although its expression
 * fails on every one of them. A materialized view has the groups of all rows.
 */
class HiddenRowsTest extends InProcessClusterTest {
  /** They fail with the SQLSTATE classes 22, 0A, 42 and 54. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "x.s::integer",
          "x.n + x.n",
          "x.s::numeric::integer",
          "to_number('2', CASE x.s WHEN 'NaN' THEN '9.9.9' ELSE '9' END)::integer",
          "ascii(chr(x.n))");

  /** The arguments are the relation and the expression. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*) FROM %s x WHERE %s > 1",
          "SELECT n, count(*) FROM %s x WHERE %s > 1 OR region = 1 GROUP BY ROLLUP (n)",
          "SELECT %2$s, count(*) FROM %1$s x GROUP BY 1",
          "SELECT %2$s FROM %1$s x ORDER BY 1 LIMIT 2",
          "SELECT count(DISTINCT %2$s), max(s), max(n) FROM %1$s x",
          "SELECT sum(c) FROM (SELECT s, n, count(*) AS c FROM %s GROUP BY 1, 2) x WHERE %s > 1",
          "SELECT count(*) FROM %s x JOIN numbers ON k = %s",
          "SELECT count(*) FROM numbers LEFT JOIN %s x ON k = x.n AND %s > 1",
          "SELECT k FROM numbers WHERE NOT EXISTS (SELECT FROM %s x WHERE %s = k)",
          "SELECT k, (SELECT count(*) FROM %s x WHERE x.n > k AND %s > 1) FROM numbers",
          "SELECT count(*) FROM (SELECT * FROM %1$s a UNION ALL SELECT * FROM %1$s b) x WHERE %2$s > 1");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t | CREATE POLICY p ON t USING (region = 0)
          t | CREATE POLICY p ON t USING (md5(region::text) = md5('0'))
          t | CREATE POLICY p ON t USING (region IN (TABLE allowed))
          t | CREATE POLICY p ON t USING (EXISTS (SELECT FROM allowed a WHERE a.region = t.region))
          v | CREATE VIEW v AS SELECT t.* FROM t JOIN allowed USING (region)
          t FOR VERSION AS OF $loaded | ALTER TABLE t DISABLE ROW LEVEL SECURITY; ERASE FROM t WHERE region = 1
          table_changes('t', $created, $loaded) | CREATE POLICY p ON t USING (region IN (TABLE allowed))
          table_changes('t', $created, $loaded) | ALTER TABLE t DISABLE ROW LEVEL SECURITY; ERASE FROM t WHERE region = 1
          """)
  void resultDoesNotDependOnHiddenRows(String relationTemplate, String hidingStatements) {
    first.execute(
        "CREATE TABLE t (region integer, s text, n integer) WITH (erase_key = 'region')",
        "CREATE TABLE allowed AS SELECT 0 AS region",
        "CREATE TABLE numbers AS SELECT generate_series(0, 4) AS k",
        "CREATE TABLE visible AS SELECT 0 AS region, (i % 3 + 1)::text AS s, i % 4 + 1 AS n FROM generate_series(1, 30) i");
    String relation = relationTemplate.replace("$created", getVersionText());
    first.execute("INSERT INTO t TABLE visible UNION ALL SELECT 1, 'NaN', 2000000000");
    relation = relation.replace("$loaded", getVersionText());
    for (String expression : EXPRESSIONS) {
      assertThat(first.tryExecute("SELECT %s FROM t x".formatted(expression)))
          .as(expression)
          .isNotEqualTo(SqlClient.SUCCESS);
    }
    String readerName = "reader_" + getSchemaName();
    first.execute(
        "CREATE MATERIALIZED VIEW totals AS SELECT region, s, n, count(*) FROM t GROUP BY 1, 2, 3",
        "REFRESH MATERIALIZED VIEW totals",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        hidingStatements,
        "CREATE ROLE " + readerName,
        "GRANT USAGE ON SCHEMA %s TO %s".formatted(getSchemaName(), readerName),
        "GRANT SELECT ON ALL TABLES IN SCHEMA %s TO %s".formatted(getSchemaName(), readerName),
        "SET ROLE " + readerName);

    for (String query : QUERIES) {
      for (String expression : EXPRESSIONS) {
        String sql = query.formatted(relation, expression);
        assertThat(first.queryRows(sql))
            .as(sql)
            .containsExactlyInAnyOrderElementsOf(
                second.queryRows(query.formatted("visible", expression)));
      }
    }
  }

  private String getVersionText() {
    return Long.toString(cluster.getCommits().getFreshSnapshot().getSequence());
  }
}
