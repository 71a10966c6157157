package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SelectItem;
import org.jspecify.annotations.Nullable;

/** Derives the name of an output column that has no alias, as PostgreSQL does. */
final class ColumnNames {
  private static final String ANONYMOUS = "?column?";

  private ColumnNames() {}

  static String deriveName(SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    String name = findOwnName(item.expression());
    if (name != null) {
      return name;
    }
    return deriveFallbackName(item.expression());
  }

  private static String deriveFallbackName(Expr expression) {
    return switch (expression) {
      case Expr.Subscript subscript -> deriveFallbackName(subscript.array());
      case Expr.FunctionCall slice when slice.name().equals("array_slice") ->
          deriveFallbackName(slice.arguments().getFirst());
      case Expr.Cast cast -> cast.type().name();
      case Expr.Case _ -> "case";
      default -> ANONYMOUS;
    };
  }

  /** Returns the name that survives an enclosing cast or CASE, or null if there is none. */
  private static @Nullable String findOwnName(Expr expression) {
    return switch (expression) {
      case Expr.ColumnReference column -> column.name();
      case Expr.FunctionCall call ->
          call.name().equals("array_slice")
              ? findOwnName(call.arguments().getFirst())
              : call.name().substring(call.name().indexOf('.') + 1);
      case Expr.FieldSelection selection -> selection.name();
      case Expr.Cast cast -> findOwnName(cast.operand());
      case Expr.TryCast cast -> findOwnName(cast.operand());
      case Expr.Case conditional -> findOwnName(conditional.otherwise());
      case Expr.ArrayConstructor _, Expr.ArraySubquery _ -> "array";
      case Expr.Subscript subscript -> findOwnName(subscript.array());
      case Expr.Exists _ -> "exists";
      case Expr.ScalarSubquery subquery -> deriveFirstColumnName(subquery.query());
      default -> null;
    };
  }

  private static String deriveFirstColumnName(Query query) {
    return switch (query.body()) {
      case Query.Select select -> deriveName(select.items().getFirst());
      case Query.ValuesList _ -> "column1";
      case Query.SetOperation operation -> deriveFirstColumnName(operation.operands().getFirst());
    };
  }
}
