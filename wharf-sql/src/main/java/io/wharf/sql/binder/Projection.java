package io.wharf.sql.binder;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Builds a Project node. Every variable that it returns is an output of that node, so a reference
 * to an enclosing query never becomes a key or an argument of another operator.
 */
final class Projection {
  private final PlanNode input;
  private final BindState state;
  private final List<Variable> inputs;
  private final BitSet availableIds = new BitSet();
  private final List<Assignment> assignments = new ArrayList<>();

  Projection(PlanNode input, BindState state) {
    this.input = input;
    this.state = state;
    this.inputs = input.outputs();
    inputs.forEach(variable -> availableIds.set(variable.id()));
  }

  /** Returns a projection that starts with all columns of {@code input}. */
  static Projection extend(PlanNode input, BindState state) {
    Projection projection = new Projection(input, state);
    projection.inputs.forEach(
        variable -> projection.assignments.add(new Assignment(variable, variable)));
    projection.availableIds.clear();
    return projection;
  }

  /** Returns a column with the value of {@code expression}, reusing one that already has it. */
  Variable define(Expression expression) {
    Expression resolved = state.resolveUnknown(expression);
    for (Assignment assignment : assignments) {
      if (assignment.expression().equals(resolved)) {
        return assignment.variable();
      }
    }
    return append(resolved instanceof Variable variable ? variable.name() : "expression", resolved);
  }

  List<Variable> defineAll(List<? extends Expression> expressions) {
    return Lists.mapAll(expressions, this::define);
  }

  List<SortKey> defineOrdering(List<SortExpression> ordering) {
    return Lists.mapAll(
        ordering, key -> new SortKey(define(key.expression()), key.descending(), key.nullsFirst()));
  }

  /** Adds a column that is distinct from all earlier ones. */
  Variable append(String name, Expression expression) {
    Expression resolved = state.resolveUnknown(expression);
    Variable output;
    if (resolved instanceof Variable variable && availableIds.get(variable.id())) {
      availableIds.clear(variable.id());
      output = variable;
    } else {
      output = state.allocateVariable(name, resolved.type());
      state.getCatalogColumns().registerCopy(resolved, output);
    }
    assignments.add(new Assignment(output, resolved));
    return output;
  }

  /** Returns the node, or the input if the projection would not change it. */
  PlanNode build() {
    if (Lists.mapAll(assignments, Assignment::variable).equals(inputs)) {
      return input;
    }
    PlanNode plan = input;
    for (Assignment assignment : assignments) {
      plan = state.getSharedOperands().defineUsed(plan, assignment.expression());
    }
    return new PlanNode.Project(plan, assignments);
  }
}
