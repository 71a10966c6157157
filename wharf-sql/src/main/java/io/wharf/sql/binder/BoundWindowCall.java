package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.plan.WindowCall.BoundKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A window function call whose inputs are not yet columns. */
record BoundWindowCall(
    Target target,
    Partitioning partitioning,
    WindowCall.Unit unit,
    Edge start,
    Edge end,
    WindowCall.Exclusion exclusion) {
  /** What is computed over the frame. */
  sealed interface Target {}

  /** A ranking or navigation function. */
  record Builtin(WindowFunction function, List<Expression> arguments) implements Target {}

  /** An aggregate function. */
  record Aggregated(BoundAggregate aggregate) implements Target {}

  /** What the calls of one Window node share. */
  record Partitioning(List<Expression> keys, List<SortExpression> ordering) {}

  /**
   * One end of the frame.
   *
   * @param offset as in {@link WindowCall.Bound}
   */
  record Edge(BoundKind kind, @Nullable Expression offset) {
    private WindowCall.Bound createBound(Function<Expression, Variable> definer) {
      return new WindowCall.Bound(kind, offset == null ? null : definer.apply(offset));
    }
  }

  /** Adds one Window node for each partitioning, with {@code rewriter} applied to all inputs. */
  static PlanNode createPlan(
      PlanNode input,
      Map<BoundWindowCall, Variable> calls,
      UnaryOperator<Expression> rewriter,
      BindState state) {
    Map<Partitioning, List<BoundWindowCall>> groups = new LinkedHashMap<>();
    // A window with ORDER BY loses the input's order, which those without one must see.
    for (BoundWindowCall call :
        calls.keySet().stream()
            .sorted(Comparator.comparing(call -> !call.observesInputOrder()))
            .toList()) {
      groups.computeIfAbsent(call.partitioning, _ -> new ArrayList<>()).add(call);
    }
    PlanNode plan = input;
    for (Map.Entry<Partitioning, List<BoundWindowCall>> group : groups.entrySet()) {
      Projection projection = Projection.extend(plan, state);
      Function<Expression, Variable> definer =
          expression -> projection.define(rewriter.apply(expression));
      List<Variable> keys = group.getKey().keys.stream().map(definer).distinct().toList();
      List<SortKey> ordering =
          projection.defineOrdering(SortExpression.mapAll(group.getKey().ordering, rewriter));
      List<WindowCall> planCalls =
          Lists.mapAll(
              group.getValue(), call -> call.createCall(requireNonNull(calls.get(call)), definer));
      plan =
          new PlanNode.Window(
              projection.build(),
              keys,
              ordering,
              /* tieBreakers= */ List.of(),
              planCalls,
              /* rankLimit= */ 0);
    }
    return plan;
  }

  private boolean observesInputOrder() {
    return partitioning.ordering.isEmpty()
        && (!(target instanceof Aggregated(var aggregate))
            || unit == WindowCall.Unit.ROWS
            || aggregate.function().isOrderSensitive());
  }

  List<Expression> listInputs() {
    List<Expression> inputs = new ArrayList<>(partitioning.keys);
    partitioning.ordering.forEach(key -> inputs.add(key.expression()));
    inputs.addAll(
        switch (target) {
          case Builtin builtin -> builtin.arguments();
          case Aggregated aggregated -> aggregated.aggregate().getInputs();
        });
    return inputs;
  }

  BoundWindowCall mapArguments(UnaryOperator<List<Expression>> mapper) {
    Target mapped =
        switch (target) {
          case Builtin(var function, var arguments) ->
              new Builtin(function, mapper.apply(arguments));
          case Aggregated(var call) ->
              new Aggregated(call.withArguments(mapper.apply(call.arguments())));
        };
    return new BoundWindowCall(mapped, partitioning, unit, start, end, exclusion);
  }

  private WindowCall createCall(Variable output, Function<Expression, Variable> definer) {
    WindowCall.Frame frame =
        new WindowCall.Frame(unit, start.createBound(definer), end.createBound(definer), exclusion);
    return switch (target) {
      case Builtin(WindowFunction function, List<Expression> arguments) ->
          new WindowCall.Builtin(output, function, Lists.mapAll(arguments, definer), frame);
      case Aggregated(BoundAggregate aggregate) ->
          new WindowCall.Aggregated(aggregate.createCall(output, definer), frame);
    };
  }
}
