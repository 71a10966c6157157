package io.wharf.coordinator.view;

import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes tags from the columns of a scan, and passes them up through the operators above it. */
final class ScanExtender {
  /** Added variables count down from here. Those of a statement are not negative. */
  private static final int FIRST_VARIABLE_ID = -2;

  private final PlanNode.Scan scan;
  private final List<PlanNode.ScanColumn> columns;
  private final Set<Variable> outputs;
  private final List<Assignment> tags = new ArrayList<>();
  private int nextVariableId = FIRST_VARIABLE_ID;

  ScanExtender(PlanNode.Scan scan) {
    this.scan = scan;
    this.columns = new ArrayList<>(scan.columns());
    this.outputs = new LinkedHashSet<>(scan.outputs());
  }

  static @Nullable Field findField(List<Field> fields, int fieldId) {
    return fields.stream().filter(field -> field.id() == fieldId).findFirst().orElse(null);
  }

  private static @Nullable Variable findColumn(List<PlanNode.ScanColumn> columns, int fieldId) {
    return columns.stream()
        .filter(column -> column.field().id() == fieldId)
        .map(PlanNode.ScanColumn::variable)
        .findFirst()
        .orElse(null);
  }

  /** Returns the scan's column of {@code field}, which is added if it is missing. */
  Variable addColumn(Field field) {
    Variable column = findColumn(columns, field.id());
    if (column == null) {
      column = new Variable(nextVariableId--, field.name(), field.type());
      columns.add(new PlanNode.ScanColumn(column, field));
    }
    return column;
  }

  /** Returns a new tag, whose {@code value} is an expression of the scan's columns. */
  Variable addTag(Expression value) {
    outputs.addAll(Expressions.collectVariables(value));
    tags.add(new Assignment(new Variable(nextVariableId--, "tag", value.type()), value));
    return tags.getLast().variable();
  }

  private List<Variable> listTags() {
    return Lists.mapAll(tags, Assignment::variable);
  }

  /** Returns {@code root} with the extended scan as its first leaf. It also outputs the tags. */
  PlanNode extendPlan(PlanNode root) {
    PlanNode leaf = scan.withColumns(columns, List.copyOf(outputs));
    if (!tags.isEmpty()) {
      leaf =
          new PlanNode.Project(
              leaf, Lists.concatenate(Plans.assignAll(scan.outputs(), scan.outputs()), tags));
    }
    return replaceScan(root, leaf, listTags());
  }

  /** Replaces the scan under {@code node} by {@code leaf}, and passes its {@code tags} up. */
  private static PlanNode replaceScan(PlanNode node, PlanNode leaf, List<Variable> tags) {
    if (node instanceof PlanNode.Scan) {
      return leaf;
    }
    PlanNode input = replaceScan(PlanNodes.getChildren(node).getFirst(), leaf, tags);
    if (node instanceof PlanNode.Project project) {
      return new PlanNode.Project(
          input, Lists.concatenate(project.assignments(), Plans.assignAll(tags, tags)));
    }
    return new PlanNode.Filter(input, ((PlanNode.Filter) node).predicate());
  }
}
