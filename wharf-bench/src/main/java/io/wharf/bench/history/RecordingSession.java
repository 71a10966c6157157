package io.wharf.bench.history;

import io.wharf.bench.driver.Session;
import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A connection to one coordinator that records its calls, and reconnects after a failure. */
final class RecordingSession implements AutoCloseable {
  private static final int REPLY_TIMEOUT_MILLIS = 30_000;

  final int coordinatorIndex;
  final Session session;
  private final Recorder recorder;
  private Footprint footprint = new Footprint();
  private boolean isInTransaction;
  private boolean mayHaveCommitted;

  interface Body {
    void run() throws SQLException;
  }

  RecordingSession(Recorder recorder, int coordinatorIndex, Map<String, String> extraSettings) {
    this.recorder = recorder;
    this.coordinatorIndex = coordinatorIndex;
    Map<String, String> settings = new LinkedHashMap<>(recorder.endpoints.settings());
    settings.putAll(extraSettings);
    // A progress notice would restart the timeout of the reply.
    settings.put("wharf.progress_interval", "0");
    String url = recorder.endpoints.urls().get(coordinatorIndex);
    url +=
        (url.contains("?") ? "&" : "?")
            + "connectTimeout=2&socketTimeout="
            + REPLY_TIMEOUT_MILLIS / 1000;
    session = new Session(new Session.Endpoints(List.of(url), settings), 0);
  }

  /**
   * Runs and records {@code body}. Only a lost connection after {@link #commit} leaves its outcome
   * unknown.
   */
  Call call(String kind, Category category, Body body) {
    long sentNanos = recorder.getElapsedNanos();
    mayHaveCommitted = false;
    footprint = new Footprint();
    Outcome outcome = Outcome.SUCCEEDED;
    String sqlState = "";
    String message = "";
    try {
      body.run();
    } catch (SQLException error) {
      sqlState = Objects.toString(error.getSQLState(), "");
      message = String.valueOf(error.getMessage()).replace('\n', ' ');
      outcome =
          Call.isConnectionError(sqlState) && mayHaveCommitted ? Outcome.UNKNOWN : Outcome.FAILED;
    }
    Call call =
        new Call(
            kind,
            category,
            coordinatorIndex,
            sentNanos,
            recorder.getElapsedNanos(),
            outcome,
            sqlState,
            message);
    if (!call.hasSucceeded()
        && (Call.isConnectionError(sqlState) || (isInTransaction && !rollBack()))) {
      close();
    }
    isInTransaction = false;
    recorder.calls.add(call);
    recorder.tracedCalls.add(new CauseChecker.TracedCall(call, footprint));
    footprint = new Footprint();
    return call;
  }

  /** Declares one of the rows, or groups of rows, to which the current call is limited. */
  void declareRow(String tableName, long key, boolean isWritten) {
    footprint.addRow(tableName, key, isWritten);
  }

  /** Returns the rows as text, with NULL as the empty string. */
  List<List<String>> query(String sql) throws SQLException {
    footprint.addStatement(sql);
    try (PreparedStatement statement = session.getConnection().prepareStatement(sql);
        ResultSet resultSet = statement.executeQuery()) {
      List<List<String>> rows = new ArrayList<>();
      while (resultSet.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= resultSet.getMetaData().getColumnCount(); column++) {
          row.add(Objects.toString(resultSet.getString(column), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  String queryValue(String sql) throws SQLException {
    return query(sql).getFirst().getFirst();
  }

  /** Returns the row count of the last statement in {@code sql}. */
  long execute(String sql) throws SQLException {
    footprint.addStatement(sql);
    try (Statement statement = session.getConnection().createStatement()) {
      statement.execute(sql);
      long rowCount;
      do {
        rowCount = statement.getLargeUpdateCount();
      } while (statement.getMoreResults() || statement.getLargeUpdateCount() != -1);
      return rowCount;
    }
  }

  /** Sends {@code sql} as one batch of the driver, and returns the row count of each execution. */
  int[] executeBatch(String sql, List<List<Long>> parametersByExecution) throws SQLException {
    footprint.addStatement(sql);
    try (PreparedStatement statement = session.getConnection().prepareStatement(sql)) {
      for (List<Long> parameters : parametersByExecution) {
        for (int index = 0; index < parameters.size(); index++) {
          statement.setLong(index + 1, parameters.get(index));
        }
        statement.addBatch();
      }
      return statement.executeBatch();
    }
  }

  void begin(String isolationLevel) throws SQLException {
    execute("BEGIN ISOLATION LEVEL " + isolationLevel);
    isInTransaction = true;
  }

  /** Executes COMMIT, or a statement that commits by itself. Returns the row count. */
  long commit(String sql) throws SQLException {
    return commit(sql, REPLY_TIMEOUT_MILLIS);
  }

  /** Drops the connection if there is no reply within {@code timeoutMillis}. */
  long commit(String sql, int timeoutMillis) throws SQLException {
    Connection connection = session.getConnection();
    connection.setNetworkTimeout(Runnable::run, timeoutMillis);
    mayHaveCommitted = true;
    try {
      return execute(sql);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, REPLY_TIMEOUT_MILLIS);
      }
    }
  }

  /** Replaces the table {@code name}. {@code definition} follows the name in CREATE TABLE. */
  void replaceTable(String name, String definition) throws SQLException {
    execute("SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS " + name);
    execute("CREATE TABLE " + name + " " + definition);
  }

  @Override
  public void close() {
    try {
      session.close();
    } catch (SQLException _) {
      // The peer has reset the connection, which is closed all the same.
    }
  }

  private boolean rollBack() {
    try {
      execute("ROLLBACK");
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
