package io.wharf.exec.expression;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function of one long to each non-null row, and measures the bounds of the results. It
 * serves calls whose other operands are constants, which are interpreted once.
 */
final class LongFunctionEvaluator implements Evaluator {
  private final Evaluator operand;
  private final LongUnaryOperator function;
  private final Type resultType;
  private final ResultBuffers buffers = new ResultBuffers();

  /** {@code function} returns only values of {@code resultType}. */
  LongFunctionEvaluator(Evaluator operand, LongUnaryOperator function, Type resultType) {
    this.operand = operand;
    this.function = function;
    this.resultType = resultType;
  }

  /**
   * Returns null unless {@code call} is an integer's quotient or remainder by a positive constant.
   */
  static @Nullable LongUnaryOperator findDivision(Call call) {
    boolean isQuotient = call.function() == ScalarFunction.DIVIDE;
    if ((isQuotient || call.function() == ScalarFunction.MODULO)
        && call.type().isInteger()
        && call.arguments().getLast() instanceof Constant(var _, Value.LongValue(long divisor))
        && divisor > 0) {
      return isQuotient ? value -> value / divisor : value -> value % divisor;
    }
    return null;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongColumn column = (LongColumn) operand.evaluate(batch);
    long[] inputs = column.values();
    boolean[] nulls = column.nulls();
    long[] values = buffers.getLongs(rowCount);
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        long value = function.applyAsLong(inputs[row]);
        values[row] = value;
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
      }
    }
    return ExactVectors.widenColumn(
        minimum <= maximum
            ? new LongColumn(values, nulls, minimum, maximum)
            : new LongColumn(values, nulls, 0, 0),
        resultType,
        rowCount,
        buffers);
  }
}
