package io.wharf.tests.tpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.driver.Dialect;
import io.wharf.bench.suite.Rows;
import io.wharf.bench.suite.Suite;
import io.wharf.bench.suite.SuiteFiles;
import io.wharf.bench.suite.TpchSuite;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the TPC queries on a cluster with DuckDB. The property {@code wharf.tpc.scaleFactor}
 * sets the data size, and {@code wharf.tpc.seed} the modifications.
 */
final class TpcTest {
  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("wharf.tpc.scaleFactor", "0.01"));
  private static final Pattern FINAL_LIMIT = Pattern.compile("(?i)\\s*(LIMIT \\d+)?\\s*\\z");

  /** {@code keys} identify a row, and {@code measure} is a numeric column. */
  private record ModifiedTable(String name, String measure, String... keys) {}

  @TempDir private static Path directory;
  private static TestCluster cluster;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("wharf.tpc.seed", 1));

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"), 1, 2, "--worker-heap=" + (1 + (int) SCALE_FACTOR) + "g");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersTpchBeforeAndAfterModifications() throws IOException, SQLException {
    checkSuite(
        new TpchSuite(),
        List.of(
            new ModifiedTable("lineitem", "l_quantity", "l_orderkey", "l_linenumber"),
            new ModifiedTable("orders", "o_totalprice", "o_orderkey"),
            new ModifiedTable("partsupp", "ps_supplycost", "ps_partkey", "ps_suppkey"),
            new ModifiedTable("customer", "c_acctbal", "c_custkey")));
  }

  @Test
  void answersTpcdsBeforeAndAfterModifications() throws IOException, SQLException {
    checkSuite(
        new TpcdsSuite(),
        List.of(
            new ModifiedTable("store_sales", "ss_sales_price", "ss_ticket_number", "ss_item_sk"),
            new ModifiedTable("catalog_sales", "cs_quantity", "cs_order_number", "cs_item_sk"),
            new ModifiedTable("web_sales", "ws_ext_sales_price", "ws_order_number", "ws_item_sk"),
            new ModifiedTable("store_returns", "sr_return_amt", "sr_ticket_number", "sr_item_sk"),
            new ModifiedTable("customer", "c_birth_year", "c_customer_sk")));
  }

  private void checkSuite(Suite suite, List<ModifiedTable> modifiedTables)
      throws IOException, SQLException {
    SuiteFiles files =
        SuiteFiles.generateIfAbsent(
            suite, SCALE_FACTOR, directory.resolve(suite.getClass().getSimpleName()));
    try (Connection wharfConnection = cluster.connect(0);
        Connection oracleConnection = DriverManager.getConnection("jdbc:duckdb:");
        Statement wharf = wharfConnection.createStatement();
        Statement oracle = oracleConnection.createStatement()) {
      oracle.execute(
          "SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
      files.loadTables(wharf, Dialect.WHARF);
      files.loadTables(oracle, Dialect.DUCKDB);
      assertThat(findDifferences(suite, wharf, oracle)).as("after the load").isEmpty();
      for (ModifiedTable table : modifiedTables) {
        for (Statement statement : List.of(wharf, oracle)) {
          statement.execute("DROP TABLE IF EXISTS changes");
          statement.execute(
              "CREATE TABLE changes AS SELECT * FROM " + table.name() + " WHERE false");
        }
        String sourceColumns =
            Rows.read(oracle, "DESCRIBE changes").stream()
                .map(column -> "s." + column.getFirst())
                .collect(Collectors.joining(", "));
        for (String modification : generateModifications(table, sourceColumns)) {
          assertThat(wharf.executeUpdate(modification))
              .as(modification)
              .isEqualTo(oracle.executeUpdate(modification));
        }
      }
      assertThat(findDifferences(suite, wharf, oracle)).as("after the modifications").isEmpty();
    }
  }

  /** The MERGE reinserts some of the rows that the DELETE removed. */
  private List<String> generateModifications(ModifiedTable table, String sourceColumns) {
    String keyEquality =
        Arrays.stream(table.keys())
            .map(key -> "t." + key + " = s." + key)
            .collect(Collectors.joining(" AND "));
    String name = table.name();
    return List.of(
        "INSERT INTO changes SELECT * FROM %s WHERE %s"
            .formatted(name, generatePredicate(table, "")),
        "DELETE FROM %s WHERE %s".formatted(name, generatePredicate(table, "")),
        "UPDATE %1$s SET %2$s = %2$s + %3$d WHERE %4$s"
            .formatted(name, table.measure(), random.nextInt(1, 9), generatePredicate(table, "")),
        "MERGE INTO %s t USING changes s ON %s WHEN MATCHED AND %s THEN DELETE WHEN MATCHED THEN UPDATE SET %4$s = s.%4$s + 1 WHEN NOT MATCHED THEN INSERT VALUES (%5$s)"
            .formatted(
                name, keyEquality, generatePredicate(table, "s."), table.measure(), sourceColumns));
  }

  private String generatePredicate(ModifiedTable table, String qualifier) {
    int modulus = random.nextInt(5, 20);
    return "(%s%s) %% %d = %d"
        .formatted(
            qualifier,
            String.join(" + " + qualifier, table.keys()),
            modulus,
            random.nextInt(modulus));
  }

  private static List<String> findDifferences(Suite suite, Statement wharf, Statement oracle)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    for (Map.Entry<String, String> entry : suite.getStatements().entrySet()) {
      String query = makeOrderTotal(entry.getValue(), oracle.getConnection());
      List<List<Object>> expected = readAnswer(oracle.getConnection(), query);
      Rows.findDifference(expected, readAnswer(wharf.getConnection(), query))
          .ifPresent(difference -> differences.add(entry.getKey() + ": " + difference));
    }
    return differences;
  }

  /** Some queries divide by zero on small tables, and must do so in both engines. */
  private static List<List<Object>> readAnswer(Connection connection, String query)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return Rows.read(statement, query);
    } catch (SQLException e) {
      if ("22012".equals(e.getSQLState())
          || String.valueOf(e.getMessage()).contains("Division by zero")) {
        return List.of(List.of("division by zero"));
      }
      throw new SQLException(query, e);
    }
  }

  /** Breaks the ties of the outermost ORDER BY with all output columns. */
  private static String makeOrderTotal(String query, Connection oracle) throws SQLException {
    try (PreparedStatement prepared = oracle.prepareStatement(query)) {
      String ordinals =
          IntStream.rangeClosed(1, prepared.getMetaData().getColumnCount())
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", "));
      int orderStart = query.toUpperCase(Locale.ROOT).lastIndexOf("ORDER BY");
      boolean isOrdered =
          orderStart >= 0
              && query
                      .substring(orderStart)
                      .chars()
                      .map(c -> c == '(' ? 1 : c == ')' ? -1 : 0)
                      .sum()
                  == 0;
      return FINAL_LIMIT
          .matcher(query)
          .replaceFirst((isOrdered ? ", " : " ORDER BY ") + ordinals + " $1");
    }
  }
}
