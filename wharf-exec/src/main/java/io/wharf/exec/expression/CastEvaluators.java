package io.wharf.exec.expression;

import io.wharf.exec.function.RowKernel;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/** The casts that have an unchecked loop for batches whose bounds allow it. */
final class CastEvaluators {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final long DAY_RECIPROCAL = (long) (0x1p67 / DateTimes.MICROSECONDS_PER_DAY);

  private CastEvaluators() {}

  static boolean isVectorized(Cast cast) {
    return ExpressionTraits.isTimestampToDate(cast)
        || getFactor(cast) != 0
        || isExactToDouble(cast);
  }

  static Evaluator create(Cast cast, Evaluator operand, RowKernel checkedKernel) {
    if (cast.operand().type().getPhysicalType() == PhysicalType.DOUBLE
        && cast.type().kind() == TypeKind.DECIMAL) {
      return DecimalEvaluators.createFloatCast(cast, operand, checkedKernel);
    }
    Evaluator decimalFloatEvaluator = DecimalFloatEvaluator.findForCast(cast, operand);
    if (decimalFloatEvaluator != null) {
      return decimalFloatEvaluator;
    }
    if (!isVectorized(cast)) {
      return batch -> checkedKernel.apply(batch.rowCount(), operand.evaluate(batch));
    }
    ResultBuffers buffers = new ResultBuffers();
    if (ExpressionTraits.isTimestampToDate(cast)) {
      return batch ->
          convertToDates((LongColumn) operand.evaluate(batch), batch.rowCount(), buffers);
    }
    return batch -> {
      int rowCount = batch.rowCount();
      ColumnVector column = operand.evaluate(batch);
      LongColumn longs = ExactVectors.narrowColumn(column, cast.operand().type(), rowCount);
      ColumnVector result = longs == null ? null : tryConvert(cast, longs, rowCount, buffers);
      if (longs != null && result == null) {
        result = tryConvert(cast, ExactVectors.measureBounds(longs, rowCount), rowCount, buffers);
      }
      return result != null ? result : checkedKernel.apply(rowCount, column);
    };
  }

  /**
   * Returns the factor by which the cast multiplies, or 0 if it is not a multiplication by a long.
   */
  private static long getFactor(Cast cast) {
    Type source = cast.operand().type();
    Type target = cast.type();
    if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
      return DateTimes.MICROSECONDS_PER_DAY;
    }
    int exponent = target.scale() - source.scale();
    return ExactVectors.isExactNumber(source)
            && ExactVectors.isExactNumber(target)
            && exponent >= 0
            && exponent <= Type.MAX_LONG_DECIMAL_PRECISION
        ? Decimals.getPowerOfTen(exponent)
        : 0;
  }

  private static boolean isExactToDouble(Cast cast) {
    Type source = cast.operand().type();
    return ExactVectors.isExactNumber(source)
        && source.scale() <= Type.MAX_LONG_DECIMAL_PRECISION
        && cast.type().kind() == TypeKind.DOUBLE;
  }

  /** Returns null if the bounds of {@code column} do not prove that the unchecked loop is right. */
  private static @Nullable ColumnVector tryConvert(
      Cast cast, LongColumn column, int rowCount, ResultBuffers buffers) {
    long[] source = column.values();
    long factor = getFactor(cast);
    if (factor == 0) {
      int scale = cast.operand().type().scale();
      boolean roundsOnce =
          scale == 0
              || (column.minimum() >= -MAX_EXACT_DOUBLE && column.maximum() <= MAX_EXACT_DOUBLE);
      return roundsOnce
          ? new DoubleColumn(
              divideValues(
                  source,
                  (double) Decimals.getPowerOfTen(scale),
                  buffers.getDoubles(rowCount),
                  rowCount),
              column.nulls())
          : null;
    }
    long minimum = ExactVectors.multiplyBound(column.minimum(), factor);
    long maximum = ExactVectors.multiplyBound(column.maximum(), factor);
    if (!ExactVectors.fitsType(minimum, maximum, cast.type())) {
      return null;
    }
    long[] values =
        factor == 1 ? source : multiplyValues(source, factor, buffers.getLongs(rowCount), rowCount);
    return ExactVectors.widenColumn(
        new LongColumn(values, column.nulls(), minimum, maximum), cast.type(), rowCount, buffers);
  }

  private static long[] multiplyValues(long[] source, long factor, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = source[row] * factor;
    }
    return values;
  }

  private static double[] divideValues(
      long[] source, double divisor, double[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = (double) source[row] / divisor;
    }
    return values;
  }

  private static LongColumn convertToDates(
      LongColumn timestamps, int rowCount, ResultBuffers buffers) {
    long[] source = timestamps.values();
    long[] dates = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      // A division is not vectorized. This estimate is at most one day off, and its remainder
      // corrects it.
      long estimate = ((source[row] >> 32) * DAY_RECIPROCAL) >> 35;
      long remainder = source[row] - estimate * DateTimes.MICROSECONDS_PER_DAY;
      dates[row] =
          estimate + (remainder >> 63) - ((DateTimes.MICROSECONDS_PER_DAY - 1 - remainder) >> 63);
    }
    return new LongColumn(
        dates,
        timestamps.nulls(),
        DateTimes.getDate(timestamps.minimum()),
        DateTimes.getDate(timestamps.maximum()));
  }
}
