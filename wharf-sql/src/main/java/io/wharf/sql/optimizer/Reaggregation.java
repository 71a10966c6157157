package io.wharf.sql.optimizer;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;

/**
 * Computes an aggregate call from its own results for finer groups.
 *
 * @param outerCall combines those results
 * @param result has the type of the original call, and reads the output of {@code outerCall}
 */
public record Reaggregation(AggregateCall outerCall, Expression result) {
  public static boolean supportsCall(AggregateCall call) {
    boolean combinesResults =
        switch (call.function()) {
          case COUNT, MIN, MAX, ANY_VALUE, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, BIT_XOR -> true;
          case SUM -> hasRoomForSums(call.argumentTypes().getFirst());
          default -> false;
        };
    return combinesResults && !call.distinct() && call.ordering().isEmpty();
  }

  /** {@code innerResult} holds the results of {@code call} for the finer groups. */
  public static Reaggregation create(
      AggregateCall call, Variable innerResult, OptimizerContext context) {
    boolean isCount = call.function() == AggregateFunction.COUNT;
    AggregateFunction function = isCount ? AggregateFunction.SUM : call.function();
    List<Type> types = List.of(innerResult.type());
    Variable output = context.allocate(function.getSqlName(), function.resolve(types).resultType());
    Type type = call.output().type();
    Expression result = output.type().equals(type) ? output : new Cast(output, type, false);
    return new Reaggregation(
        new AggregateCall(output, function, List.of(innerResult), types, false, null, List.of()),
        isCount ? replaceNull(result, 0) : result);
  }

  static Expression replaceNull(Expression count, long replacement) {
    return new Coalesce(
        List.of(count, new Constant(Type.BIGINT, Value.of(replacement))), Type.BIGINT);
  }

  /** The sum of a finer group overflows only after ten million of the greatest values. */
  private static boolean hasRoomForSums(Type type) {
    return type.isInteger()
        || (type.kind() == TypeKind.DECIMAL && type.precision() <= Type.MAX_DECIMAL_PRECISION - 7);
  }
}
