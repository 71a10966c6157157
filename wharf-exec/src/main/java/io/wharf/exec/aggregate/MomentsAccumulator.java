package io.wharf.exec.aggregate;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import java.util.Arrays;

/**
 * Variances, covariances and regressions of floats, from means and sums of squared deviations that
 * are merged pairwise. Arguments are (y, x); a function of one argument uses it for both.
 */
final class MomentsAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int MEAN_X = 1;
  private static final int MEAN_Y = 2;
  private static final int SUM_XX = 3;
  private static final int SUM_YY = 4;
  private static final int SUM_XY = 5;

  /**
   * A group's first values. Its means are relative to them, so that a large offset costs no
   * precision.
   */
  private static final int ORIGIN_X = 6;

  private static final int ORIGIN_Y = 7;
  private static final int WIDTH = 8;

  private final AggregateFunction function;
  private final double[] addend = new double[WIDTH];
  private double[] moments = {};

  MomentsAccumulator(AggregateFunction function) {
    this.function = function;
  }

  @Override
  public void reserveGroups(int groupCount) {
    moments = States.grow(moments, (long) WIDTH * groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    double[] yValues = ((DoubleColumn) arguments.getColumn(0)).values();
    double[] xValues =
        ((DoubleColumn) arguments.getColumn(arguments.columns().length - 1)).values();
    addend[COUNT] = 1;
    addend[MEAN_X] = 0;
    addend[MEAN_Y] = 0;
    for (int row = 0; row < groups.getRowCount(); row++) {
      addend[ORIGIN_Y] = yValues[row];
      addend[ORIGIN_X] = xValues[row];
      addend[SUM_XX] = Double.isFinite(addend[ORIGIN_X]) ? 0 : Double.NaN;
      addend[SUM_YY] = Double.isFinite(addend[ORIGIN_Y]) ? 0 : Double.NaN;
      addend[SUM_XY] = addend[SUM_XX] + addend[SUM_YY];
      mergeAddend(WIDTH * ids[row]);
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      for (int i = 0; i < WIDTH; i++) {
        addend[i] = States.readDouble((BytesColumn) states, row, i);
      }
      mergeAddend(WIDTH * ids[row]);
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    if (moments[WIDTH * group + COUNT] == 0) {
      output.appendNull();
      return;
    }
    long[] words = new long[WIDTH];
    Arrays.setAll(words, i -> Double.doubleToRawLongBits(moments[WIDTH * group + i]));
    States.appendWords(output, words);
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int offset = WIDTH * group;
    if (!hasResult(offset)) {
      output.appendNull();
      return;
    }
    output.appendDouble(computeResult(offset));
  }

  @Override
  public long getRetainedBytes() {
    return 8L * moments.length;
  }

  private void mergeAddend(int offset) {
    double previousCount = moments[offset + COUNT];
    if (previousCount == 0) {
      System.arraycopy(addend, 0, moments, offset, WIDTH);
      return;
    }
    double count = previousCount + addend[COUNT];
    double fraction = addend[COUNT] / count;
    double weight = previousCount * fraction;
    double deltaX =
        (addend[ORIGIN_X] - moments[offset + ORIGIN_X])
            + (addend[MEAN_X] - moments[offset + MEAN_X]);
    double deltaY =
        (addend[ORIGIN_Y] - moments[offset + ORIGIN_Y])
            + (addend[MEAN_Y] - moments[offset + MEAN_Y]);
    moments[offset + COUNT] = count;
    shiftMean(offset, ORIGIN_X, MEAN_X, deltaX * fraction);
    shiftMean(offset, ORIGIN_Y, MEAN_Y, deltaY * fraction);
    moments[offset + SUM_XX] += addend[SUM_XX] + deltaX * deltaX * weight;
    moments[offset + SUM_YY] += addend[SUM_YY] + deltaY * deltaY * weight;
    moments[offset + SUM_XY] += addend[SUM_XY] + deltaX * deltaY * weight;
    // Infinite input makes the sums NaN, so an infinite sum is an overflow.
    if (Double.isInfinite(moments[offset + SUM_XX])
        || Double.isInfinite(moments[offset + SUM_YY])) {
      throw States.createOverflowError(Type.DOUBLE);
    }
  }

  /** An origin absorbs the values that are not finite, whose differences would be NaN. */
  private void shiftMean(int offset, int originIndex, int meanIndex, double shift) {
    if (Double.isFinite(moments[offset + originIndex]) && Double.isFinite(addend[originIndex])) {
      moments[offset + meanIndex] += shift;
    } else {
      moments[offset + originIndex] += addend[originIndex];
    }
  }

  private boolean hasResult(int offset) {
    return switch (function) {
      case VAR_SAMP, STDDEV_SAMP, COVAR_SAMP -> moments[offset + COUNT] > 1;
      case CORR -> moments[offset + SUM_XX] != 0 && moments[offset + SUM_YY] != 0;
      case REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> moments[offset + SUM_XX] != 0;
      default -> moments[offset + COUNT] > 0;
    };
  }

  private double computeResult(int offset) {
    double count = moments[offset + COUNT];
    double sumXx = moments[offset + SUM_XX];
    double sumYy = moments[offset + SUM_YY];
    double sumXy = moments[offset + SUM_XY];
    double meanX = moments[offset + ORIGIN_X] + moments[offset + MEAN_X];
    double meanY = moments[offset + ORIGIN_Y] + moments[offset + MEAN_Y];
    return switch (function) {
      case VAR_POP, COVAR_POP -> sumXy / count;
      case VAR_SAMP, COVAR_SAMP -> sumXy / (count - 1);
      case STDDEV_POP -> Math.sqrt(sumXy / count);
      case STDDEV_SAMP -> Math.sqrt(sumXy / (count - 1));
      case CORR -> Math.clamp(sumXy / (Math.sqrt(sumXx) * Math.sqrt(sumYy)), -1, 1);
      case REGR_AVGX -> meanX;
      case REGR_AVGY -> meanY;
      case REGR_SXX -> sumXx;
      case REGR_SYY -> sumYy;
      case REGR_SXY -> sumXy;
      case REGR_SLOPE -> sumXy / sumXx;
      case REGR_INTERCEPT -> meanY - meanX * sumXy / sumXx;
      case REGR_R2 -> sumYy == 0 ? 1 : (sumXy / sumXx) * (sumXy / sumYy);
      default -> throw new IllegalArgumentException(function + " is not computed from moments");
    };
  }
}
