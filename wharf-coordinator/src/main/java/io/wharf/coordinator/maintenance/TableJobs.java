package io.wharf.coordinator.maintenance;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one kind of maintenance for each table on its own thread. Thread-safe.
 *
 * <p>Invariant: a table has at most one running job, and a failure delays only that table's next
 * one.
 */
public final class TableJobs {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableJobs.class);
  private static final int MAX_CONCURRENT_TABLES = 16;

  private final String jobName;
  private final Set<Long> runningTableIds = ConcurrentHashMap.newKeySet();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_TABLES, true);
  private final Backoff<Long> backoff = new Backoff<>();

  public TableJobs(String jobName) {
    this.jobName = jobName;
  }

  boolean isRunning(long tableId) {
    return runningTableIds.contains(tableId);
  }

  /** Returns whether the table's last job failed. */
  boolean hasFailed(long tableId) {
    return backoff.hasFailed(tableId);
  }

  /**
   * Starts {@code job}, unless the table has a running one or is backing off at {@code nowMillis}.
   *
   * @return a future that completes normally once the job has ended or was skipped
   */
  public CompletableFuture<Void> startJob(
      long tableId, String tableName, long nowMillis, Runnable job) {
    if (backoff.isDelayed(tableId, nowMillis) || !runningTableIds.add(tableId)) {
      return CompletableFuture.completedFuture(null);
    }
    long startNanos = System.nanoTime();
    return CompletableFuture.runAsync(
        () -> {
          permits.acquireUninterruptibly();
          try {
            job.run();
            backoff.recordSuccess(tableId);
          } catch (RuntimeException | Error e) {
            backoff.recordFailure(
                tableId, nowMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            logFailure(jobName, tableName, e);
          } finally {
            permits.release();
            runningTableIds.remove(tableId);
          }
        },
        Thread.ofVirtual().name(jobName + " of " + tableName)::start);
  }

  /** Returns the name by which log lines identify {@code table}. */
  public static String formatName(TableDefinition table) {
    return table.schemaName() + "." + table.name();
  }

  static void logFailure(String jobName, String tableName, Throwable cause) {
    WharfException failure = WharfException.from(cause);
    LOGGER
        .atWarn()
        .addKeyValue("job", jobName)
        .addKeyValue("table", tableName)
        .addKeyValue("sqlstate", failure.getSqlState().getCode())
        .setCause(failure.getSqlState() == SqlState.INTERNAL_ERROR ? cause : null)
        .log("maintenance failed: {}", failure.getMessage());
  }
}
