package io.wharf.sql.plan;

import io.wharf.schema.Field;
import io.wharf.schema.TableKeys;
import io.wharf.sql.collection.Lists;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the columns of a bound plan whose values may come from a client or a file. */
public final class ExternalValues {
  private final Set<Variable> externalVariables = new HashSet<>();
  private final Set<Integer> visitedCteIds = new HashSet<>();

  /** False to count a literal only in rows that come from no table. */
  private final boolean countsAllLiterals;

  private ExternalValues(boolean countsAllLiterals) {
    this.countsAllLiterals = countsAllLiterals;
  }

  /**
   * Returns whether {@code write} may give a column a value that no scan has produced. A constant
   * beside scanned columns counts only in the erase key.
   */
  public static boolean mayLoadRows(LogicalStatement.Modification write) {
    LogicalStatement.RowColumns rows = write.newRows();
    if (rows == null) {
      return false;
    }
    Field key = TableKeys.findEraseKey(write.table());
    return !Collections.disjoint(findVariables(write.root(), false), rows.values())
        || (key != null
            && findVariables(write.root(), true)
                .contains(rows.values().get(write.table().fields().indexOf(key))));
  }

  private static Set<Variable> findVariables(PlanNode root, boolean countsAllLiterals) {
    ExternalValues values = new ExternalValues(countsAllLiterals);
    values.visitPlan(root);
    return values.externalVariables;
  }

  private void visitPlan(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      if (visitedCteIds.add(reference.cteId())) {
        visitPlan(reference.plan());
      }
      addRows(List.of(reference.plan().outputs()), node.outputs(), false);
      return;
    }
    List<PlanNode> children = PlanNodes.getChildren(node);
    children.forEach(this::visitPlan);
    if (node instanceof PlanNode.Values || node instanceof PlanNode.ExternalInput) {
      externalVariables.addAll(node.outputs());
    } else if (node instanceof PlanNode.Project project) {
      addRows(
          List.of(Lists.mapAll(project.assignments(), Assignment::expression)),
          node.outputs(),
          countsAllLiterals
              || !PlanNodes.containsMatch(
                  node,
                  leaf -> leaf instanceof PlanNode.Scan || leaf instanceof PlanNode.CteReference));
    } else if (node instanceof PlanNode.UnionAll || node instanceof PlanNode.Recursion) {
      addRows(Lists.mapAll(children, PlanNode::outputs), node.outputs(), false);
    } else if (node instanceof PlanNode.Expand expand) {
      addRows(expand.projections(), node.outputs(), false);
    } else if (node instanceof PlanNode.Series series) {
      addRows(List.of(List.of(series.start())), List.of(series.value()), false);
    } else if (node instanceof PlanNode.Aggregate aggregate) {
      aggregate.calls().forEach(call -> addCall(call.arguments(), call.output()));
    } else if (node instanceof PlanNode.Window window) {
      for (WindowCall call : window.calls()) {
        switch (call) {
          case WindowCall.Builtin builtin -> addCall(builtin.arguments(), call.output());
          case WindowCall.Aggregated(AggregateCall inner, _) ->
              addCall(inner.arguments(), call.output());
        }
      }
    }
  }

  private void addCall(List<Variable> arguments, Variable output) {
    if (!arguments.isEmpty() && externalVariables.contains(arguments.getFirst())) {
      externalVariables.add(output);
    }
  }

  private void addRows(
      List<? extends List<? extends Expression>> rows,
      List<Variable> outputs,
      boolean countsLiterals) {
    for (List<? extends Expression> row : rows) {
      for (int index = 0; index < Math.min(row.size(), outputs.size()); index++) {
        if (isExternal(row.get(index), countsLiterals)) {
          externalVariables.add(outputs.get(index));
        }
      }
    }
  }

  /** A literal beside a column, as in {@code coalesce(id, -1)}, is no value of its own. */
  private boolean isExternal(Expression expression, boolean countsLiterals) {
    if (expression instanceof Variable variable) {
      return externalVariables.contains(variable);
    }
    if (expression instanceof Expression.Constant constant) {
      return countsLiterals && !constant.value().isNull();
    }
    if (expression instanceof Expression.Case choice) {
      return isExternal(choice.otherwise(), countsLiterals)
          || choice.branches().stream().anyMatch(when -> isExternal(when.result(), countsLiterals));
    }
    if (expression instanceof Expression.Subquery subquery) {
      visitPlan(subquery.plan());
      return subquery.plan().outputs().stream().anyMatch(externalVariables::contains);
    }
    boolean isConstant = !Expressions.containsMatch(expression, Variable.class::isInstance);
    return expression instanceof Expression.Parameter
        || Expressions.getChildren(expression).stream()
            .anyMatch(operand -> isExternal(operand, countsLiterals && isConstant));
  }
}
