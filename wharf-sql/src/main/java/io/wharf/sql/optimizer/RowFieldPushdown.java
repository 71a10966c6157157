package io.wharf.sql.optimizer;

import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a scan read the scalar fields of rows as columns, for its filter and a projection directly
 * above it. An instance rewrites one scan.
 */
final class RowFieldPushdown {
  private final OptimizerContext context;
  private final PlanNode.Scan scan;
  private final List<PlanNode.ScanColumn> columns;

  private RowFieldPushdown(PlanNode.Scan scan, OptimizerContext context) {
    this.context = context;
    this.scan = scan;
    columns = new ArrayList<>(scan.columns());
  }

  static PlanNode rewrite(PlanNode node, OptimizerContext context) {
    PlanNode source = node instanceof PlanNode.Project project ? project.input() : node;
    if (source instanceof PlanNode.Scan scan
        && scan.columns().stream()
            .anyMatch(column -> column.field().type().variant() == Type.Variant.ROW)) {
      return new RowFieldPushdown(scan, context).rewriteNode(node);
    }
    return PlanNodes.mapChildren(node, child -> rewrite(child, context));
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (node instanceof PlanNode.Scan) {
      return createScan(scan.outputs());
    }
    PlanNode project = PlanNodes.mapExpressions(node, this::replaceLookups);
    return PlanNodes.mapChildren(
        project, _ -> createScan(Lists.mapAll(columns, PlanNode.ScanColumn::variable)));
  }

  private PlanNode createScan(List<Variable> outputs) {
    Expression filter = replaceLookups(scan.filter());
    return scan.withColumns(List.copyOf(columns), outputs).withFilter(filter);
  }

  private Expression replaceLookups(Expression expression) {
    Field field = expression instanceof Expression.Call ? findField(expression) : null;
    if (field == null || field.type().isNested() || !field.type().equals(expression.type())) {
      return Expressions.mapChildren(expression, this::replaceLookups);
    }
    for (PlanNode.ScanColumn column : columns) {
      if (column.field().equals(field)) {
        return column.variable();
      }
    }
    String name =
        field.ancestors().stream().map(row -> row.name() + ".").collect(Collectors.joining())
            + field.name();
    columns.add(new PlanNode.ScanColumn(context.allocate(name, field.type()), field));
    return columns.getLast().variable();
  }

  /** Returns the column, or the field of a row in one, that {@code expression} reads; else null. */
  private @Nullable Field findField(Expression expression) {
    if (expression instanceof Expression.Call call
        && (call.function() == ScalarFunction.JSON_MEMBER
            || call.function() == ScalarFunction.JSON_MEMBER_TEXT)
        && call.arguments().getLast() instanceof Expression.Constant(_, Value.BytesValue name)) {
      Field row = findField(call.arguments().getFirst());
      return row == null ? null : row.findRowField(name.toString());
    }
    return scan.columns().stream()
        .filter(column -> column.variable().equals(expression))
        .map(PlanNode.ScanColumn::field)
        .findFirst()
        .orElse(null);
  }
}
