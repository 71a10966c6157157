package io.wharf.sql.binder;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate call whose inputs are not yet columns.
 *
 * @param filter null without a FILTER clause
 */
record BoundAggregate(
    AggregateFunction function,
    List<Expression> arguments,
    boolean distinct,
    @Nullable Expression filter,
    List<SortExpression> ordering,
    Type resultType) {
  List<Expression> getInputs() {
    List<Expression> inputs = new ArrayList<>(arguments);
    ordering.forEach(key -> inputs.add(key.expression()));
    if (filter != null) {
      inputs.add(filter);
    }
    return inputs;
  }

  BoundAggregate mapInputs(UnaryOperator<Expression> mapper) {
    return new BoundAggregate(
        function,
        Lists.mapAll(arguments, mapper),
        distinct,
        filter == null ? null : mapper.apply(filter),
        SortExpression.mapAll(ordering, mapper),
        resultType);
  }

  /** A sort key that is an argument is replaced with it. */
  BoundAggregate withArguments(List<Expression> newArguments) {
    List<SortExpression> newOrdering =
        SortExpression.mapAll(
            ordering,
            key -> arguments.contains(key) ? newArguments.get(arguments.indexOf(key)) : key);
    return new BoundAggregate(function, newArguments, distinct, filter, newOrdering, resultType);
  }

  /**
   * Returns a {@code string_agg} of {@code text} with this call's other clauses. DISTINCT sorts, as
   * in PostgreSQL.
   */
  BoundAggregate toStringAggregate(Expression text, String delimiter) {
    return new BoundAggregate(
        AggregateFunction.STRING_AGG,
        List.of(text, PlanBuilders.createText(delimiter)),
        distinct,
        filter,
        sortDistinctArguments().ordering,
        Type.TEXT);
  }

  /** With DISTINCT, appends to the sort keys each argument that is neither one nor a constant. */
  BoundAggregate sortDistinctArguments() {
    List<SortExpression> keys = new ArrayList<>(ordering);
    for (Expression argument : distinct ? arguments : List.<Expression>of()) {
      Expression comparable = ComparisonKeys.requireComparable(argument);
      if (!(argument instanceof Expression.Constant)
          && keys.stream().noneMatch(key -> key.expression().equals(argument))) {
        keys.add(new SortExpression(comparable, false, false));
      }
    }
    return new BoundAggregate(function, arguments, distinct, filter, keys, resultType);
  }

  /**
   * Returns an equivalent whose arguments are evaluated once, although DISTINCT or ORDER BY also
   * sorts by them.
   */
  BoundAggregate shareDistinctArguments(BindState state) {
    return distinct
            || ordering.stream()
                .map(SortExpression::expression)
                .filter(arguments::contains)
                .anyMatch(ExpressionAnalysis::isVolatile)
        ? withArguments(
            Lists.mapAll(arguments, argument -> state.getSharedOperands().share(argument, 2)))
        : this;
  }

  BoundAggregate withFilter(Expression newFilter) {
    return new BoundAggregate(function, arguments, distinct, newFilter, ordering, resultType);
  }

  /** Returns the plan's call, whose inputs are the columns that {@code definer} provides. */
  AggregateCall createCall(Variable output, Function<Expression, Variable> definer) {
    return new AggregateCall(
        output,
        function,
        Lists.mapAll(arguments, definer),
        Expressions.getTypes(arguments),
        distinct,
        filter == null ? null : definer.apply(filter),
        Lists.mapAll(
            ordering,
            key ->
                new SortKey(definer.apply(key.expression()), key.descending(), key.nullsFirst())));
  }
}
