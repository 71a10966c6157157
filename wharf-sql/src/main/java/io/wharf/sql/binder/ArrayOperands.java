package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Expressions;
import io.wharf.sql.function.Coercions;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands the right operand of ANY or ALL to its elements. There is no array type. */
final class ArrayOperands {
  /** One element of a one-dimensional array literal, quoted or bare, with its terminator. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,(?!$)|$)",
          Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private ArrayOperands() {}

  static List<Expression> bindElements(Expr array, Scope scope) {
    return switch (array) {
      case Expr.ArrayConstructor constructor ->
          Coercions.coerceToCommonType("ARRAY", scope.bindAll(constructor.elements()));
      case Expr.Literal literal when literal.kind() == Expr.LiteralKind.STRING ->
          parseElements(literal.text());
      case Expr.Literal literal when literal.kind() == Expr.LiteralKind.NULL ->
          List.of(Plans.createNull(Type.UNKNOWN));
      case Expr.Cast(Expr operand, TypeName type, _) when type.array() -> {
        TypeName elementType = new TypeName(type.name(), type.modifiers(), false, type.position());
        scope.state().addDepth(1);
        List<Expression> elements =
            operand instanceof Expr.ArrayConstructor constructor
                ? scope.bindAll(constructor.elements())
                : bindElements(operand, scope);
        scope.state().addDepth(-1);
        yield Expressions.mapAll(elements, element -> TypeResolver.castTo(element, elementType));
      }
      case Expr.FunctionCall call when call.name().equals("current_schemas") ->
          SessionFunctions.bindCurrentSchemas(scope.bindAll(call.arguments()), scope.state());
      default ->
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "ANY and ALL require a subquery, an ARRAY constructor or an array literal");
    };
  }

  private static List<Expression> parseElements(String literal) {
    String text = literal.strip();
    if (text.startsWith("{") && text.endsWith("}")) {
      String content = text.substring(1, text.length() - 1).strip();
      List<Expression> elements = new ArrayList<>();
      Matcher matcher = ELEMENT.matcher(content);
      int end = 0;
      while (matcher.find()) {
        String quoted = matcher.group(1);
        String element =
            quoted == null ? matcher.group(2).strip() : ESCAPE.matcher(quoted).replaceAll("$1");
        boolean isNull = quoted == null && element.equalsIgnoreCase("null");
        elements.add(
            new Expression.Constant(Type.UNKNOWN, isNull ? Value.NULL : Value.of(element)));
        end = matcher.end();
      }
      if (end == content.length()) {
        return elements;
      }
    }
    throw WharfException.format(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"%s\"", literal);
  }
}
