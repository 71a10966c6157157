package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.optimizer.ProjectionMerger;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the PARTIAL step of grouping sets below their Expand. The input is then grouped once, by
 * all keys, and only the states are repeated for each set.
 */
final class GroupingSetPlanner {

  private GroupingSetPlanner() {}

  /**
   * Returns a plan with the outputs of {@code partial}, or null if its input is not an Expand or
   * has too many groups.
   *
   * @param logicalInput the input before it was distributed, for estimates
   */
  static @Nullable PlanNode tryAggregateFirst(
      Aggregate partial, PlanNode logicalInput, OptimizerContext context) {
    Expand expand = findExpand(partial.input());
    if (expand == null) {
      return null;
    }
    Set<Variable> sourceKeys = new LinkedHashSet<>();
    List<List<Expression>> keyRows = new ArrayList<>();
    for (List<Expression> projection : expand.projections()) {
      List<Expression> keys =
          mapAll(partial.keys(), key -> projection.get(expand.outputs().indexOf(key)));
      keys.forEach(key -> sourceKeys.addAll(Expressions.collectVariables(key)));
      keyRows.add(keys);
    }
    CardinalityEstimator estimator = context.getEstimator();
    double rowCount = estimator.estimateRowCount(logicalInput) / keyRows.size();
    List<Variable> keys = List.copyOf(sourceKeys);
    // Without enough reduction, repeating states would exchange more than it saves.
    if (!FastPath.SHARED_GROUPING_SETS.tryUse(
        rowCount
            / estimator.estimateRowCount(
                new Aggregate(logicalInput, keys, List.of(), Step.SINGLE)))) {
      return null;
    }
    // The calls keep their input variables, which this projection defines below the Expand.
    List<Assignment> inputs = Plans.assignAll(keys, keys);
    for (Variable input : findCallInputs(partial.calls())) {
      int index = expand.outputs().indexOf(input);
      Expression source = expand.projections().getFirst().get(index);
      if (!expand.projections().stream().allMatch(row -> row.get(index).equals(source))) {
        return null;
      }
      inputs.add(new Assignment(input, source));
    }
    List<AggregateCall> calls =
        mapAll(
            partial.calls(),
            call -> call.withOutput(context.allocate(call.output().name(), call.output().type())));
    List<Expression> states = mapAll(calls, AggregateCall::output);
    return new Expand(
        new Aggregate(
            ProjectionMerger.merge(new Project(expand.input(), inputs), context.getSimplifier()),
            keys,
            calls,
            Step.PARTIAL),
        mapAll(keyRows, row -> concatenate(row, states)),
        partial.outputs());
  }

  /** Returns {@code node} as an Expand, if it is one or only renames the columns of one. */
  private static @Nullable Expand findExpand(PlanNode node) {
    if (node instanceof Project(Expand expand, List<Assignment> assignments)
        && assignments.stream().allMatch(column -> column.expression() instanceof Variable)) {
      List<Integer> indexes =
          mapAll(assignments, column -> expand.outputs().indexOf(column.expression()));
      return new Expand(
          expand.input(),
          mapAll(expand.projections(), row -> mapAll(indexes, row::get)),
          node.outputs());
    }
    return node instanceof Expand expand ? expand : null;
  }

  private static Set<Variable> findCallInputs(List<AggregateCall> calls) {
    Set<Variable> inputs = new LinkedHashSet<>();
    for (AggregateCall call : calls) {
      inputs.addAll(call.arguments());
      call.ordering().forEach(key -> inputs.add(key.variable()));
      if (call.filter() != null) {
        inputs.add(call.filter());
      }
    }
    return inputs;
  }
}
