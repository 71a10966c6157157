package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.Plans.MAX_REPLICATED_ROW_COUNT;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.KeptJoinTables;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.DynamicFilterSource;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses how the rows of a join's build side reach the tasks that probe them. */
final class JoinDistributor {

  private static final double MAX_PACKED_ROW_COUNT = 1 << 27;
  static final double MIN_PROBE_ROWS_PER_PACKED_ROW = 32;

  /** Packing this many build rows takes less time than sending one probe row to another node. */
  private static final double PACKED_ROWS_PER_SHUFFLED_ROW = 16;

  /** The same for a table that may turn out to have too many values to be packed, and spill. */
  private static final double UNCOUNTED_ROWS_PER_SHUFFLED_ROW = 4;

  private static final int MAX_REPLICATED_VALUES_ROW_COUNT = 1000;
  private static final double SMALL_BUILD_ROW_COUNT = 100_000;
  private static final double MAX_BROADCAST_ROW_COUNT = 10_000_000;

  private final Fragmenter fragmenter;
  private final FragmentGraph graph;
  private final BucketPlanner buckets;
  private final DynamicFilterPlanner dynamicFilters;
  private final CardinalityEstimator estimator;
  private final KeptJoinTables keptJoinTables;
  private final SampledDimensions sampledDimensions;
  private final int workerCount;

  JoinDistributor(
      Fragmenter fragmenter,
      FragmentGraph graph,
      BucketPlanner buckets,
      DynamicFilterPlanner dynamicFilters,
      OptimizerContext context,
      int workerCount) {
    this.fragmenter = fragmenter;
    this.graph = graph;
    this.buckets = buckets;
    this.dynamicFilters = dynamicFilters;
    this.estimator = context.getEstimator();
    this.keptJoinTables = context.getKeptJoinTables();
    this.sampledDimensions = new SampledDimensions(context, workerCount);
    this.workerCount = workerCount;
  }

  Branch distribute(Join join) {
    Join lifted = sampledDimensions.liftBuildFilter(join);
    if (lifted != null && Plans.isRepeatable(join.right()) && isPackableBySample(lifted)) {
      Branch probe = graph.merge(fragmenter.distribute(lifted.left()));
      return attachBuild(lifted, probe, replicate(lifted.right()), List.of());
    }
    List<DynamicFilterSource> dynamicFilterSources =
        dynamicFilters.planDynamicFilterSources(join, isCachedLookup(join), findSmallBuild(join));
    List<Branch> probes = fragmenter.distribute(join.left());
    boolean singleProbe = probes.size() == 1 && probes.getFirst().isSingle();
    // Whether a build row has a match is known only to a task that sees all candidate probe rows.
    boolean allowsCopies = singleProbe || !join.kind().tracksBuildMatches();
    if (allowsCopies
        && dynamicFilterSources.isEmpty()
        && (isReplicable(
                join.right(),
                (double)
                    FastPath.EXCHANGED_BUILD_SIDE.scaleLimit(
                        (long) computeMaxReplicatedRowCount(join, probes)))
            || isKept(join, probes)
            || (streamsFromFiles(join, probes) && isPackableBySample(join)))) {
      return attachBuild(join, graph.merge(probes), replicate(join.right()), List.of());
    }
    List<Branch> builds = fragmenter.distribute(join.right());
    if (singleProbe
        && dynamicFilterSources.isEmpty()
        && builds.size() == 1
        && builds.getFirst().isSingle()) {
      return attachBuild(join, probes.getFirst(), builds.getFirst().root(), List.of());
    }
    FastPath.EXCHANGED_BUILD_SIDE.recordUse();
    Branch byBucket =
        !allowsCopies || FastPath.SHUFFLED_JOIN.admits(estimator.estimateRowCount(join.right()))
            ? tryJoinByBucket(join, probes, builds, dynamicFilterSources)
            : null;
    if (byBucket != null) {
      return byBucket;
    }
    if (join.keys().isEmpty()
        || (allowsCopies && prefersBroadcast(join, probes, singleProbe, dynamicFilterSources))) {
      Branch probe = allowsCopies ? graph.merge(probes) : graph.gather(probes);
      return attachBuild(
          join,
          probe,
          exchangeBuild(builds, Exchange.Kind.BROADCAST, List.of(), dynamicFilterSources),
          List.of());
    }
    FastPath.SHUFFLED_JOIN.recordUse();
    return partitionInputs(join, probes, builds, dynamicFilterSources);
  }

  /**
   * Returns whether a scan's rows go straight to a probe by one string, of a table that workers can
   * cache. Such a table remembers its matches by dictionary code, which costs less than a key
   * filter.
   */
  private boolean isCachedLookup(Join join) {
    return join.left() instanceof Scan
        && !join.kind().tracksBuildMatches()
        && join.keys().size() == 1
        && join.keys().getFirst().left().type().isString()
        && isReplicable(join.right(), SMALL_BUILD_ROW_COUNT);
  }

