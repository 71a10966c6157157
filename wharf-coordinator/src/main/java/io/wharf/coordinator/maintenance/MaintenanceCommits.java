package io.wharf.coordinator.maintenance;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the results of maintenance, which a concurrent commit may supersede. */
public final class MaintenanceCommits {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceCommits.class);
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(5);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private MaintenanceCommits() {}

  /** Returns false if another commit has made the changes inapplicable. */
  public static boolean tryCommit(
      CommitService commits, Snapshot snapshot, String commandTag, Change... changes) {
    try {
      commits.commit(CommitRequest.of(snapshot.getSequence(), commandTag, changes), LOCK_TIMEOUT);
      return true;
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE
          && e.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
        throw e;
      }
      LOGGER.debug("{} was superseded: {}", commandTag, e.getMessage());
      return false;
    }
  }

  /** Retries {@code attempt} on the table's newest state, unless the table was dropped. */
  static void retryOptimize(
      CommitService commits,
      long tableId,
      Cancellation cancellation,
      Predicate<TableState> attempt) {
    retryWhileSuperseded(
        "OPTIMIZE",
        cancellation,
        () -> {
          TableState table = commits.getFreshSnapshot().findTable(tableId);
          return table == null || attempt.test(table);
        });
  }

  /** Repeats {@code attempt} with exponential backoff until it returns true, or throws 40001. */
  public static void retryWhileSuperseded(
      String commandTag, Cancellation cancellation, BooleanSupplier attempt) {
    for (int attemptCount = 1; !attempt.getAsBoolean(); attemptCount++) {
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        throw WharfException.format(
            SqlState.SERIALIZATION_FAILURE,
            "%s is incomplete: concurrent commits superseded it %d times",
            commandTag,
            attemptCount);
      }
      LockSupport.parkNanos(INITIAL_RETRY_DELAY.toNanos() << (attemptCount - 1));
      cancellation.throwIfRequested();
    }
  }
}
