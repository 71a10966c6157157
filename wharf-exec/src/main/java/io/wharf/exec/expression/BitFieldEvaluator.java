package io.wharf.exec.expression;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;

/** {@code x >> c} and {@code x & c} of a small constant, with the bounds of the result. */
final class BitFieldEvaluator implements Evaluator {
  private final Evaluator operand;
  private final int shift;
  private final long mask;
  private final ResultBuffers buffers = new ResultBuffers();

  BitFieldEvaluator(Call call, Evaluator operand) {
    long constant = getConstant(call);
    boolean shifts = call.function() == ScalarFunction.SHIFT_RIGHT;
    this.operand = operand;
    this.shift = shifts ? (int) constant : 0;
    this.mask = shifts ? -1 : constant;
  }

  static boolean supports(Call call) {
    return switch (call.function()) {
      case SHIFT_RIGHT -> getConstant(call) >= 0 && getConstant(call) < Integer.SIZE;
      case BIT_AND -> getConstant(call) >= 0;
      default -> false;
    };
  }

  /** Returns the right operand, or -1 unless it is a constant other than NULL. */
  private static long getConstant(Call call) {
    return call.arguments().getLast() instanceof Constant(var _, Value.LongValue(long value))
        ? value
        : -1;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    LongColumn column = (LongColumn) operand.evaluate(batch);
    long[] inputs = column.values();
    long[] values = buffers.getLongs(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      values[row] = (inputs[row] >> shift) & mask;
    }
    return mask < 0
        ? new LongColumn(
            values, column.nulls(), column.minimum() >> shift, column.maximum() >> shift)
        : new LongColumn(values, column.nulls(), 0, mask);
  }
}
