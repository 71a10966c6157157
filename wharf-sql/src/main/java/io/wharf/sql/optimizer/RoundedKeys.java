package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Extends the input of an operator by the columns through which it compares its DECFLOAT keys. See
 * {@link ComparisonScale}. Each method takes rewritten columns, and returns others than DECFLOAT
 * unchanged.
 */
final class RoundedKeys {
  private final InexactExpressionRewriter expressions;
  private final OptimizerContext context;
  private final Map<Expression, Variable> columnsByValue = new HashMap<>();
  private PlanNode plan;

  RoundedKeys(PlanNode input, InexactExpressionRewriter expressions, OptimizerContext context) {
    this.plan = input;
    this.expressions = expressions;
    this.context = context;
  }

  /** Returns the input with all columns that have been defined. */
  PlanNode getPlan() {
    return plan;
  }

  Variable defineColumn(Expression value) {
    return columnsByValue.computeIfAbsent(
        value,
        _ -> {
          List<Assignment> assignments = new ArrayList<>();
          Variable column = context.toVariable(value, assignments);
          plan = Plans.appendColumns(plan, assignments);
          return column;
        });
  }

  Variable roundKey(Variable key) {
    return defineColumn(expressions.roundCompared(List.of(key)).getFirst());
  }

  /** The last key needs no rounding, since the order of its ties is open. */
  List<SortKey> roundOrdering(List<SortKey> keys) {
    List<SortKey> rounded = new ArrayList<>(keys);
    for (int index = 0; index < keys.size() - 1; index++) {
      SortKey key = keys.get(index);
      rounded.set(index, new SortKey(roundKey(key.variable()), key.descending(), key.nullsFirst()));
    }
    return rounded;
  }

  /** Returns {@code call} for groups of equal {@code groupKeys}, which are already rounded. */
  AggregateCall rewriteCall(AggregateCall call, List<Variable> groupKeys) {
    AggregateFunction function = call.function();
    List<Variable> arguments = call.arguments();
    List<SortKey> ordering = call.ordering();
    if (function == AggregateFunction.APPROX_COUNT_DISTINCT
        || (function == AggregateFunction.COUNT && call.distinct())) {
      arguments = mapAll(arguments, this::roundKey);
    } else if (function == AggregateFunction.MODE || call.distinct()) {
      arguments = mapAll(arguments, argument -> unifyEqualValues(argument, groupKeys));
      Map<Variable, Variable> unified = new HashMap<>();
      for (int index = 0; index < arguments.size(); index++) {
        unified.put(call.arguments().get(index), arguments.get(index));
      }
      ordering =
          mapAll(
              ordering,
              key ->
                  new SortKey(
                      unified.getOrDefault(key.variable(), key.variable()),
                      key.descending(),
                      key.nullsFirst()));
    } else {
      ordering = roundOrdering(ordering);
    }
    return new AggregateCall(
        call.output(),
        function,
        arguments,
        call.argumentTypes(),
        call.distinct(),
        call.filter(),
        ordering);
  }

  /**
   * Returns a column in which values that compare as equal are one of them, with all its digits.
   */
  private Variable unifyEqualValues(Variable column, List<Variable> groupKeys) {
    if (!column.type().isDecimalFloat()) {
      return column;
    }
    List<Variable> keys =
        concatenate(groupKeys, List.of(roundKey(column))).stream().distinct().toList();
    AggregateCall minimum = createMinimum(column);
    plan =
        new PlanNode.Window(
            plan,
            keys,
            /* ordering= */ List.of(),
            /* tieBreakers= */ List.of(),
            List.of(new WindowCall.Aggregated(minimum, WindowCall.Frame.DEFAULT)),
            /* rankLimit= */ 0);
    return minimum.output();
  }

  /** Returns the call that selects one of the equal values of the DECFLOAT {@code column}. */
  AggregateCall createMinimum(Variable column) {
    return new AggregateCall(
        context.duplicate(column),
        AggregateFunction.MIN,
        List.of(column),
        List.of(Type.DECFLOAT),
        false,
        null,
        List.of());
  }
}