  /** Returns the build side as one task computes it, if that is cheap now, or else null. */
  private @Nullable PlanNode findSmallBuild(Join join) {
    return isReplicable(join.right(), SMALL_BUILD_ROW_COUNT)
            && !dynamicFilters.hasKeySetFilter(join.right())
        ? replicate(join.right())
        : null;
  }

  /** The joins above may wait for key sets that filter the build side, which is then not cached. */
  private boolean isKept(Join join, List<Branch> probes) {
    return !join.keys().isEmpty()
        && probes.stream().noneMatch(Branch::isSingle)
        && !dynamicFilters.filtersAnyScan(join.right())
        && keptJoinTables.isKept(join.right(), join.left());
  }

  private boolean prefersBroadcast(
      Join join,
      List<Branch> probes,
      boolean singleProbe,
      List<DynamicFilterSource> filterSources) {
    double buildRowCount = estimator.estimateRowCount(join.right());
    if (!FastPath.SHUFFLED_JOIN.admits(buildRowCount)) {
      return true;
    }
    // The rows of a modification's target are wide, and stay where they are scanned.
    boolean shufflesOnlyMatches =
        !filterSources.isEmpty()
            && filterSources.stream()
                .noneMatch(source -> source.isStorable() || source.isSpeculative());
    double probeRowCount =
        estimator.estimateRowCount(join.left())
            * (shufflesOnlyMatches
                ? estimator.estimateMatchedFraction(join.left(), join.right(), join.keys())
                : 1);
    return !singleProbe
        && findReusableKeys(probes, mapAll(join.keys(), JoinKey::left)).isEmpty()
        && buildRowCount <= MAX_BROADCAST_ROW_COUNT
        && buildRowCount * workerCount <= probeRowCount;
  }

  /**
   * Returns null unless the probe side can stay in its buckets. So does a build side with the same
   * buckets, unless it must finish first to yield key sets. Any other is sent to them.
   */
  private @Nullable Branch tryJoinByBucket(
      Join join,
      List<Branch> probes,
      List<Branch> builds,
      List<DynamicFilterSource> dynamicFilterSources) {
    for (JoinKey key : join.keys()) {
      BucketPlanner.Buckets probeBuckets = buckets.findBuckets(probes, List.of(key.left()));
      if (probeBuckets == null || !probeBuckets.acceptsType(key.right().type())) {
        continue;
      }
      List<Variable> buildKeys = List.of(key.right());
      BucketPlanner.Buckets buildBuckets =
          dynamicFilterSources.isEmpty() ? buckets.findBuckets(builds, buildKeys) : null;
      Branch probe = requireNonNull(buckets.tryDivide(probes, List.of(key.left())));
      PlanNode build =
          buildBuckets != null
                  && buildBuckets.count() == probeBuckets.count()
                  && probeBuckets.acceptsType(buildBuckets.keyType())
              ? requireNonNull(buckets.tryDivide(builds, buildKeys)).root()
              : exchangeBuild(builds, Exchange.Kind.BUCKET, buildKeys, dynamicFilterSources);
      return attachBuild(join, probe, build, List.of(Set.of(key.right())));
    }
    return null;
  }

  private Branch partitionInputs(
      Join join,
      List<Branch> probes,
      List<Branch> builds,
      List<DynamicFilterSource> dynamicFilterSources) {
    List<Integer> probeIndexes = findReusableKeys(probes, mapAll(join.keys(), JoinKey::left));
    List<Integer> buildIndexes =
        dynamicFilterSources.isEmpty()
            ? findReusableKeys(builds, mapAll(join.keys(), JoinKey::right))
            : List.of();
    List<Integer> indexes = probeIndexes.isEmpty() ? buildIndexes : probeIndexes;
    List<JoinKey> keys = indexes.isEmpty() ? join.keys() : mapAll(indexes, join.keys()::get);
    Branch probe =
        probeIndexes.isEmpty()
            ? graph.repartition(probes, mapAll(keys, JoinKey::left))
            : probes.getFirst();
    PlanNode build =
        !indexes.isEmpty() && indexes.equals(buildIndexes)
            ? builds.getFirst().root()
            : exchangeBuild(
                builds, Exchange.Kind.HASH, mapAll(keys, JoinKey::right), dynamicFilterSources);
    return attachBuild(join, probe, build, mapAll(keys, key -> Set.of(key.right())));
  }

  private static List<Integer> findReusableKeys(List<Branch> branches, List<Variable> keys) {
    return branches.size() == 1 && branches.getFirst().buckets() == null
        ? branches.getFirst().findPartitionKeyIndexes(keys)
        : List.of();
  }

  /** The key sets and the exchange come from one evaluation of the build side, so they agree. */
  private PlanNode exchangeBuild(
      List<Branch> builds,
      Exchange.Kind kind,
      List<Variable> keys,
      List<DynamicFilterSource> dynamicFilterSources) {
    if (dynamicFilterSources.isEmpty()) {
      return graph.exchange(builds, kind, keys);
    }
    FragmentGraph.Producer producer = graph.addProducer(graph.merge(builds));
    dynamicFilterSources.forEach(producer::addDynamicFilterSource);
    return producer.addExchange(kind, keys);
  }

