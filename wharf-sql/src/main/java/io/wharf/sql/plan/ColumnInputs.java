package io.wharf.sql.plan;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableKeys;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.type.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the scanned columns from which a column of a bound plan may get its values. Two columns
 * that any condition equates count as inputs of each other.
 */
public final class ColumnInputs {
  /**
   * A column of a scan.
   *
   * @param isComputed false if a value keeps its text on the way, and therefore its tombstone
   */
  public record ScannedColumn(long tableId, Field field, boolean isComputed) {}

  private record Input(Variable variable, boolean isComputed) {}

  /** The changes of the WITH clause, whose RETURNING rows are external inputs. */
  private final Map<String, Modification> partsBySourceName;

  private final Map<Variable, List<Input>> inputsByVariable = new HashMap<>();
  private final Map<Variable, ScannedColumn> columnsByVariable = new HashMap<>();
  private final Map<Variable, PlanNode.Recursion> recursionsByRowsId = new HashMap<>();
  private final Set<Integer> visitedCteIds = new HashSet<>();
  private final Set<String> visitedSourceNames = new HashSet<>();

  public ColumnInputs(PlanNode root, Map<String, Modification> partsBySourceName) {
    this.partsBySourceName = partsBySourceName;
    visitPlan(root);
  }

  public Set<ScannedColumn> findScannedColumns(Variable output) {
    Set<ScannedColumn> columns = new LinkedHashSet<>();
    Set<Input> visited = new HashSet<>(Set.of(new Input(output, false)));
    Queue<Input> pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      Input current = pending.remove();
      ScannedColumn column = columnsByVariable.get(current.variable);
      if (column != null) {
        columns.add(new ScannedColumn(column.tableId, column.field, current.isComputed));
      }
      for (Input input : inputsByVariable.getOrDefault(current.variable, List.of())) {
        Input next = new Input(input.variable, current.isComputed || input.isComputed);
        if (visited.add(next)) {
          pending.add(next);
        }
      }
    }
    return columns;
  }

  private void visitPlan(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      if (visitedCteIds.add(reference.cteId())) {
        visitPlan(reference.plan());
      }
      addRows(List.of(reference.plan().outputs()), node);
      return;
    }
    if (node instanceof PlanNode.Recursion recursion) {
      recursionsByRowsId.put(recursion.rowsId(), recursion);
    }
    List<PlanNode> children = PlanNodes.getChildren(node);
    children.forEach(this::visitPlan);
    PlanNodes.getRepresentativeExpressions(node).forEach(this::visitExpression);
    switch (node) {
      case PlanNode.Scan scan ->
          scan.columns().stream()
              .filter(column -> !column.field().isSystemField())
              .forEach(
                  column ->
                      columnsByVariable.put(
                          column.variable(),
                          new ScannedColumn(scan.tableId(), column.field(), false)));
      case PlanNode.ExternalInput input -> visitExternalInput(input);
      case PlanNode.Project project ->
          addRows(List.of(Lists.mapAll(project.assignments(), Assignment::expression)), node);
      case PlanNode.UnionAll _, PlanNode.Recursion _ ->
          addRows(Lists.mapAll(children, PlanNode::outputs), node);
      case PlanNode.WorkingTable table ->
          addRows(
              Stream.ofNullable(recursionsByRowsId.get(table.rowsId()))
                  .map(PlanNode::outputs)
                  .toList(),
              node);
      case PlanNode.Values values -> addRows(values.getRepresentativeRows(), node);
      case PlanNode.Expand expand -> addRows(expand.projections(), node);
      case PlanNode.Series series -> addInputs(series.value(), series.start(), true);
      case PlanNode.Aggregate aggregate -> aggregate.calls().forEach(this::addAggregate);
      case PlanNode.Window window -> window.calls().forEach(this::addWindowCall);
      case PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Join _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.TopKeys _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ -> {}
    }
  }

  private void visitExternalInput(PlanNode.ExternalInput input) {
    Modification part = partsBySourceName.get(input.sourceName());
    if (part != null) {
      if (visitedSourceNames.add(input.sourceName())) {
        visitPlan(part.root());
      }
      addRows(List.of(Lists.mapAll(input.columnIndexes(), part.returning()::get)), input);
    }
  }

  private void visitExpression(Expression expression) {
    if (expression instanceof Variable || expression instanceof Expression.Constant) {
      return;
    }
    if (expression instanceof Expression.Subquery subquery) {
      visitPlan(subquery.plan());
    } else if (expression instanceof Expression.Comparison comparison
        && (comparison.operator() == ComparisonOperator.EQUAL
            || comparison.operator() == ComparisonOperator.NOT_DISTINCT)) {
      addEquality(comparison.left(), comparison.right());
      addEquality(comparison.right(), comparison.left());
    }
    Expressions.getChildren(expression).forEach(this::visitExpression);
  }

  private void addEquality(Expression destination, Expression source) {
    List<Input> inputs = new ArrayList<>();
    collectInputs(destination, false, inputs);
    inputs.stream()
        .filter(input -> !input.isComputed)
        .forEach(input -> addInputs(input.variable, source, false));
  }

  private void addAggregate(AggregateCall call) {
    if (call.function() != AggregateFunction.COUNT && !call.arguments().isEmpty()) {
      addInputs(call.output(), call.arguments().getFirst(), !call.function().selectsValue());
    }
  }

  private void addWindowCall(WindowCall call) {
    switch (call) {
      case WindowCall.Builtin builtin ->
          builtin.arguments().forEach(argument -> addInputs(call.output(), argument, false));
      case WindowCall.Aggregated aggregated -> addAggregate(aggregated.call());
    }
  }

  private void addRows(List<? extends List<? extends Expression>> rows, PlanNode node) {
    List<Variable> outputs = node.outputs();
    for (List<? extends Expression> row : rows) {
      for (int index = 0; index < Math.min(row.size(), outputs.size()); index++) {
        addInputs(outputs.get(index), row.get(index), false);
      }
    }
  }

  private void addInputs(Variable output, Expression value, boolean isComputed) {
    if (!(value instanceof Expression.Constant) && !value.equals(output)) {
      collectInputs(
          value, isComputed, inputsByVariable.computeIfAbsent(output, _ -> new ArrayList<>()));
    }
  }

  private static void collectInputs(Expression value, boolean isComputed, List<Input> inputs) {
    if (value instanceof Variable variable) {
      inputs.add(new Input(variable, isComputed));
    } else if (value instanceof Expression.Subquery subquery) {
      if (subquery.kind() == Expression.SubqueryKind.SCALAR) {
        inputs.add(new Input(subquery.plan().outputs().getFirst(), isComputed));
      }
    } else if (value instanceof Expression.Case choice) {
      int previousCount = inputs.size();
      choice.branches().forEach(branch -> collectInputs(branch.result(), isComputed, inputs));
      collectInputs(choice.otherwise(), isComputed, inputs);
      // With only literals as results, the CASE is a function of its conditions.
      if (inputs.size() == previousCount) {
        choice.branches().forEach(branch -> collectInputs(branch.condition(), true, inputs));
      }
    } else {
      boolean keepsText =
          value instanceof Expression.Coalesce
              || (value instanceof Expression.Cast cast && keepsText(cast));
      Expressions.getChildren(value)
          .forEach(operand -> collectInputs(operand, isComputed || !keepsText, inputs));
    }
  }

  /** An explicit cast to {@code varchar(n)} truncates. */
  private static boolean keepsText(Expression.Cast cast) {
    Type from = cast.operand().type();
    Type to = cast.type();
    if (from.equals(to)) {
      return true;
    }
    return to.isString()
        ? TableKeys.isKeyType(from)
            && !from.isBlankPadded()
            && !to.isBlankPadded()
            && !(cast.explicit() && to.precision() > 0)
        : EraseDomains.areCompatible(from, to);
  }
}
