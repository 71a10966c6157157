package io.wharf.sql.optimizer;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import java.util.List;

/**
 * A plan that outputs the keys by which its rows are sorted, so that a consumer can restore the
 * order.
 *
 * @param keys empty if the rows have no order
 */
public record OrderedPlan(PlanNode plan, List<SortKey> keys) {
  /** Returns {@code node} with the sort keys that its projections drop as further outputs. */
  static OrderedPlan exposeKeys(PlanNode node) {
    if (node instanceof PlanNode.Sort sort) {
      return new OrderedPlan(sort, sort.keys());
    }
    if (node instanceof PlanNode.Project project) {
      OrderedPlan input = exposeKeys(project.input());
      List<Variable> droppedKeys =
          input.keys.stream()
              .map(SortKey::variable)
              .filter(key -> !project.outputs().contains(key))
              .distinct()
              .toList();
      return new OrderedPlan(
          new PlanNode.Project(
              input.plan, Lists.concatenate(project.assignments(), Plans.passThrough(droppedKeys))),
          input.keys);
    }
    if (node instanceof PlanNode.Filter
        || node instanceof PlanNode.Limit
        || node instanceof PlanNode.Barrier) {
      OrderedPlan input = exposeKeys(PlanNodes.getChildren(node).getFirst());
      return new OrderedPlan(PlanNodes.mapChildren(node, _ -> input.plan), input.keys);
    }
    return new OrderedPlan(node, List.of());
  }

  /** Like {@link #exposeKeys}, but leaves a sort that no limit needs to the consumer. */
  public static OrderedPlan deferSort(PlanNode node) {
    OrderedPlan ordered = exposeKeys(node);
    return ordered.keys.isEmpty()
        ? new OrderedPlan(node, List.of())
        : new OrderedPlan(removeSort(ordered.plan), ordered.keys);
  }

  private static PlanNode removeSort(PlanNode node) {
    if (node instanceof PlanNode.Sort sort) {
      return sort.input();
    }
    return node instanceof PlanNode.Limit
        ? node
        : PlanNodes.mapChildren(node, OrderedPlan::removeSort);
  }

  /** Sorts {@code rows}, which has the keys. {@link LimitPushdown} removes an unobserved sort. */
  public PlanNode restoreOrder(PlanNode rows) {
    return keys.isEmpty() ? rows : new PlanNode.Sort(rows, keys);
  }
}
