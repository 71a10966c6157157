package io.wharf.sql.optimizer;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Inlines each common table expression that is used once, cheap or correlated, and registers the
 * others as shared plans, which are evaluated once.
 */
final class CteResolver {
  private static final int MAX_CHEAP_NODE_COUNT = 16;

  private final OptimizerContext context;
  private final UnaryOperator<PlanNode> normalizer;
  private final Map<Integer, Integer> useCounts = new HashMap<>();
  private final Map<Integer, PlanNode> resolvedPlans = new HashMap<>();

  /** The nodes from the one being resolved up to the root. */
  private final Deque<PlanNode> ancestors = new ArrayDeque<>();

  private CteResolver(OptimizerContext context, UnaryOperator<PlanNode> normalizer) {
    this.context = context;
    this.normalizer = normalizer;
  }

  /** Also reserves the statement's scan ids. {@code normalizer} prepares a plan for sharing. */
  static PlanNode rewrite(
      PlanNode root, OptimizerContext context, UnaryOperator<PlanNode> normalizer) {
    CteResolver resolver = new CteResolver(context, normalizer);
    resolver.countUses(root);
    return resolver.useCounts.isEmpty() ? root : resolver.resolve(root);
  }

  private void countUses(PlanNode node) {
    if (node instanceof Scan scan) {
      context.reserveScanId(scan.scanId());
    }
    if (!(node instanceof CteReference reference)
        || useCounts.merge(reference.cteId(), 1, Integer::sum) == 1) {
      PlanVariables.getSubplans(node).forEach(this::countUses);
    }
  }

  private PlanNode resolve(PlanNode node) {
    if (!(node instanceof CteReference reference)) {
      ancestors.push(node);
      PlanNode resolved = PlanVariables.mapSubplans(node, this::resolve);
      ancestors.pop();
      return resolved;
    }
    PlanNode plan = resolvedPlans.get(reference.cteId());
    if (plan == null) {
      plan =
          prepareForUses(resolve(reference.plan()), useCounts.getOrDefault(reference.cteId(), 0));
      resolvedPlans.put(reference.cteId(), plan);
    }
    PlanNode copy = new PlanCopier(plan, context).getCopy();
    return new Project(copy, Plans.assignAll(reference.outputs(), copy.outputs()));
  }

  private PlanNode prepareForUses(PlanNode plan, int useCount) {
    if (plan instanceof PlanNode.Recursion recursion) {
      return isCorrelated(plan)
          ? RecursionDecorrelator.rewrite(recursion, context, this::shareRecursion)
          : shareRecursion(recursion);
    }
    if (useCount == 1) {
      // A correlated subquery would evaluate an inlined volatile plan again for each outer row.
      boolean isRepeated =
          Plans.containsVolatileCall(plan)
              && !isCorrelated(plan)
              && ancestors.stream().anyMatch(CteResolver::isCorrelated);
      return isRepeated ? shareInOrder(plan) : plan;
    }
    // PostgreSQL materializes it, so the rows that it drops raise no error in its consumers.
    if (isCheap(plan)) {
      return Plans.containsSubquery(plan) ? Plans.addBarrier(plan) : plan;
    }
    return isCorrelated(plan)
        ? Plans.addBarrier(TieBreaker.rewriteInOrder(plan, context.getOrderContext()))
        : shareInOrder(plan);
  }

  /** Returns the rows of {@code recursion} in the order of its iterations. */
  private PlanNode shareRecursion(PlanNode.Recursion recursion) {
    Variable iteration = context.allocate("iteration", Type.BIGINT);
    PlanNode numbered =
        new PlanNode.Recursion(
            recursion.seed(),
            recursion.step(),
            recursion.rowsId(),
            recursion.distinct(),
            Lists.concatenate(recursion.outputs(), List.of(iteration)));
    return Plans.selectColumns(
        new PlanNode.Sort(
            context.share(normalizer.apply(numbered)),
            List.of(new SortKey(iteration, false, false))),
        recursion.outputs());
  }

  /** An order that would need a sort of a table or a file is left to the consumers that need it. */
  private PlanNode shareInOrder(PlanNode plan) {
    OrderKeys.Context orderContext = context.getOrderContext();
    OrderedPlan sorted =
        OrderedPlan.exposeKeys(
            new OrderEnforcer(orderContext, /* sortsStreams= */ false).sortSharedRows(plan));
    OrderedPlan keyed =
        sorted.keys().isEmpty() ? OrderKeys.derive(plan, true, orderContext) : sorted;
    CteReference reference = context.share(normalizer.apply(keyed.plan()));
    if (!keyed.keys().isEmpty()) {
      orderContext.sharedOrders().put(reference.cteId(), keyed);
    }
    return Plans.selectColumns(sorted.restoreOrder(reference), plan.outputs());
  }

  private static boolean isCorrelated(PlanNode plan) {
    return !PlanVariables.collectFree(plan).isEmpty();
  }

  private static boolean isCheap(PlanNode plan) {
    List<PlanNode> nodes = new ArrayList<>();
    PlanVariables.visitAll(plan, nodes::add);
    return nodes.size() <= MAX_CHEAP_NODE_COUNT
        && nodes.stream().noneMatch(node -> node instanceof Join || node instanceof Aggregate)
        && Plans.isRepeatable(plan);
  }
}
