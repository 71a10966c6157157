package io.wharf.exec.expression;

import static io.wharf.type.DateTimes.MICROSECONDS_PER_HOUR;
import static io.wharf.type.DateTimes.MICROSECONDS_PER_MINUTE;

import io.wharf.exec.expression.LongFunctionEvaluator.Kernel;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.text.TimeUnitName;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.ZoneConverter;
import io.wharf.vector.Batch;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the frequent functions of a timestamp and a constant unit or interval. Whatever depends
 * on the calendar is computed once for each date.
 */
final class TimestampEvaluators {
  private static final Variable LOCAL_DATE = new Variable(0, "date", Type.DATE);
  private static final int MICROSECOND_SCALE = 6;

  /** A power of two. */
  private static final int CACHED_DATE_COUNT = 1024;

  private TimestampEvaluators() {}

  /**
   * Returns null if {@code call}, whose compiled operands are {@code arguments}, is no such
   * function.
   */
  static @Nullable Evaluator findEvaluator(
      Call call, Evaluator[] arguments, EvaluationContext context) {
    return switch (call.function()) {
      case EXTRACT, DATE_PART, DATE_TRUNC -> findUnitEvaluator(call, arguments[1], context);
      case ADD, SUBTRACT -> findShiftEvaluator(call, arguments[0]);
      default -> null;
    };
  }

  private static @Nullable Evaluator findUnitEvaluator(
      Call call, Evaluator operand, EvaluationContext context) {
    TypeKind kind = call.arguments().get(1).type().kind();
    if (call.arguments().size() != 2
        || (kind != TypeKind.TIMESTAMP && kind != TypeKind.TIMESTAMPTZ)
        || !(call.arguments().getFirst() instanceof Constant(var _, Value.BytesValue name))) {
      return null;
    }
    TimeUnitName unit = TimeUnitName.find(name.toString());
    // A function of a date column is memoized as a whole.
    if (unit == null
        || (call.arguments().get(1) instanceof Cast(Variable column, var _, var _)
            && column.type().equals(Type.DATE))) {
      return null;
    }
    ZoneConverter zone =
        new ZoneConverter(kind == TypeKind.TIMESTAMP ? ZoneOffset.UTC : context.timeZone());
    boolean truncates = call.function() == ScalarFunction.DATE_TRUNC;
    if (unit.compareTo(TimeUnitName.DAY) >= 0
        && unit.compareTo(truncates ? TimeUnitName.MILLENNIUM : TimeUnitName.ISO_YEAR) <= 0) {
      return compileForDates(
          call,
          new LongFunctionEvaluator(
              operand,
              (values, count) -> {
                for (int row = 0; row < count; row++) {
                  values[row] = DateTimes.getDate(zone.toLocal(values[row]));
                }
              },
              Type.DATE),
          context);
    }
    Kernel function = truncates ? findTruncation(unit, zone) : findField(unit, zone, call.type());
    return function == null ? null : new LongFunctionEvaluator(operand, function, call.type());
  }

  /**
   * Compiles {@code call} as a function of the local date, which {@link MemoizingEvaluator} serves.
   */
  private static Evaluator compileForDates(Call call, Evaluator dates, EvaluationContext context) {
    Expression unit = call.arguments().getFirst();
    Expression ofDate =
        call.function() == ScalarFunction.DATE_TRUNC
            ? new Cast(
                new Call(
                    call.function(),
                    List.of(unit, new Cast(LOCAL_DATE, Type.TIMESTAMP, false)),
                    Type.TIMESTAMP),
                call.type(),
                false)
            : new Call(call.function(), List.of(unit, LOCAL_DATE), call.type());
    Evaluator function = ExpressionCompiler.compileForSlices(ofDate, List.of(LOCAL_DATE), context);
    return batch -> function.evaluate(new Batch(batch.rowCount(), dates.evaluate(batch)));
  }

  private static @Nullable Kernel findTruncation(TimeUnitName unit, ZoneConverter zone) {
    return switch (unit) {
      case HOUR ->
          (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] -= Math.floorMod(zone.toLocal(values[row]), MICROSECONDS_PER_HOUR);
            }
          };
      case MINUTE ->
          (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] -= Math.floorMod(zone.toLocal(values[row]), MICROSECONDS_PER_MINUTE);
            }
          };
      default -> null;
    };
  }

  private static @Nullable Kernel findField(
      TimeUnitName unit, ZoneConverter zone, Type resultType) {
    if (resultType.kind() != TypeKind.DECIMAL
        || resultType.scale() != (unit == TimeUnitName.EPOCH ? MICROSECOND_SCALE : 0)) {
      return null;
    }
    return switch (unit) {
      case EPOCH -> (_, _) -> {};
      case HOUR ->
          (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] = DateTimes.getTime(zone.toLocal(values[row])) / MICROSECONDS_PER_HOUR;
            }
          };
      case MINUTE ->
          (values, count) -> {
            for (int row = 0; row < count; row++) {
              values[row] =
                  DateTimes.getTime(zone.toLocal(values[row])) / MICROSECONDS_PER_MINUTE % 60;
            }
          };
      default -> null;
    };
  }

  private static @Nullable Evaluator findShiftEvaluator(Call call, Evaluator operand) {
    if (call.arguments().getFirst().type().kind() != TypeKind.TIMESTAMP
        || !(call.arguments().getLast()
            instanceof Constant(var _, Value.Int128Value(long high, long low)))
        || Intervals.getMonths(high) == Integer.MIN_VALUE
        || Intervals.getDays(high) == Integer.MIN_VALUE
        || low == Long.MIN_VALUE) {
      return null;
    }
    Int128 interval = new Int128().set(high, low);
    if (call.function() == ScalarFunction.SUBTRACT) {
      IntervalArithmetic.negate(interval);
    }
    return new LongFunctionEvaluator(
        operand, new IntervalAddition(interval.getHigh(), interval.getLow()), call.type());
  }

  /** Adds an interval, with a direct-mapped cache of the sums of a date and its months and days. */
  private static final class IntervalAddition implements Kernel {
    private final long intervalHigh;
    private final long intervalLow;
    private long[] dates = {};
    private long[] shiftedMidnights = {};

    IntervalAddition(long intervalHigh, long intervalLow) {
      this.intervalHigh = intervalHigh;
      this.intervalLow = intervalLow;
    }

    @Override
    public void apply(long[] values, int count) {
      if (dates.length == 0) {
        dates = new long[CACHED_DATE_COUNT];
        shiftedMidnights = new long[CACHED_DATE_COUNT];
        Arrays.fill(dates, Long.MIN_VALUE);
      }
      for (int row = 0; row < count; row++) {
        values[row] = addInterval(values[row]);
      }
    }

    private long addInterval(long timestamp) {
      long date = DateTimes.getDate(timestamp);
      long midnight = date * DateTimes.MICROSECONDS_PER_DAY;
      int slot = (int) date & (CACHED_DATE_COUNT - 1);
      if (dates[slot] != date) {
        shiftedMidnights[slot] = DateTimes.addInterval(midnight, intervalHigh, 0);
        dates[slot] = date;
      }
      return DateTimes.addInterval(shiftedMidnights[slot] + (timestamp - midnight), 0, intervalLow);
    }
  }
}
