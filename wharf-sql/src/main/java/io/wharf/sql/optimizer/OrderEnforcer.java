package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import java.util.List;

/**
 * Gives {@link OrderKeys} to each consumer that observes the order of its input.
 *
 * <p>Invariant: after this pass, a consumer relies on the order of arrival only if one thread
 * streams its rows from their source. Decorrelation, joins and exchanges may reorder all others.
 */
final class OrderEnforcer {
  private final OrderKeys.Context context;
  private final boolean sortsStreams;

  /** With {@code sortsStreams}, even rows that arrive in order get keys, for {@link TieBreaker}. */
  OrderEnforcer(OrderKeys.Context context, boolean sortsStreams) {
    this.context = context;
    this.sortsStreams = sortsStreams;
  }

  PlanNode rewrite(PlanNode root) {
    return rewriteNode(root, !sortsStreams && Plans.containsVolatileCall(root));
  }

  private PlanNode rewriteNode(PlanNode original, boolean mayBeVolatile) {
    // Decorrelation joins a volatile input to the outer rows, even if it does not use them.
    if (mayBeVolatile && isCorrelated(original) && Plans.containsVolatileCall(original)) {
      return new OrderEnforcer(context, /* sortsStreams= */ true).rewrite(original);
    }
    return switch (PlanVariables.mapSubplans(original, plan -> rewriteNode(plan, mayBeVolatile))) {
      case Limit limit when !arrivesInOrder(limit.input(), true) ->
          new Limit(
              isCorrelated(limit.input())
                  ? sortRows(limit.input(), true)
                  : sortRows(sortByRowNumber(limit.input()), false),
              limit.count(),
              limit.offset());
      case Aggregate aggregate
          when observesOrder(aggregate)
              && !arrivesInOrder(aggregate.input(), aggregate.keys().isEmpty()) -> {
        // A sort can spill, unlike the keys in the state of a group.
        if (aggregate.keys().isEmpty() || expandsSortedRows(aggregate.input())) {
          yield PlanNodes.mapChildren(aggregate, input -> sortRows(input, true));
        }
        OrderedPlan input = OrderKeys.derive(aggregate.input(), true, context);
        yield new Aggregate(
            input.plan(),
            aggregate.keys(),
            mapAll(
                aggregate.calls(),
                call -> observesOrder(call) ? call.withoutDistinct(input.keys()) : call),
            aggregate.step());
      }
      case Window window
          when observesOrder(window)
              && !arrivesInOrder(
                  window.input(), window.isPlainNumbering() && window.tieBreakers().isEmpty()) -> {
        OrderedPlan input = OrderKeys.derive(window.input(), true, context);
        yield Plans.selectColumns(
            new Window(
                input.plan(),
                window.partitionKeys(),
                window.ordering(),
                concatenate(window.tieBreakers(), input.keys()),
                window.calls(),
                window.rankLimit()),
            window.outputs());
      }
      case PlanNode node -> node;
    };
  }

  /** Returns the result of a query in its order, unless that would sort the rows of a table. */
  PlanNode sortResult(PlanNode root) {
    return arrivesInOrder(root, true) ? root : sortSharedRows(root);
  }

  /** Like {@link #sortResult}, for rows that pass an exchange before they reach a consumer. */
  PlanNode sortSharedRows(PlanNode root) {
    return streamsTable(root) || isSorted(root) ? root : sortRows(root, false);
  }

  /** Returns {@code node} itself if it has no order. See {@link OrderKeys#derive}. */
  PlanNode sortRows(PlanNode node, boolean readsAllRows) {
    OrderedPlan ordered = OrderKeys.derive(node, readsAllRows, context);
    return Plans.selectColumns(ordered.restoreOrder(ordered.plan()), node.outputs());
  }

  /**
   * Threads number their batches in any order, so a Limit must select the rows by their numbers.
   * {@link LimitPushdown} then bounds the window's input.
   */
  private static PlanNode sortByRowNumber(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _ -> PlanNodes.mapChildren(node, OrderEnforcer::sortByRowNumber);
      case Window window when window.isPlainNumbering() ->
          new PlanNode.Sort(
              window, List.of(new SortKey(window.calls().getFirst().output(), false, false)));
      default -> node;
    };
  }

  /** Returns whether the result of {@code node} depends on the order in which its input arrives. */
  static boolean observesOrder(PlanNode node) {
    return node instanceof Limit
        || (node instanceof Aggregate aggregate
            && aggregate.calls().stream().anyMatch(OrderEnforcer::observesOrder))
        || (node instanceof Window window
            && window.ordering().isEmpty()
            && window.calls().stream().anyMatch(OrderEnforcer::observesOrder));
  }

  private static boolean observesOrder(AggregateCall call) {
    return call.function().isOrderSensitive() && call.ordering().isEmpty() && !call.distinct();
  }

  private static boolean observesOrder(WindowCall call) {
    return !(call instanceof WindowCall.Aggregated(var aggregate, var frame))
        || frame.unit() == WindowCall.Unit.ROWS
        || aggregate.function().isOrderSensitive();
  }

  /** {@code isOneStream} says whether the consumer leaves its input undivided. */
  private boolean arrivesInOrder(PlanNode input, boolean isOneStream) {
    return isSorted(input)
        || (isOneStream && !sortsStreams && isStreamedInOrder(input) && !isCorrelated(input));
  }

  /** The later passes keep the order of a Sort, through {@link OrderedPlan#exposeKeys}. */
  private static boolean isSorted(PlanNode node) {
    return !OrderedPlan.exposeKeys(node).keys().isEmpty();
  }

  /** Returns whether {@code node} is the input of grouping sets over a sorted subquery. */
  private static boolean expandsSortedRows(PlanNode node) {
    PlanNode rows = node instanceof PlanNode.UnionAll union ? union.inputs().getFirst() : node;
    return rows instanceof PlanNode.Expand expand && isSorted(expand.input());
  }

  /** A window with another call than {@code row_number} emits many rows from several threads. */
  private static boolean isStreamedInOrder(PlanNode node) {
    if (node instanceof PlanNode.Series series) {
      return DependentJoin.hasExactlyOneRow(series.input());
    }
    boolean keepsOrder =
        node instanceof PlanNode.Project
            || node instanceof PlanNode.Filter
            || node instanceof PlanNode.Barrier
            || node instanceof Limit
            || (node instanceof Window window
                && window.isPlainNumbering()
                && window.getRowOrder().isEmpty());
    if (keepsOrder) {
      return !Plans.hasExpression(node, ExpressionAnalysis::containsSubquery)
          && isStreamedInOrder(PlanNodes.getChildren(node).getFirst());
    }
    return node instanceof PlanNode.Values;
  }

  private static boolean streamsTable(PlanNode node) {
    if (node instanceof Aggregate || node instanceof PlanNode.Sort || node instanceof Limit) {
      return false;
    }
    return node instanceof PlanNode.Scan
        || (node instanceof PlanNode.ExternalInput input && !input.isReturning())
        || node instanceof PlanNode.CteReference
        || PlanNodes.getChildren(node).stream().anyMatch(OrderEnforcer::streamsTable);
  }

  private static boolean isCorrelated(PlanNode node) {
    return !PlanVariables.collectFree(node).isEmpty();
  }
}
