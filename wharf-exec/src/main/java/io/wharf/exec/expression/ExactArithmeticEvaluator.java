package io.wharf.exec.expression;

import static io.wharf.exec.expression.ExactVectors.multiplyBound;

import io.wharf.exec.function.RowKernel;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;

/**
 * Adds, subtracts or multiplies integers, decimals or dates. If the operands' bounds prove that
 * every result fits a long and its type, the loop is unchecked; otherwise the checked kernel runs.
 */
final class ExactArithmeticEvaluator implements Evaluator {
  private final Evaluator leftOperand;
  private final Evaluator rightOperand;
  private final Type leftType;
  private final Type rightType;
  private final Type resultType;
  private final boolean multiplication;
  // A sum or difference is left * leftFactor + right * rightFactor, which also aligns the scales.
  private final long leftFactor;
  private final long rightFactor;
  private final RowKernel checkedKernel;
  private final ResultBuffers buffers = new ResultBuffers();
  private long minimum;
  private long maximum;

  ExactArithmeticEvaluator(
      Call call, Evaluator leftOperand, Evaluator rightOperand, RowKernel checkedKernel) {
    this.leftOperand = leftOperand;
    this.rightOperand = rightOperand;
    this.checkedKernel = checkedKernel;
    leftType = call.arguments().getFirst().type();
    rightType = call.arguments().getLast().type();
    resultType = call.type();
    multiplication = call.function() == ScalarFunction.MULTIPLY;
    leftFactor = multiplication ? 1 : Decimals.getPowerOfTen(resultType.scale() - leftType.scale());
    rightFactor =
        multiplication
            ? 1
            : Decimals.getPowerOfTen(resultType.scale() - rightType.scale())
                * (call.function() == ScalarFunction.SUBTRACT ? -1 : 1);
  }

  static boolean supports(Call call) {
    if (call.arguments().size() != 2) {
      return false;
    }
    Type left = call.arguments().getFirst().type();
    Type right = call.arguments().getLast().type();
    return isExact(left)
        && isExact(right)
        && switch (call.function()) {
          case ADD, SUBTRACT ->
              Math.abs(left.scale() - right.scale()) <= Type.MAX_LONG_DECIMAL_PRECISION;
          case MULTIPLY -> call.type().scale() == left.scale() + right.scale();
          default -> false;
        };
  }

  private static boolean isExact(Type type) {
    return ExactVectors.isExactNumber(type) || type.kind() == TypeKind.DATE;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector leftColumn = leftOperand.evaluate(batch);
    ColumnVector rightColumn = rightOperand.evaluate(batch);
    LongColumn left = ExactVectors.narrowColumn(leftColumn, leftType, rowCount);
    LongColumn right = ExactVectors.narrowColumn(rightColumn, rightType, rowCount);
    if (left == null
        || right == null
        || !(tryComputeBounds(left, right)
            || tryComputeBounds(
                ExactVectors.measureBounds(left, rowCount),
                ExactVectors.measureBounds(right, rowCount)))) {
      return checkedKernel.apply(rowCount, leftColumn, rightColumn);
    }
    long[] values = buffers.getLongs(rowCount);
    if (multiplication) {
      multiplyValues(left.values(), right.values(), values, rowCount);
    } else if (leftFactor == 1 && Math.abs(rightFactor) == 1) {
      addSigned(left.values(), right.values(), rightFactor >> 63, values, rowCount);
    } else {
      addScaled(left.values(), leftFactor, right.values(), rightFactor, values, rowCount);
    }
    return ExactVectors.widenColumn(
        new LongColumn(values, buffers.mergeNulls(left, right, rowCount), minimum, maximum),
        resultType,
        rowCount,
        buffers);
  }

  /** Sets {@link #minimum} and {@link #maximum}, and returns false if a result may overflow. */
  private boolean tryComputeBounds(LongColumn left, LongColumn right) {
    if (multiplication) {
      long first = multiplyBound(left.minimum(), right.minimum());
      long second = multiplyBound(left.minimum(), right.maximum());
      long third = multiplyBound(left.maximum(), right.minimum());
      long fourth = multiplyBound(left.maximum(), right.maximum());
      minimum = Math.min(Math.min(first, second), Math.min(third, fourth));
      maximum = Math.max(Math.max(first, second), Math.max(third, fourth));
    } else {
      long leftMinimum = multiplyBound(left.minimum(), leftFactor);
      long leftMaximum = multiplyBound(left.maximum(), leftFactor);
      long rightMinimum =
          multiplyBound(rightFactor < 0 ? right.maximum() : right.minimum(), rightFactor);
      long rightMaximum =
          multiplyBound(rightFactor < 0 ? right.minimum() : right.maximum(), rightFactor);
      // Terms of less than 63 bits are not saturated, and their sum fits a long.
      if (Math.min(leftMinimum, rightMinimum) < -(1L << 62)
          || Math.max(leftMaximum, rightMaximum) >= 1L << 62) {
        return false;
      }
      minimum = leftMinimum + rightMinimum;
      maximum = leftMaximum + rightMaximum;
    }
    return ExactVectors.fitsType(minimum, maximum, resultType);
  }

  private static void multiplyValues(long[] left, long[] right, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] * right[row];
    }
  }

  /** Adds if {@code sign} is 0, and subtracts if it is -1. */
  private static void addSigned(long[] left, long[] right, long sign, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] + ((right[row] ^ sign) - sign);
    }
  }

  private static void addScaled(
      long[] left, long leftFactor, long[] right, long rightFactor, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = left[row] * leftFactor + right[row] * rightFactor;
    }
  }
}
