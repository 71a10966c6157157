package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;

/**
 * Rewrites aggregates into forms that distribute and cache better: an average becomes a sum and a
 * count, equal calls are computed once, and a lone DISTINCT argument or mode becomes a grouping
 * step.
 */
final class AggregateRewriter {
  private static final Type COUNT_AS_DECIMAL = Type.decimal(Type.MAX_LONG_DECIMAL_PRECISION, 0);

  private final OptimizerContext context;
  private final PlanNode input;
  private final List<AggregateCall> calls = new ArrayList<>();

  private AggregateRewriter(PlanNode input, OptimizerContext context) {
    this.input = input;
    this.context = context;
  }

  static PlanNode rewrite(PlanNode original, OptimizerContext context) {
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, context));
    return node instanceof Aggregate aggregate
        ? new AggregateRewriter(aggregate.input(), context).rewriteAggregate(aggregate)
        : node;
  }

  private PlanNode rewriteAggregate(Aggregate aggregate) {
    List<Assignment> results = Plans.passThrough(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      results.add(
          new Assignment(
              call.output(),
              isSplittableAverage(call)
                  ? splitAverage(call)
                  : addCall(call.output(), call.function(), call)));
    }
    boolean isLoneMode =
        calls.size() == 1
            && calls.getFirst().function() == AggregateFunction.MODE
            && calls.getFirst().filter() == null
            && !calls.getFirst().distinct();
    return new Project(
        isLoneMode ? countModeValues(aggregate.keys()) : groupDistinctArguments(aggregate.keys()),
        results);
  }

  /**
   * Counts have a partial step. NULL is counted as 0, so it is the result only if there is no
   * value.
   */
  private PlanNode countModeValues(List<Variable> keys) {
    AggregateCall mode = calls.getFirst();
    Variable count = context.allocate("count", Type.BIGINT);
    PlanNode counts =
        new Aggregate(
            input,
            concatenate(keys, mode.arguments()).stream().distinct().toList(),
            List.of(
                new AggregateCall(
                    count,
                    AggregateFunction.COUNT,
                    mode.arguments(),
                    mode.argumentTypes(),
                    false,
                    null,
                    List.of())),
            Step.SINGLE);
    List<SortKey> ordering =
        List.of(
            new SortKey(count, true, false),
            new SortKey(
                mode.arguments().getFirst(), mode.ordering().getFirst().descending(), false));
    return new Aggregate(
        counts,
        keys,
        List.of(
            new AggregateCall(
                mode.output(),
                AggregateFunction.FIRST_ELEMENT,
                mode.arguments(),
                mode.argumentTypes(),
                false,
                null,
                ordering)),
        Step.SINGLE);
  }

  private static boolean isSplittableAverage(AggregateCall call) {
    return call.function() == AggregateFunction.AVG
        && (CastUnwrapper.isExact(call.argumentTypes().getFirst())
            || call.argumentTypes().getFirst().equals(Type.DOUBLE));
  }

  /** The sum of no values is NULL, so the division never sees a count of 0. */
  private Expression splitAverage(AggregateCall average) {
    Type sumType = AggregateFunction.SUM.resolve(average.argumentTypes()).resultType();
    Variable sum = addCall(context.allocate("sum", sumType), AggregateFunction.SUM, average);
    Variable count =
        addCall(context.allocate("count", Type.BIGINT), AggregateFunction.COUNT, average);
    Expression dividend =
        sumType.isInteger()
            ? new Cast(sum, Type.decimal(Type.MAX_DECIMAL_PRECISION, 0), false)
            : sum;
    if (sumType.equals(Type.DOUBLE)) {
      // Negative zeros have the sum -0, but the mean 0.
      dividend =
          new Call(
              ScalarFunction.ADD,
              List.of(sum, new Expression.Constant(sumType, new Value.DoubleValue(0))),
              sumType);
    }
    Expression divisor =
        new Cast(count, sumType.equals(Type.DOUBLE) ? Type.DOUBLE : COUNT_AS_DECIMAL, false);
    return new Call(ScalarFunction.DIVIDE, List.of(dividend, divisor), average.output().type());
  }

  /**
   * Returns the output of {@code function} on the arguments of {@code source}: an earlier one, or
   * {@code output}.
   */
  private Variable addCall(Variable output, AggregateFunction function, AggregateCall source) {
    boolean distinct = source.distinct() && !function.ignoresDuplicates();
    boolean countsRows =
        function == AggregateFunction.COUNT
            && !distinct
            && source.arguments().stream()
                .allMatch(argument -> Nullability.isNeverNull(argument, input));
    List<Variable> arguments = countsRows ? List.of() : source.arguments();
    List<SortKey> ordering = function.isOrderSensitive() ? source.ordering() : List.of();
    for (AggregateCall call : calls) {
      if (call.function() == function
          && call.output().type().equals(output.type())
          && call.arguments().equals(arguments)
          && call.distinct() == distinct
          && Objects.equals(call.filter(), source.filter())
          && call.ordering().equals(ordering)) {
        return call.output();
      }
    }
    calls.add(
        new AggregateCall(
            output,
            function,
            arguments,
            countsRows ? List.of() : source.argumentTypes(),
            distinct,
            source.filter(),
            ordering));
    return output;
  }

  /**
   * Without this, a DISTINCT aggregate that has no partial step would run on one task for each
   * group.
   */
  private PlanNode groupDistinctArguments(List<Variable> keys) {
    boolean needsGrouping =
        calls.stream()
            .anyMatch(
                call ->
                    call.distinct() && !call.function().isDecomposable(call.argumentTypes(), true));
    if (!needsGrouping
        || !calls.stream()
            .allMatch(
                call ->
                    call.distinct()
                        && call.filter() == null
                        && call.ordering().isEmpty()
                        && call.arguments().equals(calls.getFirst().arguments()))) {
      return new Aggregate(input, keys, calls, Step.SINGLE);
    }
    List<Variable> distinctKeys =
        List.copyOf(new LinkedHashSet<>(concatenate(keys, calls.getFirst().arguments())));
    return new Aggregate(
        new Aggregate(input, distinctKeys, List.of(), Step.SINGLE),
        keys,
        mapAll(
            calls,
            call ->
                new AggregateCall(
                    call.output(),
                    call.function(),
                    call.arguments(),
                    call.argumentTypes(),
                    false,
                    null,
                    List.of())),
        Step.SINGLE);
  }
}
