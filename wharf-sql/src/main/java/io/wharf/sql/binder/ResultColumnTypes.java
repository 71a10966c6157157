package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the types of the columns that store a query's result. As in PostgreSQL, the result of a
 * function does not keep its argument's declared precision or length, to which later writes would
 * be rounded.
 */
final class ResultColumnTypes {
  private final Set<Variable> computedVariables = new HashSet<>();
  private final Set<Integer> visitedCteIds = new HashSet<>();

  ResultColumnTypes(PlanNode plan) {
    collectComputedVariables(plan);
  }

  /** Returns the column type for {@code value}, an expression over the plan's outputs. */
  Type getColumnType(Expression value) {
    Type type = BlankPadding.toStoredType(value.type());
    if (!isComputed(value)) {
      return Decimals.toColumnType(type);
    }
    if (type.kind() == TypeKind.DECIMAL || type.kind() == TypeKind.DECIMAL_ARRAY) {
      return Decimals.toColumnType(type.withVariant(Type.Variant.DERIVED));
    }
    return type.isBlankPadded() ? type : Type.of(type.kind());
  }

  private boolean isComputed(Expression expression) {
    if (expression instanceof Expression.Subquery subquery) {
      collectComputedVariables(subquery.plan());
      return subquery.plan().outputs().stream().anyMatch(computedVariables::contains);
    }
    if (expression instanceof Expression.Case choice) {
      return isComputed(choice.otherwise())
          || choice.branches().stream().anyMatch(branch -> isComputed(branch.result()));
    }
    if (expression instanceof Expression.Coalesce coalesce) {
      return coalesce.operands().stream().anyMatch(this::isComputed);
    }
    // An array_agg is a cast of the text of its elements.
    if (expression instanceof Expression.Cast cast && cast.type().isArray()) {
      return isComputed(cast.operand());
    }
    return expression instanceof Expression.Call
        || (expression instanceof Variable variable && computedVariables.contains(variable));
  }

  private void collectComputedVariables(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      if (visitedCteIds.add(reference.cteId())) {
        collectComputedVariables(reference.plan());
      }
      collectFromRow(reference.plan().outputs(), node.outputs());
      return;
    }
    PlanNodes.getChildren(node).forEach(this::collectComputedVariables);
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(assignment -> isComputed(assignment.expression()))
          .forEach(assignment -> computedVariables.add(assignment.variable()));
    } else if (node instanceof PlanNode.Aggregate aggregate) {
      aggregate.calls().forEach(call -> computedVariables.add(call.output()));
    } else if (node instanceof PlanNode.Window window) {
      window.calls().forEach(call -> computedVariables.add(call.output()));
    } else if (node instanceof PlanNode.UnionAll union) {
      union.inputs().forEach(input -> collectFromRow(input.outputs(), node.outputs()));
    } else if (node instanceof PlanNode.Values values) {
      values.rows().forEach(row -> collectFromRow(row, node.outputs()));
    } else if (node instanceof PlanNode.Expand expand) {
      expand.projections().forEach(row -> collectFromRow(row, node.outputs()));
    }
  }

  private void collectFromRow(List<? extends Expression> row, List<Variable> outputs) {
    for (int index = 0; index < outputs.size(); index++) {
      if (isComputed(row.get(index))) {
        computedVariables.add(outputs.get(index));
      }
    }
  }
}
