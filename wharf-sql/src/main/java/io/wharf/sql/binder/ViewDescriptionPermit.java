package io.wharf.sql.binder;

import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.sql.plan.PlanningCancellation;
import java.util.concurrent.Semaphore;

/**
 * Lets one long view at a time be bound only for its columns. A catalog query does that for every
 * view while it runs, and discards each plan at once. The holder waits for nothing, so this cannot
 * deadlock. Not thread-safe.
 */
final class ViewDescriptionPermit implements AutoCloseable {
  private static final Semaphore PERMITS = new Semaphore(1, true);
  private static final int FREE_TEXT_LENGTH = 32 << 10;
  private static final long MAX_TEXT_LENGTH = HeapShare.HEAP_BYTES / 100;

  private boolean isAcquired;

  /**
   * Waits until views of {@code textLength} characters together may be bound. Throws 54001 if no
   * statement could expand them either, so that they count as a broken view and fail no catalog
   * query.
   */
  void requireTextLength(int textLength) {
    if (textLength > MAX_TEXT_LENGTH) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the view expands to %d characters or more, and the coordinator's heap allows %d",
          textLength,
          MAX_TEXT_LENGTH);
    }
    if (textLength > FREE_TEXT_LENGTH && !isAcquired) {
      Completions.acquirePermits(PERMITS, 1, PlanningCancellation::checkCancellation);
      isAcquired = true;
    }
  }

  @Override
  public void close() {
    if (isAcquired) {
      PERMITS.release();
    }
  }
}
