package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.optimizer.PlanVariables;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The row policies of one scan, whose subqueries are repeatable and do not depend on the row. With
 * their results in place, the policies are a condition that a read set can hold.
 */
public record PolicyFilter(PlanNode.Scan scan, Expression condition, int nextVariableId) {
  private static final int MAX_SUBQUERY_ROW_COUNT = 512;

  /** Returns null unless {@code rows} and {@code condition} have that form. */
  static @Nullable PolicyFilter tryCreate(PlanNode rows, Expression condition, BindState state) {
    if (!(rows instanceof PlanNode.Scan scan)) {
      return null;
    }
    return dependsOnlyOn(
            decorrelateExists(condition, scan.outputs(), Expression.TRUE), scan.outputs())
        ? new PolicyFilter(scan, condition, state.getNextVariableId())
        : null;
  }

  /**
   * Turns each EXISTS whose WHERE clause uses {@code row} into an ANY, whose test has those
   * conjuncts. Other uses of {@code row} stay in the subquery's plan. The result is equivalent for
   * the rows that meet {@code rowFilter}.
   */
  private static Expression decorrelateExists(
      Expression expression, List<Variable> row, Expression rowFilter) {
    if (!(expression instanceof Subquery subquery)) {
      return Expressions.mapChildren(expression, child -> decorrelateExists(child, row, rowFilter));
    }
    PlanNode plan =
        subquery.plan() instanceof PlanNode.Project project ? project.input() : subquery.plan();
    if (subquery.kind() != Expression.SubqueryKind.EXISTS
        || !(plan instanceof PlanNode.Filter(PlanNode input, Expression predicate))) {
      return subquery;
    }
    List<Expression> correlated = new ArrayList<>();
    List<Expression> uncorrelated = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      (Expressions.containsMatch(conjunct, row::contains) ? correlated : uncorrelated)
          .add(conjunct);
    }
    Expression test = Expressions.combineConjuncts(correlated);
    List<Variable> columns =
        input.outputs().stream()
            .filter(column -> Expressions.containsMatch(test, column::equals))
            .toList();
    // A computed column may be inexact, and the evaluation would round it.
    if (correlated.isEmpty() || !columns.stream().allMatch(column -> isScanned(column, input))) {
      return subquery;
    }
    correlated.forEach(conjunct -> uncorrelated.addAll(inferFilters(conjunct, columns, rowFilter)));
    PlanNode candidates =
        Plans.selectColumns(
            new PlanNode.Filter(input, Expressions.combineConjuncts(uncorrelated)), columns);
    // Unlike ANY, EXISTS is never NULL.
    return new Expression.Coalesce(
        List.of(
            new Subquery(Expression.SubqueryKind.ANY, candidates, test, Type.BOOLEAN),
            Expression.FALSE),
        Type.BOOLEAN);
  }

  /**
   * If {@code correlation} equates one of {@code columns} with a column of the row, returns the
   * comparisons with constants that {@code rowFilter} has for the latter, applied to the former.
   */
  private static List<Expression> inferFilters(
      Expression correlation, List<Variable> columns, Expression rowFilter) {
    if (!(correlation instanceof Expression.Comparison(var operator, Variable left, Variable right))
        || operator != ComparisonOperator.EQUAL
        || !left.type().equals(right.type())
        || columns.contains(left) == columns.contains(right)) {
      return List.of();
    }
    Variable inner = columns.contains(left) ? left : right;
    Variable outer = columns.contains(left) ? right : left;
    return Expressions.splitConjuncts(rowFilter).stream()
        .filter(
            conjunct ->
                !Expressions.containsMatch(
                    conjunct,
                    part ->
                        !(part.equals(outer)
                            || part instanceof Expression.Constant
                            || part instanceof Expression.Condition)))
        .map(conjunct -> ExpressionAnalysis.substitute(conjunct, Map.of(outer, inner)))
        .toList();
  }

  private static boolean isScanned(Variable column, PlanNode plan) {
    return PlanNodes.containsMatch(
        plan, node -> node instanceof PlanNode.Scan && node.outputs().contains(column));
  }

  private static boolean dependsOnlyOn(Expression expression, List<Variable> variables) {
    if (expression instanceof Subquery subquery) {
      return Plans.isRepeatable(subquery.plan())
          && PlanVariables.collectFree(subquery.plan()).isEmpty()
          && (subquery.test() == null
              || dependsOnlyOn(
                  subquery.test(), Lists.concatenate(variables, subquery.plan().outputs())));
    }
    return (!(expression instanceof Variable variable) || variables.contains(variable))
        && !(expression instanceof Expression.Call call && call.function().isVolatile())
        && Expressions.getChildren(expression).stream()
            .allMatch(child -> dependsOnlyOn(child, variables));
  }

  /** Returns whether {@code planned} is what the optimizer has made of this filter's scan. */
  public boolean appliesTo(PlanNode.Scan planned) {
    return planned.scanId() == scan.scanId()
        && planned.tableId() == scan.tableId()
        && scan.columns().containsAll(planned.columns());
  }

  /**
   * Returns the query of the admitted rows, without a subquery. Returns null if one of those has
   * too many rows.
   *
   * @param rowFilter the statement's filter of the scan. The result is exact only for its rows
   * @param evaluator returns the rows of a query in the statement's snapshot
   */
  public LogicalStatement.@Nullable Query tryResolveSubqueries(
      Expression rowFilter, Function<LogicalStatement.Query, List<List<Value>>> evaluator) {
    Expression resolved =
        resolveSubqueries(decorrelateExists(condition, scan.outputs(), rowFilter), evaluator);
    return Expressions.containsMatch(resolved, Subquery.class::isInstance)
        ? null
        : createQuery(new PlanNode.Filter(scan, resolved));
  }

  private Expression resolveSubqueries(
      Expression expression, Function<LogicalStatement.Query, List<List<Value>>> evaluator) {
    if (!(expression instanceof Subquery subquery)) {
      return Expressions.mapChildren(expression, child -> resolveSubqueries(child, evaluator));
    }
    List<List<Value>> rows =
        evaluator.apply(
            createQuery(
                new PlanNode.Limit(
                    subquery.plan(),
                    new Expression.Constant(Type.BIGINT, Value.of(MAX_SUBQUERY_ROW_COUNT + 1)),
                    PlanBuilders.createNull(Type.BIGINT))));
    return switch (subquery.kind()) {
      case EXISTS -> rows.isEmpty() ? Expression.FALSE : Expression.TRUE;
      case SCALAR ->
          rows.size() > 1
              ? subquery
              : new Expression.Constant(
                  subquery.type(), rows.isEmpty() ? Value.NULL : rows.getFirst().getFirst());
      case ANY ->
          rows.size() > MAX_SUBQUERY_ROW_COUNT
              ? subquery
              : expandTest(
                  resolveSubqueries(requireNonNull(subquery.test()), evaluator),
                  subquery.plan().outputs(),
                  rows);
    };
  }

  private static Expression expandTest(
      Expression test, List<Variable> columns, List<List<Value>> rows) {
    List<Expression> alternatives = new ArrayList<>();
    for (List<Value> row : rows) {
      Map<Variable, Expression> values = new HashMap<>();
      for (int index = 0; index < columns.size(); index++) {
        values.put(
            columns.get(index), new Expression.Constant(columns.get(index).type(), row.get(index)));
      }
      alternatives.add(ExpressionAnalysis.substitute(test, values));
    }
    return switch (alternatives.size()) {
      case 0 -> Expression.FALSE;
      case 1 -> alternatives.getFirst();
      default -> new Expression.Or(alternatives);
    };
  }

  private LogicalStatement.Query createQuery(PlanNode root) {
    return new LogicalStatement.Query(
        root, Lists.mapAll(root.outputs(), Variable::name), nextVariableId);
  }
}
