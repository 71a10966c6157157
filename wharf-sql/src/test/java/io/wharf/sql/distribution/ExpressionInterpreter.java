package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.SubqueryKind;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.Value.LongValue;
import io.wharf.vector.Ordering;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Evaluates expressions on integers, short decimals and dates one row at a time, by their
 * definitions.
 */
final class ExpressionInterpreter {
  private final BiFunction<PlanNode, Map<Variable, Value>, List<Map<Variable, Value>>>
      subqueryRunner;

  ExpressionInterpreter(
      BiFunction<PlanNode, Map<Variable, Value>, List<Map<Variable, Value>>> subqueryRunner) {
    this.subqueryRunner = subqueryRunner;
  }

  static Value evaluateConstant(Expression expression) {
    return new ExpressionInterpreter((_, _) -> List.of()).evaluate(expression, Map.of());
  }

  boolean isTrue(Expression predicate, Map<Variable, Value> row) {
    return evaluate(predicate, row).equals(Value.TRUE);
  }

  List<Value> evaluateAll(List<? extends Expression> expressions, Map<Variable, Value> row) {
    return mapAll(expressions, expression -> evaluate(expression, row));
  }

  Value evaluate(Expression expression, Map<Variable, Value> row) {
    return switch (expression) {
      case Variable variable -> requireNonNull(row.get(variable), variable::toString);
      case Constant constant -> constant.value();
      case Parameter _ -> throw new IllegalArgumentException("unbound " + expression);
      case Fail fail -> throw new WharfException(fail.sqlState(), fail.message());
      case Call call -> evaluateCall(call, evaluateAll(call.arguments(), row));
      case Cast cast -> convert(evaluate(cast.operand(), row), cast.operand().type(), cast.type());
      case Comparison(var operator, var left, var right) ->
          compare(operator, left.type(), evaluate(left, row), evaluate(right, row));
      case And(var operands) -> connect(operands, operand -> evaluate(operand, row), Value.FALSE);
      case Or(var operands) -> connect(operands, operand -> evaluate(operand, row), Value.TRUE);
      case Not(var operand) -> negate(evaluate(operand, row));
      case IsNull(var operand) -> Value.of(evaluate(operand, row).isNull());
      case InList(var operand, var elements) ->
          connect(
              elements,
              element -> evaluate(new Comparison(ComparisonOperator.EQUAL, operand, element), row),
              Value.TRUE);
      case Case searched ->
          evaluate(
              searched.branches().stream()
                  .filter(branch -> isTrue(branch.condition(), row))
                  .map(When::result)
                  .findFirst()
                  .orElse(searched.otherwise()),
              row);
      case Coalesce coalesce ->
          coalesce.operands().stream()
              .map(operand -> evaluate(operand, row))
              .filter(value -> !value.isNull())
              .findFirst()
              .orElse(Value.NULL);
      case Subquery subquery -> evaluateSubquery(subquery, row);
    };
  }

  static long toLong(Value value) {
    return value instanceof Value.Int128Value wide ? wide.low() : ((LongValue) value).value();
  }

  static Value toValue(long number, Type type) {
    return type.getPhysicalType() == PhysicalType.INT128
        ? new Value.Int128Value(number >> 63, number)
        : Value.of(number);
  }

  private Value evaluateSubquery(Subquery subquery, Map<Variable, Value> row) {
    List<Map<Variable, Value>> rows = subqueryRunner.apply(subquery.plan(), row);
    if (subquery.kind() == SubqueryKind.SCALAR && rows.size() > 1) {
      throw new WharfException(
          SqlState.CARDINALITY_VIOLATION, "a scalar subquery returned " + rows.size() + " rows");
    }
    return switch (subquery.kind()) {
      case SCALAR ->
          rows.isEmpty()
              ? Value.NULL
              : evaluate(subquery.plan().outputs().getFirst(), rows.getFirst());
      case EXISTS -> Value.of(!rows.isEmpty());
      case ANY ->
          connect(rows, inner -> evaluate(requireNonNull(subquery.test()), inner), Value.TRUE);
    };
  }

  private static Value evaluateCall(Call call, List<Value> arguments) {
    if (arguments.contains(Value.NULL)) {
      return Value.NULL;
    }
    long left = toLong(arguments.getFirst());
    long right = toLong(arguments.getLast());
    if (call.function() == ScalarFunction.DIVIDE && right == 0) {
      throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    long result =
        switch (call.function()) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case LEAST ->
              arguments.stream().mapToLong(ExpressionInterpreter::toLong).min().orElseThrow();
          case DIVIDE -> left / right;
          case MODULO -> left % right;
          case SHIFT_RIGHT -> left >> right;
          case BIT_AND -> left & right;
          default -> throw new IllegalArgumentException("unsupported " + call);
        };
    return toValue(result, call.type());
  }

  private static Value convert(Value value, Type source, Type target) {
    if (value.isNull() || source.isString()) {
      return value;
    }
    long number = toLong(value);
    if (source.kind() == TypeKind.DATE) {
      return Value.of(number * Intervals.MICROSECONDS_PER_DAY);
    }
    if (target.kind() == TypeKind.DATE) {
      return Value.of(Math.floorDiv(number, Intervals.MICROSECONDS_PER_DAY));
    }
    return toValue(
        BigDecimal.valueOf(number, source.scale())
            .setScale(target.scale(), RoundingMode.HALF_UP)
            .unscaledValue()
            .longValueExact(),
        target);
  }

  private static Value compare(ComparisonOperator operator, Type type, Value left, Value right) {
    if (left.isNull() || right.isNull()) {
      return operator == ComparisonOperator.NOT_DISTINCT
          ? Value.of(left.equals(right))
          : Value.NULL;
    }
    int order = Ordering.compare(type, left, right);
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

  /** AND if {@code decisive} is false, OR if it is true. */
  private static <T> Value connect(List<T> operands, Function<T, Value> evaluator, Value decisive) {
    Value result = negate(decisive);
    for (T operand : operands) {
      Value value = evaluator.apply(operand);
      if (value.equals(decisive)) {
        return decisive;
      }
      result = value.isNull() ? value : result;
    }
    return result;
  }

  private static Value negate(Value value) {
    return value.isNull() ? value : Value.of(value.equals(Value.FALSE));
  }
}
