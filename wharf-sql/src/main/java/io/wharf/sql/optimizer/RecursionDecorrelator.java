package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Recursion;
import io.wharf.sql.plan.PlanNode.WorkingTable;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Moves the correlated conditions of a recursion's seed above the recursion. It then runs once, for
 * all seed rows, and each row carries the columns of its seed row that the conditions read. That is
 * equivalent if the step derives each row from one earlier row, and duplicates are kept.
 */
final class RecursionDecorrelator {
  private final Recursion recursion;
  private final OptimizerContext context;
  private final List<Expression> correlatedConjuncts = new ArrayList<>();
  private final List<Variable> seedColumns = new ArrayList<>();

  private RecursionDecorrelator(Recursion recursion, OptimizerContext context) {
    this.recursion = recursion;
    this.context = context;
  }

  /** Returns a filter over the result of {@code sharer} for the new recursion, or throws 0A000. */
  static PlanNode rewrite(
      Recursion recursion, OptimizerContext context, Function<Recursion, PlanNode> sharer) {
    return new RecursionDecorrelator(recursion, context).rewriteRecursion(sharer);
  }

  private PlanNode rewriteRecursion(Function<Recursion, PlanNode> sharer) {
    PlanNode seedRows = removeCorrelatedConjuncts(recursion.seed());
    List<Variable> seedValues = concatenate(recursion.seed().outputs(), seedColumns);
    List<Variable> stepColumns = mapAll(seedColumns, context::duplicate);
    List<Variable> outputs = concatenate(recursion.outputs(), seedColumns);
    Recursion uncorrelated =
        new Recursion(
            new Project(
                seedRows, Plans.assignAll(mapAll(seedValues, context::duplicate), seedValues)),
            carryColumns(recursion.step(), stepColumns),
            recursion.rowsId(),
            false,
            mapAll(outputs, context::duplicate));
    if (recursion.distinct()
        || Plans.containsVolatileCall(recursion)
        || !PlanVariables.collectFree(uncorrelated).isEmpty()) {
      throw createUnsupportedError();
    }
    PlanNode shared = sharer.apply(uncorrelated);
    return Plans.selectColumns(
        Plans.addFilter(
            new Project(shared, Plans.assignAll(outputs, shared.outputs())), correlatedConjuncts),
        recursion.outputs());
  }

  /**
   * Returns {@code node} without the conjuncts, and with {@link #seedColumns} among its outputs.
   */
  private PlanNode removeCorrelatedConjuncts(PlanNode node) {
    if (node instanceof Project project) {
      PlanNode input = removeCorrelatedConjuncts(project.input());
      List<Variable> missingColumns =
          seedColumns.stream().filter(column -> !project.outputs().contains(column)).toList();
      return new Project(
          input, concatenate(project.assignments(), Plans.passThrough(missingColumns)));
    }
    if (!(node instanceof Filter filter)) {
      throw createUnsupportedError();
    }
    List<Expression> localConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      boolean isLocal = filter.outputs().containsAll(PlanVariables.collectFree(conjunct));
      (isLocal ? localConjuncts : correlatedConjuncts).add(conjunct);
    }
    Set<Variable> usedColumns =
        PlanVariables.collectFree(Expressions.combineConjuncts(correlatedConjuncts));
    filter.outputs().stream().filter(usedColumns::contains).forEach(seedColumns::add);
    return Plans.addFilter(filter.input(), localConjuncts);
  }

  /**
   * Appends {@code columns} to the working table, and to each node from there up to {@code node}.
   */
  private PlanNode carryColumns(PlanNode node, List<Variable> columns) {
    if (!PlanVariables.collectFree(node).contains(recursion.rowsId())) {
      return node;
    }
    if (node instanceof WorkingTable table) {
      return new WorkingTable(table.rowsId(), concatenate(table.outputs(), columns));
    }
    if (node instanceof Filter filter) {
      return new Filter(carryColumns(filter.input(), columns), filter.predicate());
    }
    if (node instanceof Project project) {
      return new Project(
          carryColumns(project.input(), columns),
          concatenate(project.assignments(), Plans.passThrough(columns)));
    }
    if (node instanceof Join join) {
      return new Join(
          join.kind(),
          carryColumns(join.left(), columns),
          carryColumns(join.right(), columns),
          join.keys(),
          join.condition(),
          join.mark(),
          concatenate(join.outputs(), columns),
          join.unmatchedOnlyOutputs());
    }
    throw createUnsupportedError();
  }

  private static WharfException createUnsupportedError() {
    return new WharfException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a recursive WITH query can refer to an enclosing query only in the WHERE clause of its first term,"
            + " with UNION ALL, and without grouping, windows, LIMIT or volatile functions");
  }
}
