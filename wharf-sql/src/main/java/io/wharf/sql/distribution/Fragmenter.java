package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.optimizer.ProjectionMerger;
import io.wharf.sql.optimizer.RowLimit;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Assigns operators to fragments bottom-up, and adds an exchange wherever an operator needs its
 * rows divided differently from how they are.
 */
final class Fragmenter {

  /** Relays merge the partial groups of more workers into at most this many outputs. */
  private static final int MAX_GATHERED_OUTPUT_COUNT = 32;

  /** A group with a sketch has the bytes of this many others. */
  private static final int GROUPS_PER_SKETCH = 100;

  private static final int MIN_VALUES_PER_PERCENTILE_STATE = 256;
  private static final int MIN_VALUES_PER_RANGE = 32;

  private static final double MIN_SHUFFLED_GROUPS_PER_WORKER = 48;
  private static final double MAX_SPARSE_SKETCH_VALUE_COUNT = 256;

  private final OptimizerContext context;
  private final FragmentGraph graph;
  private final DynamicFilterPlanner dynamicFilters;
  private final JoinDistributor joins;
  private final BucketPlanner buckets;
  private final SlicePlanner slices;
  private final int workerCount;
  private final long maxSetBytes;
  private final boolean hasTarget;
  private final Map<Integer, FragmentGraph.Producer> sharedProducers = new HashMap<>();

  Fragmenter(
      OptimizerContext context,
      FragmentGraph graph,
      OptionalInt targetScanId,
      Statistics statistics) {
    this.context = context;
    this.graph = graph;
    this.workerCount = Math.max(1, statistics.getWorkerCount());
    this.maxSetBytes = statistics.getMaxSetBytes();
    this.buckets = new BucketPlanner(context, statistics, graph);
    this.slices = new SlicePlanner(context, statistics, buckets);
    this.hasTarget = targetScanId.isPresent();
    this.dynamicFilters = new DynamicFilterPlanner(context, targetScanId);
    this.joins = new JoinDistributor(this, graph, buckets, dynamicFilters, context, workerCount);
  }

  /**
   * Returns branches whose rows together are those of {@code node}. There are several only above a
   * UNION ALL, whose inputs stay apart until an operator needs an exchange anyway.
   */
  List<Branch> distribute(PlanNode node) {
    context.checkCancellation();
    return switch (node) {
      case Scan scan ->
          List.of(
              Branch.ofUnpartitioned(dynamicFilters.finishScan(scan, false), Distribution.SOURCE));
      case ExternalInput input ->
          List.of(
              Branch.ofUnpartitioned(
                  input, input.distributed() ? Distribution.SOURCE : Distribution.SINGLE));
      case Values _ -> List.of(Branch.ofUnpartitioned(node, Distribution.SINGLE));
      case Series series when isPartitionable(series) ->
          List.of(
              Branch.ofUnpartitioned(
                  new Series(
                      series.input(),
                      series.start(),
                      series.stop(),
                      series.step(),
                      series.value(),
                      /* partitioned= */ true,
                      /* ordered= */ false),
                  Distribution.SOURCE));
      case Filter filter ->
          appendToAll(distributeFiltered(filter.input(), filter.predicate()), filter);
      case Series _, Project _, Expand _ ->
          appendToAll(distribute(PlanNodes.getChildren(node).getFirst()), node);
      case Aggregate aggregate -> {
        PlanNode separated =
            DistinctCallSeparator.trySeparate(
                aggregate, this::hasOversizedSets, maxSetBytes, context, dynamicFilters);
        yield separated != null
            ? distribute(separated)
            : List.of(distributeAggregate(aggregate, distribute(aggregate.input())));
      }
      case Join join -> List.of(joins.distribute(join));
      case Sort sort -> List.of(graph.gather(distribute(sort.input())).append(sort));
      case Limit limit -> List.of(distributeLimit(limit));
      case Window window -> distributeFiltered(window, Expression.TRUE);
      case UnionAll union -> distributeUnion(union);
      case CteReference reference -> List.of(readSharedPlan(reference));
      case PlanNode.Recursion recursion ->
          List.of(
              Branch.ofUnpartitioned(
                  PlanNodes.mapChildren(recursion, child -> gatherInvariants(child, recursion)),
                  Distribution.SINGLE));
      case Barrier _, TopKeys _, PlanNode.WorkingTable _, ExchangeInput _ ->
          throw new IllegalArgumentException("not a node of an optimized plan: " + node);
    };
  }

