package io.wharf.exec.scan;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.List;
import java.util.function.Function;

/**
 * Evaluates predicates one boxed row at a time, in three-valued logic. A variable's id is its index
 * plus one.
 */
final class NaiveEvaluator {
  private NaiveEvaluator() {}

  static Value evaluate(Expression expression, List<Value> row) {
    return switch (expression) {
      case Variable variable -> row.get(variable.id() - 1);
      case Expression.Constant constant -> constant.value();
      case Expression.IsNull(var operand) -> Value.of(evaluate(operand, row).isNull());
      case Expression.Not(var operand) -> {
        Value value = evaluate(operand, row);
        yield value.isNull() ? value : Value.of(value.equals(Value.FALSE));
      }
      case Expression.And(var operands) ->
          combine(operands, Value.FALSE, operand -> evaluate(operand, row));
      case Expression.Or(var operands) ->
          combine(operands, Value.TRUE, operand -> evaluate(operand, row));
      case Expression.InList(var operand, var elements) ->
          combine(
              elements,
              Value.TRUE,
              element -> compare(ComparisonOperator.EQUAL, operand, element, row));
      case Expression.Coalesce(var operands, var _) -> {
        Value first = evaluate(operands.getFirst(), row);
        yield first.isNull() ? evaluate(operands.getLast(), row) : first;
      }
      case Expression.Comparison(var operator, var left, var right) ->
          compare(operator, left, right, row);
      default -> throw new IllegalArgumentException("unexpected expression " + expression);
    };
  }

  private static Value combine(
      List<Expression> operands, Value decisive, Function<Expression, Value> evaluator) {
    Value result = Value.of(decisive.equals(Value.FALSE));
    for (Expression operand : operands) {
      Value value = evaluator.apply(operand);
      if (value.equals(decisive)) {
        return value;
      }
      result = value.isNull() ? value : result;
    }
    return result;
  }

  private static Value compare(
      ComparisonOperator operator, Expression left, Expression right, List<Value> row) {
    Value leftValue = evaluate(left, row);
    Value rightValue = evaluate(right, row);
    if (leftValue.isNull() || rightValue.isNull()) {
      return operator == ComparisonOperator.NOT_DISTINCT
          ? Value.of(leftValue.equals(rightValue))
          : Value.NULL;
    }
    int order = Ordering.compare(left.type(), leftValue, rightValue);
    return Value.of(
        switch (operator) {
          case EQUAL, NOT_DISTINCT -> order == 0;
          case NOT_EQUAL -> order != 0;
          case LESS -> order < 0;
          case LESS_OR_EQUAL -> order <= 0;
          case GREATER -> order > 0;
          case GREATER_OR_EQUAL -> order >= 0;
        });
  }
}
