package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import java.util.List;

/**
 * Moves each Limit next to its Sort, so that the two execute as a top-N, copies it into the inputs
 * that it bounds, and removes the sorts whose order nothing observes.
 */
final class LimitPushdown {
  private LimitPushdown() {}

  /** {@code ordered} says whether the consumer of {@code node} observes the order of its rows. */
  static PlanNode rewrite(PlanNode node, boolean ordered) {
    return switch (node) {
      case Limit limit -> pushLimit(rewrite(limit.input(), true), limit);
      case Sort sort ->
          ordered
              ? new Sort(rewrite(sort.input(), false), sort.keys())
              : rewrite(sort.input(), false);
      case Series series ->
          new Series(
              rewrite(series.input(), ordered),
              series.start(),
              series.stop(),
              series.step(),
              series.value(),
              series.partitioned(),
              ordered);
      case Project _, Filter _, Barrier _, UnionAll _ ->
          PlanNodes.mapChildren(node, child -> rewrite(child, ordered));
      case Aggregate aggregate ->
          PlanNodes.mapChildren(
              node,
              child ->
                  rewrite(
                      child,
                      aggregate.calls().stream()
                          .anyMatch(
                              call ->
                                  call.function().isOrderSensitive()
                                      && call.ordering().isEmpty())));
      case Window window -> rewriteWindow(window);
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          Join _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          PlanNodes.mapChildren(node, child -> rewrite(child, false));
    };
  }

  /**
   * A window without an ordering, as for DISTINCT ON, sees each partition in the input's order.
   * Only a plain numbering streams its rows. Any other window buffers them, and so needs the keys.
   */
  private static PlanNode rewriteWindow(Window window) {
    OrderedPlan input = OrderedPlan.exposeKeys(window.input());
    if (window.isPlainNumbering()
        || (window.partitionKeys().isEmpty() && !OrderEnforcer.observesOrder(window))
        || !window.ordering().isEmpty()
        || input.keys().isEmpty()) {
      return PlanNodes.mapChildren(
          window,
          child -> rewrite(child, window.partitionKeys().isEmpty() && window.ordering().isEmpty()));
    }
    return Plans.selectColumns(
        new Window(
            rewrite(input.plan(), false),
            window.partitionKeys(),
            window.ordering(),
            Lists.concatenate(input.keys(), window.tieBreakers()),
            window.calls(),
            window.rankLimit()),
        window.outputs());
  }

  private static PlanNode pushLimit(PlanNode input, Limit limit) {
    RowLimit bounds = RowLimit.of(limit);
    if (bounds.count() == 0) {
      return Plans.createEmpty(input.outputs());
    }
    if (bounds.count() == RowLimit.UNLIMITED && bounds.offset() == 0) {
      // As in PostgreSQL, OFFSET 0 keeps the expressions of a query out of its subquery.
      return Plans.addBarrier(input);
    }
    long rowCount = bounds.getInputRowCount();
    return switch (input) {
      case Barrier barrier -> new Barrier(pushLimit(barrier.input(), limit));
      case Project project -> new Project(pushLimit(project.input(), limit), project.assignments());
      case Sort sort ->
          new Limit(
              new Sort(boundInputs(sort.input(), sort.keys(), rowCount), sort.keys()),
              limit.count(),
              limit.offset());
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          Series _,
          Filter _,
          Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          Join _,
          Limit _,
          Window _,
          UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          new Limit(boundInputs(input, List.of(), rowCount), limit.count(), limit.offset());
    };
  }

  /**
   * Limits the preserved input of a join and the input of {@code row_number() OVER ()}, of which
   * the first {@code rowCount} rows yield at least as many.
   */
  private static PlanNode boundInputs(PlanNode node, List<SortKey> keys, long rowCount) {
    List<Variable> keyColumns = mapAll(keys, SortKey::variable);
    return switch (node) {
      case Project project when project.input().outputs().containsAll(keyColumns) ->
          new Project(boundInputs(project.input(), keys, rowCount), project.assignments());
      case Join join
          when (join.kind() == JoinKind.LEFT
                  || join.kind() == JoinKind.SINGLE
                  || join.kind() == JoinKind.MARK)
              && join.left().outputs().containsAll(keyColumns) ->
          join.withInputs(
              RowLimit.keepFirstRows(boundInputs(join.left(), keys, rowCount), keys, rowCount),
              join.right());
      case Window window when ascendsByRowNumber(window, keys) ->
          RowLimit.keepFirstRows(window.input(), window.getRowOrder(), rowCount)
                  instanceof Limit limit
              ? PlanNodes.mapChildren(window, _ -> pushLimit(limit.input(), limit))
              : window;
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          Series _,
          Filter _,
          Barrier _,
          Project _,
          Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          Join _,
          Sort _,
          Limit _,
          Window _,
          UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          node;
    };
  }

  private static boolean ascendsByRowNumber(Window window, List<SortKey> keys) {
    return window.isPlainNumbering()
        && !keys.isEmpty()
        && !keys.getFirst().descending()
        && mapAll(window.calls(), WindowCall::output).contains(keys.getFirst().variable());
  }
}
