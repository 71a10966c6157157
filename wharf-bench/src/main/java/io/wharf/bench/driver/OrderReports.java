package io.wharf.bench.driver;

import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.oracle.LogPosition;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The notices and statements by which Wharf reports each statement's position in its log. */
public final class OrderReports {
  private static final Pattern SNAPSHOT_NOTICE = Pattern.compile("snapshot (\\d+)");
  private static final Pattern COMMIT_NOTICE = Pattern.compile("commit (\\d+) position (\\d+)");

  private OrderReports() {}

  static void enable(Statement statement) throws SQLException {
    statement.execute("SET wharf.report_versions = on");
  }

  /** Gives the session's next write the idempotency key {@code key}. */
  public static void setKey(Session session, UUID key) throws SQLException {
    try (Statement statement = session.getConnection().createStatement()) {
      statement.execute("SET wharf.idempotency_key = '%s'".formatted(key));
    }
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
