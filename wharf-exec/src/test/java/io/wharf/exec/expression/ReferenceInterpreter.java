package io.wharf.exec.expression;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;

/**
 * Evaluates one row on BigDecimal and String, sharing no code with the evaluators. Booleans are 0
 * and 1.
 */
final class ReferenceInterpreter {
  private final List<Object> row;

  /** The value of a variable is at the index of its id. */
  ReferenceInterpreter(List<Object> row) {
    this.row = row;
  }

  static Object toObject(Type type, Value value) {
    return value.isNull()
        ? null
        : value instanceof Value.BytesValue text
            ? text.toString()
            : Decimals.toBigDecimal(type, value);
  }

  static boolean hasValue(Object value, BigDecimal expected) {
    return value instanceof BigDecimal number && number.compareTo(expected) == 0;
  }

  /** Throws ArithmeticException on overflow or division by zero. */
  Object evaluate(Expression expression) {
    return switch (expression) {
      case Variable variable -> row.get(variable.id());
      case Expression.Constant constant -> toObject(constant.type(), constant.value());
      case Expression.Cast cast -> fitType(evaluate(cast.operand()), cast.type(), 0);
      case Call call ->
          fitType(
              evaluateCall(call), call.type(), call.function() == ScalarFunction.DIVIDE ? 6 : 1);
      case Expression.Comparison comparison ->
          compare(comparison.operator(), evaluate(comparison.left()), evaluate(comparison.right()));
      case Expression.And and -> combine(and.operands(), BigDecimal.ZERO);
      case Expression.Or or -> combine(or.operands(), BigDecimal.ONE);
      case Expression.Not not ->
          evaluate(not.operand()) instanceof BigDecimal value
              ? BigDecimal.ONE.subtract(value)
              : null;
      case Expression.IsNull isNull -> toBoolean(evaluate(isNull.operand()) == null);
      case Expression.InList in ->
          combine(
              Lists.mapAll(
                  in.elements(),
                  element ->
                      new Expression.Comparison(ComparisonOperator.EQUAL, in.operand(), element)),
              BigDecimal.ONE);
      case Expression.Case searched ->
          evaluate(
              searched.branches().stream()
                  .filter(branch -> hasValue(evaluate(branch.condition()), BigDecimal.ONE))
                  .map(Expression.When::result)
                  .findFirst()
                  .orElse(searched.otherwise()));
      case Expression.Coalesce coalesce ->
          coalesce.operands().stream()
              .map(this::evaluate)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      default -> throw new IllegalArgumentException(expression.toString());
    };
  }

  private Object evaluateCall(Call call) {
    Object first = evaluate(call.arguments().getFirst());
    Object last = evaluate(call.arguments().getLast());
    if (first == null || last == null) {
      return null;
    }
    return switch (call.function()) {
      case ADD -> ((BigDecimal) first).add((BigDecimal) last);
      case SUBTRACT -> ((BigDecimal) first).subtract((BigDecimal) last);
      case MULTIPLY -> ((BigDecimal) first).multiply((BigDecimal) last);
      case DIVIDE ->
          ((BigDecimal) first)
              .divide((BigDecimal) last, call.type().isInteger() ? 0 : 100, RoundingMode.DOWN);
      case CONCATENATE -> (String) first + last;
      case LENGTH -> BigDecimal.valueOf(((String) first).length());
      default -> throw new IllegalArgumentException(call.toString());
    };
  }

  private static Object fitType(Object value, Type type, int significantDigitCount) {
    if (!(value instanceof BigDecimal number)) {
      return value;
    }
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    if (type.isString()) {
      return number.toPlainString();
    }
    if (type.isInteger()
        ? rounded.unscaledValue().bitLength() >= (type.kind() == TypeKind.INTEGER ? 32 : 64)
        : rounded.precision() > type.precision()) {
      throw new ArithmeticException("overflow");
    }
    if (type.isInexact()
        && rounded.compareTo(number) != 0
        && (rounded.signum() == 0
            || number
                    .abs()
                    .movePointRight(type.scale() + 1 - significantDigitCount)
                    .compareTo(BigDecimal.ONE)
                < 0)) {
      throw new ArithmeticException("underflow");
    }
    return rounded;
  }

  private static Object compare(ComparisonOperator operator, Object left, Object right) {
    if (left == null || right == null) {
      return operator == ComparisonOperator.NOT_DISTINCT
          ? toBoolean(left == null && right == null)
          : null;
    }
    int order =
        left instanceof String text
            ? text.compareTo((String) right)
            : ((BigDecimal) left).compareTo((BigDecimal) right);
    return toBoolean(
        switch (operator) {
          case EQUAL, NOT_DISTINCT -> order == 0;
          case NOT_EQUAL -> order != 0;
          case LESS -> order < 0;
          case LESS_OR_EQUAL -> order <= 0;
          case GREATER -> order > 0;
          case GREATER_OR_EQUAL -> order >= 0;
        });
  }

  private Object combine(List<Expression> operands, BigDecimal decidingValue) {
    Object result = BigDecimal.ONE.subtract(decidingValue);
    for (Expression operand : operands) {
      Object value = evaluate(operand);
      if (hasValue(value, decidingValue)) {
        return value;
      }
      result = value == null ? null : result;
    }
    return result;
  }

  private static BigDecimal toBoolean(boolean value) {
    return value ? BigDecimal.ONE : BigDecimal.ZERO;
  }
}
