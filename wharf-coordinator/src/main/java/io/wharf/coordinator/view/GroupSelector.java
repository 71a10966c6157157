package io.wharf.coordinator.view;

import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.result.GroupStates;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** Converts the states of a view to those of a {@link ViewMatch}'s query. Not thread-safe. */
final class GroupSelector implements BiConsumer<GroupStates, BatchSink> {
  private final UnaryOperator<BatchSink> filter;
  private final UnaryOperator<BatchSink> projection;
  private final IdentityHashMap<BatchSink, BatchSink> pipelinesBySink = new IdentityHashMap<>();

  /**
   * {@code outputs} are one for each of {@code keys} and of the match's states, and the row count.
   */
  GroupSelector(
      ViewMatch match, List<Expression> keys, List<Variable> outputs, EvaluationContext context) {
    PlanNode.Aggregate states = match.view().states;
    List<Expression> conjuncts = match.listKeyConjuncts();
    filter =
        conjuncts.isEmpty()
            ? sink -> sink
            : RowOperators.compile(ShapePlanner.addFilter(states, conjuncts), context);
    List<Expression> values = new ArrayList<>(keys);
    values.addAll(match.states());
    values.add(states.calls().getLast().output());
    projection =
        RowOperators.compile(
            new PlanNode.Project(states, Plans.assignAll(outputs, values)), context);
  }

  @Override
  public void accept(GroupStates states, BatchSink sink) {
    BatchSink pipeline =
        pipelinesBySink.computeIfAbsent(sink, _ -> filter.apply(projection.apply(sink)));
    states.batches().forEach(pipeline::accept);
  }
}
