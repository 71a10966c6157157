package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.differential.PostgresInstance;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the cents of random expressions over {@code numeric(20, 2)} columns with PostgreSQL's.
 * PostgreSQL keeps as few as 16 digits of a quotient, so the reference is its result for the same
 * rows with 80 fractional digits.
 */
@Tag("tools")
@SuppressWarnings("BigDecimalEquals") // The scale is part of each compared result.
class MoneyExpressionTest {
  private static final long SEED = Long.getLong("wharf.money.seed", 1);
  private static final int EXPRESSION_COUNT = Integer.getInteger("wharf.money.expressions", 400);
  private static final int ROW_COUNT = 24;
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d", "e", "f", "g", "h");
  private static final BigDecimal MAX_TIE_ERROR = new BigDecimal("0.005000000000001");

  private static final List<String> OPERATIONS =
      List.of(
          "(%s / %s)",
          "(%s / %s)",
          "(%s / nullif(%s, 0))",
          "(%s * %s)",
          "(%s * %s)",
          "(%s + %s)",
          "(%s - %s)",
          "(%s * 1.19 / %s)",
          "(%s / 12 + %s)",
          "(-%s / abs(%s))",
          "(sqrt(abs(%s)) * %s)",
          "(%s * power(1 + 1 / (20 + abs(%s)), id))",
          "(%s * exp(-1 / (0.02 + abs(%s))))",
          "(%s * ln(2 + abs(%s)))",
          "greatest(%s, %s)",
          "CASE WHEN id > 9 THEN %s ELSE %s END",
          "coalesce(CASE WHEN id < 15 THEN %s END, %s)");

