package io.wharf.bench.dashboard;

import io.wharf.bench.driver.Session;
import io.wharf.bench.suite.SqlScript;
import io.wharf.bench.suite.Suite;
import io.wharf.bench.suite.SuiteFiles;
import io.wharf.bench.workload.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A workload's SQL file, whose sections docs/benchmarks.md describes, and its generated tables. */
public final class DashboardWorkload {
  /** In lower case, these are the names of the SQL files. */
  public enum Name {
    OBSERVABILITY,
    RETAIL,
    ENGAGEMENT,
    PAYMENTS
  }

  final SqlScript script;
  private final Path directory;

  /** {@code rowCount} is that of the fact table. */
  public DashboardWorkload(Name name, long rowCount, Path dataDirectory) {
    String fileName = name.name().toLowerCase(Locale.ROOT);
    script =
        new SqlScript(
            (readScript("macros") + readScript(fileName)).replace("$rows", rowCount + "::bigint"));
    // Files of an earlier definition of the tables must not be reused.
    int definitionHash = List.of(script.findTexts("macro"), script.findTexts("table")).hashCode();
    directory = dataDirectory.resolve("%s-%d-%08x".formatted(fileName, rowCount, definitionHash));
  }

  /** Generates the Parquet files unless they exist. */
  public SuiteFiles generateFiles() throws IOException, SQLException {
    try (Connection duckDb = DuckDb.connect("")) {
      createMacros(duckDb);
      return SuiteFiles.generateIfAbsent(
          files ->
              script
                  .findTexts("table")
                  .forEach((table, query) -> files.writeQuery(duckDb, table, 1, query)),
          directory);
    }
  }

  /** Replaces the workload's tables in the database of {@code session}. */
  public void loadTables(Session session) throws IOException, SQLException {
    try (Statement statement = session.getConnection().createStatement()) {
      generateFiles().loadTables(statement, session.dialect, script.findTexts("partitioning"));
    }
  }

  void createMacros(Connection duckDb) throws SQLException {
    try (Statement statement = duckDb.createStatement()) {
      for (Map.Entry<String, String> macro : script.findTexts("macro").entrySet()) {
        statement.execute("CREATE MACRO " + macro.getKey() + macro.getValue());
      }
    }
  }

  private static String readScript(String name) {
    return Suite.readResource("/io/wharf/bench/dashboard/" + name + ".sql");
  }
}
