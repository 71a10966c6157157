package io.wharf.exec.aggregate;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;

/**
 * Variances and standard deviations of integers and decimals, from the exact count, sum and sum of
 * squares of the unscaled values. Only the result is rounded.
 */
final class ExactVarianceAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SQUARES = 2;
  private static final int WIDTH = 3;

  private static final MathContext PRECISION = new MathContext(2 * Type.MAX_DECIMAL_PRECISION);

  private final AggregateFunction function;
  private final Type inputType;
  private final Type resultType;

  /** Each total is its entry here plus its entry in {@link #overflows}. */
  private long[] totals = {};

  private final DecimalTotals overflows = new DecimalTotals();

  ExactVarianceAccumulator(AggregateFunction function, Type inputType, Type resultType) {
    this.function = function;
    this.inputType = inputType;
    this.resultType = resultType;
  }

  @Override
  public void reserveGroups(int groupCount) {
    totals = States.grow(totals, (long) WIDTH * groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    ColumnVector column = arguments.getColumn(0);
    long[] lows = column instanceof Int128Column wide ? wide.low() : ((LongColumn) column).values();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int offset = WIDTH * ids[row];
      long low = lows[row];
      long high = column instanceof Int128Column wide ? wide.high()[row] : low >> 63;
      totals[offset + COUNT]++;
      if (low == (int) low && high == low >> 63 && !inputType.isDecimalFloat()) {
        addLong(offset + SUM, low);
        addLong(offset + SQUARES, low * low);
      } else {
        BigDecimal value =
            inputType.isDecimalFloat()
                ? new DecimalFloat().set(high, low, inputType).toBigDecimal()
                : new Int128().set(high, low).toBigDecimal(0);
        overflows.addTerm(offset + SUM, value);
        overflows.addTerm(offset + SQUARES, value.multiply(value));
      }
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      ByteBuffer state = ByteBuffer.wrap(bytes.data()).position(bytes.getStart(row));
      for (int i = 0; i < WIDTH; i++) {
        overflows.addTerm(WIDTH * ids[row] + i, DecimalTotals.decodeTotal(state));
      }
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    for (int i = 0; i < WIDTH; i++) {
      state.writeBytes(DecimalTotals.encodeTotal(getTotal(WIDTH * group + i)));
    }
    output.appendBytes(state.toByteArray(), 0, state.size());
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int offset = WIDTH * group;
    BigDecimal count = getTotal(offset + COUNT);
    boolean sample =
        function == AggregateFunction.VAR_SAMP || function == AggregateFunction.STDDEV_SAMP;
    BigDecimal divisor = count.multiply(sample ? count.subtract(BigDecimal.ONE) : count);
    if (divisor.signum() == 0) {
      output.appendNull();
      return;
    }
    BigDecimal dividend =
        count.multiply(getTotal(offset + SQUARES)).subtract(getTotal(offset + SUM).pow(2));
    int inputScale = inputType.isDecimalFloat() ? 0 : inputType.scale();
    BigDecimal variance = dividend.scaleByPowerOfTen(-2 * inputScale).divide(divisor, PRECISION);
    boolean deviation =
        function == AggregateFunction.STDDEV_POP || function == AggregateFunction.STDDEV_SAMP;
    BigDecimal result = deviation ? variance.sqrt(PRECISION) : variance;
    Accumulators.appendExactResult(
        resultType.isDecimalFloat()
            ? new DecimalFloat().set(result).encode(new Int128())
            : new Int128().setSignificant(result, resultType),
        resultType,
        output);
  }

  @Override
  public long getRetainedBytes() {
    return 8L * totals.length + overflows.getRetainedBytes();
  }

  private void addLong(int index, long addend) {
    long total = totals[index] + addend;
    if (((totals[index] ^ total) & (addend ^ total)) < 0) {
      overflows.addTerm(index, BigDecimal.valueOf(totals[index]));
      total = addend;
    }
    totals[index] = total;
  }

  private BigDecimal getTotal(int index) {
    return overflows.getTotal(index).add(BigDecimal.valueOf(totals[index]));
  }
}
