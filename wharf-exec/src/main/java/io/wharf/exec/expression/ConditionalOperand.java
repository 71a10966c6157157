package io.wharf.exec.expression;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import java.util.Arrays;

/** An operand that only some rows of a batch need. */
final class ConditionalOperand implements Evaluator {
  /**
   * Below one needed row in this many, gathering the inputs is cheaper than computing every row.
   */
  private static final int SPARSE_RATIO = 6;

  private final Evaluator evaluator;
  private final int[] inputIndexes;
  private final Gatherer[] gatherers;
  private final boolean speculable;

  ConditionalOperand(Evaluator evaluator, int[] inputIndexes, boolean speculable) {
    this.evaluator = evaluator;
    this.inputIndexes = inputIndexes;
    this.gatherers = Gatherer.createArray(inputIndexes.length);
    this.speculable = speculable;
  }

  /** Returns whether to {@link #evaluate} all rows when {@code neededCount} of them are needed. */
  boolean prefersAllRows(int neededCount, int rowCount) {
    return neededCount == rowCount || (speculable && neededCount * SPARSE_RATIO >= rowCount);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    return evaluator.evaluate(batch);
  }

  /**
   * Returns one value for each of the ascending {@code rows[0, count)}, and computes no other row.
   */
  ColumnVector evaluateRows(Batch batch, int[] rows, int count) {
    if (count == batch.rowCount()) {
      return evaluator.evaluate(batch);
    }
    // The columns that the operand does not read keep their positions and are not gathered.
    ColumnVector[] columns =
        Arrays.copyOf(batch.columns(), batch.columns().length, ColumnVector[].class);
    for (int i = 0; i < inputIndexes.length; i++) {
      columns[inputIndexes[i]] = gatherers[i].gather(columns[inputIndexes[i]], rows, 0, count);
    }
    return evaluator.evaluate(new Batch(count, columns));
  }
}
