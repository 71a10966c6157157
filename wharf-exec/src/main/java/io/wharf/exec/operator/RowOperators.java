package io.wharf.exec.operator;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.function.UnaryOperator;

/** The operators whose output for a row depends on that row alone. */
public final class RowOperators {
  private RowOperators() {}

  public static boolean isRowOperator(PlanNode node) {
    return node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.Expand;
  }

  /** Returns a function that puts the operator of {@code node} in front of a sink. */
  public static UnaryOperator<BatchSink> compile(PlanNode node, EvaluationContext context) {
    return switch (node) {
      case PlanNode.Filter filter -> sink -> new FilterSink(filter, context, sink);
      case PlanNode.Project(PlanNode input, List<Assignment> assignments) ->
          compileProjections(
              input, List.of(assignments.stream().map(Assignment::expression).toList()), context);
      case PlanNode.Expand expand ->
          compileProjections(expand.input(), expand.projections(), context);
      default ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " is not a row operator");
    };
  }

  private static UnaryOperator<BatchSink> compileProjections(
      PlanNode input, List<List<Expression>> projections, EvaluationContext context) {
    List<Variable> inputs = input.outputs();
    return sink -> new ProjectionSink(projections, inputs, context, sink);
  }
}
