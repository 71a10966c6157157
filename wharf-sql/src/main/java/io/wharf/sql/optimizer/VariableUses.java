package io.wharf.sql.optimizer;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the nodes of a bound plan use each variable for, under its own name or an alias. */
final class VariableUses {
  private final Set<Variable> operands = new HashSet<>();

  private final Map<Variable, Variable> sourcesByAlias = new HashMap<>();

  VariableUses(List<PlanNode> nodes) {
    nodes.forEach(this::addNode);
    addAliasSources(operands);
  }

  /** Returns false if the plan at most passes {@code variable} on to its result. */
  boolean isOperand(Variable variable) {
    return operands.contains(variable);
  }

  private void addAliasSources(Set<Variable> variables) {
    for (Variable variable : List.copyOf(variables)) {
      Variable source = sourcesByAlias.get(variable);
      while (source != null && variables.add(source)) {
        source = sourcesByAlias.get(source);
      }
    }
  }

  private void addNode(PlanNode node) {
    if (node instanceof PlanNode.Project project) {
      project.assignments().forEach(this::addAssignment);
    } else if (node instanceof PlanNode.CteReference(_, PlanNode plan, var outputs)) {
      Plans.assignAll(outputs, plan.outputs()).forEach(this::addAssignment);
    } else {
      operands.addAll(PlanVariables.collectUsed(node));
    }

    // A union reads the columns of its inputs by index, and so does any node those of a subquery.
    boolean isUnion = node instanceof PlanNode.UnionAll || node instanceof PlanNode.Recursion;
    PlanVariables.getSubplans(node).stream()
        .skip(isUnion ? 0 : PlanNodes.getChildren(node).size())
        .forEach(subplan -> operands.addAll(subplan.outputs()));
  }

  private void addAssignment(Assignment assignment) {
    if (!(assignment.expression() instanceof Variable source)) {
      operands.addAll(Expressions.collectVariables(assignment.expression()));
    } else if (!source.equals(assignment.variable())) {
      sourcesByAlias.put(assignment.variable(), source);
    }
  }
}
