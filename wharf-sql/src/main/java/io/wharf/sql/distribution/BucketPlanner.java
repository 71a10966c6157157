package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.schema.Bucketing;
import io.wharf.schema.PartitionField;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanBuckets;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.Domain;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides a scan by its table's buckets, where an operator would otherwise need an exchange.
 *
 * <p>Invariant: the plan is right for any set of files. Those without a bucket go to a residual
 * scan, whose rows reach the tasks of their buckets, so the layout and the estimates decide only
 * the cost.
 */
final class BucketPlanner {
  private static final int MIN_GROUP_COUNT = 1000;

  /** Every worker fetches each new file of a replicated residual from the store. */
  private static final int MAX_REPLICATING_WORKER_COUNT = 32;

  private final OptimizerContext context;
  private final Statistics statistics;
  private final FragmentGraph graph;

  /** How a branch is divided: by the bucket of a key of {@code keyType}. */
  record Buckets(int count, Type keyType) {
    /** Returns whether a value of {@code type} has the bucket of an equal key. */
    boolean acceptsType(Type type) {
      return PartitionField.supportsBuckets(type)
          && (type.kind() == TypeKind.DECIMAL) == (keyType.kind() == TypeKind.DECIMAL);
    }
  }

  /** {@code total} is the FINAL step that reads {@code states}. */
  record DistinctCounts(Branch states, Aggregate total) {}

  /** A scan that can be divided, and the branch that its fragment would then be. */
  private record Candidate(Scan scan, ScanBuckets buckets, boolean replicatesResidual) {
    Branch createBranch(PlanNode leaf) {
      return new Branch(
          leaf,
          Distribution.SOURCE,
          List.of(Set.of(buckets.key())),
          new Buckets(buckets.bucketing().bucketCount(), buckets.key().type()));
    }
  }

  BucketPlanner(OptimizerContext context, Statistics statistics, FragmentGraph graph) {
    this.context = context;
    this.statistics = statistics;
    this.graph = graph;
  }

  /**
   * Returns whether {@code aggregate} has many groups, each within one bucket of {@code inputs}.
   */
  boolean groupsByBucket(Aggregate aggregate, List<Branch> inputs) {
    return findBuckets(inputs, aggregate.keys()) != null
        && context.getEstimator().estimateRowCount(aggregate)
            >= FastPath.BUCKETED_SCAN.scaleLimit(MIN_GROUP_COUNT);
  }

