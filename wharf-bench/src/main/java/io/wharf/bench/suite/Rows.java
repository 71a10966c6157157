package io.wharf.bench.suite;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads results in a form that is comparable between engines. */
public final class Rows {
  /** DuckDB divides and averages decimals in floating point. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private static final int MAX_EXACT_SCALE = 6;

  private Rows() {}

  /** Returns each number as a BigDecimal, and any other value as a string. */
  public static List<List<Object>> read(Statement statement, String query) throws SQLException {
    return read(statement.executeQuery(query));
  }

  /** Reads and closes {@code resultSet}. */
  static List<List<Object>> read(ResultSet resultSet) throws SQLException {
    try (resultSet) {
      int columnCount = resultSet.getMetaData().getColumnCount();
      List<List<Object>> rows = new ArrayList<>();
      while (resultSet.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= columnCount; column++) {
          row.add(normalizeValue(resultSet.getObject(column)));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static Object normalizeValue(@Nullable Object value) {
    return switch (value) {
      case Number number -> new BigDecimal(number.toString());
      case OffsetDateTime instant -> Timestamp.from(instant.toInstant()).toString();
      case null, default -> String.valueOf(value);
    };
  }

  /** Orders rows by their values, so that results without ORDER BY can be compared. */
  static int compareRows(List<Object> left, List<Object> right) {
    int order = 0;
    for (int i = 0; order == 0 && i < left.size(); i++) {
      order =
          left.get(i) instanceof BigDecimal first && right.get(i) instanceof BigDecimal second
              ? first.compareTo(second)
              : left.get(i).toString().compareTo(right.get(i).toString());
    }
    return order;
  }

  /** Describes the first row in which two ordered results differ. */
  public static Optional<String> findDifference(
      List<List<Object>> expected, List<List<Object>> actual) {
    for (int row = 0; row < Math.max(expected.size(), actual.size()); row++) {
      List<Object> expectedRow = row < expected.size() ? expected.get(row) : List.of();
      List<Object> actualRow = row < actual.size() ? actual.get(row) : List.of();
      if (expectedRow.size() != actualRow.size()
          || !IntStream.range(0, expectedRow.size())
              .allMatch(i -> areEqual(expectedRow.get(i), actualRow.get(i)))) {
        return Optional.of(
            "row %d is %s instead of %s (%d rows, expected %d)"
                .formatted(row + 1, actualRow, expectedRow, actual.size(), expected.size()));
      }
    }
    return Optional.empty();
  }

  private static boolean areEqual(Object expected, Object actual) {
    if (!(expected instanceof BigDecimal left && actual instanceof BigDecimal right)) {
      return expected.equals(actual);
    }
    boolean areBothExact = left.scale() == right.scale() && left.scale() <= MAX_EXACT_SCALE;
    double tolerance =
        areBothExact ? 0 : RELATIVE_TOLERANCE * Math.max(1, left.abs().doubleValue());
    return left.subtract(right).abs().doubleValue() <= tolerance;
  }
}
