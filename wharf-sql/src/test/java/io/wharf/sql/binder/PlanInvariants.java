package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks what the optimizer assumes about the binder's plans. */
final class PlanInvariants {
  private PlanInvariants() {}

  /**
   * Fails if a plan of {@code statement} uses a variable that is not in scope, or an unknown type.
   */
  static void check(BoundStatement statement) {
    switch (statement) {
      case BoundStatement.Select select -> checkNode(select.query().root(), Set.of());
      case BoundStatement.Modify modify -> checkModification(modify.modification());
      case BoundStatement.CreateTableAs create -> checkModification(create.modification());
      case BoundStatement.CopyFrom copy -> checkModification(copy.modification());
      default -> {}
    }
  }

  private static void checkModification(LogicalStatement.Modification modification) {
    checkNode(modification.root(), Set.of());
    List<Variable> used =
        Lists.concatenate(List.of(modification.operation()), modification.returning());
    LogicalStatement.RowColumns rows = modification.newRows();
    if (rows != null) {
      assertThat(Expressions.getTypes(rows.values()))
          .isEqualTo(Lists.mapAll(modification.table().fields(), Field::type));
      used.addAll(rows.values());
      used.addAll(rows.partitionValues());
    }
    assertThat(modification.root().outputs()).containsAll(used);
  }

  private static void checkNode(PlanNode node, Set<Variable> outer) {
    Set<Variable> inputs = new HashSet<>();
    Set<Variable> visible = new HashSet<>(outer);
    for (PlanNode child : PlanNodes.getChildren(node)) {
      checkNode(child, node instanceof PlanNode.Join ? visible : outer);
      inputs.addAll(child.outputs());
      visible.addAll(child.outputs());
    }
    assertThat(node.outputs()).doesNotHaveDuplicates().noneMatch(outer::contains);
    assertThat(inputs.containsAll(getInputColumns(node))).as("inputs of %s", node).isTrue();
    if (node instanceof PlanNode.UnionAll union) {
      union
          .inputs()
          .forEach(
              input ->
                  assertThat(Expressions.getTypes(input.outputs()))
                      .isEqualTo(Expressions.getTypes(union.outputs())));
    }
    PlanNodes.getExpressions(node).forEach(expression -> checkExpression(expression, visible));
  }

  private static List<Variable> getInputColumns(PlanNode node) {
    return switch (node) {
      case PlanNode.Sort sort -> Lists.mapAll(sort.keys(), SortKey::variable);
      case PlanNode.Series series -> List.of(series.start(), series.stop(), series.step());
      case PlanNode.Window window ->
          Lists.concatenate(
              window.partitionKeys(), Lists.mapAll(window.ordering(), SortKey::variable));
      case PlanNode.Aggregate aggregate ->
          Lists.concatenate(
              aggregate.keys(),
              aggregate.calls().stream().flatMap(call -> call.arguments().stream()).toList());
      default -> List.of();
    };
  }

  private static void checkExpression(Expression expression, Set<Variable> visible) {
    assertThat(expression.type().kind())
        .as("type of %s", expression)
        .isNotEqualTo(TypeKind.UNKNOWN);
    if (expression instanceof Variable variable) {
      assertThat(visible).contains(variable);
    } else if (expression instanceof Expression.Subquery subquery) {
      checkNode(subquery.plan(), visible);
      if (subquery.test() != null) {
        Set<Variable> testInputs = new HashSet<>(visible);
        testInputs.addAll(subquery.plan().outputs());
        checkExpression(subquery.test(), testInputs);
      }
    } else {
      Expressions.getChildren(expression).forEach(child -> checkExpression(child, visible));
    }
  }
}
