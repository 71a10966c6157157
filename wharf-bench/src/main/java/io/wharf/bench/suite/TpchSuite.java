package io.wharf.bench.suite;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/** TPC-H, with the generator and the query texts of io.trino.tpch. */
public final class TpchSuite implements Suite {
  private static final int QUERY_COUNT = 22;
  private static final Map<String, Double> PARTS_PER_SCALE_FACTOR =
      Map.of("lineitem", 6.4, "orders", 1.6, "partsupp", 0.8);

  @Override
  public void generateTables(SuiteFiles files, double scaleFactor) {
    TpchTable.getTables().parallelStream()
        .forEach(
            table -> {
              int partCount =
                  Math.max(
                      1,
                      (int)
                          (scaleFactor
                              * PARTS_PER_SCALE_FACTOR.getOrDefault(table.getTableName(), 0.0)));
              Map<String, String> types = new LinkedHashMap<>();
              table
                  .getColumns()
                  .forEach(column -> types.put(column.getColumnName(), getSqlType(column)));
              IntStream.rangeClosed(1, partCount)
                  .parallel()
                  .forEach(
                      part ->
                          files.writeLines(
                              table.getTableName(),
                              part,
                              types,
                              StreamSupport.stream(
                                      table
                                          .createGenerator(scaleFactor, part, partCount)
                                          .spliterator(),
                                      false)
                                  .map(TpchEntity::toLine)));
            });
  }

  @Override
  public Map<String, String> getStatements() {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= QUERY_COUNT; number++) {
      queries.put(
          "q" + number,
          Suite.readResource("/io/trino/tpch/queries/q" + number + ".sql")
              .replaceAll("--.*", "")
              .replaceAll("decimal '([\\d.]+)'", "$1")
              .replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
              .replace(";", ""));
    }
    return queries;
  }

  private static String getSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "bigint";
      case INTEGER -> "integer";
      case DATE -> "date";
      case DOUBLE -> "decimal(15,2)";
      case VARCHAR -> "varchar";
    };
  }
}
