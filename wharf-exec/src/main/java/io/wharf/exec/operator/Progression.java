package io.wharf.exec.operator;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.ZoneConverter;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.LongStream;

/** The values of one {@code generate_series} call, readable from any index. */
sealed interface Progression {
  /** Steps of days or months depend on the calendar, so their values are listed. */
  int MAX_CALENDAR_STEP_COUNT = 1 << 24;

  /** Returns the number of values, at most {@link Long#MAX_VALUE}. */
  long count();

  /** Returns {@code length} values from index {@code first}, possibly in {@code buffer}. */
  ColumnVector read(long first, int length, long[] buffer);

  /** Returns the progression of non-null arguments, where {@code type} is that of the values. */
  static Progression create(Type type, Value start, Value stop, Value step, ZoneId timeZone) {
    if (!(start instanceof Value.LongValue(long first))) {
      return Wide.create(toBigInteger(start), toBigInteger(stop), toBigInteger(step));
    }
    long last = ((Value.LongValue) stop).value();
    if (!(step instanceof Value.Int128Value(long high, long low))) {
      return Linear.create(first, last, ((Value.LongValue) step).value());
    }
    boolean zoned = type.kind() == TypeKind.TIMESTAMPTZ;
    int days = Intervals.getDays(high);
    if (high == 0) {
      return Linear.create(first, last, low);
    }
    if (!zoned && Intervals.getMonths(high) == 0 && low == 0 && Math.abs((long) days) < 1 << 26) {
      return Linear.create(first, last, days * Intervals.MICROSECONDS_PER_DAY);
    }
    return Listed.create(first, last, high, low, zoned ? timeZone : ZoneOffset.UTC);
  }

  private static BigInteger toBigInteger(Value value) {
    Value.Int128Value wide = (Value.Int128Value) value;
    return Int128.toBigInteger(wide.high(), wide.low());
  }

  private static void requireNonZeroStep(int sign) {
    if (sign == 0) {
      throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
  }

  /** 64-bit values. Arithmetic wraps only in intermediate results. */
  record Linear(long start, long step, long count) implements Progression {
    static Linear create(long start, long stop, long step) {
      requireNonZeroStep(Long.signum(step));
      if (step > 0 ? start > stop : start < stop) {
        return new Linear(start, step, 0);
      }
      long stepCount =
          step > 0
              ? Long.divideUnsigned(stop - start, step)
              : Long.divideUnsigned(start - stop, -step);
      return new Linear(start, step, stepCount + 1 > 0 ? stepCount + 1 : Long.MAX_VALUE);
    }

    @Override
    public ColumnVector read(long first, int length, long[] buffer) {
      long value = start + first * step;
      for (int i = 0; i < length; i++) {
        buffer[i] = value;
        value += step;
      }
      long last = buffer[length - 1];
      return new LongColumn(buffer, null, Math.min(buffer[0], last), Math.max(buffer[0], last));
    }
  }

  /** Decimals of more than 18 digits. */
  record Wide(BigInteger start, BigInteger step, long count) implements Progression {
    static Wide create(BigInteger start, BigInteger stop, BigInteger step) {
      requireNonZeroStep(step.signum());
      BigInteger distance = stop.subtract(start);
      if (distance.signum() == -step.signum()) {
        return new Wide(start, step, 0);
      }
      BigInteger stepCount = distance.divide(step).min(BigInteger.valueOf(Long.MAX_VALUE - 1));
      return new Wide(start, step, stepCount.longValue() + 1);
    }

    @Override
    public ColumnVector read(long first, int length, long[] buffer) {
      long[] highs = new long[length];
      Int128 value = new Int128().set(start.add(step.multiply(BigInteger.valueOf(first))));
      Int128 increment = new Int128().set(step);
      for (int i = 0; i < length; i++) {
        if (i > 0) {
          value.add(increment.getHigh(), increment.getLow());
        }
        highs[i] = value.getHigh();
        buffer[i] = value.getLow();
      }
      return new Int128Column(highs, buffer, null);
    }
  }

  /** Timestamps, each the previous one plus an interval. */
  record Listed(long[] values) implements Progression {
    static Listed create(long start, long stop, long stepHigh, long stepLow, ZoneId timeZone) {
      int sign = Ordering.compareInt128(TypeKind.INTERVAL, stepHigh, stepLow, 0, 0);
      requireNonZeroStep(sign);
      ZoneConverter zone = new ZoneConverter(timeZone);
      long[] values =
          LongStream.iterate(
                  start,
                  value -> sign > 0 ? value <= stop : value >= stop,
                  value -> DateTimes.addInterval(value, stepHigh, stepLow, zone))
              .limit(MAX_CALENDAR_STEP_COUNT + 1)
              .toArray();
      if (values.length > MAX_CALENDAR_STEP_COUNT) {
        throw WharfException.format(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "generate_series with a step of days or months exceeds %d values",
            MAX_CALENDAR_STEP_COUNT);
      }
      return new Listed(values);
    }

    @Override
    public long count() {
      return values.length;
    }

    @Override
    public ColumnVector read(long first, int length, long[] buffer) {
      System.arraycopy(values, (int) first, buffer, 0, length);
      return LongColumn.ofUnbounded(buffer, null);
    }
  }
}
