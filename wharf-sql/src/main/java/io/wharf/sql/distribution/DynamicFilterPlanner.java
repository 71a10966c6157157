package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment.DynamicFilterSource;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.DynamicFilter;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which scans under the probe side of a join are filtered by the keys of its build side.
 *
 * <p>Invariant: a row that a dynamic filter drops could not have changed the join's result, so
 * dynamic filters also narrow the read set.
 */
final class DynamicFilterPlanner {
  private static final Set<JoinKind> KINDS_THAT_DROP_UNMATCHED_PROBE_ROWS =
      EnumSet.of(
          JoinKind.INNER, JoinKind.SEMI, JoinKind.RIGHT, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI);

  /**
   * A key filter that keeps more rows than this skips no pages, so a cached join table is faster.
   */
  private static final double MAX_MATCHED_LOOKUP_FRACTION = 0.01;

  private static final double MAX_KEY_COUNT = 4_000_000;
  private static final double MAX_MATCHED_FRACTION = 0.5;
  private static final double MIN_SCANNED_ROWS_PER_KEY = 8;

  private static final double MAX_NARROWED_FRACTION_RATIO = 5;
  private static final double NEGLIGIBLE_FRACTION = 0.01;

  /** Sending a row to another node costs as much as scanning this many. */
  private static final double SCANNED_ROWS_PER_SHUFFLED_ROW = 32;

  private final CardinalityEstimator estimator;
  private final KeyPredicates keyPredicates;
  private final OptionalInt targetScanId;
  private final Map<Integer, List<DynamicFilter>> filtersByScanId = new HashMap<>();
  private final Map<Integer, List<Expression>> predicatesByScanId = new HashMap<>();
  private int nextFilterId;

  /** {@code keys} pair columns of {@code scan}, on the left, with columns of the build side. */
  private record Candidate(Scan scan, List<JoinKey> keys) {}

  DynamicFilterPlanner(OptimizerContext context, OptionalInt targetScanId) {
    this.estimator = context.getEstimator();
    this.keyPredicates = new KeyPredicates(context);
    this.targetScanId = targetScanId;
  }

  /**
   * Returns the key sets that the build side must produce. Call it before planning the probe side.
   *
   * @param smallBuild the replicated build side, whose keys may be computed now; null if it is
   *     large
   */
  List<DynamicFilterSource> planDynamicFilterSources(
      Join join, boolean isCachedLookup, @Nullable PlanNode smallBuild) {
    if (!KINDS_THAT_DROP_UNMATCHED_PROBE_ROWS.contains(join.kind())) {
      return List.of();
    }
    List<Candidate> candidates = new ArrayList<>();
    findCandidates(
        join.left(), join.keys().stream().filter(key -> !key.nullsEqual()).toList(), candidates);
    candidates.removeIf(
        candidate ->
            isCachedLookup
                && targetScanId.isEmpty()
                && estimator.estimateMatchedFraction(
                        candidate.scan(), join.right(), candidate.keys())
                    > MAX_MATCHED_LOOKUP_FRACTION);
    Map<List<Variable>, DynamicFilterSource> sources = new LinkedHashMap<>();
    // The target comes first, so that a key set that it shares with another scan may be stored.
    candidates.sort(Comparator.comparing(candidate -> !isTarget(candidate.scan())));
    for (Candidate composite : candidates) {
      Candidate candidate = isTarget(composite.scan()) ? composite : narrowKeys(join, composite);
      boolean isExpected =
          isTarget(candidate.scan())
              || estimator.narrowsReadSets(join.right())
              || isProfitable(join, candidate);
      // A cached result that holds the keys must scan their table too, so that its purge drops it.
      boolean feedsJoin = candidate.scan().equals(Plans.findStreamedScan(join.left()));
      Expression predicate =
          isExpected && feedsJoin && smallBuild != null && targetScanId.isEmpty()
              ? keyPredicates.tryCreate(smallBuild, candidate.keys())
              : null;
      if (predicate != null) {
        predicatesByScanId
            .computeIfAbsent(candidate.scan().scanId(), _ -> new ArrayList<>())
            .addAll(Expressions.splitConjuncts(predicate));
      } else if (isExpected || mayBeProfitable(join, candidate)) {
        long tableId =
            isTarget(candidate.scan()) ? candidate.scan().tableId() : DynamicFilterSource.NO_TABLE;
        DynamicFilterSource source =
            sources.computeIfAbsent(
                mapAll(candidate.keys(), JoinKey::right),
                keys -> new DynamicFilterSource(nextFilterId++, keys, tableId, !isExpected));
        filtersByScanId
            .computeIfAbsent(candidate.scan().scanId(), _ -> new ArrayList<>())
            .add(
                new DynamicFilter(
                    source.filterId(),
                    mapAll(candidate.keys(), JoinKey::left),
                    feedsJoin && targetScanId.isEmpty()));
      }
    }
    return List.copyOf(sources.values());
  }

  /** Returns {@code scan} with the dynamic filters that the joins above it have planned. */
  Scan finishScan(Scan scan, boolean replicated) {
    List<DynamicFilter> filters =
        List.copyOf(filtersByScanId.getOrDefault(scan.scanId(), List.of()));
    return new Scan(
        scan.scanId(),
        scan.tableId(),
        scan.tableName(),
        scan.version(),
        scan.columns(),
        Expressions.combineConjuncts(
            Lists.concatenate(
                Expressions.splitConjuncts(scan.filter()),
                predicatesByScanId.getOrDefault(scan.scanId(), List.of()))),
        filters,
        replicated,
        scan.outputs(),
        /* buckets= */ null);
  }

