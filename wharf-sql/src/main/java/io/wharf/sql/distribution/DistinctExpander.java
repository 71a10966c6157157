package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a partial step to an aggregation of few groups whose DISTINCT calls have none. Otherwise
 * one task would receive all rows of a group and hold all of its values.
 *
 * <p>Each row is repeated once for each DISTINCT argument, and once for the other calls. A first
 * aggregation groups by those arguments too, each of which is NULL outside its own copy. A second
 * applies the DISTINCT calls to the now unique values, and picks the results of the others.
 */
final class DistinctExpander {
  /** One task aggregates fewer rows sooner than a further stage starts. */
  private static final double MIN_ROW_COUNT = 50_000;

  private static final Set<AggregateFunction> COUNTS =
      Set.of(
          AggregateFunction.COUNT,
          AggregateFunction.REGR_COUNT,
          AggregateFunction.APPROX_COUNT_DISTINCT);

  /** {@code filter} is null to take the values of all rows. */
  private record Argument(Variable value, @Nullable Variable filter) {}

  private final Aggregate aggregate;
  private final OptimizerContext context;
  private final Map<Argument, Variable> distinctColumns = new LinkedHashMap<>();

  /** The filters of the other calls, which are true only in the copy for those calls. */
  private final Map<Expression, Variable> filterColumns = new LinkedHashMap<>();

  private final Set<Variable> sharedColumns = new LinkedHashSet<>();
  private final List<AggregateCall> firstCalls = new ArrayList<>();
  private final List<AggregateCall> secondCalls = new ArrayList<>();

  private DistinctExpander(Aggregate aggregate, OptimizerContext context) {
    this.aggregate = aggregate;
    this.context = context;
  }

  /** Returns a plan with the outputs of {@code aggregate}, or null if it is best left as it is. */
  static @Nullable PlanNode tryExpand(Aggregate aggregate, OptimizerContext context) {
    return !aggregate.calls().stream().allMatch(DistinctExpander::isDecomposable)
            && aggregate.calls().stream()
                .allMatch(call -> call.distinct() ? isExpandable(call) : isDecomposable(call))
            && context.getEstimator().estimateRowCount(aggregate.input()) >= MIN_ROW_COUNT
            && DistinctSplitter.hasFewGroups(aggregate, context.getEstimator())
        ? new DistinctExpander(aggregate, context).expand()
        : null;
  }

  static boolean isDecomposable(AggregateCall call) {
    return call.function().isDecomposable(call.argumentTypes(), call.distinct());
  }

  private static boolean isExpandable(AggregateCall call) {
    return call.arguments().size() == 1
        && call.function().isDecomposable(call.argumentTypes(), false);
  }

  private PlanNode expand() {
    List<Variable> keys = aggregate.keys();
    sharedColumns.addAll(keys);
    List<Assignment> results = Plans.assignAll(keys, keys);
    for (AggregateCall call : aggregate.calls()) {
      results.add(
          new Assignment(
              call.output(), call.distinct() ? addDistinctCall(call) : addOtherCall(call)));
    }
    List<Variable> firstKeys = new ArrayList<>(keys);
    firstKeys.addAll(distinctColumns.values());
    if (!firstCalls.isEmpty()) {
      firstKeys.add(getFilterColumn(Expression.TRUE));
    }
    Aggregate first = new Aggregate(repeatRows(), firstKeys, firstCalls, Step.SINGLE);
    return new Project(new Aggregate(first, keys, secondCalls, Step.SINGLE), results);
  }

  private Variable addDistinctCall(AggregateCall call) {
    Variable column =
        distinctColumns.computeIfAbsent(
            new Argument(call.arguments().getFirst(), call.filter()),
            argument -> duplicate(argument.value()));
    return addSecondCall(call, call.function(), column, null);
  }

  private Expression addOtherCall(AggregateCall call) {
    Variable value = duplicate(call.output());
    Variable filter = getFilterColumn(call.filter() == null ? Expression.TRUE : call.filter());
    firstCalls.add(
        new AggregateCall(
            value,
            call.function(),
            call.arguments(),
            call.argumentTypes(),
            false,
            filter,
            List.of()));
    sharedColumns.addAll(call.arguments());
    Variable result =
        addSecondCall(call, AggregateFunction.ANY_VALUE, value, getFilterColumn(Expression.TRUE));
    // Without input, the first aggregation has no row to hold a count.
    return COUNTS.contains(call.function())
        ? new Expression.Coalesce(
            List.of(result, new Expression.Constant(result.type(), Value.of(0))), result.type())
        : result;
  }

  private Variable addSecondCall(
      AggregateCall original,
      AggregateFunction function,
      Variable argument,
      @Nullable Variable filter) {
    Variable result = duplicate(original.output());
    secondCalls.add(
        new AggregateCall(
            result,
            function,
            List.of(argument),
            List.of(argument.type()),
            false,
            filter,
            List.of()));
    return result;
  }

  private Expand repeatRows() {
    List<Map<Variable, Expression>> copies = new ArrayList<>();
    distinctColumns.forEach(
        (argument, column) -> copies.add(Map.of(column, selectValue(argument))));
    if (!filterColumns.isEmpty()) {
      Map<Variable, Expression> filters = new HashMap<>();
      filterColumns.forEach((filter, column) -> filters.put(column, filter));
      copies.add(filters);
    }
    List<Variable> outputs = new ArrayList<>(sharedColumns);
    outputs.addAll(distinctColumns.values());
    outputs.addAll(filterColumns.values());
    Function<Variable, Expression> defaultValue =
        column -> sharedColumns.contains(column) ? column : createNull(column);
    return new Expand(
        aggregate.input(),
        mapAll(
            copies,
            copy ->
                mapAll(outputs, column -> copy.getOrDefault(column, defaultValue.apply(column)))),
        outputs);
  }

  private static Expression selectValue(Argument argument) {
    Variable value = argument.value();
    return argument.filter() == null
        ? value
        : new Expression.Case(
            List.of(new Expression.When(argument.filter(), value)),
            createNull(value),
            value.type());
  }

  private static Expression createNull(Variable column) {
    return new Expression.Constant(column.type(), Value.NULL);
  }

  private Variable getFilterColumn(Expression filter) {
    return filterColumns.computeIfAbsent(
        filter, _ -> context.allocate("is_selected", Type.BOOLEAN));
  }

  private Variable duplicate(Variable variable) {
    return context.allocate(variable.name(), variable.type());
  }
}
