package io.wharf.tests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.guarantees.InProcessCluster;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch must have the row counts, the first error and the effect of its single statements. */
@Tag("tools")
class DriverBatchTest {
  private static final long SEED = Long.getLong("wharf.batches.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("wharf.batches.rounds", 2);
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\w)");
  private static final Pattern FAILED_ENTRY = Pattern.compile("Batch entry ([\\d,]+) ");
  private static final String COLUMNS =
      "(id bigint, customer int, n int NOT NULL DEFAULT 0, amount numeric(8, 2), name varchar(4), day date, UNIQUE (id))";

  /** The letter after each '$' selects the values in {@link #generateValue}. */
  private static final List<String> STATEMENTS =
      """
      INSERT INTO t VALUES ($f, $c, $n, $a, $s, $d)
      INSERT INTO t (id, n) VALUES ($k + 5000, 100 / $n)
      INSERT INTO t VALUES ($k, $c, $n, $a, $s, $d) ON CONFLICT DO NOTHING
      INSERT INTO t VALUES ($k, $c, $n, $a, $s, $d) ON CONFLICT (id) DO UPDATE SET id = excluded.id, customer = excluded.customer, n = excluded.n, amount = excluded.amount, name = excluded.name, day = excluded.day
      INSERT INTO t VALUES ($k, $c, $n, $a, $s, $d) ON CONFLICT (id) DO UPDATE SET n = excluded.n, name = excluded.name
      INSERT INTO t (id, n, name) VALUES ($k, $n, $s) ON CONFLICT (id) DO UPDATE SET n = $n, name = excluded.name
      INSERT INTO t (id, n) VALUES ($k, $n) ON CONFLICT (id) DO UPDATE SET n = excluded.n, day = $d
      INSERT INTO t (id, n, amount) VALUES ($k, $n, $a) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n, amount = coalesce(t.amount, 0) + excluded.amount
      INSERT INTO t (id, n, name) VALUES ($k, $n, $s) ON CONFLICT (id) DO UPDATE SET n = excluded.n, name = excluded.name WHERE t.n < excluded.n
      INSERT INTO t (id, n) VALUES ($k, $n) ON CONFLICT (id) DO UPDATE SET id = t.id + 10000
      INSERT INTO t (id, n) VALUES ($k, (SELECT count(*) FROM t)) ON CONFLICT (id) DO UPDATE SET n = excluded.n
      UPDATE t SET n = $n, amount = $a, name = $s, day = $d WHERE id = $k
      UPDATE t SET customer = $c WHERE id = $k
      UPDATE t SET n = n + $n, amount = amount - $a WHERE $k = id
      UPDATE t SET n = $n WHERE id = $k AND n < $n
      UPDATE t SET n = 3 WHERE id = $k AND n <> 3
      UPDATE t SET name = $s WHERE customer = $c AND id % 2 = 0
      UPDATE t SET name = $s WHERE customer = $c AND id < $k
      UPDATE t SET amount = $a WHERE customer = $c AND name = $s
      UPDATE t SET name = left($a::text, 4) WHERE id = $k
      UPDATE t SET amount = coalesce($a, amount) WHERE id = $k
      UPDATE t SET n = n + 1 WHERE n = $n
      UPDATE t SET id = $f WHERE id = $k
      DELETE FROM t WHERE id = $k
      DELETE FROM t WHERE id = $k AND n > $n
      DELETE FROM t WHERE amount = $a
      DELETE FROM t WHERE customer = $c AND day = $d
      """
          .lines()
          .toList();

  @AutoClose private static InProcessCluster cluster;
  @AutoClose private static PostgresInstance postgres;
  @TempDir private static Path clusterDirectory;
  @TempDir private static Path postgresDirectory;

  private final Choices choices = new Choices(SEED);
  private long nextId = 100_000;
  private int keyCount;
  private boolean allowsInvalidValues;

