package io.wharf.tests.differential;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.PGStatement;
import org.postgresql.core.Field;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * What a client observes of one statement.
 *
 * @param columns the name and type of each result column
 * @param updateCount -1 if the statement returns rows
 */
public record Outcome(
    String sqlState,
    String message,
    List<String> columns,
    List<List<String>> rows,
    long updateCount) {
  public static final String SUCCESS = "00000";

  /** Separates statements that differ only in their constants, and are sent as one batch. */
  public static final String BATCH_SEPARATOR = " ;; ";

  static final String NULL = "NULL";
  static final int MAX_ROW_COUNT = 100_000;

  private static final String QUERY_CANCELED = "57014";
  private static final String UNSUPPORTED = "0A000";
  private static final String INTERNAL_ERROR = "XX000";
  private static final List<String> DOCUMENTED_REFUSALS =
      List.of("subquery that is evaluated twice", "an outer join condition cannot have");
  private static final Pattern CONSTANT = Pattern.compile("«(.)(.*?)»");

  /** Replaces the constants of {@link SqlType#formatConstant} with literals. */
  public static String inlineConstants(String sql) {
    return CONSTANT
        .matcher(sql)
        .replaceAll(
            match -> Matcher.quoteReplacement(getType(match).formatLiteral(match.group(2))));
  }

  public static Outcome execute(Connection connection, String sql) {
    return execute(connection, sql, false);
  }

  public static void executeRequired(Connection connection, String sql) {
    Outcome outcome = execute(connection, sql);
    if (!outcome.isSuccess()) {
      throw new AssertionError(sql + " failed: " + outcome.message());
    }
  }

  /**
   * With {@code usesParameters}, constants are sent as parameters, and results are requested in
   * binary format.
   */
  public static Outcome execute(Connection connection, String sql, boolean usesParameters) {
    List<String> batch = List.of(sql.split(BATCH_SEPARATOR, -1));
    boolean bindsConstants = usesParameters || batch.size() > 1;
    try (PreparedStatement statement =
        connection.prepareStatement(
            bindsConstants
                ? CONSTANT
                    .matcher(batch.getFirst())
                    .replaceAll(
                        match -> getType(match).isNumber() ? "(?)" : "?::" + getType(match).sqlName)
                : inlineConstants(sql))) {
      statement.setMaxRows(MAX_ROW_COUNT);
      statement.unwrap(PGStatement.class).setPrepareThreshold(usesParameters ? -1 : 0);
      if (batch.size() > 1) {
        return executeBatch(statement, batch);
      }
      if (usesParameters) {
        bindParameters(statement, sql);
      }
      return statement.execute()
          ? readRows(statement.getResultSet())
          : new Outcome(SUCCESS, "", List.of(), List.of(), statement.getLargeUpdateCount());
    } catch (SQLException e) {
      return new Outcome(
          String.valueOf(e.getSQLState()),
          String.valueOf(e.getMessage()),
          List.of(),
          List.of(),
          -1);
    }
  }

  public boolean isSuccess() {
    return sqlState.equals(SUCCESS);
  }

  /** Returns whether PostgreSQL timed out, refused, failed internally or returned too many rows. */
  public boolean isInconclusive() {
    return List.of(QUERY_CANCELED, UNSUPPORTED, INTERNAL_ERROR).contains(sqlState)
        || rows.size() == MAX_ROW_COUNT;
  }

  /** Returns whether Wharf refused a construct that its manual lists as unsupported. */
  public boolean isDocumentedRefusal() {
    return sqlState.equals(UNSUPPORTED) && DOCUMENTED_REFUSALS.stream().anyMatch(message::contains);
  }

  /**
   * Describes how {@code actual} differs from this outcome. Rows are compared as multisets unless
   * {@code isOrdered}.
   */
  public Optional<String> findDifference(Outcome actual, boolean isOrdered) {
    if (!sqlState.equals(actual.sqlState)) {
      return Optional.of(
          "expected SQLSTATE %s %s, actual %s %s"
              .formatted(sqlState, message, actual.sqlState, actual.message));
    }
    if (!columns.equals(actual.columns) || updateCount != actual.updateCount) {
      return Optional.of(
          "expected %s and update count %d, actual %s and %d"
              .formatted(columns, updateCount, actual.columns, actual.updateCount));
    }
    List<List<String>> missing = subtractRows(rows, actual.rows);
    List<List<String>> unexpected = subtractRows(actual.rows, rows);
    if (rows.size() == actual.rows.size()) {
      while (!missing.isEmpty() && removeCloseRow(unexpected, missing.getLast())) {
        missing.removeLast();
      }
    }
    if (!missing.isEmpty() || !unexpected.isEmpty()) {
      return Optional.of(
          "expected %d rows, actual %d; missing %s, unexpected %s"
              .formatted(
                  rows.size(),
                  actual.rows.size(),
                  missing.reversed().stream().limit(3).toList(),
                  unexpected.reversed().stream().limit(3).toList()));
    }
    return IntStream.range(0, isOrdered ? rows.size() : 0)
        .filter(row -> !areRowsClose(rows.get(row), actual.rows.get(row)))
        .mapToObj(
            row ->
                "row %d: expected %s, actual %s"
                    .formatted(row, rows.get(row), actual.rows.get(row)))
        .findFirst();
  }

  private static SqlType getType(MatchResult constant) {
    return SqlType.fromLetter(constant.group(1).charAt(0));
  }

  /** The update count is a checksum of the row counts, which is 0 if they all are. */
  private static Outcome executeBatch(PreparedStatement statement, List<String> batch)
      throws SQLException {
    for (String sql : batch) {
      bindParameters(statement, sql);
      statement.addBatch();
    }
    long checksum =
        Arrays.stream(statement.executeLargeBatch())
            .reduce(0, (sum, rowCount) -> (sum * 1009 + rowCount) % Integer.MAX_VALUE);
    return new Outcome(SUCCESS, "", List.of(), List.of(), checksum);
  }

  private static void bindParameters(PreparedStatement statement, String sql) throws SQLException {
    Matcher constant = CONSTANT.matcher(sql);
    for (int index = 1; constant.find(); index++) {
      bindParameter(statement, index, getType(constant), constant.group(2));
    }
  }

  private static void bindParameter(
      PreparedStatement statement, int index, SqlType type, String value) throws SQLException {
    switch (type) {
      case SMALLINT -> statement.setShort(index, Short.parseShort(value));
      case INTEGER -> statement.setInt(index, Integer.parseInt(value));
      case BIGINT -> statement.setLong(index, Long.parseLong(value));
      case REAL -> statement.setFloat(index, Float.parseFloat(value));
      case DOUBLE -> statement.setDouble(index, Double.parseDouble(value));
      case NUMERIC, WIDE_NUMERIC -> statement.setBigDecimal(index, new BigDecimal(value));
      default -> statement.setObject(index, value, Types.OTHER);
    }
  }

  private static Outcome readRows(ResultSet result) throws SQLException {
    List<String> columns = new ArrayList<>();
    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
      // The driver's getColumnTypeName would query the catalog for each result.
      columns.add(
          result.getMetaData().getColumnLabel(column)
              + " "
              + ((PgResultSet) result).getColumnOID(column));
    }
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columns.size(); column++) {
        row.add(readValue(result, column));
      }
      rows.add(row);
    }
    return new Outcome(SUCCESS, "", columns, rows, -1);
  }

  /**
   * Equal values get equal text: the scale of a numeric is a documented difference, and either zero
   * may represent a group.
   */
  private static String readValue(ResultSet result, int column) throws SQLException {
    String text = result.getString(column);
    return text == null
        ? NULL
        : switch (((PgResultSet) result).getColumnOID(column)) {
          case Oid.NUMERIC ->
              text.matches("NaN|-?Infinity")
                  ? text
                  : new BigDecimal(text).stripTrailingZeros().toPlainString();
          case Oid.FLOAT4, Oid.FLOAT8 -> result.getDouble(column) == 0 ? "0" : text;
          // The driver chooses the format of each result, and quotes the elements of a binary one.
          case Oid.INT2_ARRAY, Oid.INT4_ARRAY, Oid.INT8_ARRAY ->
              ((PGResultSetMetaData) result.getMetaData()).getFormat(column) == Field.BINARY_FORMAT
                  ? text.replace("\"", "")
                  : text;
          case Oid.BYTEA -> HexFormat.of().formatHex(result.getBytes(column));
          default -> text;
        };
  }

  private static List<List<String>> subtractRows(
      List<List<String>> left, List<List<String>> right) {
    Map<List<String>, Integer> counts = new HashMap<>();
    right.forEach(row -> counts.merge(row, 1, Integer::sum));
    List<List<String>> remainder = new ArrayList<>();
    for (List<String> row : left) {
      if (counts.merge(row, -1, Integer::sum) < 0) {
        remainder.add(row);
      }
    }
    return remainder;
  }

  private boolean removeCloseRow(List<List<String>> candidates, List<String> row) {
    for (int index = candidates.size() - 1; index >= 0; index--) {
      if (areRowsClose(row, candidates.get(index))) {
        candidates.remove(index);
        return true;
      }
    }
    return false;
  }

  private boolean areRowsClose(List<String> expected, List<String> actual) {
    return IntStream.range(0, columns.size())
        .allMatch(
            index -> areValuesClose(columns.get(index), expected.get(index), actual.get(index)));
  }

  /**
   * Doubles may differ in their last digits, and so may numerics in a column that the query names
   * {@code inexact}.
   */
  private static boolean areValuesClose(String column, String expected, String actual) {
    boolean isInexact =
        column.endsWith(" " + Oid.FLOAT8)
            || (column.startsWith("inexact") && column.endsWith(" " + Oid.NUMERIC));
    if (expected.equals(actual) || !isInexact || expected.equals(NULL) || actual.equals(NULL)) {
      return expected.equals(actual);
    }
    double expectedValue = Double.parseDouble(expected);
    return Double.isFinite(expectedValue)
        && Math.abs(expectedValue - Double.parseDouble(actual))
            <= 1e-9 * Math.max(1, Math.abs(expectedValue));
  }
}
