package io.wharf.bench.overload;

import io.wharf.bench.overload.LargeStatementGenerator.LargeStatement;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
  private final OverloadFiles files;
  private final CountDownLatch stopSignal;

  /** Null before the first statement. */
  private volatile @Nullable Execution current;

  private volatile boolean createsViews = true;

  private record Execution(LargeStatement statement, Connection connection) {}

  LargeStatementSession(
      String url,
      SplittableRandom random,
      LargeStatementGenerator generator,
      OverloadFiles files,
      CountDownLatch stopSignal) {
    this.files = files;
    this.url = url;
    this.random = random;
    this.stopSignal = stopSignal;
    this.generator = generator;
  }

  /**
   * Passes each statement and its error, if any, to {@code recordOutcome} until the stop signal.
   */
  void runStatements(BiConsumer<LargeStatement, Optional<SQLException>> recordOutcome)
      throws InterruptedException, IOException {
    while (stopSignal.getCount() > 0) {
      // All draws precede the execution, so that the sequence does not depend on outcomes.
      LargeStatement statement = generator.drawStatement();
      boolean isCanceled = random.nextDouble() < CANCEL_PROBABILITY;
      int cancelDelayMillis = generator.drawSize(MAX_CANCEL_DELAY_MILLIS);
      int idleMillis = generator.drawSize(MAX_IDLE_MILLIS);
      if (statement.kind() == LargeStatementKind.MATERIALIZED_VIEW && !createsViews) {
        Thread.sleep(100);
        continue;
      }
      Path outputDirectory = files.chooseOutputDirectory();
      try (Connection connection = DriverManager.getConnection(url)) {
        current = new Execution(statement, connection);
        if (isCanceled) {
          CompletableFuture.delayedExecutor(
                  cancelDelayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
              .execute(() -> cancelQuery(connection));
        }
        executeStatement(connection, statement, outputDirectory, idleMillis);
        recordOutcome.accept(statement, Optional.empty());
      } catch (SQLException error) {
        recordOutcome.accept(statement, Optional.of(error));
        Thread.sleep(100);
      } finally {
        OverloadFiles.deleteTree(outputDirectory.toFile());
      }
    }
  }

  /** Makes the session skip its later materialized views. */
  void stopCreatingViews() {
    createsViews = false;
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
  private void executeStatement(
      Connection connection, LargeStatement large, Path outputDirectory, int idleMillis)
      throws SQLException, InterruptedException, IOException {
    connection.setAutoCommit(large.kind().isCommitted());
    String sql =
        large
            .sql()
            .replace("$input", files.getInputDirectory().toString())
            .replace("$output", outputDirectory.toString());
    if (large.kind() == LargeStatementKind.FILE_EXPORT) {
      Files.createDirectories(outputDirectory);
    } else if (large.kind() == LargeStatementKind.CLIENT_EXPORT) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut(sql, OutputStream.nullOutputStream());
      return;
    }
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      if (!statement.execute(sql)) {
        return;
      }
      try (ResultSet rows = statement.getResultSet()) {
        if (large.kind() == LargeStatementKind.IDLE_CURSOR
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