  /**
   * Returns null unless all DISTINCT calls count the bucket key of {@code inputs}, and the other
   * calls have states. The buckets' counts then add up, so no set leaves its task.
   *
   * @param rangeKeys functions of the counted key, by which each task divides its sets further
   */
  @Nullable DistinctCounts tryCountDistinctKeys(
      Aggregate aggregate, List<Branch> inputs, List<Variable> rangeKeys) {
    Branch divided =
        countsOneDistinctKey(aggregate)
            ? tryDivide(inputs, aggregate.listDistinctCountArguments())
            : null;
    if (divided == null) {
      return null;
    }
    List<AggregateCall> disjointCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable state =
          context.allocate(
              call.output().name() + "_state",
              call.function().getStateType(call.argumentTypes(), false));
      disjointCalls.add(call.withOutput(state));
      finalCalls.add(call.withoutDistinct(List.of()).withState(state));
    }
    Branch counts =
        divided.append(
            new Aggregate(
                divided.root(),
                concatenate(aggregate.keys(), rangeKeys),
                disjointCalls,
                Step.DISJOINT));
    if (!rangeKeys.isEmpty()) {
      List<Variable> columns =
          concatenate(aggregate.keys(), mapAll(disjointCalls, AggregateCall::output));
      counts = counts.append(Plans.selectColumns(counts.root(), columns));
    }
    Aggregate merged =
        new Aggregate(
            counts.root(),
            aggregate.keys(),
            mapAll(finalCalls, call -> call.withOutput(call.arguments().getFirst())),
            Step.INTERMEDIATE);
    return new DistinctCounts(
        Branch.ofUnpartitioned(merged, Distribution.SOURCE),
        new Aggregate(merged, aggregate.keys(), finalCalls, Step.FINAL));
  }

  /** Returns whether all DISTINCT calls count one column, and the other calls have states. */
  static boolean countsOneDistinctKey(Aggregate aggregate) {
    return aggregate.listDistinctCountArguments().size() == 1
        && aggregate.calls().stream().allMatch(BucketPlanner::hasDisjointStep);
  }

  private static boolean hasDisjointStep(AggregateCall call) {
    return call.ordering().isEmpty()
        && (call.isDistinctCount()
            ? call.arguments().size() == 1
            : call.function().isDecomposable(call.argumentTypes(), call.distinct()));
  }

  /** Returns {@code inputs} divided by the bucket of one of {@code keys}, or null. */
  @Nullable Branch tryDivide(List<Branch> inputs, List<Variable> keys) {
    if (findBuckets(inputs, keys) == null) {
      return null;
    }
    Branch input = inputs.getFirst();
    Candidate candidate = findCandidate(input.root(), keys);
    if (candidate == null) {
      return input;
    }
    FastPath.BUCKETED_SCAN.recordUse();
    return divideScan(input.root(), candidate);
  }

  /**
   * Returns {@code root}, which streams {@code scan}, with that scan divided by {@code buckets}.
   */
  Branch divideScan(PlanNode root, Scan scan, ScanBuckets buckets) {
    return divideScan(root, new Candidate(scan, buckets, /* replicatesResidual= */ false));
  }

  /** Returns whether one of {@code keys} of {@code root} is {@code column} of its {@code scan}. */
  static boolean groupsByColumn(PlanNode root, Scan scan, Variable column, List<Variable> keys) {
    return replaceScan(root, new Branch(scan, Distribution.SOURCE, List.of(Set.of(column)), null))
        .isGroupedBy(keys);
  }

  private Branch divideScan(PlanNode root, Candidate candidate) {
    Scan scan = candidate.scan();
    ScanBuckets buckets = candidate.buckets();
    Scan residualScan =
        scan.withBuckets(
            new ScanBuckets(buckets.key(), buckets.bucketing(), true, buckets.isSliced()));
    PlanNode residual =
        candidate.replicatesResidual() && FastPath.REPLICATED_RESIDUAL.tryUse()
            ? residualScan.toReplicated()
            : graph.exchange(
                List.of(Branch.ofUnpartitioned(residualScan, Distribution.SOURCE)),
                Exchange.Kind.BUCKET,
                List.of(buckets.key()));
    return replaceScan(
        root,
        candidate.createBranch(
            new PlanNode.UnionAll(List.of(scan.withBuckets(buckets), residual), scan.outputs())));
  }

  /** Returns how {@link #tryDivide} would divide {@code inputs}, or null if it would not. */
  @Nullable Buckets findBuckets(List<Branch> inputs, List<Variable> keys) {
    if (inputs.size() != 1 || inputs.getFirst().distribution() != Distribution.SOURCE) {
      return null;
    }
    Branch input = inputs.getFirst();
    if (input.buckets() != null) {
      return input.isGroupedBy(keys) ? input.buckets() : null;
    }
    Candidate candidate = findCandidate(input.root(), keys);
    return candidate == null ? null : candidate.createBranch(candidate.scan()).buckets();
  }

  /** Returns null unless {@code root} streams a scan whose bucket key is among {@code keys}. */
  private @Nullable Candidate findCandidate(PlanNode root, List<Variable> keys) {
    PlanNode leaf = root;
    while (acceptsAnyDivision(leaf)) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    if (keys.isEmpty()
        || !(leaf instanceof Scan scan)
        || scan.replicated()
        || !FastPath.BUCKETED_SCAN.isEnabled()) {
      return null;
    }
    Map<Integer, Domain> domains = DomainExtractor.extract(scan);
    Statistics.BucketLayout layout = statistics.findBucketLayout(scan, domains);
    if (layout == null) {
      return null;
    }
    Bucketing bucketing = layout.bucketing();
    // A replicated residual starts tasks for all buckets, even for those that keys exclude.
    boolean replicatesResidual =
        layout.hasSmallResidual()
            && statistics.getWorkerCount() <= MAX_REPLICATING_WORKER_COUNT
            && !domains.containsKey(bucketing.fieldId())
            && scan.dynamicFilters().isEmpty();
    for (PlanNode.ScanColumn column : scan.columns()) {
      Variable key = column.variable();
      if (column.field().id() == bucketing.fieldId()
          && column.field().hasFileStatistics()
          && scan.outputs().contains(key)
          && !key.type().hasUnequalEquivalents()) {
        Candidate candidate =
            new Candidate(scan, new ScanBuckets(key, bucketing, false, false), replicatesResidual);
        if (replaceScan(root, candidate.createBranch(scan)).isGroupedBy(keys)
            && FastPath.BUCKETED_SCAN.admits(estimateKeyCount(scan, column))) {
          return candidate;
        }
      }
    }
    return null;
  }

  /** Few keys are better aggregated in two steps, whose partial results are cached. */
  private double estimateKeyCount(Scan scan, PlanNode.ScanColumn key) {
    double rowCount = context.getEstimator().estimateScannedRowCount(scan);
    var column = statistics.findColumnStatistics(scan, key.field().id());
    return column == null || column.distinctSketch() == null
        ? rowCount
        : Math.min(rowCount, column.distinctSketch().estimateDistinctCount());
  }

  /**
   * Returns whether, in a SOURCE fragment, the first input of {@code node} is its share of the
   * scan.
   */
  private static boolean acceptsAnyDivision(PlanNode node) {
    return node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof Join
        || (node instanceof PlanNode.Window window && window.rankLimit() > 0);
  }

  private static Branch replaceScan(PlanNode node, Branch leaf) {
    if (node instanceof Scan) {
      return leaf;
    }
    Branch input = replaceScan(PlanNodes.getChildren(node).getFirst(), leaf);
    return node instanceof Join join
        ? JoinDistributor.attachBuild(join, input, join.right(), List.of())
        : input.append(node);
  }
}