  /**
   * Distributes {@code node}, whose consumer needs only the rows that satisfy {@code predicate}.
   */
  private List<Branch> distributeFiltered(PlanNode node, Expression predicate) {
    if (node instanceof Project project
        && project.assignments().stream()
            .allMatch(column -> column.expression().equals(column.variable()))) {
      return appendToAll(distributeFiltered(project.input(), predicate), project);
    }
    if (!(node instanceof Window window)) {
      return distribute(node);
    }
    List<Branch> inputs = distribute(window.input());
    OptionalInt rankLimit = RankLimits.findLimit(window, predicate);
    if (rankLimit.isPresent()) {
      inputs = appendToAll(inputs, window.toRankFilter(rankLimit.getAsInt()));
    }
    return List.of(
        groupRows(inputs, window.partitionKeys())
            .append(BranchNumbering.removeSort(window, inputs)));
  }

  /** Distributes the parts of {@code node} that have the same rows in every iteration. */
  private PlanNode gatherInvariants(PlanNode node, PlanNode.Recursion recursion) {
    return PlanNodes.readsWorkingTable(node, recursion)
        ? PlanNodes.mapChildren(node, child -> gatherInvariants(child, recursion))
        : graph.gather(distribute(node)).root();
  }

  private boolean isPartitionable(Series series) {
    return !series.ordered()
        && series.input() instanceof Values values
        && values.rows().size() == 1
        && FastPath.PARTITIONED_SERIES.tryUse(context.getEstimator().estimateRowCount(series));
  }

  private Branch distributeAggregate(Aggregate aggregate, List<Branch> inputs) {
    Branch sliced = slices.tryDivide(aggregate, inputs);
    if (sliced != null) {
      return aggregateSlices(aggregate, sliced);
    }
    List<Variable> keys = aggregate.keys();
    if (isGroupedBy(inputs, keys) || buckets.groupsByBucket(aggregate, inputs)) {
      return groupRows(inputs, keys).append(aggregate);
    }
    BucketPlanner.DistinctCounts counts =
        buckets.tryCountDistinctKeys(aggregate, inputs, List.of());
    if (counts != null) {
      return sumCounts(aggregate, counts);
    }
    boolean isIrreducible = hasIrreducibleStates(aggregate);
    if ((isIrreducible && !hasPercentilesOfRanges(aggregate))
        || !aggregate.calls().stream().allMatch(call -> hasPartialStep(aggregate, call))) {
      return groupRows(inputs, keys).append(aggregate);
    }
    boolean gathers = !isIrreducible && gathersStates(aggregate);
    DistinctSplitter.Split split = DistinctSplitter.trySplit(aggregate, context, workerCount);
    if (split == null) {
      return aggregateInTwoSteps(aggregate, inputs, gathers);
    }
    Branch ranges =
        aggregateInTwoSteps(split.byRange(), appendToAll(inputs, split.byRange().input()), false);
    return groupRows(List.of(ranges), gathers ? List.of() : keys).append(split.total());
  }

  /** {@code input} is divided by a key of {@code aggregate}, or by its DISTINCT argument. */
  private Branch aggregateSlices(Aggregate aggregate, Branch input) {
    if (input.isGroupedBy(aggregate.keys())) {
      // No join may pair these buckets with those of a table's files, which other workers hold.
      return Branch.ofUnpartitioned(input.append(aggregate).root(), Distribution.SOURCE);
    }
    DistinctSplitter.Ranges ranges =
        slices.hasLargeSets(aggregate)
            ? DistinctSplitter.findRanges(aggregate, context, workerCount)
            : null;
    return sumCounts(
        aggregate,
        requireNonNull(
            buckets.tryCountDistinctKeys(
                aggregate,
                List.of(ranges == null ? input : input.append(ranges.input())),
                ranges == null ? List.of() : List.of(ranges.range()))));
  }

  /** Returns whether distinct counts would leave one task with more values than it can hold. */
  private boolean hasOversizedSets(Aggregate aggregate) {
    if (DistinctSplitter.estimateSetBytes(aggregate, context.getEstimator()) <= maxSetBytes) {
      return false;
    }
    if (slices.canDivide(aggregate)) {
      return slices.exceedsTaskMemory(aggregate)
          && DistinctSplitter.findRanges(aggregate, context, workerCount) == null;
    }
    List<Branch> inputs = List.of(Branch.ofUnpartitioned(aggregate.input(), Distribution.SOURCE));
    return DistinctSplitter.trySplit(aggregate, context, workerCount) == null
        && !(BucketPlanner.countsOneDistinctKey(aggregate)
            && buckets.findBuckets(inputs, aggregate.listDistinctCountArguments()) != null);
  }

