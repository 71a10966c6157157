package io.wharf.bench.overload;

import io.wharf.bench.overload.LargeStatementGenerator.Kind;
import io.wharf.bench.overload.LargeStatementGenerator.LargeStatement;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Runs large statements one at a time, each on a new connection, and cancels most at random. */
final class LargeStatementSession {
  private static final int FETCH_SIZE = 200;
  private static final int MAX_FETCHED_ROW_COUNT = 1_000_000;
  private static final int MAX_IDLE_MILLIS = 60_000;
  private static final int MAX_CANCEL_DELAY_MILLIS = 60_000;
  private static final double CANCEL_PROBABILITY = 0.98;

  private final String url;
  private final SplittableRandom random;
  private final LargeStatementGenerator generator;
  private final CountDownLatch stopSignal;

  /** Null before the first statement. */
  private volatile @Nullable Execution current;

  private record Execution(LargeStatement statement, Connection connection) {}

  LargeStatementSession(
      String url, SplittableRandom random, int rowCount, CountDownLatch stopSignal) {
    this.url = url;
    this.random = random;
    this.stopSignal = stopSignal;
    generator = new LargeStatementGenerator(random, rowCount);
  }

  /**
   * Passes each statement and its error, if any, to {@code recordOutcome} until the stop signal.
   */
  void runStatements(BiConsumer<LargeStatement, Optional<SQLException>> recordOutcome)
      throws InterruptedException {
    while (stopSignal.getCount() > 0) {
      // All draws precede the execution, so that the sequence does not depend on outcomes.
      LargeStatement statement = generator.drawStatement();
      boolean isCanceled = random.nextDouble() < CANCEL_PROBABILITY;
      int cancelDelayMillis = generator.drawSize(MAX_CANCEL_DELAY_MILLIS);
      int idleMillis = generator.drawSize(MAX_IDLE_MILLIS);
      try (Connection connection = DriverManager.getConnection(url)) {
        current = new Execution(statement, connection);
        if (isCanceled) {
          CompletableFuture.delayedExecutor(
                  cancelDelayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
              .execute(() -> cancelQuery(connection));
        }
        executeStatement(connection, statement, idleMillis);
        recordOutcome.accept(statement, Optional.empty());
      } catch (SQLException error) {
        recordOutcome.accept(statement, Optional.of(error));
        Thread.sleep(100);
      }
    }
  }

  void cancelStatement() {
    Execution execution = current;
    if (execution != null) {
      cancelQuery(execution.connection());
    }
  }

  Optional<LargeStatement> getLastStatement() {
    return Optional.ofNullable(current).map(Execution::statement);
  }

  /** Closing the connection rolls back whatever this does not commit. */
  private void executeStatement(Connection connection, LargeStatement large, int idleMillis)
      throws SQLException, InterruptedException {
    connection.setAutoCommit(large.kind() == Kind.COMMITTED_WRITE);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      if (!statement.execute(large.sql())) {
        return;
      }
      try (ResultSet rows = statement.getResultSet()) {
        if (large.kind() == Kind.IDLE_CURSOR
            && stopSignal.await(idleMillis, TimeUnit.MILLISECONDS)) {
          return;
        }
        int fetchedRowCount = 0;
        while (fetchedRowCount < MAX_FETCHED_ROW_COUNT
            && stopSignal.getCount() > 0
            && rows.next()) {
          fetchedRowCount++;
        }
      }
    }
  }

  private static void cancelQuery(Connection connection) {
    try {
      if (!connection.isClosed()) {
        connection.unwrap(PGConnection.class).cancelQuery();
      }
    } catch (SQLException error) {
      System.err.println("a cancel request was not sent: " + error.getMessage());
    }
  }
}
