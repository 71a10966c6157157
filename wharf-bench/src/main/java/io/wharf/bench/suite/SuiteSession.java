package io.wharf.bench.suite;

import static java.util.Objects.requireNonNull;

import io.wharf.bench.driver.Dialect;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** One engine's connection, and the times of a suite's statements on it. */
final class SuiteSession implements AutoCloseable {
  private static final int FETCH_SIZE = 10_000;

  record Timing(double elapsedMillis, double cpuMillis, long rowCount) {}

  private final Dialect dialect;
  private final Connection connection;
  private final Statement statement;
  private final Map<String, String> statements;
  private final List<ProcessHandle> processes;
  private final Map<String, List<Timing>> timingsByName = new HashMap<>();

  /** The CPU time is that of {@code serverProcesses}, or for DuckDB that of this process. */
  SuiteSession(String url, Suite suite, List<ProcessHandle> serverProcesses) throws SQLException {
    dialect = Dialect.fromUrl(url);
    statements = new HashMap<>(suite.getStatements());
    if (dialect == Dialect.DUCKDB) {
      statements.putAll(suite.getDuckDbStatements());
    }
    processes = dialect == Dialect.DUCKDB ? List.of(ProcessHandle.current()) : serverProcesses;
    connection = DriverManager.getConnection(url);
    statement = connection.createStatement();
    statement.setFetchSize(FETCH_SIZE);
    if (dialect == Dialect.WHARF) {
      statement.execute("SET wharf.result_cache = off");
    }
  }

  void loadTables(SuiteFiles files) throws IOException, SQLException {
    files.loadTables(statement, dialect);
  }

  /** Returns the sorted rows of a query, or one row with the count of changed rows. */
  List<List<Object>> readAnswer(String name) throws SQLException {
    connection.setAutoCommit(true);
    String sql = requireNonNull(statements.get(name));
    if (!statement.execute(sql)) {
      // Drivers disagree on the update count of DDL.
      return sql.matches("(?is)(create|alter|drop)\\b.*")
          ? List.of()
          : List.of(List.of(statement.getUpdateCount()));
    }
    return Rows.read(statement.getResultSet()).stream().sorted(Rows::compareRows).toList();
  }

  /** Runs a statement, reads every value of its result and commits. */
  void timeStatement(String name) throws SQLException {
    // pgjdbc streams a result only inside a transaction.
    connection.setAutoCommit(dialect == Dialect.TRINO);
    double startCpuMillis = readCpuMillis();
    long startNanos = System.nanoTime();
    long rowCount = 0;
    if (statement.execute(statements.get(name))) {
      try (ResultSet resultSet = statement.getResultSet()) {
        int columnCount = resultSet.getMetaData().getColumnCount();
        for (; resultSet.next(); rowCount++) {
          for (int column = 1; column <= columnCount; column++) {
            resultSet.getObject(column);
          }
        }
      }
    } else {
      rowCount = Math.max(statement.getUpdateCount(), 0);
    }
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
    timingsByName
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(
            new Timing(
                (System.nanoTime() - startNanos) / 1e6,
                readCpuMillis() - startCpuMillis,
                rowCount));
  }

  void clearTimings() {
    timingsByName.clear();
  }

  /** Returns one figure of each run of a statement, in ascending order. */
  double[] getSortedFigures(String name, ToDoubleFunction<Timing> figure) {
    return requireNonNull(timingsByName.get(name)).stream().mapToDouble(figure).sorted().toArray();
  }

  /** Returns NaN if the engine's processes are unknown. */
  private double readCpuMillis() {
    return processes.isEmpty()
        ? Double.NaN
        : (double)
            processes.stream()
                .mapToLong(
                    process ->
                        process
                            .info()
                            .totalCpuDuration()
                            .orElseThrow(
                                () ->
                                    new IllegalStateException(
                                        "the CPU time of process "
                                            + process.pid()
                                            + " is not readable"))
                            .toMillis())
                .sum();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
