package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.suite.Rows;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs operators on more than ten times the statement memory of the cluster, beside a dashboard
 * query. Each node has 5 MiB for statements, and the distinct payloads take 122 MiB.
 */
final class MemoryLimitTest {
  private static final long ROW_COUNT = 400_000;
  private static final long ID_SUM = ROW_COUNT * (ROW_COUNT + 1) / 2;
  private static final int PAYLOAD_LENGTH = 320;

  @TempDir private static Path directory;
  private static TestCluster cluster;

  private interface StatementAction {
    void run(Statement statement) throws SQLException;
  }

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.start(
            directory,
            1,
            2,
            "--worker-heap=512m",
            "--coordinator-heap=512m",
            "--query-memory-percent=1",
            "--threads=2");
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE orders AS SELECT i % 4 AS status FROM generate_series(1, 1000) s(i)");
      statement.execute(
          "CREATE VIEW events AS SELECT i::bigint AS id, repeat(md5(i::text), 10) AS payload FROM generate_series(1, "
              + ROW_COUNT
              + ") s(i)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void joinsBeyondTheLimit() throws SQLException {
    runBesideDashboard(
        statement ->
            assertThat(
                    queryRow(
                        statement,
                        "SELECT count(*), sum(a.id), max(abs(a.id - b.id)) FROM events a JOIN events b USING (payload)"))
                .containsExactly(ROW_COUNT, ID_SUM, 0L));
  }

  @Test
  void joinsOneKeyBeyondTheLimit() throws SQLException {
    runBesideDashboard(
        statement ->
            assertThat(
                    queryRow(
                        statement,
                        "SELECT count(*), sum(length(greatest(a.payload, b.payload))) FROM events a JOIN events b ON a.id = b.id / %d + 1"
                            .formatted(ROW_COUNT)))
                .containsExactly(ROW_COUNT, ROW_COUNT * PAYLOAD_LENGTH));
  }

  @Test
  void aggregatesBeyondTheLimit() throws SQLException {
    runBesideDashboard(
        statement ->
            assertThat(
                    queryRow(
                        statement,
                        "SELECT count(*), sum(id), max(copies) FROM (SELECT min(id) AS id, count(*) AS copies FROM (SELECT * FROM events UNION ALL SELECT * FROM events) e GROUP BY payload) g"))
                .containsExactly(ROW_COUNT, ID_SUM, 2L));
  }

  @Test
  void sortsAndStreamsBeyondTheLimit() throws SQLException {
    runBesideDashboard(
        statement -> {
          statement.getConnection().setAutoCommit(false);
          statement.setFetchSize(1000);
          long idSum = 0;
          String previous = "";
          try (ResultSet rows =
              statement.executeQuery("SELECT id, payload FROM events ORDER BY payload")) {
            while (rows.next()) {
              idSum += rows.getLong(1);
              assertThat(rows.getString(2)).isGreaterThan(previous);
              previous = rows.getString(2);
            }
          }
          assertThat(idSum).isEqualTo(ID_SUM);
        });
  }

  @Test
  void reportsRowsOfEachOperator() throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      assertThat(
              Rows.read(
                      statement,
                      "EXPLAIN ANALYZE SELECT status, count(*) FROM orders WHERE status > 0 GROUP BY 1")
                  .toString())
          .containsPattern(
              "Scan orders[^(]*\\(rows: 750, bytes: 6000, thread time: [\\d.]+ ms, skew: 1.00\\)")
          .containsPattern("Aggregate \\[final\\].*?\\(rows: 3, bytes: 48,");
    }
  }

  private static void runBesideDashboard(StatementAction action) throws SQLException {
    CompletableFuture<Void> largeQuery =
        CompletableFuture.runAsync(
            () -> {
              try (Connection connection = cluster.connect(0);
                  Statement statement = connection.createStatement()) {
                action.run(statement);
              } catch (SQLException e) {
                throw new CompletionException(e);
              }
            },
            Thread::startVirtualThread);
    int overlappingQueryCount = 0;
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET wharf.result_cache = off");
      for (; !largeQuery.isDone(); overlappingQueryCount++) {
        assertThat(
                queryRow(
                    statement,
                    "SELECT status, count(*) FROM orders GROUP BY 1 ORDER BY 1 DESC LIMIT 1"))
            .containsExactly(3L, 250L);
      }
    }
    largeQuery.join();
    assertThat(overlappingQueryCount).isGreaterThan(2);
  }

  private static List<Long> queryRow(Statement statement, String query) throws SQLException {
    return Rows.read(statement, query).getFirst().stream()
        .map(value -> ((BigDecimal) value).longValueExact())
        .toList();
  }
}