  @BeforeAll
  static void startServers() throws IOException {
    cluster = new InProcessCluster(clusterDirectory);
    postgres = new PostgresInstance(postgresDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sorted_by = 'id'", "partitioning = 'bucket(customer, 3), month(day)'"})
  void equalsSingleStatementsOnPostgres(String options) throws SQLException {
    try (Connection wharf = connectToNewSchema(getWharfUrl());
        Connection reference = connectToNewSchema(postgres.getUrl())) {
      Outcome.executeRequired(wharf, "CREATE TABLE t " + COLUMNS + " WITH (" + options + ")");
      Outcome.executeRequired(reference, "CREATE TABLE t " + COLUMNS);
      compareBatches(wharf, reference, 600);
    }
  }

  @Test
  void equalsSingleStatementsWithErasedKeys() throws SQLException {
    try (Connection wharf = connectToNewSchema(getWharfUrl());
        Connection reference = connectToNewSchema(getWharfUrl())) {
      for (Connection connection : List.of(wharf, reference)) {
        Outcome.executeRequired(
            connection, "CREATE TABLE t " + COLUMNS + " WITH (erase_key = 'customer')");
        Outcome.executeRequired(connection, "ERASE FROM t WHERE customer = 0");
      }
      compareBatches(wharf, reference, 25);
    }
  }

  private static String getWharfUrl() {
    return "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/wharf?user=wharf";
  }

  private static Connection connectToNewSchema(String url) throws SQLException {
    Connection connection = DriverManager.getConnection(url);
    String schemaName = "s" + UUID.randomUUID().toString().replace("-", "");
    Outcome.executeRequired(connection, "CREATE SCHEMA " + schemaName);
    Outcome.executeRequired(connection, "SET search_path = " + schemaName);
    return connection;
  }

  private void compareBatches(Connection wharf, Connection reference, int maxLength)
      throws SQLException {
    wharf.setAutoCommit(false);
    reference.setAutoCommit(false);
    long previousUseCount = FastPath.STATEMENT_BATCH.getUseCount();
    Map<Boolean, Integer> countsBySuccess = new HashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String template : STATEMENTS) {
        for (Connection connection : List.of(wharf, reference)) {
          Outcome.executeRequired(
              connection,
              "INSERT INTO t SELECT g, 1 + g % 9, g % 5, g % 7 * 0.5, 'n' || g % 3, date '2026-01-01' FROM generate_series(0, 300, 2) g ON CONFLICT DO NOTHING");
        }
        keyCount = choices.pickElement(List.of(3, 40, 400));
        allowsInvalidValues = choices.nextChance(30);
        List<List<Object>> executions =
            choices.generateList(
                keyCount == 400 && choices.nextChance(30) ? maxLength : 25,
                () ->
                    PARAMETER
                        .matcher(template)
                        .results()
                        .map(match -> generateValue(match.group(1)))
                        .toList());
        String sql = PARAMETER.matcher(template).replaceAll("?");
        String expected = executeSingly(reference, sql, executions);
        assertThat(executeBatch(wharf, sql, executions))
            .as("%s with %s", sql, executions)
            .isEqualTo(expected);
        countsBySuccess.merge(expected.startsWith("["), 1, Integer::sum);
        for (Connection connection : List.of(wharf, reference)) {
          Outcome.executeRequired(connection, expected.startsWith("[") ? "COMMIT" : "ROLLBACK");
        }
        assertThat(
                Outcome.execute(reference, "TABLE t")
                    .findDifference(Outcome.execute(wharf, "TABLE t"), false))
            .as("rows after %s with %s", sql, executions)
            .isEmpty();
      }
    }
    assertThat(countsBySuccess).containsOnlyKeys(true, false);
    assertThat(FastPath.STATEMENT_BATCH.getUseCount() - previousUseCount)
        .isGreaterThan(ROUND_COUNT * STATEMENTS.size() / 2);
  }

  private @Nullable Object generateValue(String letter) {
    boolean isInvalid = allowsInvalidValues && choices.nextChance(4);
    if ("kcasd".contains(letter) && choices.nextChance(6)) {
      return null;
    }
    return switch (letter) {
      case "k" -> (long) choices.nextInt(1 + choices.nextInt(keyCount));
      case "f" -> isInvalid ? nextId - 1 : nextId++;
      case "c" ->
          allowsInvalidValues || choices.nextChance(2)
              ? choices.nextInt(4)
              : 1 + choices.nextInt(keyCount);
      case "n" ->
          isInvalid
              ? (choices.nextChance(70) ? null : (Integer) 0)
              : (Integer) (1 + choices.nextInt(6));
      case "a" ->
          isInvalid
              ? new BigDecimal("1e7")
              : BigDecimal.valueOf(choices.nextInt(40) * 5L, choices.nextInt(4));
      case "s" -> isInvalid ? "too long" : "n" + choices.nextInt(3);
      default -> java.sql.Date.valueOf("2026-0" + (1 + choices.nextInt(3)) + "-01");
    };
  }

  /** Returns the row counts, or the index and SQLSTATE of the first error. */
  private static String executeSingly(
      Connection connection, String sql, List<List<Object>> executions) throws SQLException {
    List<Integer> rowCounts = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<Object> parameters : executions) {
        bindParameters(statement, parameters);
        try {
          rowCounts.add(statement.executeUpdate());
        } catch (SQLException e) {
          return rowCounts.size() + ": " + e.getSQLState();
        }
      }
    }
    return rowCounts.toString();
  }

  private static String executeBatch(
      Connection connection, String sql, List<List<Object>> executions) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<Object> parameters : executions) {
        bindParameters(statement, parameters);
        statement.addBatch();
      }
      return Arrays.toString(statement.executeBatch());
    } catch (BatchUpdateException e) {
      Matcher entry = FAILED_ENTRY.matcher(String.valueOf(e.getMessage()));
      assertThat(entry.find()).as(e.getMessage()).isTrue();
      return entry.group(1).replace(",", "") + ": " + e.getSQLState();
    }
  }

  /** A NULL without a type makes the driver parse the statement again within the batch. */
  private static void bindParameters(PreparedStatement statement, List<Object> parameters)
      throws SQLException {
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
  }
}
