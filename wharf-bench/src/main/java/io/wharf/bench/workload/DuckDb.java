package io.wharf.bench.workload;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Opens the in-memory DuckDB that writes generated files. The archive omits its driver. */
public final class DuckDb {
  private DuckDb() {}

  /** Appends {@code urlOptions}, such as ";threads=1", to the JDBC URL. */
  public static Connection connect(String urlOptions) throws SQLException {
    String url = "jdbc:duckdb:" + urlOptions;
    try {
      DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new SQLException(
          "DuckDB's JDBC driver is missing: add the jar of org.duckdb:duckdb_jdbc to CLASSPATH, or load the tables of 'wharf bench' with --stream-rows",
          e);
    }
    return DriverManager.getConnection(url);
  }
}
