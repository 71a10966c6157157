package io.wharf.exec.expression;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;

/** Computes one expression for batches, on one thread at a time. */
public interface Evaluator {
  /**
   * Returns a value for each row of {@code batch}. The result may share arrays with {@code batch},
   * and is valid until the next call.
   */
  ColumnVector evaluate(Batch batch);
}
