package io.wharf.exec.expression;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function of one long to each non-null row, and measures the bounds of the results. It
 * serves calls whose other operands are constants, which are interpreted once.
 */
final class LongFunctionEvaluator implements Evaluator {
  /** Each function has its own loop, in which the JIT compiler can inline it. */
  interface Kernel {
    /** Replaces each of {@code values[0, count)} by its result. */
    void apply(long[] values, int count);
  }

  private final Evaluator operand;
  private final Kernel kernel;
  private final Type resultType;
  private final ResultBuffers buffers = new ResultBuffers();

  /** {@code function} returns only values of {@code resultType}. */
  LongFunctionEvaluator(Evaluator operand, Kernel kernel, Type resultType) {
    this.operand = operand;
    this.kernel = kernel;
    this.resultType = resultType;
  }

  /**
   * Returns null unless {@code call} is an integer's quotient or remainder by a positive constant.
   */
  static @Nullable Kernel findDivision(Call call) {
    boolean isQuotient = call.function() == ScalarFunction.DIVIDE;
    if ((isQuotient || call.function() == ScalarFunction.MODULO)
        && call.type().isInteger()
        && call.arguments().getLast() instanceof Constant(var _, Value.LongValue(long divisor))
        && divisor > 0) {
      Divisor reciprocal = new Divisor(divisor);
      return isQuotient
          ? (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] = reciprocal.divideTruncated(values[row]);
            }
          }
          : (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] -= reciprocal.divideTruncated(values[row]) * divisor;
            }
          };
    }
    return null;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongColumn column = (LongColumn) operand.evaluate(batch);
    boolean[] nulls = Masks.findNulls(column, rowCount);
    long[] values = buffers.getLongs(rowCount);
    System.arraycopy(column.values(), 0, values, 0, rowCount);
    if (nulls == null || tryReplaceNullValues(values, nulls, rowCount)) {
      kernel.apply(values, rowCount);
    }
    return ExactVectors.widenColumn(
        ExactVectors.measureBounds(LongColumn.ofUnbounded(values, nulls), rowCount),
        resultType,
        rowCount,
        buffers);
  }

  /**
   * Gives NULL rows the value of another row, so that they raise no error, or returns false if all
   * are NULL.
   */
  private static boolean tryReplaceNullValues(long[] values, boolean[] nulls, int rowCount) {
    int firstValueRow = 0;
    while (firstValueRow < rowCount && nulls[firstValueRow]) {
      firstValueRow++;
    }
    if (firstValueRow == rowCount) {
      return false;
    }
    long previous = values[firstValueRow];
    for (int row = 0; row < rowCount; row++) {
      previous = nulls[row] ? previous : values[row];
      values[row] = previous;
    }
    return true;
  }
}
