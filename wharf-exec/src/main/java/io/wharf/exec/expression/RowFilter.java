package io.wharf.exec.expression;

import io.wharf.vector.Batch;

/** Applies one predicate to batches, on one thread at a time. */
public interface RowFilter {
  /**
   * Stores the ascending indexes of the rows for which the predicate is true, and returns their
   * count.
   *
   * @param selectedRows at least as long as the batch's row count
   */
  int select(Batch batch, int[] selectedRows);
}
