package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.text.ArrayText;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expands the right operand of ANY or ALL to its elements, if the statement's text lists them. */
final class ArrayOperands {
  private ArrayOperands() {}

  /** Returns null if {@code array} is not a constructor or a literal, or a cast of one. */
  static @Nullable List<Expression> bindElements(Expr array, Scope scope) {
    return switch (array) {
      case Expr.ArrayConstructor constructor ->
          Expressions.getChildren(ArrayCalls.construct(scope.bindAll(constructor.elements())));
      case Expr.Literal literal when literal.kind() == Expr.LiteralKind.STRING ->
          splitLiteral(scope.state().resolveLiteral(literal), scope.state());
      case Expr.Literal literal when literal.kind() == Expr.LiteralKind.NULL ->
          List.of(PlanBuilders.createNull(Type.UNKNOWN));
      case Expr.Cast(Expr operand, TypeName type, _) when type.array() -> {
        TypeName elementType = type.getElementType();
        scope.state().addDepth(1);
        List<Expression> elements =
            operand instanceof Expr.ArrayConstructor constructor
                ? scope.bindAll(constructor.elements())
                : bindElements(operand, scope);
        scope.state().addDepth(-1);
        yield elements == null
            ? null
            : Lists.mapAll(elements, element -> TypeResolver.castTo(element, elementType));
      }
      default -> null;
    };
  }

  private static List<Expression> splitLiteral(Expr.Literal literal, BindState state) {
    List<Expression> elements = new ArrayList<>();
    for (String element : ArrayText.parse(literal.text())) {
      Value value = element == null ? Value.NULL : Value.of(element);
      StoredText text = state.findStoredText();
      if (text != null) {
        text.observeLiteral(value, literal, elements.size());
      }
      Expression bound = new Expression.Constant(Type.UNKNOWN, value);
      elements.add(
          element == null
              ? bound
              : state
                  .getInt96Columns()
                  .adjustBinding(
                      new Expr.Literal(literal.kind(), element, literal.position()), bound));
    }
    return elements;
  }
}
