package io.wharf.bench.driver;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** One connection and its prepared statements. After a close, it reconnects to the next URL. */
public final class Session implements AutoCloseable {
  private static final int VALIDATION_TIMEOUT_SECONDS = 2;

  /**
   * TCP sends no keepalive probe while a request is unacknowledged, and retransmits that to a
   * machine without power for 15 minutes. Progress notices keep a long statement within this limit.
   */
  private static final int SOCKET_TIMEOUT_SECONDS = 60;

  private static final String PROGRESS_INTERVAL = "10s";

  public final Dialect dialect;
  private final Endpoints endpoints;
  private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();
  private int urlIndex;
  private int connectedUrlIndex;
  private long validatedErrorCount;

  /** Null while disconnected. */
  private @Nullable Connection connection;

  /** The JDBC URLs of one database, and the settings of every session. */
  public record Endpoints(List<String> urls, Map<String, String> settings) {}

  public Session(Endpoints endpoints, int urlIndex) {
    this.endpoints = endpoints;
    this.urlIndex = urlIndex;
    dialect = Dialect.fromUrl(endpoints.urls().getFirst());
  }

  public Connection getConnection() throws SQLException {
    if (connection == null) {
      connection = connectToNextLiveUrl();
      try (Statement statement = connection.createStatement()) {
        if (dialect.reportsOrder()) {
          OrderReports.enable(statement);
          statement.execute("SET wharf.progress_interval = '%s'".formatted(PROGRESS_INTERVAL));
        }
        for (Map.Entry<String, String> setting : endpoints.settings().entrySet()) {
          statement.execute(dialect.formatSetting(setting.getKey(), setting.getValue()));
        }
      }
    }
    return connection;
  }

  /** Returns the index of the URL of the current or the last connection. */
  int getConnectedUrlIndex() {
    return connectedUrlIndex;
  }

  private Connection connectToNextLiveUrl() throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        int index = urlIndex++ % endpoints.urls().size();
        Connection opened =
            DriverManager.getConnection(endpoints.urls().get(index), createDefaultProperties());
        connectedUrlIndex = index;
        return opened;
      } catch (SQLException e) {
        if (attempt == endpoints.urls().size()) {
          throw e;
        }
      }
    }
  }

  /** A parameter of the URL replaces the property of the same name. */
  private Properties createDefaultProperties() {
    Properties properties = new Properties();
    if (dialect == Dialect.WHARF) {
      properties.setProperty("tcpKeepAlive", "true");
      properties.setProperty("socketFactory", KeepAliveSocketFactory.class.getName());
      properties.setProperty("socketTimeout", String.valueOf(SOCKET_TIMEOUT_SECONDS));
    }
    return properties;
  }

  /**
   * Tests the connection if any has failed since the last test, as connection pools do. Otherwise a
   * dead server would cost one write with an unknown outcome for each of its idle connections.
   */
  void closeIfBroken(long connectionErrorCount) throws SQLException {
    if (connectionErrorCount != validatedErrorCount) {
      validatedErrorCount = connectionErrorCount;
      if (connection != null && !connection.isValid(VALIDATION_TIMEOUT_SECONDS)) {
        close();
      }
    }
  }

  PreparedStatement bind(String sql, List<? extends @Nullable Object> parameters)
      throws SQLException {
    PreparedStatement statement = statementsBySql.get(sql);
    // DuckDB closes a statement when its execution fails.
    if (statement == null || statement.isClosed()) {
      statement = getConnection().prepareStatement(sql);
      statementsBySql.put(sql, statement);
    }
    for (int index = 0; index < parameters.size(); index++) {
      Object value = parameters.get(index);
      if (value == null) {
        statement.setNull(index + 1, Types.TIMESTAMP);
      } else {
        statement.setObject(index + 1, value);
      }
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    Connection closing = connection;
    connection = null;
    statementsBySql.clear();
    if (closing != null) {
      closing.close();
    }
  }
}