  /** Each has the columns {@code id}, which is unique, and {@code x}. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, %s AS x FROM amounts",
          "SELECT id, q * h AS x FROM (SELECT id, h, %s AS q FROM amounts) s",
          "SELECT id / 4 AS id, sum(%s) AS x FROM amounts GROUP BY 1",
          "SELECT id / 4 AS id, avg(%s) * max(h) AS x FROM amounts GROUP BY 1",
          "SELECT id / 4 AS id, stddev_pop(%s) * avg(h) AS x FROM amounts GROUP BY 1",
          "SELECT id, avg(%s) OVER (ORDER BY id ROWS 2 PRECEDING) * h AS x FROM amounts",
          "SELECT id, lag(%s, 1, a) OVER (ORDER BY id) * h AS x FROM amounts",
          "SELECT id, (SELECT min(%s) FROM amounts WHERE id <= o.id) * h AS x FROM amounts o",
          "WITH w AS (SELECT id, max(%s) AS q FROM amounts GROUP BY 1)"
              + " SELECT l.id, l.q / r.q AS x FROM w l JOIN w r ON l.id = r.id + 1",
          "SELECT id, q * 1e9 AS x"
              + " FROM (SELECT id, %s AS q FROM amounts UNION SELECT -id, a FROM amounts) s");

  private enum Verdict {
    EQUAL,
    POSTGRES_IS_LESS_PRECISE,
    /** The true value is a half cent, which the last of the 34 digits rounds either way. */
    TIE,
    /** An exact product exceeds 38 digits. */
    QUERY_OVERFLOWS,
    WRONG
  }

  private final Random random = new Random(SEED);

  @Test
  void computesCentsOfRandomExpressions(
      @TempDir Path clusterDirectory, @TempDir Path postgresDirectory)
      throws IOException, SQLException {
    try (var cluster = new InProcessCluster(clusterDirectory);
        var postgresInstance = new PostgresInstance(postgresDirectory);
        Connection postgres = postgresInstance.connect();
        Connection precisePostgres = postgresInstance.connect();
        Connection wharf =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/wharf?user=wharf")) {
      String rows = generateRows();
      createTable(wharf, "TABLE", "numeric(20, 2)", rows);
      createTable(postgres, "TEMPORARY TABLE", "numeric(20, 2)", rows);
      createTable(precisePostgres, "TEMPORARY TABLE", "numeric(100, 80)", rows);
      Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
      for (int index = 0; index < EXPRESSION_COUNT; index++) {
        String source = " FROM (" + generateQuery() + ") r WHERE abs(x) < 1e15 ORDER BY id";
        List<BigDecimal> actual;
        try {
          actual = queryNumbers(wharf, "SELECT round(x, 2)" + source);
        } catch (SQLException e) {
          assertThat(e.getSQLState() + e.getMessage())
              .as(source)
              .startsWith("22003")
              .contains("overflow");
          counts.merge(Verdict.QUERY_OVERFLOWS, 1, Integer::sum);
          continue;
        }
        List<BigDecimal> expected = queryNumbers(postgres, "SELECT round(x, 2)" + source);
        List<BigDecimal> precise = queryNumbers(precisePostgres, "SELECT x" + source);
        assertThat(actual).as(source).hasSameSizeAs(precise);
        for (int row = 0; row < actual.size(); row++) {
          Verdict verdict =
              judgeValue(
                  actual.get(row),
                  precise.get(row),
                  expected.size() == actual.size() && expected.get(row).equals(actual.get(row)));
          assertThat(verdict)
              .as("%s for %s%s", actual.get(row), precise.get(row), source)
              .isNotEqualTo(Verdict.WRONG);
          counts.merge(verdict, 1, Integer::sum);
        }
      }
      System.out.println("Money values by verdict: " + counts);
      assertThat(counts.get(Verdict.EQUAL)).isGreaterThan(EXPRESSION_COUNT * ROW_COUNT / 2);
      assertThat(counts.getOrDefault(Verdict.QUERY_OVERFLOWS, 0)).isLessThan(EXPRESSION_COUNT / 20);
    }
  }

  private static Verdict judgeValue(BigDecimal actual, BigDecimal precise, boolean equalsPostgres) {
    if (actual.subtract(precise).abs().compareTo(MAX_TIE_ERROR) > 0) {
      return Verdict.WRONG;
    }
    if (equalsPostgres) {
      return Verdict.EQUAL;
    }
    BigDecimal cents = precise.setScale(40, RoundingMode.HALF_UP).setScale(2, RoundingMode.HALF_UP);
    return actual.equals(cents) ? Verdict.POSTGRES_IS_LESS_PRECISE : Verdict.TIE;
  }

  private String generateQuery() {
    List<String> columns = new ArrayList<>(COLUMNS);
    Collections.shuffle(columns, random);
    return QUERIES
        .get(random.nextInt(QUERIES.size()))
        .formatted(generateExpression(columns.subList(0, random.nextInt(2, 7))));
  }

  /** Uses each of {@code columns} once, so that no terms cancel in all their digits. */
  private String generateExpression(List<String> columns) {
    if (columns.size() == 1) {
      return columns.getFirst();
    }
    int splitIndex = random.nextInt(1, columns.size());
    return OPERATIONS
        .get(random.nextInt(OPERATIONS.size()))
        .formatted(
            generateExpression(columns.subList(0, splitIndex)),
            generateExpression(columns.subList(splitIndex, columns.size())));
  }

  /** An amount has up to 14 digits. */
  private String generateRows() {
    StringJoiner rows = new StringJoiner(", ");
    for (int id = 1; id <= ROW_COUNT; id++) {
      StringJoiner row = new StringJoiner(", ", "(", ")").add(Integer.toString(id));
      for (int column = 0; column < COLUMNS.size(); column++) {
        long cents = random.nextLong(1, Math.powExact(10L, random.nextInt(3, 15)));
        row.add(BigDecimal.valueOf(random.nextInt(5) == 0 ? -cents : cents, 2).toPlainString());
      }
      rows.add(row.toString());
    }
    return rows.toString();
  }

  private static void createTable(Connection connection, String kind, String type, String rows)
      throws SQLException {
    String columns =
        COLUMNS.stream().map(name -> name + " " + type).collect(Collectors.joining(", "));
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE %s amounts (id int, %s)".formatted(kind, columns));
      statement.execute("INSERT INTO amounts VALUES " + rows);
    }
  }

  private static List<BigDecimal> queryNumbers(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<BigDecimal> numbers = new ArrayList<>();
      while (rows.next()) {
        numbers.add(rows.getBigDecimal(1));
      }
      return numbers;
    }
  }
}
