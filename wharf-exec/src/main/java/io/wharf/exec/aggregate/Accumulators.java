package io.wharf.exec.aggregate;

import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Int128Column;
import java.util.ArrayList;
import java.util.List;

/** Chooses the accumulator of a call. */
public final class Accumulators {
  private Accumulators() {}

  public static Accumulator create(AggregateCall call) {
    AggregateFunction function = call.function();
    if (!call.distinct() || function.ignoresDuplicates()) {
      return createOrdered(call);
    }
    if (function.isDecomposable(call.argumentTypes(), true)) {
      return new DistinctCountAccumulator();
    }
    return new DistinctAccumulator(getInputTypes(call), createOrdered(call));
  }

  /** Returns the columns that {@link Accumulator#addInput} takes: arguments, then sort keys. */
  static List<Variable> getInputs(AggregateCall call) {
    List<Variable> inputs = new ArrayList<>(call.arguments());
    if (call.function().isOrderSensitive()) {
      for (SortKey key : call.ordering()) {
        if (!inputs.contains(key.variable())) {
          inputs.add(key.variable());
        }
      }
    }
    return inputs;
  }

  public static Type getStateType(AggregateCall call) {
    return call.function().getStateType(call.argumentTypes(), call.distinct());
  }

  /** Converts the states of an exact average to those of the sum of the same values. */
  public static Int128Column extractExactSums(BytesColumn averages, int rowCount) {
    return ExactSumAccumulator.extractSums(averages, rowCount);
  }

  /** Appends a sum or an average of the bigint or decimal {@code type}, or throws 22003. */
  public static void appendExactResult(Int128 result, Type type, ColumnBuilder output) {
    if (type.kind() == TypeKind.DECIMAL) {
      result.requirePrecision(type);
      output.appendInt128(result.getHigh(), result.getLow());
    } else if (type.isDecimalFloat()) {
      output.appendInt128(result.getHigh(), result.getLow());
    } else if (result.fitsLong()) {
      output.appendLong(result.getLow());
    } else {
      throw States.createOverflowError(type);
    }
  }

  private static List<Type> getInputTypes(AggregateCall call) {
    return Expressions.getTypes(getInputs(call));
  }

  private static Accumulator createOrdered(AggregateCall call) {
    if (call.isPercentileOfWords()) {
      return new PercentileAccumulator(
          call.function(),
          call.argumentTypes().getFirst(),
          call.ordering().getFirst().descending());
    }
    return call.function().isOrderSensitive() && !call.ordering().isEmpty()
        ? new OrderedAccumulator(
            call.function(),
            getInputTypes(call),
            SortColumn.resolve(call.ordering(), getInputs(call)),
            call.isDistinctByOrdering())
        : createUnordered(call);
  }

  private static Accumulator createUnordered(AggregateCall call) {
    AggregateFunction function = call.function();
    List<Type> types = call.argumentTypes();
    // A mean of exact values is a DECFLOAT if the plan computes with it.
    Type resultType =
        call.output().type().isDecimalFloat()
            ? Type.DECFLOAT
            : function.resolve(types).resultType();
    return switch (function) {
      case COUNT, REGR_COUNT -> new CountAccumulator();
      case SUM, AVG -> {
        boolean average = function == AggregateFunction.AVG;
        Type type = types.getFirst();
        if (type.kind() == TypeKind.INTERVAL) {
          yield new IntervalSumAccumulator(average);
        }
        if (type.isDecimalFloat()) {
          yield new DecimalFloatSumAccumulator(average);
        }
        yield type.getPhysicalType() == PhysicalType.DOUBLE
            ? new DoubleSumAccumulator(average, resultType)
            : new ExactSumAccumulator(average, type.scale(), resultType);
      }
      case MIN, MAX, ANY_VALUE ->
          switch (resultType.getPhysicalType()) {
            case LONG -> new LongFoldAccumulator(function);
            case DOUBLE -> new DoubleExtremeAccumulator(function);
            case INT128, BYTES -> new ExtremeAccumulator(function, resultType);
          };
      case BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, BIT_XOR -> new LongFoldAccumulator(function);
      case VAR_POP,
          VAR_SAMP,
          STDDEV_POP,
          STDDEV_SAMP,
          COVAR_POP,
          COVAR_SAMP,
          CORR,
          REGR_AVGX,
          REGR_AVGY,
          REGR_SXX,
          REGR_SYY,
          REGR_SXY,
          REGR_SLOPE,
          REGR_INTERCEPT,
          REGR_R2 ->
          resultType.equals(Type.DOUBLE)
              ? new MomentsAccumulator(function)
              : new ExactVarianceAccumulator(function, types.getFirst(), resultType);
      case STRING_AGG -> new StringAggAccumulator();
      case MIN_BY, MAX_BY -> new KeyedExtremeAccumulator(function, types);
      case APPROX_PERCENTILE -> new DigestAccumulator();
      case APPROX_COUNT_DISTINCT -> new SketchAccumulator(types);
      case PERCENTILE_CONT, PERCENTILE_DISC, MODE, FIRST_ELEMENT ->
          throw new IllegalArgumentException(function.getSqlName() + " has no ordering");
    };
  }
}
