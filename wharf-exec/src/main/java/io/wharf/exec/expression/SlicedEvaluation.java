package io.wharf.exec.expression;

import io.wharf.exec.function.BatchTooLargeException;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Gatherer;
import java.nio.IntBuffer;
import java.util.List;
import java.util.function.Function;

/** Evaluates expressions on slices of a batch, so that their buffers stay small. */
public final class SlicedEvaluation {
  /** Each node of an expression has a buffer of 8 bytes for each row. */
  private static final int MAX_FULL_BATCH_NODE_COUNT = 512;

  private static final int SMALL_SLICE_ROW_COUNT = Gatherer.roundCapacity(1);

  /**
   * Receives the result of the slice that starts at row {@code start}, and returns false to stop.
   */
  public interface ResultConsumer<T> {
    boolean accept(T result, int start, int rowCount);
  }

  private SlicedEvaluation() {}

  /** Returns the most rows for which {@code expressions} are evaluated at once. */
  public static int computeMaxRowCount(List<Expression> expressions) {
    return countNodes(expressions) > MAX_FULL_BATCH_NODE_COUNT
        ? SMALL_SLICE_ROW_COUNT
        : Integer.MAX_VALUE;
  }

  /**
   * Applies {@code evaluation} to consecutive slices, and returns false if {@code consumer} did.
   */
  public static <T> boolean evaluateSlices(
      Batch batch, int maxRowCount, Function<Batch, T> evaluation, ResultConsumer<T> consumer) {
    int count = maxRowCount;
    for (int start = 0; start < batch.rowCount(); ) {
      count = Math.min(count, batch.rowCount() - start);
      TaskRuntime.checkpointCurrentTask();
      T result;
      try {
        result = evaluation.apply(BatchSplitter.sliceBatch(batch, start, start + count));
      } catch (BatchTooLargeException e) {
        count = e.reduceRowCount(count);
        continue;
      }
      if (!consumer.accept(result, start, count)) {
        return false;
      }
      start += count;
    }
    return true;
  }

  /** Returns an evaluator of whole batches, which concatenates the results of slices. */
  static Evaluator wrapEvaluator(Evaluator evaluator, Type type) {
    return batch -> {
      try {
        return evaluator.evaluate(batch);
      } catch (BatchTooLargeException e) {
        ColumnBuilder results = new ColumnBuilder(type);
        boolean _ =
            evaluateSlices(
                batch,
                e.reduceRowCount(batch.rowCount()),
                evaluator::evaluate,
                (result, _, count) -> {
                  results.appendRange(result, 0, count);
                  return true;
                });
        return results.getView();
      }
    };
  }

  static RowFilter wrapFilter(RowFilter filter, int maxRowCount) {
    return (batch, selectedRows) -> {
      if (batch.rowCount() > maxRowCount) {
        return selectSlices(filter, batch, maxRowCount, selectedRows);
      }
      try {
        return filter.select(batch, selectedRows);
      } catch (BatchTooLargeException e) {
        return selectSlices(filter, batch, e.reduceRowCount(batch.rowCount()), selectedRows);
      }
    };
  }

  private static int selectSlices(
      RowFilter filter, Batch batch, int maxRowCount, int[] selectedRows) {
    int[] sliceRows = new int[selectedRows.length];
    IntBuffer output = IntBuffer.wrap(selectedRows);
    boolean _ =
        evaluateSlices(
            batch,
            maxRowCount,
            slice -> filter.select(slice, sliceRows),
            (count, start, _) -> {
              for (int i = 0; i < count; i++) {
                output.put(start + sliceRows[i]);
              }
              return true;
            });
    return output.position();
  }

  private static int countNodes(List<Expression> expressions) {
    int count = 0;
    for (Expression expression : expressions) {
      if (expression instanceof Expression.InList in
          && in.elements().stream().allMatch(Expression.Constant.class::isInstance)) {
        count += 1 + countNodes(List.of(in.operand()));
      } else if (!(expression instanceof Variable)) {
        count +=
            TupleInEvaluator.findTuples(expression) != null
                ? 1
                : 1 + countNodes(Expressions.getChildren(expression));
      }
    }
    return count;
  }
}
