package io.wharf.sql.binder;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a bound query alone, and so not from statistics, whether its view is incremental.
 */
final class IncrementalViews {
  private IncrementalViews() {}

  /** Returns null if the query can be maintained, and else a clause that says why not. */
  static @Nullable String findObstacle(PlanNode root) {
    if (PlanNodes.containsMatch(
        root,
        node ->
            PlanNodes.getExpressions(node).stream()
                .anyMatch(
                    expression ->
                        Expressions.containsMatch(expression, IncrementalViews::isUnsupported)))) {
      return "it has a subquery in an expression, or depends on the time or a volatile function";
    }
    PlanNode node = root;
    while (isRowOperator(node)
        || node instanceof PlanNode.Sort
        || node instanceof PlanNode.Limit
        || node instanceof PlanNode.Window) {
      node = PlanNodes.getChildren(node).getFirst();
    }
    if (!(node instanceof PlanNode.Aggregate aggregate) || !joinsOnlyTables(aggregate.input())) {
      return "it is not one aggregation of a table and its inner or left joins with other tables";
    }
    Set<Variable> usedVariables = new HashSet<>(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      usedVariables.addAll(call.arguments());
      Stream.ofNullable(call.filter()).forEach(usedVariables::add);
    }
    if (parsesTime(aggregate.input(), usedVariables)) {
      return "it casts text to a date or a time, and that text may be 'now' or 'today': use to_date or to_timestamp";
    }
    return aggregate.calls().stream().allMatch(IncrementalViews::isMaintainable)
        ? null
        : "it has an aggregate other than count, min, max, approx_count_distinct, and sum or avg of exact numbers";
  }

  private static boolean isUnsupported(Expression expression) {
    return expression instanceof Expression.Subquery
        || (expression instanceof Expression.Call call
            && (call.function().isVolatile()
                || call.function().readsTransactionTime(call.arguments().size())));
  }

  /**
   * Ignores what the optimizer removes: constants, and the outputs of {@code node} that are not
   * among {@code usedVariables}. Adds the variables that {@code node} reads to those.
   */
  private static boolean parsesTime(PlanNode node, Set<Variable> usedVariables) {
    List<Expression> expressions =
        node instanceof PlanNode.Project project
            ? project.assignments().stream()
                .filter(assignment -> usedVariables.contains(assignment.variable()))
                .map(assignment -> assignment.expression())
                .toList()
            : PlanNodes.getExpressions(node);
    for (Expression expression : expressions) {
      if (Expressions.containsMatch(
          expression,
          part ->
              Expressions.dependsOnStatement(part)
                  && !Expressions.collectVariables(part).isEmpty())) {
        return true;
      }
      usedVariables.addAll(Expressions.collectVariables(expression));
    }
    if (node instanceof PlanNode.CteReference reference) {
      IntStream.range(0, reference.outputs().size())
          .filter(index -> usedVariables.contains(reference.outputs().get(index)))
          .forEach(index -> usedVariables.add(reference.plan().outputs().get(index)));
    }
    return PlanNodes.getChildren(node).stream().anyMatch(child -> parsesTime(child, usedVariables));
  }

  private static boolean isRowOperator(PlanNode node) {
    return node instanceof PlanNode.Project
        || node instanceof PlanNode.Filter
        || node instanceof PlanNode.Barrier
        || node instanceof PlanNode.CteReference;
  }

  private static boolean joinsOnlyTables(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.version() instanceof ScanVersion.Current;
    }
    return (isRowOperator(node)
            || (node instanceof PlanNode.Join join
                && (join.kind() == PlanNode.JoinKind.INNER
                    || join.kind() == PlanNode.JoinKind.LEFT)))
        && PlanNodes.getChildren(node).stream().allMatch(IncrementalViews::joinsOnlyTables);
  }

  private static boolean isMaintainable(AggregateCall call) {
    if (!call.ordering().isEmpty() || (call.distinct() && !call.function().ignoresDuplicates())) {
      return false;
    }
    return switch (call.function()) {
      case COUNT, MIN, MAX, APPROX_COUNT_DISTINCT -> true;
      case SUM, AVG ->
          call.argumentTypes().getFirst().isInteger()
              || call.argumentTypes().getFirst().kind() == TypeKind.DECIMAL;
      default -> false;
    };
  }
}
