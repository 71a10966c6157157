package io.wharf.sql.explain;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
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
import io.wharf.sql.plan.Variable;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Renders expressions for people. A variable's id is shown only if its name is ambiguous. */
final class ExpressionPrinter {
  private static final int MAX_PRINTED_ELEMENTS = 10;

  private final Map<String, Variable> firstVariablesByName = new HashMap<>();

  String printAll(List<? extends Expression> expressions) {
    return String.join(", ", Lists.mapAll(expressions, this::print));
  }

  String print(Expression expression) {
    return switch (expression) {
      case Variable variable ->
          firstVariablesByName.computeIfAbsent(variable.name(), _ -> variable).equals(variable)
              ? variable.name()
              : variable.name() + "#" + variable.id();
      case Constant constant -> printConstant(constant);
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Call call when call.function().isOperator() ->
          (call.arguments().size() == 1 ? "" : printOperand(call.arguments().getFirst()) + " ")
              + call.function().getSqlName()
              + " "
              + printOperand(call.arguments().getLast());
      case Call call when call.function() == ScalarFunction.KEYED_HASH ->
          "keyed_hash(<secret>, " + print(call.arguments().getLast()) + ")";
      case Call call -> call.function().getSqlName() + "(" + printAll(call.arguments()) + ")";
      case Cast cast -> printOperand(cast.operand()) + "::" + cast.type();
      case Comparison(var operator, var left, var right) ->
          printOperand(left) + " " + operator.getSymbol() + " " + printOperand(right);
      case And(var operands) -> printConnective(" AND ", operands);
      case Or(var operands) -> printConnective(" OR ", operands);
      case Not(IsNull(var operand)) -> printOperand(operand) + " IS NOT NULL";
      case Not(var operand) -> "NOT " + printOperand(operand);
      case IsNull(var operand) -> printOperand(operand) + " IS NULL";
      case InList(var operand, var elements) ->
          printOperand(operand)
              + " IN ("
              + (elements.size() > MAX_PRINTED_ELEMENTS
                  ? elements.size() + " elements"
                  : printAll(elements))
              + ")";
      case Case searched -> {
        StringJoiner text = new StringJoiner(" ", "CASE ", " END");
        searched
            .branches()
            .forEach(
                branch ->
                    text.add(
                        "WHEN " + print(branch.condition()) + " THEN " + print(branch.result())));
        yield text.add("ELSE " + print(searched.otherwise())).toString();
      }
      case Coalesce coalesce -> "coalesce(" + printAll(coalesce.operands()) + ")";
      case Fail fail -> "fail('" + fail.message() + "')";
      case Subquery subquery -> subquery.kind() + "(subquery)";
    };
  }

  static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private String printConnective(String separator, List<Expression> operands) {
    return String.join(
        separator,
        Lists.mapAll(
            operands,
            operand ->
                operand instanceof And || operand instanceof Or
                    ? printOperand(operand)
                    : print(operand)));
  }

  private String printOperand(Expression operand) {
    return switch (operand) {
      case Comparison _, And _, Or _, Not _, IsNull _, InList _ -> "(" + print(operand) + ")";
      case Call call when call.function().isOperator() -> "(" + print(operand) + ")";
      case Variable _,
          Constant _,
          Parameter _,
          Call _,
          Cast _,
          Expression.Condition _,
          Case _,
          Coalesce _,
          Fail _,
          Subquery _ ->
          print(operand);
    };
  }

  private static String printConstant(Constant constant) {
    return constant.value().isNull()
        ? "NULL"
        : quote(
            constant.type(),
            new TextCodec(ZoneOffset.UTC).format(constant.type(), constant.value()));
  }

  private static String quote(Type type, String text) {
    return switch (type.kind()) {
      case BOOLEAN -> String.valueOf(text.equals("t"));
      case SMALLINT, INTEGER, BIGINT, DECIMAL, DECFLOAT, REAL, DOUBLE -> text;
      default -> "'" + text.replace("'", "''") + "'";
    };
  }
}
