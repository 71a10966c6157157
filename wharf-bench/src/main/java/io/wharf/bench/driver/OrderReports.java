package io.wharf.bench.driver;

import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.oracle.LogPosition;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The notices and statements by which Wharf reports each statement's position in its log. */
public final class OrderReports {
  private static final Pattern SNAPSHOT_NOTICE = Pattern.compile("snapshot (\\d+)");
  private static final Pattern COMMIT_NOTICE = Pattern.compile("commit (\\d+) position (\\d+)");

  private OrderReports() {}

  static void enable(Statement statement) throws SQLException {
    statement.execute("SET wharf.report_versions = on");
  }

  /**
   * Binds a write that sets the idempotency key {@code key} in its own transaction, which takes no
   * further commit or round trip. {@link #executeKeyedWrite} runs it.
   */
  static PreparedStatement bindKeyedWrite(
      Session session, UUID key, String sql, List<? extends @Nullable Object> writeParameters)
      throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>(writeParameters);
    parameters.addFirst(key.toString());
    return session.bind("SELECT set_config('wharf.idempotency_key', ?, true); " + sql, parameters);
  }

  /** Returns the write's row count. */
  static long executeKeyedWrite(PreparedStatement statement) throws SQLException {
    statement.execute();
    return getSecondRowCount(statement);
  }

  /** Runs {@code sql} with a new idempotency key, and returns its row count. */
  public static long executeKeyedWrite(Statement statement, String sql) throws SQLException {
    statement.execute(
        "SET LOCAL wharf.idempotency_key = '%s'; %s".formatted(UUID.randomUUID(), sql));
    return getSecondRowCount(statement);
  }

  private static long getSecondRowCount(Statement statement) throws SQLException {
    statement.getMoreResults();
    return statement.getLargeUpdateCount();
  }

  public static LogPosition getSnapshot(Statement statement) throws SQLException {
    return LogPosition.ofSnapshot(Long.parseLong(getNotice(statement, SNAPSHOT_NOTICE).group(1)));
  }

  /** A write with a key has a commit even if it changed no row. */
  public static LogPosition getCommit(Statement statement) throws SQLException {
    Matcher notice = getNotice(statement, COMMIT_NOTICE);
    return new LogPosition(Long.parseLong(notice.group(1)), Integer.parseInt(notice.group(2)));
  }

  /** Returns {@code unknown} as acknowledged now, or empty if it did not and never will commit. */
  static Optional<WriteEvent> resolveKey(Session session, UUID key, WriteEvent unknown)
      throws SQLException {
    try (Statement statement = session.getConnection().createStatement();
        ResultSet row = statement.executeQuery("RESOLVE IDEMPOTENCY KEY '%s'".formatted(key))) {
      row.next();
      if (!row.getBoolean("committed")) {
        return Optional.empty();
      }
      return Optional.of(
          new WriteEvent(
              unknown.write(),
              unknown.sentNanos(),
              System.nanoTime(),
              OptionalLong.of(row.getLong("row_count")),
              Optional.of(new LogPosition(row.getLong("sequence"), row.getInt("position")))));
    }
  }

  private static Matcher getNotice(Statement statement, Pattern pattern) throws SQLException {
    for (SQLWarning notice = statement.getWarnings();
        notice != null;
        notice = notice.getNextWarning()) {
      Matcher matcher = pattern.matcher(String.valueOf(notice.getMessage()));
      if (matcher.matches()) {
        return matcher;
      }
    }
    throw new SQLException("the statement succeeded without a notice that matches " + pattern);
  }
}