  static Branch attachBuild(
      Join join, Branch probe, PlanNode build, List<Set<Variable>> buildPartitioning) {
    List<Set<Variable>> partitioning =
        switch (join.kind()) {
          case INNER -> mapAll(probe.partitioning(), columns -> addEqualColumns(columns, join));
          case LEFT, SEMI, ANTI, SINGLE, MARK -> probe.partitioning();
          case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> buildPartitioning;
          case FULL -> List.of();
        };
    return new Branch(
        join.withInputs(probe.root(), build), probe.distribution(), partitioning, probe.buckets());
  }

  private static Set<Variable> addEqualColumns(Set<Variable> columns, Join join) {
    Set<Variable> equal = new HashSet<>(columns);
    join.keys().stream()
        .filter(key -> columns.contains(key.left()))
        .forEach(key -> equal.add(key.right()));
    return equal;
  }

  /**
   * A worker packs a table with a unique, dense integer key and few distinct values in its other
   * columns into a few bits for each row, and caches it. Such a build side may be much larger.
   */
  private double computeMaxReplicatedRowCount(Join join, List<Branch> probes) {
    List<Variable> payload = findPackedPayload(join);
    if (payload == null || !areSources(probes)) {
      return MAX_REPLICATED_ROW_COUNT;
    }
    double probeRowCount = estimator.estimateRowCount(join.left());
    if (probeRowCount <= MIN_PROBE_ROWS_PER_PACKED_ROW * MAX_REPLICATED_ROW_COUNT
        || !estimator.isDenseKey(join.right(), join.keys().getFirst().right())) {
      return MAX_REPLICATED_ROW_COUNT;
    }
    List<Variable> counted = payload.stream().filter(estimator::hasDistinctCount).toList();
    if (estimator.multiplyDistinctCounts(counted) > Batch.MAX_ROWS) {
      return MAX_REPLICATED_ROW_COUNT;
    }
    double rowsPerShuffledRow =
        counted.size() == payload.size()
            ? PACKED_ROWS_PER_SHUFFLED_ROW
            : UNCOUNTED_ROWS_PER_SHUFFLED_ROW;
    return Math.clamp(
        probeRowCount
            * Math.min(rowsPerShuffledRow / workerCount, 1 / MIN_PROBE_ROWS_PER_PACKED_ROW),
        MAX_REPLICATED_ROW_COUNT,
        MAX_PACKED_ROW_COUNT);
  }

  /** A probe side in buckets needs no copy: each worker gets only its part of the build side. */
  private boolean streamsFromFiles(Join join, List<Branch> probes) {
    return areSources(probes)
        && buckets.findBuckets(probes, mapAll(join.keys(), JoinKey::left)) == null;
  }

  private static boolean areSources(List<Branch> probes) {
    return probes.stream().allMatch(probe -> probe.distribution() == Fragment.Distribution.SOURCE);
  }

  private boolean isPackableBySample(Join join) {
    List<Variable> payload = findPackedPayload(join);
    return payload != null
        && isReplicable(join.right(), Double.POSITIVE_INFINITY)
        && sampledDimensions.shouldPack(join, replicate(join.right()), payload);
  }

  /** Returns the build columns that {@code join} reads, or null if it allows no packed table. */
  private static @Nullable List<Variable> findPackedPayload(Join join) {
    if (join.keys().size() != 1 || join.keys().getFirst().nullsEqual()) {
      return null;
    }
    Set<Variable> used = new HashSet<>(join.outputs());
    used.addAll(Expressions.collectVariables(join.condition()));
    List<Variable> payload =
        join.right().outputs().stream().filter(used::contains).distinct().toList();
    return payload.contains(join.keys().getFirst().right())
            || payload.stream().anyMatch(column -> column.type().hasUnequalEquivalents())
        ? null
        : payload;
  }

  /** Returns whether every task can cheaply compute the same rows of {@code node} by itself. */
  private boolean isReplicable(PlanNode node, double maxRowCount) {
    return !PlanNodes.containsMatch(
            node,
            descendant ->
                switch (descendant) {
                  case Scan scan -> estimator.estimateScannedRowCount(scan) > maxRowCount;
                  case Values values -> values.rows().size() > MAX_REPLICATED_VALUES_ROW_COUNT;
                  case Filter _, Project _ -> false;
                  case PlanNode.ExternalInput _,
                      PlanNode.Series _,
                      PlanNode.Barrier _,
                      PlanNode.Aggregate _,
                      PlanNode.TopKeys _,
                      PlanNode.Recursion _,
                      PlanNode.WorkingTable _,
                      PlanNode.Expand _,
                      Join _,
                      PlanNode.Sort _,
                      PlanNode.Limit _,
                      PlanNode.Window _,
                      PlanNode.UnionAll _,
                      PlanNode.CteReference _,
                      PlanNode.ExchangeInput _ ->
                      true;
                })
        && Plans.isRepeatable(node);
  }

  private PlanNode replicate(PlanNode node) {
    return node instanceof Scan scan
        ? dynamicFilters.finishScan(scan, true)
        : PlanNodes.mapChildren(node, this::replicate);
  }
}
