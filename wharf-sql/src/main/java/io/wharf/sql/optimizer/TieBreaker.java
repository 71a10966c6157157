package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes all copies of a plan produce the same rows, by extending each order that the plan observes
 * to every column. A correlated plan needs this, because it cannot be evaluated once and shared.
 *
 * <p>Invariant: the columns only follow the keys of an order that the rows already have.
 */
public final class TieBreaker {
  private TieBreaker() {}

  /**
   * Returns a form of {@code subquery} that an expression may repeat, or null if it must be
   * computed once, ahead of the expression. Ties are broken only to keep a partial expression
   * behind its guards.
   */
  public static @Nullable Subquery findRepeatableForm(
      Subquery subquery, VariableAllocator variables, IntSupplier cteIdAllocator) {
    PlanNode plan = subquery.plan();
    // Repetitions of nested subqueries would multiply.
    if (subquery.test() != null || Plans.containsSubquery(plan)) {
      return null;
    }
    if (Plans.isRepeatable(plan)) {
      return subquery;
    }
    if (!isApplicable(plan) || !Plans.containsPartialExpression(plan)) {
      return null;
    }
    OrderKeys.Context context = new OrderKeys.Context(variables, Map.of());
    // CteResolver makes the copies of a WITH query agree, after it has resolved those within it.
    PlanNode repeatable =
        observesCteOrder(plan, context)
            ? new PlanNode.CteReference(
                cteIdAllocator.getAsInt(), plan, mapAll(plan.outputs(), context::duplicate))
            : rewriteInOrder(plan, context);
    return new Subquery(subquery.kind(), repeatable, null, subquery.type());
  }

  /** The order of a WITH query has keys only after {@link CteResolver}. */
  private static boolean observesCteOrder(PlanNode root, OrderKeys.Context context) {
    return PlanVariables.containsMatch(
        root,
        node ->
            OrderEnforcer.observesOrder(node)
                && hasCteOrder(PlanNodes.getChildren(node).getFirst(), context));
  }

  private static boolean hasCteOrder(PlanNode node, OrderKeys.Context context) {
    if (node instanceof PlanNode.CteReference reference
        && (reference.plan() instanceof PlanNode.Recursion
            || !OrderKeys.derive(reference.plan(), true, context).keys().isEmpty())) {
      return true;
    }
    return !(node instanceof Sort || node instanceof Aggregate)
        && PlanNodes.getChildren(node).stream().anyMatch(child -> hasCteOrder(child, context));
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

  /** Throws 0A000 if no order would make the copies of {@code plan} agree. */
  static PlanNode rewriteInOrder(PlanNode plan, OrderKeys.Context context) {
    return rewrite(new OrderEnforcer(context, /* sortsStreams= */ true).rewrite(plan));
  }

  private static PlanNode rewrite(PlanNode original) {
    if (Plans.hasExpression(original, ExpressionAnalysis::isVolatile)) {
      throw createRefusal("a volatile function");
    }
    return switch (PlanVariables.mapSubplans(original, TieBreaker::rewrite)) {
      case Sort(var input, var keys) -> new Sort(input, extendOrdering(keys, input.outputs()));
      case Limit(var input, var count, var offset)
          when OrderedPlan.exposeKeys(input).keys().isEmpty() ->
          new Limit(sortByAllColumns(input), count, offset);
      case Window window -> rewriteWindow(window);
      case Aggregate(var input, var keys, var calls, var step) -> {
        OrderedPlan ordered = OrderedPlan.exposeKeys(input);
        yield new Aggregate(
            ordered.plan(), keys, mapAll(calls, call -> rewriteCall(call, ordered.keys())), step);
      }
      case PlanNode node -> node;
    };
  }

  private static PlanNode rewriteWindow(Window window) {
    OrderedPlan input =
        window.ordering().isEmpty()
            ? OrderedPlan.exposeKeys(window.input())
            : new OrderedPlan(window.input(), List.of());
    return Plans.selectColumns(
        new Window(
            input.plan(),
            window.partitionKeys(),
            window.ordering(),
            extendOrdering(
                concatenate(input.keys(), window.tieBreakers()), window.input().outputs()),
            window.calls(),
            window.rankLimit()),
        window.outputs());
  }

  private static PlanNode sortByAllColumns(PlanNode input) {
    return input.outputs().isEmpty()
        ? input
        : new Sort(input, extendOrdering(List.of(), input.outputs()));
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
