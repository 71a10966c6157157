package io.wharf.exec.compiler;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ComparisonKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the lists of an {@code unnest}, which every row of its Series repeats, and from which only
 * single members are read.
 */
final class IndexedLists {
  private static final Set<ScalarFunction> LOOKUPS =
      Set.of(
          ScalarFunction.ARRAY_ELEMENT, ScalarFunction.JSON_KEY_AT, ScalarFunction.JSON_VALUE_AT);

  private IndexedLists() {}

  /**
   * Returns no column unless only filters and projections are between {@code project} and a Series.
   */
  static Set<Variable> findColumns(PlanNode.Project project) {
    List<Expression> uses = new ArrayList<>(PlanNodes.getExpressions(project));
    PlanNode input = project.input();
    while (input instanceof PlanNode.Filter || input instanceof PlanNode.Project) {
      if (input instanceof PlanNode.Project inner) {
        inner.assignments().stream()
            .filter(assignment -> !assignment.expression().equals(assignment.variable()))
            .forEach(assignment -> uses.add(assignment.expression()));
      } else {
        uses.addAll(PlanNodes.getExpressions(input));
      }
      input = PlanNodes.getChildren(input).getFirst();
    }
    if (!(input instanceof PlanNode.Series)) {
      return Set.of();
    }
    Set<Variable> columns = new HashSet<>(input.outputs());
    columns.removeIf(column -> !ComparisonKeys.isHeldAsText(column.type()));
    uses.forEach(expression -> removeOtherUses(expression, columns));
    return columns;
  }

  private static void removeOtherUses(Expression expression, Set<Variable> columns) {
    if (expression instanceof Variable variable) {
      columns.remove(variable);
    } else if (expression instanceof Expression.Call call
        && LOOKUPS.contains(call.function())
        && call.arguments().getFirst() instanceof Variable) {
      removeOtherUses(call.arguments().getLast(), columns);
    } else {
      Expressions.getChildren(expression).forEach(child -> removeOtherUses(child, columns));
    }
  }
}
