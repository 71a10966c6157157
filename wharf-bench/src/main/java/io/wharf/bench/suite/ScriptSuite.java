package io.wharf.bench.suite;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A suite in one SQL resource, where a line "-- table NAME" precedes the DuckDB query that
 * generates a table, "-- statement NAME" a timed statement, and "-- duckdb NAME" its form for
 * DuckDB. {@code $rows} is a million times the scale factor.
 */
final class ScriptSuite implements Suite {
  private static final Pattern SECTION =
      Pattern.compile("(?ms)^-- (table|statement|duckdb) (\\w+)$(.*?);$");
  private static final int ROWS_PER_SCALE_FACTOR = 1_000_000;

  private final String script;

  ScriptSuite(String resourceName) {
    script = Suite.readResource(resourceName);
  }

  @Override
  public void generateTables(SuiteFiles files, double scaleFactor) {
    String rowCount = Long.toString(Math.round(scaleFactor * ROWS_PER_SCALE_FACTOR));
    findSections("table")
        .forEach((table, query) -> files.writeQuery(table, 1, query.replace("$rows", rowCount)));
  }

  @Override
  public Map<String, String> getStatements() {
    return findSections("statement");
  }

  @Override
  public Map<String, String> getDuckDbStatements() {
    return findSections("duckdb");
  }

  private Map<String, String> findSections(String kind) {
    Map<String, String> sections = new LinkedHashMap<>();
    SECTION
        .matcher(script)
        .results()
        .filter(match -> match.group(1).equals(kind))
        .forEach(match -> sections.put(match.group(2), match.group(3).strip()));
    return sections;
  }
}