  boolean filtersAnyScan(PlanNode root) {
    return hasKeySetFilter(root)
        || PlanNodes.containsMatch(
            root,
            node -> node instanceof Scan scan && predicatesByScanId.containsKey(scan.scanId()));
  }

  boolean hasKeySetFilter(PlanNode root) {
    return PlanNodes.containsMatch(
        root, node -> node instanceof Scan scan && filtersByScanId.containsKey(scan.scanId()));
  }

  private boolean isTarget(Scan scan) {
    return targetScanId.equals(OptionalInt.of(scan.scanId()));
  }

  private boolean isProfitable(Join join, Candidate candidate) {
    double keyCount = estimator.estimateRowCount(join.right());
    double scannedRowCount = estimator.estimateScannedRowCount(candidate.scan());
    // A small scan costs less than waiting for a key set, unless the join has to exchange its rows.
    double cost =
        scannedRowCount * (join.kind().tracksBuildMatches() ? SCANNED_ROWS_PER_SHUFFLED_ROW : 1);
    return keyCount <= MAX_KEY_COUNT
        && FastPath.DYNAMIC_FILTER.admits(cost)
        && scannedRowCount >= keyCount * MIN_SCANNED_ROWS_PER_KEY
        && FastPath.DYNAMIC_FILTER.recordUseIf(
            estimateMatchedFraction(join, candidate) <= MAX_MATCHED_FRACTION);
  }

  /** The rows that HAVING keeps cannot be estimated, and often are very few. */
  private boolean mayBeProfitable(Join join, Candidate candidate) {
    return FastPath.DYNAMIC_FILTER.isEnabled()
        && estimator.estimateScannedRowCount(candidate.scan())
            >= FastPath.DYNAMIC_FILTER.scaleLimit(DynamicFilterSource.MAX_SPECULATIVE_ROW_COUNT)
                * MIN_SCANNED_ROWS_PER_KEY
        && PlanNodes.containsMatch(
            join.right(),
            node -> node instanceof Filter filter && filter.input() instanceof Aggregate);
  }

  /**
   * Returns {@code candidate} with only one integer key, if that is nearly as selective. Its set is
   * usually a bitmap, which is several times faster than a set of hashes, and prunes files.
   */
  private Candidate narrowKeys(Join join, Candidate candidate) {
    if (candidate.keys().size() == 1) {
      return candidate;
    }
    Candidate best = candidate;
    double maxFraction =
        Math.max(
            NEGLIGIBLE_FRACTION,
            MAX_NARROWED_FRACTION_RATIO * estimateMatchedFraction(join, candidate));
    for (JoinKey key : candidate.keys()) {
      Candidate narrowed = new Candidate(candidate.scan(), List.of(key));
      if (key.left().type().isInteger()
          && isProfitable(join, narrowed)
          && estimateMatchedFraction(join, narrowed) < maxFraction) {
        best = narrowed;
        maxFraction = estimateMatchedFraction(join, narrowed);
      }
    }
    return best;
  }

  private double estimateMatchedFraction(Join join, Candidate candidate) {
    return estimator.estimateMatchedFraction(candidate.scan(), join.right(), candidate.keys());
  }

  /** Follows the left columns of {@code allKeys} down to the scans that they are copied from. */
  private static void findCandidates(
      PlanNode node, List<JoinKey> allKeys, List<Candidate> candidates) {
    List<JoinKey> keys = retainKeys(allKeys, node.outputs());
    if (keys.isEmpty()) {
      return;
    }
    switch (node) {
      case Scan scan -> candidates.add(new Candidate(scan, keys));
      case Filter _, Sort _, Series _, Aggregate _ ->
          findCandidates(PlanNodes.getChildren(node).getFirst(), keys, candidates);
      case Window window ->
          findCandidates(window.input(), retainKeys(keys, window.partitionKeys()), candidates);
      case Project project ->
          findCandidates(project.input(), renameKeys(keys, project.assignments()), candidates);
      case UnionAll union ->
          union
              .inputs()
              .forEach(
                  input ->
                      findCandidates(
                          input,
                          renameKeys(keys, Plans.assignAll(union.outputs(), input.outputs())),
                          candidates));
      case Join join -> {
        boolean equatesKeys =
            join.kind() == JoinKind.INNER
                || join.kind() == JoinKind.SEMI
                || join.kind() == JoinKind.RIGHT_SEMI;
        List<JoinKey> equalities = equatesKeys ? join.keys() : List.of();
        if (join.kind() != JoinKind.FULL && join.kind() != JoinKind.RIGHT) {
          findCandidates(
              join.left(),
              renameKeys(keys, mapAll(equalities, key -> new Assignment(key.right(), key.left()))),
              candidates);
        }
        if (equatesKeys || join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.RIGHT_ANTI) {
          findCandidates(
              join.right(),
              renameKeys(keys, mapAll(equalities, key -> new Assignment(key.left(), key.right()))),
              candidates);
        }
      }
      case Barrier _,
          TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          Limit _,
          Expand _,
          Values _,
          ExternalInput _,
          CteReference _,
          ExchangeInput _ -> {}
    }
  }

  private static List<JoinKey> retainKeys(List<JoinKey> keys, List<Variable> columns) {
    return keys.stream().filter(key -> columns.contains(key.left())).toList();
  }

  private static List<JoinKey> renameKeys(List<JoinKey> keys, List<Assignment> assignments) {
    Map<Variable, Expression> definitions = Plans.indexByVariable(assignments);
    return mapAll(
        keys,
        key ->
            definitions.get(key.left()) instanceof Variable source
                ? new JoinKey(source, key.right(), false)
                : key);
  }
}
