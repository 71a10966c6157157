package io.wharf.tests.tpc;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import io.wharf.bench.suite.Suite;
import io.wharf.bench.suite.SuiteFiles;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;

/** TPC-DS, with the generator of io.trino.tpcds and the query texts of Spark's test jar. */
final class TpcdsSuite implements Suite {
  private static final int QUERY_COUNT = 99;
  private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);

  @Override
  public void generateTables(SuiteFiles files, double scaleFactor) {
    Table.getBaseTables().parallelStream()
        .filter(table -> table != Table.DBGEN_VERSION)
        .forEach(
            table -> {
              Map<String, String> types = new LinkedHashMap<>();
              for (Column column : table.getColumns()) {
                types.put(column.getName(), getSqlType(column.getType()));
              }
              Results rows =
                  Results.constructResults(
                      table, Session.getDefaultSession().withScale(scaleFactor).withTable(table));
              files.writeLines(
                  table.getName(),
                  1,
                  types,
                  StreamSupport.stream(rows.spliterator(), false)
                      .map(
                          rowWithChildren ->
                              rowWithChildren.getFirst().stream()
                                  .map(value -> Objects.toString(value, ""))
                                  .collect(Collectors.joining("|", "", "|"))));
            });
  }

  @Override
  public Map<String, String> getStatements() {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= QUERY_COUNT; number++) {
      for (String suffix : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
        String name = "q" + number + suffix;
        queries.put(name, translateQuery(Suite.readResource("/tpcds/" + name + ".sql")));
      }
    }
    return queries;
  }

  /**
   * Rewrites Spark's syntax, and what PostgreSQL refuses: an output alias in an ORDER BY
   * expression.
   */
  private static String translateQuery(String query) {
    String translated =
        query
            .replace('`', '"')
            .replaceAll("(?i)INTERVAL\\s+(\\d+) days?", "INTERVAL '$1' DAY")
            .replace(") at,", ") morning,")
            .replace("c_last_review_date", "c_last_review_date_sk");
    Matcher level =
        Pattern.compile("(?i)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\)) AS lochierarchy")
            .matcher(translated);
    return level.find()
        ? translated.replace("WHEN lochierarchy", "WHEN " + level.group(1))
        : translated;
  }

  private static String getSqlType(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "bigint";
      case INTEGER -> "integer";
      case DATE -> "date";
      case DECIMAL ->
          "decimal(%d,%d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      case VARCHAR, CHAR -> "varchar";
      case TIME -> "time";
    };
  }
}
