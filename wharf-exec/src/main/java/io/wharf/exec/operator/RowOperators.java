package io.wharf.exec.operator;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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
    return compile(node, context, Set.of());
  }

  /**
   * Consumers do not copy the outputs {@code indexedColumns}, so their repeated values do not
   * shorten the batches.
   */
  public static UnaryOperator<BatchSink> compile(
      PlanNode node, EvaluationContext context, Set<Variable> indexedColumns) {
    List<Variable> outputs = node.outputs();
    int[] copiedColumns =
        IntStream.range(0, outputs.size())
            .filter(index -> !indexedColumns.contains(outputs.get(index)))
            .toArray();
    return switch (node) {
      case PlanNode.Filter filter -> sink -> new FilterSink(filter, context, sink);
      case PlanNode.Project(PlanNode input, List<Assignment> assignments) ->
          compileProjections(
              input,
              List.of(assignments.stream().map(Assignment::expression).toList()),
              copiedColumns,
              context);
      case PlanNode.Expand expand ->
          compileProjections(expand.input(), expand.projections(), copiedColumns, context);
      default ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " is not a row operator");
    };
  }

  private static UnaryOperator<BatchSink> compileProjections(
      PlanNode input,
      List<List<Expression>> projections,
      int[] copiedColumns,
      EvaluationContext context) {
    List<Variable> inputs = input.outputs();
    return sink -> new ProjectionSink(projections, inputs, copiedColumns, context, sink);
  }
}
