package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the groups with the greatest sum or count in two scans, so that few groups move. The first
 * scan bounds the total of every group from the largest groups of each task, and the second
 * aggregates only the candidates. If the bounds exclude nothing, the second aggregates all rows.
 *
 * <p>The bounds hold for any division of the rows among tasks, and the scans need not be divided
 * alike.
 */
final class TopGroupPlanner {
  /** With fewer workers or groups, a shuffle takes less time than another round of tasks. */
  private static final int MIN_WORKER_COUNT = 33;

  private static final int MAX_ROW_COUNT = 200;

  /** Scanning this many rows takes as long as shuffling one group. */
  private static final double MAX_SCANNED_ROWS_PER_GROUP = 1000;

  private final OptimizerContext context;
  private final Aggregate aggregate;
  private final AggregateCall measure;
  private final boolean nullsFirst;
  private final int rowCount;

  private TopGroupPlanner(
      OptimizerContext context,
      Aggregate aggregate,
      AggregateCall measure,
      boolean nullsFirst,
      int rowCount) {
    this.context = context;
    this.aggregate = aggregate;
    this.measure = measure;
    this.nullsFirst = nullsFirst;
    this.rowCount = rowCount;
  }

  /** Returns null unless two scans are the faster way to the first {@code rowCount} rows. */
  static @Nullable TopGroupPlanner tryCreate(
      Sort sort, long rowCount, OptimizerContext context, int workerCount) {
    if (workerCount < FastPath.TOP_GROUPS.scaleLimit(MIN_WORKER_COUNT)
        || rowCount == 0
        || rowCount > MAX_ROW_COUNT
        || sort.keys().isEmpty()) {
      return null;
    }
    SortKey first = sort.keys().getFirst();
    Expression column = first.variable();
    PlanNode input = sort.input();
    if (input instanceof Project project) {
      column = requireNonNull(Plans.indexByVariable(project.assignments()).get(first.variable()));
      input = project.input();
    }
    if (first.descending()
        && input instanceof Aggregate aggregate
        && isProfitable(aggregate, context.getEstimator(), workerCount)) {
      for (AggregateCall call : aggregate.calls()) {
        if (column.equals(call.output()) && isAdditive(call)) {
          FastPath.TOP_GROUPS.recordUse();
          return new TopGroupPlanner(context, aggregate, call, first.nullsFirst(), (int) rowCount);
        }
      }
    }
    return null;
  }

  private static boolean isAdditive(AggregateCall call) {
    Type type = call.output().type();
    return (call.function() == AggregateFunction.COUNT || call.function() == AggregateFunction.SUM)
        && !call.distinct()
        && (type.isInteger() || type.kind() == TypeKind.DECIMAL);
  }

  private static boolean isProfitable(
      Aggregate aggregate, CardinalityEstimator estimator, int workerCount) {
    PlanNode leaf = aggregate.input();
    while (leaf instanceof Project || leaf instanceof Filter) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    double groupCount = estimator.estimateRowCount(aggregate);
    double shuffledCount =
        Math.min(estimator.estimateRowCount(aggregate.input()), groupCount * workerCount);
    return leaf instanceof Scan scan
        && Plans.isRepeatable(aggregate.input())
        && FastPath.TOP_GROUPS.admits(groupCount)
        && estimator.estimateScannedRowCount(scan) <= MAX_SCANNED_ROWS_PER_GROUP * shuffledCount;
  }

  Aggregate getAggregate() {
    return aggregate;
  }

  /** Returns the aggregation's input, without the rows of groups that cannot be among the first. */
  Branch distributeInput(Fragmenter fragmenter, FragmentGraph graph) {
    Aggregate totals =
        (Aggregate)
            context.copyPlan(
                new Aggregate(aggregate.input(), aggregate.keys(), List.of(measure), Step.SINGLE));
    List<Variable> keys = totals.keys();
    SortKey order = new SortKey(totals.outputs().getLast(), true, nullsFirst);
    Variable isRest = context.allocate("is_rest", Type.BOOLEAN);
    List<Variable> bounds =
        List.of(context.allocate("lower", Type.INTEGER), context.allocate("upper", Type.INTEGER));
    TopKeys summary = new TopKeys(totals, keys, order, rowCount, Step.PARTIAL, isRest, bounds);
    Branch summaries =
        graph.merge(fragmenter.distribute(totals.input())).append(totals).append(summary);
    FragmentGraph.Producer candidates =
        graph.addProducer(
            graph
                .gather(List.of(summaries))
                .append(
                    new TopKeys(summary, keys, order, rowCount, Step.FINAL, isRest, List.of())));

    Branch rows = graph.merge(fragmenter.distribute(aggregate.input()));
    Variable isCandidate = context.allocate("is_candidate", Type.BOOLEAN);
    Variable keepsAll = context.allocate("keeps_all", Type.BOOLEAN);
    PlanNode marked =
        markMatches(
            rows.root(),
            candidates.addExchange(
                Exchange.Kind.BROADCAST, new Expression.Not(isRest), keys, List.of()),
            IntStream.range(0, keys.size())
                .mapToObj(i -> new JoinKey(aggregate.keys().get(i), keys.get(i), true))
                .toList(),
            isCandidate);
    marked =
        markMatches(
            marked,
            candidates.addExchange(Exchange.Kind.BROADCAST, isRest, List.of(isRest), List.of()),
            List.of(),
            keepsAll);
    return Branch.ofUnpartitioned(
        new Filter(marked, new Expression.Or(List.of(keepsAll, isCandidate))), rows.distribution());
  }

  private static Join markMatches(
      PlanNode probe, PlanNode build, List<JoinKey> keys, Variable mark) {
    return new Join(
        JoinKind.MARK,
        probe,
        build,
        keys,
        Expression.TRUE,
        mark,
        concatenate(probe.outputs(), List.of(mark)),
        /* unmatchedOnlyOutputs= */ List.of());
  }
}
