package io.wharf.sql.optimizer;

import static io.wharf.sql.plan.Expressions.collectVariables;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Finds the variables that plans define and use, looking into the plans of subqueries too. */
public final class PlanVariables {
  private PlanVariables() {}

  /**
   * Returns the variables that {@code node} itself reads, from its inputs or an enclosing query.
   */
  public static Set<Variable> collectUsed(PlanNode node) {
    Set<Variable> used = new LinkedHashSet<>();
    for (Expression expression : PlanNodes.getRepresentativeExpressions(node)) {
      if (!(expression instanceof Constant)) {
        used.addAll(collectVariables(expression));
      }
    }
    switch (node) {
      case PlanNode.WorkingTable table -> used.add(table.rowsId());
      case Series series -> used.addAll(List.of(series.start(), series.stop(), series.step()));
      case Aggregate aggregate -> {
        used.addAll(aggregate.keys());
        aggregate.calls().forEach(call -> addUsed(call, used));
      }
      case Join join -> join.keys().forEach(key -> used.addAll(List.of(key.left(), key.right())));
      case Sort sort -> sort.keys().forEach(key -> used.add(key.variable()));
      case Window window -> {
        used.addAll(window.partitionKeys());
        window.getRowOrder().forEach(key -> used.add(key.variable()));
        window.calls().forEach(call -> addUsed(call, used));
      }
      case Scan scan -> scan.dynamicFilters().forEach(filter -> used.addAll(filter.keys()));
      case PlanNode.ExternalInput _,
          PlanNode.Values _,
          Filter _,
          Barrier _,
          Project _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.Expand _,
          Limit _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          ExchangeInput _ -> {}
    }
    return used;
  }

  /** Returns the variables of enclosing queries that the tree of {@code root} reads. */
  public static Set<Variable> collectFree(PlanNode root) {
    Set<Variable> used = new LinkedHashSet<>();
    visitAll(root, node -> used.addAll(collectUsed(node)));
    used.removeAll(collectDefined(root));
    return used;
  }

  /** Returns the variables that {@code expression} reads, also in its subqueries. */
  static Set<Variable> collectFree(Expression expression) {
    return collectFree(new Filter(Plans.ONE_ROW, new IsNull(expression)));
  }

  static Set<Variable> collectDefined(PlanNode root) {
    Set<Variable> defined = new LinkedHashSet<>();
    visitAll(
        root,
        node -> {
          switch (node) {
            case Scan scan -> scan.columns().forEach(column -> defined.add(column.variable()));
            case PlanNode.Recursion recursion -> {
              defined.add(recursion.rowsId());
              defined.addAll(recursion.outputs());
            }
            case Filter _, Barrier _, Sort _, Limit _, ExchangeInput _ -> {}
            case PlanNode.ExternalInput _,
                PlanNode.Values _,
                Series _,
                Project _,
                Aggregate _,
                PlanNode.TopKeys _,
                PlanNode.WorkingTable _,
                PlanNode.Expand _,
                Join _,
                Window _,
                PlanNode.UnionAll _,
                PlanNode.CteReference _ ->
                defined.addAll(node.outputs());
          }
        });
    return defined;
  }

  /** Returns the children of {@code node} and the plans of its subqueries. */
  static List<PlanNode> getSubplans(PlanNode node) {
    List<PlanNode> subplans = new ArrayList<>(PlanNodes.getChildren(node));
    if (node instanceof Filter || node instanceof Project || node instanceof Join) {
      PlanNodes.getRepresentativeExpressions(node)
          .forEach(expression -> addSubqueryPlans(expression, subplans));
    }
    return subplans;
  }

  /** Returns {@code node} with {@code mapper} applied to its children and its subqueries' plans. */
  static PlanNode mapSubplans(PlanNode node, UnaryOperator<PlanNode> mapper) {
    return PlanNodes.mapExpressions(
        PlanNodes.mapChildren(node, mapper), expression -> mapSubqueryPlans(expression, mapper));
  }

  private static Expression mapSubqueryPlans(
      Expression expression, UnaryOperator<PlanNode> mapper) {
    Expression mapped =
        Expressions.mapChildren(expression, child -> mapSubqueryPlans(child, mapper));
    return mapped instanceof Subquery(var kind, var plan, var test, var type)
        ? new Subquery(kind, mapper.apply(plan), test, type)
        : mapped;
  }

  static boolean containsMatch(PlanNode root, Predicate<PlanNode> predicate) {
    return predicate.test(root)
        || getSubplans(root).stream().anyMatch(subplan -> containsMatch(subplan, predicate));
  }

  static void visitAll(PlanNode root, Consumer<PlanNode> visitor) {
    visitor.accept(root);
    getSubplans(root).forEach(subplan -> visitAll(subplan, visitor));
  }

  private static void addSubqueryPlans(Expression expression, List<PlanNode> plans) {
    if (expression instanceof Subquery subquery) {
      plans.add(subquery.plan());
    }
    if (!ExpressionAnalysis.isTrivial(expression)) {
      Expressions.getChildren(expression).forEach(child -> addSubqueryPlans(child, plans));
    }
  }

  private static void addUsed(AggregateCall call, Set<Variable> used) {
    used.addAll(call.arguments());
    if (call.filter() != null) {
      used.add(call.filter());
    }
    call.ordering().forEach(key -> used.add(key.variable()));
  }

  private static void addUsed(WindowCall call, Set<Variable> used) {
    switch (call) {
      case WindowCall.Builtin builtin -> used.addAll(builtin.arguments());
      case WindowCall.Aggregated aggregated -> addUsed(aggregated.call(), used);
    }
    for (WindowCall.Bound bound : List.of(call.frame().start(), call.frame().end())) {
      if (bound.offset() != null) {
        used.add(bound.offset());
      }
    }
  }
}
