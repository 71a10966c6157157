package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.ComparisonKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A bound ORDER BY item, before it is projected to a column. */
record SortExpression(Expression expression, boolean descending, boolean nullsFirst) {
  static List<SortExpression> bindAll(List<OrderItem> items, Function<Expr, Expression> binder) {
    List<SortExpression> keys = new ArrayList<>();
    for (OrderItem item : items) {
      if (item.expression() instanceof Expr.Row row) {
        // Within a row, NULL is greatest. The call keeps an element from naming or numbering an
        // output.
        keys.addAll(
            bindAll(
                Lists.mapAll(
                    row.elements(),
                    element ->
                        new OrderItem(
                            element instanceof Expr.Row
                                ? element
                                : Expr.FunctionCall.ofScalar(
                                    "coalesce", List.of(element), element.position()),
                            item.descending(),
                            item.descending())),
                binder));
      } else {
        keys.add(
            new SortExpression(
                ComparisonKeys.requireComparable(binder.apply(item.expression())),
                item.descending(),
                item.nullsFirst()));
      }
    }
    return keys;
  }

  /** Returns the number of keys that {@link #bindAll} gives, where each field of a row is one. */
  static int countKeys(List<OrderItem> items) {
    return items.stream().mapToInt(item -> countFields(item.expression())).sum();
  }

  private static int countFields(Expr expression) {
    return expression instanceof Expr.Row row
        ? row.elements().stream().mapToInt(SortExpression::countFields).sum()
        : 1;
  }

  static List<SortExpression> mapAll(List<SortExpression> keys, UnaryOperator<Expression> mapper) {
    return Lists.mapAll(keys, key -> key.withExpression(mapper.apply(key.expression)));
  }

  SortExpression withExpression(Expression newExpression) {
    return new SortExpression(newExpression, descending, nullsFirst);
  }
}
