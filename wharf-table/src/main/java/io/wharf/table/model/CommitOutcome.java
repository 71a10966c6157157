package io.wharf.table.model;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.UUID;

/** The result of one submission of a statement. */
public sealed interface CommitOutcome {
  /**
   * The statement is durable. If its idempotency key was used before, the values are those of the
   * first use, and nothing was applied again.
   *
   * @param position the index of the statement in the log entry {@code sequence}
   */
  record Committed(long sequence, int position, String commandTag, long rowCount)
      implements CommitOutcome {}

  /** The statement changed nothing, and never will. A conflict has SQLSTATE 40001. */
  record Aborted(SqlState sqlState, String message) implements CommitOutcome {
    public static Aborted from(Throwable failure) {
      WharfException exception = WharfException.from(failure);
      return new Aborted(exception.getSqlState(), String.valueOf(exception.getMessage()));
    }

    public WharfException toException() {
      return new WharfException(sqlState, message);
    }
  }

  /** The statement falls inside a reservation that is live at {@code sequence}. Submit it later. */
  record Blocked(UUID ownerId, long sequence) implements CommitOutcome {}

  /** The statement may have committed, or may still commit. Its files must not be deleted. */
  record Unknown(String reason) implements CommitOutcome {}
}
