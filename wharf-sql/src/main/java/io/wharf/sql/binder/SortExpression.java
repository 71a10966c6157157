package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.ComparisonKeys;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A bound ORDER BY item, before it is projected to a column. */
record SortExpression(Expression expression, boolean descending, boolean nullsFirst) {
  static List<SortExpression> bindAll(List<OrderItem> items, Function<Expr, Expression> binder) {
    return Lists.mapAll(
        items,
        item ->
            new SortExpression(
                ComparisonKeys.requireComparable(binder.apply(item.expression())),
                item.descending(),
                item.nullsFirst()));
  }

  static List<SortExpression> mapAll(List<SortExpression> keys, UnaryOperator<Expression> mapper) {
    return Lists.mapAll(keys, key -> key.withExpression(mapper.apply(key.expression)));
  }

  SortExpression withExpression(Expression newExpression) {
    return new SortExpression(newExpression, descending, nullsFirst);
  }
}
