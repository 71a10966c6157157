package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.plan.Expressions.collectVariables;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The outer plan of a {@link DependentJoin}, and the copies of it that the inner plan is joined
 * with. Making a copy can replace the plan and add correlated variables.
 */
final class OuterRows {
  private final OptimizerContext context;
  private final List<Variable> correlatedVariables;
  private final boolean identifiesRows;
  private PlanNode plan;
  private boolean hasDomain;

  /**
   * With {@code identifiesRows}, the domain has one row for each outer row, even for duplicates.
   */
  OuterRows(
      PlanNode plan,
      List<Variable> correlatedVariables,
      boolean identifiesRows,
      OptimizerContext context) {
    this.plan = plan;
    this.correlatedVariables = new ArrayList<>(correlatedVariables);
    this.identifiesRows = identifiesRows;
    this.context = context;
  }

  PlanNode getPlan() {
    return plan;
  }

  List<Variable> getVariables() {
    return correlatedVariables;
  }

  /** Returns the distinct values of {@link #getVariables}, in new columns of the same order. */
  PlanNode createDomain() {
    if (!hasDomain) {
      hasDomain = true;
      plan = context.makeRepeatable(plan);
      distinguishEqualValues();
      if (identifiesRows) {
        numberDuplicates();
      }
    }
    PlanCopier copier = new PlanCopier(plan, context);
    List<Variable> columns =
        mapAll(correlatedVariables, variable -> (Variable) copier.translate(variable));
    return new Barrier(new Aggregate(copier.getCopy(), columns, List.of(), Step.SINGLE));
  }

  /**
   * Returns the rows of {@code inner} that satisfy {@code condition} with some outer row. The outer
   * plan must have no free variable.
   */
  PlanNode retainMatches(PlanNode inner, Expression condition) {
    Set<Variable> used = collectVariables(condition);
    used.retainAll(correlatedVariables);
    PlanNode source = findSource(plan, used);
    if (!hasDomain && !context.isCopyable(source)) {
      plan = context.makeRepeatable(plan);
      source = plan;
    }
    PlanCopier copier = new PlanCopier(source, context);
    return createJoin(
        JoinKind.SEMI, inner, new Barrier(copier.getCopy()), copier.translate(condition));
  }

  /** Skips the top nodes that neither compute {@code columns} nor drop a row. */
  private static PlanNode findSource(PlanNode node, Set<Variable> columns) {
    List<PlanNode> preservedInputs = List.of();
    if (node instanceof Project || node instanceof Barrier) {
      preservedInputs = PlanNodes.getChildren(node);
    } else if (node instanceof Join join) {
      preservedInputs =
          switch (join.kind()) {
            case LEFT, SINGLE, MARK -> List.of(join.left());
            // Its condition may be in a filter above, without which the copy is a cross product.
            case INNER ->
                join.condition().equals(Expression.TRUE) ? PlanNodes.getChildren(join) : List.of();
            case RIGHT, FULL, SEMI, ANTI, RIGHT_SEMI, RIGHT_ANTI -> List.of();
          };
    }
    for (PlanNode input : preservedInputs) {
      if (input.outputs().containsAll(columns)) {
        return findSource(input, columns);
      }
    }
    return node;
  }

  /** Also correlates on the text of a value, which tells 1 month from 30 days, and 0 from -0. */
  private void distinguishEqualValues() {
    List<Assignment> texts = new ArrayList<>();
    for (Variable variable : List.copyOf(correlatedVariables)) {
      if (variable.type().hasUnequalEquivalents()) {
        correlatedVariables.add(context.toVariable(new Cast(variable, Type.TEXT, true), texts));
      }
    }
    plan = appendColumns(plan, texts);
  }

  /**
   * Numbers the rows that agree in all correlated variables. Copies may number them in different
   * orders, but each has the same combinations of values and numbers.
   */
  private void numberDuplicates() {
    Variable rowNumber = context.allocate("row_number", Type.BIGINT);
    plan = Plans.numberRows(plan, List.copyOf(correlatedVariables), List.of(), rowNumber);
    correlatedVariables.add(rowNumber);
  }
}
