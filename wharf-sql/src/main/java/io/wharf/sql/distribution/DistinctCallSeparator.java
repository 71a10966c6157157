package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.OrderedPlan;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.optimizer.Reaggregation;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a partial step to the DISTINCT calls of few groups that have none. Otherwise one task would
 * receive all rows of a group and hold all of its values. A count whose sets could not spill is
 * treated alike.
 *
 * <p>Each DISTINCT argument gets its own copy of the input, which is grouped by that argument
 * first. The other calls share one copy. The results are then united, and combined by their keys.
 * An input with a join costs more than carrying the other calls' results along, so it is read once
 * if there is only one such argument.
 */
final class DistinctCallSeparator {

  private DistinctCallSeparator() {}

  /** Returns a plan with the outputs of {@code aggregate}, or null if it is best left as it is. */
  static @Nullable PlanNode trySeparate(
      Aggregate aggregate,
      Predicate<Aggregate> hasOversizedSets,
      long maxSetBytes,
      OptimizerContext context,
      DynamicFilterPlanner dynamicFilters) {
    if (aggregate.calls().stream().noneMatch(call -> needsGrouping(call) || call.isDistinctCount())
        || !FastPath.SEPARATE_DISTINCT_CALLS.admits(
            context.getEstimator().estimateRowCount(aggregate.input()))) {
      return null;
    }
    List<AggregateCall> groupedCalls =
        DistinctSplitter.hasFewGroups(aggregate, context.getEstimator())
            ? listGroupedCalls(aggregate, hasOversizedSets)
            : listGroupedCallsOfTotals(aggregate, maxSetBytes, context.getEstimator());
    // A shared input loses its order. Only sort keys can restore it.
    boolean observesOrder =
        aggregate.calls().stream().anyMatch(DistinctCallSeparator::observesArrival);
    if (groupedCalls.isEmpty()
        || (observesOrder
            && isStreamedInOrder(aggregate.input())
            && !context.isCopyable(aggregate.input()))) {
      return null;
    }
    FastPath.SEPARATE_DISTINCT_CALLS.recordUse();
    Map<List<Variable>, List<AggregateCall>> callsByInputs = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      callsByInputs
          .computeIfAbsent(
              groupedCalls.contains(call) ? listGroupedInputs(call) : List.of(),
              _ -> new ArrayList<>())
          .add(call);
    }
    List<AggregateCall> plainCalls = callsByInputs.getOrDefault(List.of(), List.of());
    if (callsByInputs.size() == 2
        && !plainCalls.isEmpty()
        && plainCalls.stream().allMatch(Reaggregation::supportsCall)
        && PlanNodes.containsMatch(aggregate.input(), PlanNode.Join.class::isInstance)) {
      return aggregateInOnePass(aggregate, groupedCalls, context);
    }
    OrderedPlan source =
        observesOrder
            ? OrderedPlan.deferSort(aggregate.input())
            : new OrderedPlan(aggregate.input(), List.of());
    // A copy of a scan would get no dynamic filter, and widen the read set.
    PlanNode input =
        dynamicFilters.filtersAnyScan(source.plan())
            ? context.share(source.plan())
            : context.makeRepeatable(source.plan());
    List<PlanNode> branches = new ArrayList<>();
    callsByInputs.forEach(
        (groupedInputs, calls) -> {
          PlanNode rows = groupedInputs.isEmpty() ? source.restoreOrder(input) : input;
          PlanNode branch =
              padWithNulls(
                  aggregateCalls(rows, aggregate.keys(), groupedInputs, calls),
                  aggregate.outputs());
          branches.add(context.copyPlan(branch));
        });
    List<Variable> columns = new ArrayList<>(aggregate.keys());
    List<AggregateCall> results = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable column = context.allocate(call.output().name(), call.output().type());
      columns.add(column);
      results.add(
          new AggregateCall(
              call.output(),
              AggregateFunction.ANY_VALUE,
              List.of(column),
              List.of(column.type()),
              false,
              null,
              List.of()));
    }
    return new Aggregate(
        new PlanNode.UnionAll(branches, columns), aggregate.keys(), results, Step.SINGLE);
  }

  /** Returns whether {@code call} sees its rows in the order of their arrival. */
  private static boolean observesArrival(AggregateCall call) {
    return call.function().isOrderSensitive() && call.ordering().isEmpty() && !call.distinct();
  }

  /** Returns whether one thread streams the rows of {@code node} from a series or from VALUES. */
  private static boolean isStreamedInOrder(PlanNode node) {
    if (node instanceof Project
        || node instanceof PlanNode.Filter
        || node instanceof PlanNode.Limit
        || node instanceof PlanNode.Window) {
      return isStreamedInOrder(PlanNodes.getChildren(node).getFirst());
    }
    return node instanceof PlanNode.Series || node instanceof PlanNode.Values;
  }

  /** Computes the other calls for each value of the only DISTINCT argument, and combines those. */
  private static PlanNode aggregateInOnePass(
      Aggregate aggregate, List<AggregateCall> groupedCalls, OptimizerContext context) {
    Set<Variable> innerKeys = new LinkedHashSet<>(aggregate.keys());
    List<AggregateCall> innerCalls = new ArrayList<>();
    List<AggregateCall> outerCalls = new ArrayList<>();
    List<Expression> results = new ArrayList<>(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      if (groupedCalls.contains(call)) {
        innerKeys.addAll(listGroupedInputs(call));
        outerCalls.add(removeDistinct(call));
        results.add(call.output());
      } else {
        Variable innerResult = context.allocate(call.output().name(), call.output().type());
        Reaggregation outer = Reaggregation.create(call, innerResult, context);
        innerCalls.add(call.withOutput(innerResult));
        outerCalls.add(outer.outerCall());
        results.add(outer.result());
      }
    }
    PlanNode values =
        new Aggregate(aggregate.input(), List.copyOf(innerKeys), innerCalls, Step.SINGLE);
    return new Project(
        new Aggregate(values, aggregate.keys(), outerCalls, Step.SINGLE),
        Plans.assignAll(aggregate.outputs(), results));
  }

  private static AggregateCall removeDistinct(AggregateCall call) {
    return call.withoutDistinct(List.of());
  }

  /** The counts beside a call that needs grouping are judged later, in their own copy. */
  private static List<AggregateCall> listGroupedCalls(
      Aggregate aggregate, Predicate<Aggregate> hasOversizedSets) {
    List<AggregateCall> calls =
        aggregate.calls().stream().filter(DistinctCallSeparator::needsGrouping).toList();
    return calls.isEmpty() && hasOversizedSets.test(aggregate)
        ? aggregate.calls().stream().filter(AggregateCall::isDistinctCount).toList()
        : calls;
  }

  /**
   * Grouping sets may have many groups, and yet a total with all values. Only the keys that all
   * sets share have estimates, and only those divide every total.
   */
  private static List<AggregateCall> listGroupedCallsOfTotals(
      Aggregate aggregate, long maxSetBytes, CardinalityEstimator estimator) {
    if (!isExpanded(aggregate.input())) {
      return List.of();
    }
    List<Variable> sharedKeys =
        aggregate.keys().stream()
            .filter(key -> Double.isFinite(estimator.multiplyDistinctCounts(List.of(key))))
            .toList();
    Aggregate totals = new Aggregate(aggregate.input(), sharedKeys, aggregate.calls(), Step.SINGLE);
    if (!DistinctSplitter.hasFewGroups(totals, estimator)) {
      return List.of();
    }
    boolean isOversized = DistinctSplitter.estimateSetBytes(totals, estimator) > maxSetBytes;
    return aggregate.calls().stream()
        .filter(call -> needsGrouping(call) || (isOversized && call.isDistinctCount()))
        .toList();
  }

  /** An empty grouping set adds a union with one row of NULLs. */
  private static boolean isExpanded(PlanNode node) {
    return node instanceof PlanNode.Expand
        || ((node instanceof Project
                || node instanceof PlanNode.Sort
                || node instanceof PlanNode.UnionAll)
            && isExpanded(PlanNodes.getChildren(node).getFirst()));
  }

  private static boolean needsGrouping(AggregateCall call) {
    return call.distinct()
        && !call.function().isDecomposable(call.argumentTypes(), true)
        && call.function().isDecomposable(call.argumentTypes(), false);
  }

  private static List<Variable> listGroupedInputs(AggregateCall call) {
    return call.filter() == null
        ? call.arguments()
        : concatenate(call.arguments(), List.of(call.filter()));
  }

  private static Aggregate aggregateCalls(
      PlanNode input,
      List<Variable> keys,
      List<Variable> groupedInputs,
      List<AggregateCall> calls) {
    if (groupedInputs.isEmpty()) {
      return new Aggregate(input, keys, calls, Step.SINGLE);
    }
    List<Variable> distinctKeys = concatenate(keys, groupedInputs).stream().distinct().toList();
    return new Aggregate(
        new Aggregate(input, distinctKeys, List.of(), Step.SINGLE),
        keys,
        mapAll(calls, DistinctCallSeparator::removeDistinct),
        Step.SINGLE);
  }

  private static Project padWithNulls(PlanNode input, List<Variable> columns) {
    List<Expression> values =
        mapAll(
            columns,
            column ->
                input.outputs().contains(column)
                    ? column
                    : new Expression.Constant(column.type(), Value.NULL));
    return new Project(input, Plans.assignAll(columns, values));
  }
}