  private Branch sumCounts(Aggregate aggregate, BucketPlanner.DistinctCounts counts) {
    return groupRows(
            List.of(counts.states()), gathersStates(aggregate) ? List.of() : aggregate.keys())
        .append(counts.total());
  }

  private boolean gathersStates(Aggregate aggregate) {
    boolean hasSketch = aggregate.calls().stream().anyMatch(call -> call.function().usesSketch());
    return aggregate.keys().isEmpty()
        || !FastPath.SHUFFLED_AGGREGATION.tryUse(
            context.getEstimator().estimateRowCount(aggregate)
                * (hasSketch ? GROUPS_PER_SKETCH : 1)
                * Math.min(workerCount, MAX_GATHERED_OUTPUT_COUNT));
  }

  /**
   * Returns whether partial states would hold nearly every input value, while the groups are enough
   * to spread the rows over all threads.
   */
  private boolean hasIrreducibleStates(Aggregate aggregate) {
    if (aggregate.calls().stream().noneMatch(AggregateCall::keepsValues)) {
      return false;
    }
    CardinalityEstimator estimator = context.getEstimator();
    double groupCount = estimator.estimateRowCount(aggregate);
    double rowsPerGroup = estimator.estimateRowCount(aggregate.input()) / groupCount;
    return groupCount >= MIN_SHUFFLED_GROUPS_PER_WORKER * workerCount
        && aggregate.keys().stream().allMatch(estimator::hasDistinctCount)

        // One row for each group is also the estimate for keys without statistics.
        && rowsPerGroup > 1
        && aggregate.calls().stream()
            .anyMatch(
                call ->
                    call.keepsValues()
                        && rowsPerGroup <= estimator.multiplyDistinctCounts(call.arguments())
                        && (call.distinct()
                            || rowsPerGroup <= MAX_SPARSE_SKETCH_VALUE_COUNT * workerCount));
  }

  /**
   * Returns whether the only calls that keep values are percentiles, grouped by a computed key.
   * That is usually a range of time, whose rows are adjacent, so few drivers share each group.
   */
  private boolean hasPercentilesOfRanges(Aggregate aggregate) {
    CardinalityEstimator estimator = context.getEstimator();
    return aggregate.calls().stream()
            .allMatch(
                call -> !call.keepsValues() || (call.isPercentileOfWords() && !call.distinct()))
        && !aggregate.keys().stream().allMatch(estimator::isStoredColumn)
        && estimator.estimateRowCount(aggregate.input())
            >= MIN_VALUES_PER_RANGE * estimator.estimateRowCount(aggregate);
  }

  /** A percentile's state has all of its values, so it saves only the keys of their rows. */
  private boolean hasPartialStep(Aggregate aggregate, AggregateCall call) {
    if (call.distinct() || !call.isPercentileOfWords()) {
      return call.function().isDecomposable(call.argumentTypes(), call.distinct());
    }
    CardinalityEstimator estimator = context.getEstimator();
    double rowCount = estimator.estimateRowCount(aggregate.input());
    // A computed key is estimated by its operands, but is usually a bucket of many of their values.
    List<Variable> storedKeys =
        aggregate.keys().stream().filter(estimator::isStoredColumn).toList();
    return estimator.multiplyDistinctCounts(storedKeys)
            * MIN_VALUES_PER_PERCENTILE_STATE
            * workerCount
        <= rowCount;
  }

