package io.wharf.bench.driver;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.RowStreamer;
import io.wharf.bench.workload.Table;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;

/** What differs between engines: loading, session settings and error reporting. */
public enum Dialect {
  WHARF,
  DUCKDB,
  TRINO;

  public static Dialect fromUrl(String url) {
    if (url.startsWith("jdbc:duckdb:")) {
      return DUCKDB;
    }
    return url.startsWith("jdbc:trino:") ? TRINO : WHARF;
  }

  /**
   * Replaces {@code table} with the generated files. Only Wharf takes {@code shipmentOptions}.
   * DuckDB adopts files as a read-only view.
   */
  public void loadTable(
      Statement statement,
      Table table,
      String directory,
      List<String> shipmentOptions,
      boolean adoptsFiles)
      throws SQLException {
    String name = table.getName();
    String files = (directory + "/" + name).replace("'", "''") + "/*.parquet";
    String create = formatCreateTable(table);
    if (this == DUCKDB && adoptsFiles) {
      statement.execute("SET GLOBAL parquet_metadata_cache = true");
      statement.execute(
          "CREATE OR REPLACE VIEW %s AS FROM read_parquet('%s')".formatted(name, files));
      return;
    }
    dropTable(statement, table);
    switch (this) {
      case WHARF -> {
        statement.execute(create + formatOptions(table, shipmentOptions, adoptsFiles));
        statement.execute(
            adoptsFiles
                ? "ALTER TABLE %s ADD FILES '%s'".formatted(name, files)
                : "COPY %s FROM '%s' (FORMAT parquet)".formatted(name, files));
      }
      case DUCKDB -> {
        statement.execute(create);
        statement.execute("INSERT INTO %s FROM read_parquet('%s')".formatted(name, files));
        statement.execute("CHECKPOINT");
      }
      case TRINO -> loadIcebergTable(statement, table);
    }
  }

  /** Replaces {@code table} with rows that are sent through the connection. */
  public void streamTable(
      Statement statement, Table table, Dataset dataset, List<String> shipmentOptions)
      throws SQLException {
    if (this != WHARF) {
      throw new IllegalArgumentException("--stream-rows needs the --url of a Wharf cluster");
    }
    dropTable(statement, table);
    statement.execute(formatCreateTable(table) + formatOptions(table, shipmentOptions, false));
    RowStreamer.copyRows(statement.getConnection(), dataset, table);
  }

  /** Wharf refuses to drop the erasures of an earlier run with {@code --keys} by default. */
  private void dropTable(Statement statement, Table table) throws SQLException {
    String drop = "DROP TABLE IF EXISTS " + table.getName();
    try {
      statement.execute(drop);
    } catch (SQLException e) {
      if (this != WHARF || !"55000".equals(e.getSQLState())) {
        throw e;
      }
      statement.execute("SET LOCAL wharf.ignore_erasures = on; " + drop);
    }
  }

  private static String formatCreateTable(Table table) {
    return "CREATE TABLE %s (%s)".formatted(table.getName(), table.getColumnDefinitions());
  }

  private static String formatOptions(
      Table table, List<String> shipmentOptions, boolean adoptsFiles) {
    if (table == Table.SHIPMENTS) {
      return " WITH (" + String.join(", ", shipmentOptions) + ")";
    }
    // Merging a large source's adopted files would leave most workers none to scan.
    return adoptsFiles ? " WITH (auto_compaction = false)" : "";
  }

  /** Dropping the imported table would delete the generated files, so it is created only once. */
  private static void loadIcebergTable(Statement statement, Table table) throws SQLException {
    String name = table.getName();
    statement.execute(
        "CREATE TABLE IF NOT EXISTS imported_%s (%s)"
            .formatted(name, table.getColumnDefinitions().replace(" NOT NULL", "")));
    boolean isImported;
    try (ResultSet resultSet =
        statement.executeQuery("SELECT 1 FROM imported_" + name + " LIMIT 1")) {
      isImported = resultSet.next();
    }
    if (!isImported) {
      statement.execute(
          "ALTER TABLE imported_%1$s EXECUTE add_files(location => 'local:///import/%1$s', format => 'PARQUET')"
              .formatted(name));
    }
    statement.execute("SET SESSION task_scale_writers_enabled = false");
    statement.execute("SET SESSION scale_writers = false");
    String layout =
        table == Table.SHIPMENTS
            ? ", partitioning = ARRAY['ship_date'], parquet_bloom_filter_columns = ARRAY['customer_id']"
            : "";
    statement.execute(
        "CREATE TABLE %1$s WITH (format_version = 3, max_commit_retry = 20%2$s) AS SELECT * FROM imported_%1$s"
            .formatted(name, layout));
  }

  /** Returns whether the engine supports {@link OrderReports}. */
  public boolean reportsOrder() {
    return this == WHARF;
  }

  String formatSetting(String name, String value) {
    return this == TRINO
        ? "SET SESSION %s = %s".formatted(name, value)
        : "SET %s = '%s'".formatted(name, value.replace("'", "''"));
  }

  /** The peers' drivers report no SQLSTATE 40001, so their refusals are recognized by message. */
  public boolean isRefusal(SQLException error) {
    String message = Objects.toString(error.getMessage(), "");
    return switch (this) {
      case WHARF -> "40001".equals(error.getSQLState());
      case DUCKDB -> message.matches("(?is).*conflict.*");
      case TRINO -> message.matches("(?is).*(conflicting|Failed to commit|concurrent).*");
    };
  }
}
