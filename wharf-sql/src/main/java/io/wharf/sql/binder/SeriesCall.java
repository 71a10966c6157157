package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A bound call of {@code generate_series}. */
record SeriesCall(Expression start, Expression stop, Expression step) {
  static final String FUNCTION_NAME = "generate_series";

  static SeriesCall bind(Expr.FunctionCall call, Scope scope) {
    List<Expression> arguments = scope.bindAll(call.arguments());
    Type type = findValueType(arguments);
    if (type == null) {
      throw WharfException.format(
              SqlState.UNDEFINED_FUNCTION,
              "function %s(%s) does not exist",
              FUNCTION_NAME,
              String.join(
                  ", ", Lists.mapAll(arguments, argument -> argument.type().kind().getSqlName())))
          .withPosition(call.position());
    }
    BindState state = scope.state();
    Type stepType = type.isInteger() || type.kind() == TypeKind.DECIMAL ? type : Type.INTERVAL;
    Expression step = arguments.size() == 3 ? arguments.getLast() : PlanBuilders.createInteger(1);
    return new SeriesCall(
        state.coerce(arguments.get(0), type, CastContext.IMPLICIT),
        state.coerce(arguments.get(1), type, CastContext.IMPLICIT),
        state.coerce(step, stepType, CastContext.IMPLICIT));
  }

  static SeriesCall countTo(Expression stop) {
    return new SeriesCall(PlanBuilders.createInteger(1), stop, PlanBuilders.createInteger(1));
  }

  /** Returns null if no overload accepts {@code arguments}. */
  private static @Nullable Type findValueType(List<Expression> arguments) {
    if (arguments.size() != 2 && arguments.size() != 3) {
      return null;
    }
    for (Type type : List.of(Type.INTEGER, Type.BIGINT)) {
      if (convertAll(arguments, type)) {
        return type;
      }
    }
    if (convertAll(arguments, Decimals.DEFAULT_TYPE)) {
      return Coercions.getCommonType(FUNCTION_NAME, arguments);
    }
    List<Expression> bounds = arguments.subList(0, 2);
    if (!convertAll(bounds, Type.TIMESTAMPTZ)
        || arguments.size() == 2
        || !convertAll(arguments.subList(2, 3), Type.INTERVAL)) {
      return null;
    }
    List<TypeKind> kinds = Lists.mapAll(bounds, bound -> bound.type().kind());
    return kinds.contains(TypeKind.TIMESTAMP) && !kinds.contains(TypeKind.TIMESTAMPTZ)
        ? Type.TIMESTAMP
        : Type.TIMESTAMPTZ;
  }

  private static boolean convertAll(List<Expression> arguments, Type type) {
    return arguments.stream()
        .allMatch(argument -> Coercions.canCoerce(argument.type(), type, CastContext.IMPLICIT));
  }

  SeriesCall mapArguments(UnaryOperator<Expression> mapper) {
    return new SeriesCall(mapper.apply(start), mapper.apply(stop), mapper.apply(step));
  }

  /**
   * Returns the keys that sort one input row's values in the order that {@code plan} gives them.
   */
  List<SortExpression> createOrdering(PlanNode.Series plan) {
    if (step.equals(PlanBuilders.createInteger(1))) {
      return List.of(new SortExpression(plan.value(), false, false));
    }
    return List.of(
        new SortExpression(plan.createAscendingValue(), false, false),
        new SortExpression(plan.value(), true, false));
  }

  /** Repeats each row of {@code input} for each element of the series, which is {@code value}. */
  PlanNode.Series createPlan(PlanNode input, Variable value, BindState state) {
    Projection projection = Projection.extend(input, state);
    Variable startColumn = projection.append("start", start);
    Variable stopColumn = projection.append("stop", stop);
    Variable stepColumn = projection.append("step", step);
    return new PlanNode.Series(
        projection.build(),
        startColumn,
        stopColumn,
        stepColumn,
        value,
        false,
        /* ordered= */ false);
  }
}
