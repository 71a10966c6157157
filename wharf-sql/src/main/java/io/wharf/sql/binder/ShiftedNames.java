package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the names that a query takes from one table column and gives to another. A file of that
 * table then uses the name as it would after RENAME COLUMN.
 */
final class ShiftedNames {
  /** By each variable that is an unchanged table column, the name of that column. */
  private final Map<Variable, String> sourceNames = new HashMap<>();

  private final Set<Integer> visitedCteIds = new HashSet<>();

  private ShiftedNames() {}

  /** Records the former names in {@code table}, which has the columns of {@code query}. */
  static void recordFormerNames(BoundQuery query, TableDefinitionBuilder table) {
    ShiftedNames names = new ShiftedNames();
    names.collectSourceNames(query.plan());
    Set<String> reassignedNames = new HashSet<>();
    for (NamedValue column : query.columns()) {
      if (!column.name().equals(names.findSourceName(column.value()))) {
        reassignedNames.add(column.name());
      }
    }
    for (NamedValue column : query.columns()) {
      String sourceName = names.findSourceName(column.value());
      if (sourceName != null && reassignedNames.remove(sourceName)) {
        table.addFormerName(sourceName, table.resolveField(column.name()).id());
      }
    }
  }

  private void collectSourceNames(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      if (visitedCteIds.add(reference.cteId())) {
        collectSourceNames(reference.plan());
      }
      for (int index = 0; index < reference.outputs().size(); index++) {
        copySourceName(reference.plan().outputs().get(index), reference.outputs().get(index));
      }
      return;
    }
    PlanNodes.getChildren(node).forEach(this::collectSourceNames);
    if (node instanceof PlanNode.Scan scan) {
      scan.columns().forEach(column -> sourceNames.put(column.variable(), column.field().name()));
    } else if (node instanceof PlanNode.Project project) {
      project
          .assignments()
          .forEach(assignment -> copySourceName(assignment.expression(), assignment.variable()));
    }
  }

  private @Nullable String findSourceName(Expression value) {
    return value instanceof Variable variable ? sourceNames.get(variable) : null;
  }

  private void copySourceName(Expression source, Variable target) {
    String name = findSourceName(source);
    if (name != null) {
      sourceNames.put(target, name);
    }
  }
}
