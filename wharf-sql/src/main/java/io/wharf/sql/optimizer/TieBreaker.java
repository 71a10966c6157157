package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes all copies of a plan produce the same rows, by extending each order that the plan observes
 * to every column. A correlated plan needs this, because it cannot be evaluated once and shared.
 */
public final class TieBreaker {
  private TieBreaker() {}

  /**
   * Returns a form of {@code subquery} that an expression may repeat, or null if it must be
   * computed once, ahead of the expression. Ties are broken only to keep a partial expression
   * behind its guards.
   */
  public static @Nullable Subquery findRepeatableForm(
      Subquery subquery, VariableAllocator variables) {
    PlanNode plan = subquery.plan();
    // Repetitions of nested subqueries would multiply.
    if (subquery.test() != null || Plans.containsSubquery(plan)) {
      return null;
    }
    if (Plans.isRepeatable(plan)) {
      return subquery;
    }
    return isApplicable(plan) && Plans.containsPartialExpression(plan)
        ? new Subquery(
            subquery.kind(),
            rewriteInOrder(plan, new OrderKeys.Context(variables, Map.of())),
            null,
            subquery.type())
        : null;
  }

  static boolean isApplicable(PlanNode root) {
    return !Plans.containsVolatileCall(root)
        && !PlanVariables.containsMatch(
            root,
            node ->
                node instanceof Aggregate aggregate
                    && !aggregate.calls().stream().allMatch(TieBreaker::isOrderable));
  }

  private static boolean isOrderable(AggregateCall call) {
    return Plans.isOrderIndependent(call)
        || call.function() == AggregateFunction.STRING_AGG
        || call.function() == AggregateFunction.FIRST_ELEMENT;
  }

  /** Like {@link #rewrite}, for a plan that {@link OrderEnforcer} has not seen. */
  static PlanNode rewriteInOrder(PlanNode plan, OrderKeys.Context context) {
    return rewrite(new OrderEnforcer(context, /* sortsStreams= */ true).rewrite(plan));
  }

  /** Throws 0A000 if no order would make the copies of {@code original} agree. */
  static PlanNode rewrite(PlanNode original) {
    if (Plans.hasExpression(original, ExpressionAnalysis::isVolatile)) {
      throw createRefusal("a volatile function");
    }
    return switch (PlanVariables.mapSubplans(original, TieBreaker::rewrite)) {
      case Sort(var input, var keys) -> new Sort(input, extendOrdering(keys, input.outputs()));
      case Limit(var input, var count, var offset) when !isOrdered(input) ->
          new Limit(sortByAllColumns(input), count, offset);
      case Window(var input, var keys, var ordering, var tieBreakers, var calls, var rankLimit) ->
          new Window(
              input,
              keys,
              ordering,
              extendOrdering(tieBreakers, input.outputs()),
              calls,
              rankLimit);
      case Aggregate(var input, var keys, var calls, var step) -> {
        OrderedPlan ordered = OrderedPlan.exposeKeys(input);
        yield new Aggregate(
            ordered.plan(), keys, mapAll(calls, call -> rewriteCall(call, ordered.keys())), step);
      }
      case PlanNode node -> node;
    };
  }

  private static boolean isOrdered(PlanNode node) {
    return switch (node) {
      case Sort _ -> true;
      case Project _, Filter _, Barrier _ -> isOrdered(PlanNodes.getChildren(node).getFirst());
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Join _,
          Limit _,
          Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          false;
    };
  }

  private static PlanNode sortByAllColumns(PlanNode input) {
    return input.outputs().isEmpty()
        ? input
        : new Sort(input, extendOrdering(Plans.findOrdering(input), input.outputs()));
  }

  private static AggregateCall rewriteCall(AggregateCall call, List<SortKey> inputOrder) {
    if (Plans.isOrderIndependent(call)) {
      return call;
    }
    if (!isOrderable(call)) {
      throw createRefusal(
          "%s, whose result depends on the order of its input,"
              .formatted(call.function().getSqlName()));
    }
    return new AggregateCall(
        call.output(),
        call.function(),
        call.arguments(),
        call.argumentTypes(),
        call.distinct(),
        call.filter(),
        extendOrdering(
            call.ordering().isEmpty() && !call.distinct() ? inputOrder : call.ordering(),
            call.arguments()));
  }

  private static List<SortKey> extendOrdering(List<SortKey> keys, List<Variable> columns) {
    List<SortKey> extended = new ArrayList<>(keys);
    for (Variable column : columns) {
      if (extended.stream().noneMatch(key -> key.variable().equals(column))) {
        extended.add(new SortKey(column, false, false));
      }
    }
    return extended;
  }

  private static WharfException createRefusal(String feature) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s is not supported in a correlated subquery that is evaluated twice:"
            + " for nested correlation, or as a WITH query with several references",
        feature);
  }
}
