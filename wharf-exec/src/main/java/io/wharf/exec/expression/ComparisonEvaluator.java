package io.wharf.exec.expression;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.Arrays;

/**
 * Compares two operands of one representation. Numbers are compared by arithmetic, without
 * branches.
 */
final class ComparisonEvaluator implements Evaluator {
  private final TypeKind kind;
  private final Evaluator leftOperand;
  private final Evaluator rightOperand;
  private final boolean nullSafe;
  // Every operator is "=" or "<", with its operands exchanged or its result inverted.
  private final boolean equality;
  private final boolean exchanged;
  private final long inversion;
  private final ResultBuffers buffers = new ResultBuffers();

  ComparisonEvaluator(
      ComparisonOperator operator, TypeKind kind, Evaluator leftOperand, Evaluator rightOperand) {
    this.kind = kind;
    this.leftOperand = leftOperand;
    this.rightOperand = rightOperand;
    nullSafe = operator == ComparisonOperator.NOT_DISTINCT;
    equality = operator.commute() == operator;
    exchanged =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.LESS_OR_EQUAL;
    inversion =
        switch (operator) {
          case NOT_EQUAL, LESS_OR_EQUAL, GREATER_OR_EQUAL -> 1;
          case EQUAL, NOT_DISTINCT, LESS, GREATER -> 0;
        };
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector first = leftOperand.evaluate(batch);
    ColumnVector second = rightOperand.evaluate(batch);
    ColumnVector left = exchanged ? second : first;
    ColumnVector right = exchanged ? first : second;
    long[] mask = buffers.getLongs(rowCount);
    switch (left) {
      case LongColumn longs ->
          compareLongs(longs.values(), ((LongColumn) right).values(), mask, rowCount);
      case DoubleColumn doubles ->
          compareLongs(
              toOrderedKeys(doubles, mask, rowCount),
              toOrderedKeys((DoubleColumn) right, buffers.getHighs(rowCount), rowCount),
              mask,
              rowCount);
      case Int128Column words -> compareWords(words, (Int128Column) right, mask, rowCount);
      case BytesColumn bytes -> compareBytes(bytes, (BytesColumn) right, mask, rowCount);
    }
    boolean[] nulls = buffers.mergeNulls(left, right, rowCount);
    if (nullSafe && nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        if (nulls[row]) {
          mask[row] = left.isNull(row) && right.isNull(row) ? 1 : 0;
        }
      }
    }
    return Masks.toColumn(mask, nullSafe ? null : nulls);
  }

  private void compareLongs(long[] left, long[] right, long[] mask, int rowCount) {
    if (equality) {
      markEqual(left, right, inversion, mask, rowCount);
    } else {
      markLess(left, right, inversion, mask, rowCount);
    }
  }

  private static void markEqual(
      long[] left, long[] right, long inversion, long[] mask, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long difference = left[row] ^ right[row];
      mask[row] = (((difference - 1) & ~difference) >>> 63) ^ inversion;
    }
  }

  private static void markLess(
      long[] left, long[] right, long inversion, long[] mask, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      // The sign of the difference, corrected where the subtraction overflows.
      long difference = left[row] - right[row];
      mask[row] =
          ((difference ^ ((left[row] ^ right[row]) & (difference ^ left[row]))) >>> 63) ^ inversion;
    }
  }

  /** Maps doubles to longs that have the order of {@link Ordering#compareDoubles}. */
  private static long[] toOrderedKeys(DoubleColumn column, long[] keys, int rowCount) {
    double[] values = column.values();
    for (int row = 0; row < rowCount; row++) {
      keys[row] = Ordering.toOrderedKey(values[row]);
    }
    return keys;
  }

  private void compareWords(Int128Column left, Int128Column right, long[] mask, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      mask[row] =
          testOrder(
              Ordering.compareInt128(
                  kind, left.high()[row], left.low()[row], right.high()[row], right.low()[row]));
    }
  }

  private void compareBytes(BytesColumn left, BytesColumn right, long[] mask, int rowCount) {
    byte[] leftData = left.data();
    byte[] rightData = right.data();
    for (int row = 0; row < rowCount; row++) {
      int leftStart = left.getStart(row);
      int leftEnd = left.getEnd(row);
      int rightStart = right.getStart(row);
      int rightEnd = right.getEnd(row);
      boolean unequalLengths = equality && leftEnd - leftStart != rightEnd - rightStart;
      mask[row] =
          testOrder(
              unequalLengths
                  ? 1
                  : Arrays.compareUnsigned(
                      leftData, leftStart, leftEnd, rightData, rightStart, rightEnd));
    }
  }

  private long testOrder(int order) {
    return ((equality ? (order - 1) & ~order : order) >>> 31) ^ inversion;
  }
}
