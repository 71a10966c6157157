package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** One connection. Failures are unchecked, so that its calls fit in lambdas. */
final class SqlClient implements AutoCloseable {
  static final String SUCCESS = "00000";

  private interface Action<T> {
    T run() throws SQLException;
  }

  private final Connection connection;

  SqlClient(String url) {
    connection = call(() -> DriverManager.getConnection(url));
  }

  /** Returns the row count of the last statement. */
  long execute(String... statements) {
    return call(
        () -> {
          long rowCount = 0;
          try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
              statement.execute(sql);
              rowCount = statement.getLargeUpdateCount();
            }
          }
          return rowCount;
        });
  }

  /** Returns the SQLSTATE of {@code sql}, which is {@link #SUCCESS} if it raises no error. */
  String tryExecute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Executes {@code sql} until it is not refused with 40001, and returns the number of retries. */
  int executeWithRetries(String sql) {
    for (int retryCount = 0; ; retryCount++) {
      String sqlState = tryExecute(sql);
      if (!sqlState.equals("40001")) {
        assertThat(sqlState).as(sql).isEqualTo(SUCCESS);
        return retryCount;
      }
    }
  }

  CompletableFuture<String> startExecution(String sql) {
    return CompletableFuture.supplyAsync(() -> tryExecute(sql), Thread::startVirtualThread);
  }

  /** Returns each row as its values, separated by spaces. */
  List<String> queryRows(String sql) {
    return call(
        () -> {
          List<String> rows = new ArrayList<>();
          try (Statement statement = connection.createStatement();
              ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
              StringJoiner row = new StringJoiner(" ");
              for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
              }
              rows.add(row.toString());
            }
          }
          return rows;
        });
  }

  /** Returns the rows, separated by commas. */
  String query(String sql) {
    return String.join(", ", queryRows(sql));
  }

  /** Returns a transaction that runs {@code sql} with {@code wharf.ignore_erasures}. */
  static String ignoreErasures(String sql) {
    return "BEGIN; SET LOCAL wharf.ignore_erasures = on; " + sql + "; COMMIT";
  }

  long queryLong(String sql) {
    return Long.parseLong(query(sql));
  }

  Connection getConnection() {
    return connection;
  }

  int getProcessId() {
    return call(() -> connection.unwrap(PGConnection.class).getBackendPID());
  }

  void cancel() {
    call(
        () -> {
          connection.unwrap(PGConnection.class).cancelQuery();
          return true;
        });
  }

  @Override
  public void close() {
    call(
        () -> {
          connection.close();
          return true;
        });
  }

  private static <T> T call(Action<T> action) {
    try {
      return action.run();
    } catch (SQLException e) {
      throw new IllegalStateException("SQLSTATE " + e.getSQLState() + ": " + e.getMessage(), e);
    }
  }

  /** Runs {@code sql}, and returns the messages of its notices. */
  List<String> collectNotices(String sql) {
    return call(
        () -> {
          try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return Stream.iterate(
                    statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                .map(SQLWarning::getMessage)
                .toList();
          }
        });
  }
}
