package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts every process of a cluster under load. No statement may fail, and none is retried. */
@Tag("slow")
class RollingRestartTest {
  private static final int ACCOUNT_COUNT = 1000;

  private final AtomicBoolean stopped = new AtomicBoolean();
  private final AtomicLong insertCount = new AtomicLong();
  private final AtomicLong queryCount = new AtomicLong();

  private interface Request {
    void run(Statement statement) throws SQLException;
  }

  @Test
  void failsNoStatementOfPooledOrShortLivedConnections(@TempDir Path directory) throws Exception {
    int workerCount = Integer.getInteger("wharf.restart.workers", 1);
    try (TestCluster cluster = TestCluster.start(directory, 2, workerCount);
        HikariDataSource pool = createPool(cluster.getFailoverUrl());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Callable<Connection> unpooled = () -> DriverManager.getConnection(cluster.getFailoverUrl());
      runRequest(pool::getConnection, RollingRestartTest::createTables);
      long firstPid = cluster.getPid("coordinator-0");
      List<Future<Void>> clients =
          List.of(
              threads.submit(() -> repeatRequest(pool::getConnection, this::readTotal)),
              threads.submit(() -> repeatRequest(unpooled, this::readTotal)),
              threads.submit(() -> repeatRequest(pool::getConnection, this::transferMoney)),
              threads.submit(() -> repeatRequest(unpooled, this::insertEvent)));
      try {
        for (int round = 0; round < Integer.getInteger("wharf.restart.rounds", 1); round++) {
          cluster.runCommand("restart");
        }
      } finally {
        stopped.set(true);
      }
      for (Future<Void> client : clients) {
        client.get();
      }

      assertThat(cluster.getPid("coordinator-0")).isNotEqualTo(firstPid);
      assertThat(queryCount).hasPositiveValue();
      runRequest(
          unpooled,
          statement ->
              assertThat(queryLong(statement, "SELECT count(*) FROM events"))
                  .isPositive()
                  .isEqualTo(insertCount.get()));
      System.out.printf("%s queries and %s inserts succeeded%n", queryCount, insertCount);
    }
  }

  /** The pool validates every connection that it lends, as docs/deployment.md asks. */
  private static HikariDataSource createPool(String url) {
    System.setProperty("com.zaxxer.hikari.aliveBypassWindowMs", "-1");
    HikariConfig configuration = new HikariConfig();
    configuration.setJdbcUrl(url + "&loadBalanceHosts=true");
    configuration.setMaximumPoolSize(2);
    return new HikariDataSource(configuration);
  }

  private static void createTables(Statement statement) throws SQLException {
    statement.execute("CREATE TABLE events (id integer)");
    statement.execute(
        "CREATE TABLE accounts AS SELECT i AS id, 100 AS balance FROM generate_series(1, %d) g(i)"
            .formatted(ACCOUNT_COUNT));
  }

  private void readTotal(Statement statement) throws SQLException {
    assertThat(
            queryLong(
                statement, "SELECT sum(a.balance) FROM accounts a JOIN accounts b USING (id)"))
        .isEqualTo(100 * ACCOUNT_COUNT);
    queryCount.incrementAndGet();
  }

  private void transferMoney(Statement statement) throws SQLException {
    statement.execute("BEGIN");
    statement.execute("UPDATE accounts SET balance = balance - 1 WHERE id = 1");
    statement.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2");
    insertEvent(statement);
    statement.execute("COMMIT");
  }

  private void insertEvent(Statement statement) throws SQLException {
    statement.execute("INSERT INTO events VALUES (1)");
    insertCount.incrementAndGet();
  }

  private Void repeatRequest(Callable<Connection> connections, Request request) throws Exception {
    while (!stopped.get()) {
      runRequest(connections, request);
      Thread.sleep(20);
    }
    return null;
  }

  private static void runRequest(Callable<Connection> connections, Request request)
      throws Exception {
    try (Connection connection = connections.call();
        Statement statement = connection.createStatement()) {
      request.run(statement);
    }
  }

  private static long queryLong(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
