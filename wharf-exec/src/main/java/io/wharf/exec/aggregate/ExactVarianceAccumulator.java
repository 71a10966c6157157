package io.wharf.exec.aggregate;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.Decimals;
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
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Variances and standard deviations of integers and decimals, from the exact count, sum and sum of
 * squares of the unscaled values. Only the result is rounded.
 */
final class ExactVarianceAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SQUARES = 2;
  private static final int WIDTH = 3;

  /** The size of a BigInteger of 320 bits, which holds any sum of squares. */
  private static final int OVERFLOW_BYTES = 96;

  private static final MathContext PRECISION = new MathContext(2 * Type.MAX_DECIMAL_PRECISION);

  private final AggregateFunction function;
  private final int inputScale;
  private final Type resultType;

  /** Each total is its entry here plus its entry, if any, in {@link #overflows}. */
  private long[] totals = {};

  private @Nullable BigInteger[] overflows = {};
  private long overflowCount;

  ExactVarianceAccumulator(AggregateFunction function, int inputScale, Type resultType) {
    this.function = function;
    this.inputScale = inputScale;
    this.resultType = resultType;
  }

  @Override
  public void reserveGroups(int groupCount) {
    totals = States.grow(totals, (long) WIDTH * groupCount);
    if (overflows.length < totals.length) {
      overflows = Arrays.copyOf(overflows, totals.length);
    }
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
      if (low == (int) low && high == low >> 63) {
        addLong(offset + SUM, low);
        addLong(offset + SQUARES, low * low);
      } else {
        BigInteger value = Int128.toBigInteger(high, low);
        addOverflow(offset + SUM, value);
        addOverflow(offset + SQUARES, value.multiply(value));
      }
    }
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      int position = bytes.getStart(row);
      for (int i = 0; i < WIDTH; i++) {
        int length = bytes.data()[position++];
        addOverflow(WIDTH * ids[row] + i, new BigInteger(bytes.data(), position, length));
        position += length;
      }
    }
  }

  /** A state has each total as a length byte and its two's complement. */
  @Override
  public void appendState(int group, ColumnBuilder output) {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    for (int i = 0; i < WIDTH; i++) {
      byte[] total = getTotal(WIDTH * group + i).toByteArray();
      state.write(total.length);
      state.writeBytes(total);
    }
    output.appendBytes(state.toByteArray(), 0, state.size());
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    int offset = WIDTH * group;
    BigInteger count = getTotal(offset + COUNT);
    boolean sample =
        function == AggregateFunction.VAR_SAMP || function == AggregateFunction.STDDEV_SAMP;
    BigInteger divisor = count.multiply(sample ? count.subtract(BigInteger.ONE) : count);
    if (divisor.signum() == 0) {
      output.appendNull();
      return;
    }
    BigInteger dividend =
        count.multiply(getTotal(offset + SQUARES)).subtract(getTotal(offset + SUM).pow(2));
    BigDecimal variance =
        new BigDecimal(dividend, 2 * inputScale).divide(new BigDecimal(divisor), PRECISION);
    boolean deviation =
        function == AggregateFunction.STDDEV_POP || function == AggregateFunction.STDDEV_SAMP;
    BigDecimal result = deviation ? variance.sqrt(PRECISION) : variance;
    Decimals.checkUnderflow(result, resultType);
    output.appendValue(Decimals.toValue(resultType, result));
  }

  @Override
  public long getRetainedBytes() {
    return 16L * totals.length + OVERFLOW_BYTES * overflowCount;
  }

  private void addLong(int index, long addend) {
    long total = totals[index] + addend;
    if (((totals[index] ^ total) & (addend ^ total)) < 0) {
      addOverflow(index, BigInteger.valueOf(totals[index]));
      total = addend;
    }
    totals[index] = total;
  }

  private void addOverflow(int index, BigInteger addend) {
    BigInteger previous = overflows[index];
    overflowCount += previous == null ? 1 : 0;
    overflows[index] = previous == null ? addend : previous.add(addend);
  }

  private BigInteger getTotal(int index) {
    return Objects.requireNonNullElse(overflows[index], BigInteger.ZERO)
        .add(BigInteger.valueOf(totals[index]));
  }
}
