package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * Makes the caller of an expression retry with fewer rows, because the result's strings are too
 * large for one batch.
 */
public final class BatchTooLargeException extends WharfException {
  private static final long serialVersionUID = 1;
  private final int fittingRowCount;

  BatchTooLargeException(int fittingRowCount) {
    super(
        SqlState.OUT_OF_MEMORY,
        "out of memory: only %d results of a function fit into one batch"
            .formatted(fittingRowCount));
    this.fittingRowCount = fittingRowCount;
  }

  /** Returns the positive row count to try after {@code failedRowCount} rows were too many. */
  public int reduceRowCount(int failedRowCount) {
    if (failedRowCount <= 1) {
      throw this;
    }
    return Math.max(1, Math.min(failedRowCount, fittingRowCount) / 2);
  }
}
