package io.wharf.bench.suite;

import java.util.Map;

/**
 * A suite in one SQL resource, where a line "-- table NAME" precedes the DuckDB query that
 * generates a table, "-- statement NAME" a timed statement, and "-- duckdb NAME" its form for
 * DuckDB. {@code $rows} is a million times the scale factor.
 */
final class ScriptSuite implements Suite {
  private static final int ROWS_PER_SCALE_FACTOR = 1_000_000;

  private final SqlScript script;

  ScriptSuite(String resourceName) {
    script = new SqlScript(Suite.readResource(resourceName));
  }

  @Override
  public void generateTables(SuiteFiles files, double scaleFactor) {
    String rowCount = Long.toString(Math.round(scaleFactor * ROWS_PER_SCALE_FACTOR));
    script
        .findTexts("table")
        .forEach((table, query) -> files.writeQuery(table, 1, query.replace("$rows", rowCount)));
  }

  @Override
  public Map<String, String> getStatements() {
    return script.findTexts("statement");
  }

  @Override
  public Map<String, String> getDuckDbStatements() {
    return script.findTexts("duckdb");
  }
}
