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
import org.jspecify.annotations.Nullable;

/**
 * Finds the scanned columns from which a column of a bound plan may get its values. The columns
 * that any condition compares count as indirect inputs of each other, and all columns beside a
 * literal count as its indirect inputs.
 */
public final class ColumnInputs {
  /**
   * A column of a scan.
   *
   * @param field null for every column of the table
   * @param isComputed false if a value keeps its text on the way, and therefore its tombstone
   * @param isDirect false if the values come from elsewhere, and may only equal those of the column
   */
  public record ScannedColumn(
      long tableId, @Nullable Field field, boolean isComputed, boolean isDirect) {}

  private record Input(Variable variable, boolean isComputed, boolean isDirect) {}

  /** The changes of the WITH clause, whose RETURNING rows are external inputs. */
  private final Map<String, Modification> partsBySourceName;

  private final Map<Variable, List<Input>> inputsByVariable = new HashMap<>();
  private final Map<Variable, ScannedColumn> columnsByVariable = new HashMap<>();
  private final Map<Variable, Set<Long>> tableIdsByLiteral = new HashMap<>();
  private final Map<Integer, Set<Long>> tableIdsByCteId = new HashMap<>();
  private final Map<Variable, PlanNode.Recursion> recursionsByRowsId = new HashMap<>();
  private final Map<String, Set<Long>> tableIdsBySourceName = new HashMap<>();

  public ColumnInputs(PlanNode root, Map<String, Modification> partsBySourceName) {
    this.partsBySourceName = partsBySourceName;
    visitPlan(root);
  }

  public Set<ScannedColumn> findScannedColumns(Variable output) {
    Set<Input> visited = new LinkedHashSet<>(Set.of(new Input(output, false, true)));
    Queue<Input> pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      Input current = pending.remove();
      for (Input input : inputsByVariable.getOrDefault(current.variable, List.of())) {
        Input next =
            new Input(
                input.variable,
                current.isComputed || input.isComputed,
                current.isDirect && input.isDirect);
        // A condition also leads back to its own column, which says nothing new about it.
        boolean isKnown =
            !next.isDirect
                && (visited.contains(new Input(next.variable, false, true))
                    || visited.contains(new Input(next.variable, false, false)));
        if (!isKnown && visited.add(next)) {
          pending.add(next);
        }
      }
    }
    Set<ScannedColumn> columns = new LinkedHashSet<>();
    for (Input input : visited) {
      ScannedColumn column = columnsByVariable.get(input.variable);
      if (column != null) {
        columns.add(
            new ScannedColumn(column.tableId, column.field, input.isComputed, input.isDirect));
      }
      if (!input.isComputed) {
        tableIdsByLiteral
            .getOrDefault(input.variable, Set.of())
            .forEach(tableId -> columns.add(new ScannedColumn(tableId, null, false, false)));
      }
    }
    return columns;
  }

  /** Returns the tables from which the rows of {@code node} come. */
  private Set<Long> visitPlan(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      addRows(List.of(reference.plan().outputs()), node);
      return visitOnce(tableIdsByCteId, reference.cteId(), reference.plan());
    }
    if (node instanceof PlanNode.Recursion recursion) {
      recursionsByRowsId.put(recursion.rowsId(), recursion);
    }
    List<PlanNode> children = PlanNodes.getChildren(node);
    Set<Long> tableIds = new HashSet<>();
    children.forEach(child -> tableIds.addAll(visitPlan(child)));
    PlanNodes.getRepresentativeExpressions(node).forEach(this::visitExpression);
    switch (node) {
      case PlanNode.Scan scan -> {
        tableIds.add(scan.tableId());
        scan.columns().stream()
            .filter(column -> !column.field().isSystemField())
            .forEach(
                column ->
                    columnsByVariable.put(
                        column.variable(),
                        new ScannedColumn(scan.tableId(), column.field(), false, true)));
      }
      case PlanNode.ExternalInput input -> {
        Modification part = partsBySourceName.get(input.sourceName());
        if (part != null) {
          tableIds.addAll(visitOnce(tableIdsBySourceName, input.sourceName(), part.root()));
          addRows(List.of(Lists.mapAll(input.columnIndexes(), part.returning()::get)), input);
        }
      }
      case PlanNode.Project project -> {
        addRows(List.of(Lists.mapAll(project.assignments(), Assignment::expression)), node);
        project.assignments().stream()
            .filter(assignment -> isLiteralKey(assignment.expression()))
            .forEach(assignment -> tableIdsByLiteral.put(assignment.variable(), tableIds));
      }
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
    return tableIds;
  }

  private <K> Set<Long> visitOnce(Map<K, Set<Long>> tableIdsByKey, K key, PlanNode plan) {
    Set<Long> tableIds = tableIdsByKey.get(key);
    if (tableIds == null) {
      tableIds = visitPlan(plan);
      tableIdsByKey.put(key, tableIds);
    }
    return tableIds;
  }

  /** A client may have read such a value from any column of the row. */
  private static boolean isLiteralKey(Expression value) {
    return TableKeys.isKeyType(value.type())
        && !Expressions.containsMatch(
            value, part -> part instanceof Variable || part instanceof Expression.Subquery)
        && Expressions.containsMatch(
            value,
            part ->
                part instanceof Expression.Parameter
                    || (part instanceof Expression.Constant constant
                        && !constant.value().isNull()));
  }

  private void visitExpression(Expression expression) {
    if (expression instanceof Variable || expression instanceof Expression.Constant) {
      return;
    }
    if (expression instanceof Expression.Subquery subquery) {
      visitPlan(subquery.plan());
    } else if (expression instanceof Expression.Comparison comparison) {
      addComparison(comparison.left(), List.of(comparison.right()), false);
    } else if (expression instanceof Expression.InList in) {
      addComparison(in.operand(), in.elements(), false);
    } else if (expression instanceof Expression.Call call
        && call.type().equals(Type.BOOLEAN)
        && !call.arguments().isEmpty()) {
      addComparison(
          call.arguments().getFirst(), call.arguments().subList(1, call.arguments().size()), true);
    }
    Expressions.getChildren(expression).forEach(this::visitExpression);
  }

  private void addComparison(Expression left, List<Expression> others, boolean isComputed) {
    List<Input> leftInputs = new ArrayList<>();
    List<Input> rightInputs = new ArrayList<>();
    collectInputs(left, isComputed, leftInputs);
    others.forEach(other -> collectInputs(other, isComputed, rightInputs));
    for (Input first : new LinkedHashSet<>(leftInputs)) {
      for (Input second : new LinkedHashSet<>(rightInputs)) {
        boolean changesText = first.isComputed || second.isComputed;
        getInputs(first.variable).add(new Input(second.variable, changesText, false));
        getInputs(second.variable).add(new Input(first.variable, changesText, false));
      }
    }
  }

  private List<Input> getInputs(Variable variable) {
    return inputsByVariable.computeIfAbsent(variable, _ -> new ArrayList<>());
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
      collectInputs(value, isComputed, getInputs(output));
    }
  }

  private static void collectInputs(Expression value, boolean isComputed, List<Input> inputs) {
    if (value instanceof Variable variable) {
      inputs.add(new Input(variable, isComputed, true));
    } else if (value instanceof Expression.Subquery subquery) {
      if (subquery.kind() == Expression.SubqueryKind.SCALAR) {
        inputs.add(new Input(subquery.plan().outputs().getFirst(), isComputed, true));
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
