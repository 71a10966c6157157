package io.wharf.exec.expression;

import io.wharf.exec.function.RowKernel;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;

/**
 * The four operations on doubles. A batch with a result that may be an error (one that is not
 * finite, or an underflow to zero) is computed again by the checked kernel.
 */
final class FloatArithmeticEvaluator implements Evaluator {
  private final ScalarFunction function;
  private final Evaluator leftOperand;
  private final Evaluator rightOperand;
  private final RowKernel checkedKernel;
  private final ResultBuffers buffers = new ResultBuffers();

  FloatArithmeticEvaluator(
      ScalarFunction function,
      Evaluator leftOperand,
      Evaluator rightOperand,
      RowKernel checkedKernel) {
    this.function = function;
    this.leftOperand = leftOperand;
    this.rightOperand = rightOperand;
    this.checkedKernel = checkedKernel;
  }

  static boolean supports(Call call) {
    return call.type().kind() == TypeKind.DOUBLE
        && switch (call.function()) {
          case ADD, SUBTRACT, MULTIPLY, DIVIDE -> true;
          default -> false;
        };
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    DoubleColumn leftColumn = (DoubleColumn) leftOperand.evaluate(batch);
    DoubleColumn rightColumn = (DoubleColumn) rightOperand.evaluate(batch);
    double[] left = leftColumn.values();
    double[] right = rightColumn.values();
    double[] values = buffers.getDoubles(rowCount);
    switch (function) {
      case MULTIPLY -> multiplyValues(left, right, values, rowCount);
      case DIVIDE -> divideValues(left, right, values, rowCount);
      default -> addValues(left, right, function == ScalarFunction.ADD ? 1 : -1, values, rowCount);
    }
    boolean[] nulls = buffers.mergeNulls(leftColumn, rightColumn, rowCount);
    boolean mayUnderflow = function == ScalarFunction.MULTIPLY || function == ScalarFunction.DIVIDE;
    for (int row = 0; row < rowCount; row++) {
      if ((!Double.isFinite(values[row])
              || (mayUnderflow && values[row] == 0 && left[row] != 0 && right[row] != 0))
          && (nulls == null || !nulls[row])) {
        return checkedKernel.apply(rowCount, leftColumn, rightColumn);
      }
    }
    return new DoubleColumn(values, nulls);
  }

  private static void addValues(
      double[] left, double[] right, double sign, double[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] + right[row] * sign;
    }
  }

  private static void multiplyValues(double[] left, double[] right, double[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] * right[row];
    }
  }

  private static void divideValues(double[] left, double[] right, double[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] / right[row];
    }
  }
}