  private Branch aggregateInTwoSteps(Aggregate aggregate, List<Branch> inputs, boolean gathers) {
    List<Variable> keys = aggregate.keys();
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable state =
          context.allocate(
              call.output().name() + "_state",
              call.function().getStateType(call.argumentTypes(), call.distinct()));
      partialCalls.add(call.withOutput(state));
      finalCalls.add(call.withState(state));
    }
    List<Branch> partials = new ArrayList<>();
    for (Branch input : inputs) {
      Aggregate partial = new Aggregate(input.root(), keys, partialCalls, Step.PARTIAL);
      PlanNode reordered =
          GroupingSetPlanner.tryAggregateFirst(partial, aggregate.input(), context);
      partials.add(
          reordered == null
              ? input.append(partial)
              : Branch.ofUnpartitioned(reordered, input.distribution()));
    }
    return (gathers ? graph.gather(partials) : graph.repartition(partials, keys))
        .append(new Aggregate(aggregate.input(), keys, finalCalls, Step.FINAL));
  }

  private Branch distributeLimit(Limit limit) {
    List<SortKey> ordering = limit.input() instanceof Sort sort ? sort.keys() : List.of();
    long rowCount = RowLimit.of(limit).getInputRowCount();
    List<Branch> inputs =
        limit.input() instanceof Sort sort
            ? distributeSortInput(sort, rowCount)
            : distribute(limit.input());
    Branch gathered =
        graph.gather(
            isGroupedBy(inputs, List.of())
                ? inputs
                : mapAll(
                    inputs,
                    input ->
                        Branch.ofUnpartitioned(
                            RowLimit.keepFirstRows(input.root(), ordering, rowCount),
                            input.distribution())));
    return (ordering.isEmpty() ? gathered : gathered.append(limit.input())).append(limit);
  }

  /** Distributes the input of {@code sort}, of which only the first {@code rowCount} rows count. */
  private List<Branch> distributeSortInput(Sort sort, long rowCount) {
    // The target of a modification must be scanned exactly once.
    TopGroupPlanner topGroups =
        hasTarget ? null : TopGroupPlanner.tryCreate(sort, rowCount, context, workerCount);
    if (topGroups == null
        || slices.canDivide(topGroups.getAggregate())
        || buckets.groupsByBucket(
            topGroups.getAggregate(),
            List.of(
                Branch.ofUnpartitioned(topGroups.getAggregate().input(), Distribution.SOURCE)))) {
      return distribute(sort.input());
    }
    Branch groups =
        distributeAggregate(
            topGroups.getAggregate(), List.of(topGroups.distributeInput(this, graph)));
    return List.of(sort.input() instanceof Project project ? groups.append(project) : groups);
  }

  private List<Branch> distributeUnion(UnionAll union) {
    List<Branch> branches = new ArrayList<>();
    List<PlanNode> singleInputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      for (Branch branch : distribute(input)) {
        if (branch.isSingle()) {
          singleInputs.add(branch.root());
        } else {
          Project renaming =
              new Project(branch.root(), Plans.assignAll(union.outputs(), input.outputs()));
          branches.add(
              Branch.ofUnpartitioned(
                  ProjectionMerger.merge(renaming, context.getSimplifier()),
                  branch.distribution()));
        }
      }
    }
    if (!singleInputs.isEmpty()) {
      branches.add(
          Branch.ofUnpartitioned(new UnionAll(singleInputs, union.outputs()), Distribution.SINGLE));
    }
    return branches;
  }

  private Branch readSharedPlan(CteReference reference) {
    FragmentGraph.Producer producer = sharedProducers.get(reference.cteId());
    if (producer == null) {
      producer =
          graph.addProducer(
              graph.merge(distribute(context.getSharedPlans().get(reference.cteId()))));
      sharedProducers.put(reference.cteId(), producer);
    }
    Exchange.Kind kind = producer.isSingle() ? Exchange.Kind.BROADCAST : Exchange.Kind.ARBITRARY;
    int exchangeId =
        producer
            .addExchange(kind, Expression.TRUE, reference.plan().outputs(), List.of())
            .exchangeId();
    return Branch.ofUnpartitioned(
        new ExchangeInput(exchangeId, reference.outputs()),
        producer.isSingle() ? Distribution.SINGLE : Distribution.EXCHANGE);
  }

  /** Returns a branch in which rows with equal {@code keys} are on one task. */
  private Branch groupRows(List<Branch> inputs, List<Variable> keys) {
    if (isGroupedBy(inputs, keys)) {
      return inputs.getFirst();
    }
    Branch divided = buckets.tryDivide(inputs, keys);
    if (divided != null) {
      return divided;
    }
    return keys.isEmpty() ? graph.gather(inputs) : graph.repartition(inputs, keys);
  }

  private static boolean isGroupedBy(List<Branch> branches, List<Variable> keys) {
    return branches.size() == 1 && branches.getFirst().isGroupedBy(keys);
  }

  private static List<Branch> appendToAll(List<Branch> branches, PlanNode operator) {
    return mapAll(branches, branch -> branch.append(operator));
  }
}
