package io.wharf.exec.join;

import io.wharf.error.WharfException;
import io.wharf.exec.expression.Evaluator;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one operand of an inequality as words that never contradict the order of its values. Not
 * thread-safe.
 */
final class RangeOperand {
  /** Null if the inequality is absent, or its operand has failed. */
  private @Nullable Evaluator evaluator;

  private final RowComparator order;

  /**
   * The word that satisfies the inequality with any other. Its complement satisfies it only with
   * this one.
   */
  private final long unboundedWord;

  private long[] words = {};

  /**
   * Creates the lesser or the greater operand of an inequality.
   *
   * @param expression null if the inequality is absent
   * @param isOpen whether NULL satisfies the inequality
   */
  RangeOperand(
      @Nullable Expression expression,
      boolean isLesser,
      boolean isOpen,
      List<Variable> inputs,
      TaskRuntime runtime) {
    unboundedWord = isLesser ? Long.MIN_VALUE : Long.MAX_VALUE;
    if (expression == null) {
      order = new RowComparator(List.of());
    } else {
      order =
          new RowComparator(
              List.of(new SortColumn(0, expression.type(), false, isLesser == isOpen)));
      evaluator =
          ExpressionCompiler.compile(
              expression, inputs, runtime.getContext().getEvaluationContext());
    }
  }

  /** Returns a word for each row of {@code batch}, valid until the next call. */
  long[] computeWords(Batch batch) {
    words = Buffers.reserve(words, batch.rowCount());
    if (evaluator != null) {
      try {
        Batch values = new Batch(batch.rowCount(), evaluator.evaluate(batch));
        for (int row = 0; row < batch.rowCount(); row++) {
          words[row] = order.computePrefix(values, row);
        }
        return words;
      } catch (WharfException _) {
        // The failing row may have no partner, or a guard. If not, the join's condition fails too.
        evaluator = null;
      }
    }
    Arrays.fill(words, 0, batch.rowCount(), unboundedWord);
    return words;
  }
}
