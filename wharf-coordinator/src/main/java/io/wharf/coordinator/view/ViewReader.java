package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.scan.ScanFilter;
import io.wharf.protocol.view.ViewShape;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the output of an {@link Aggregation} from one view, and from a scan of the partitions
 * that the view does not cover. Confined to the query's thread.
 *
 * <p>Invariant: each partition contributes exactly once, with the states of the query's snapshot.
 */
final class ViewReader {
  /** It counts from the commit, so that no query waits for a computation that has fallen behind. */
  private static final Duration DELTA_TIMEOUT = Duration.ofMillis(200);

  /** The coordinator buffers the output of the scan. */
  private static final long MAX_SCANNED_BYTES = 16 << 20;

  /** One thread merges the groups, so beyond this many they must stand for many rows each. */
  private static final int FEW_GROUP_COUNT = 1 << 17;

  private static final int MIN_ROWS_PER_GROUP_AND_WORKER = 16;

  /** A view is used if it covers one in this many of the query's partitions. */
  private static final int MAX_PARTITIONS_PER_COVERED_PARTITION = 4;

  private record MatchedSegments(ViewMatch match, Map<List<Value>, Segment> segments) {}

  final View view;
  private final Aggregation aggregation;
  private final ViewStatement statement;
  private final List<MatchedSegments> matchedSegments = new ArrayList<>();

  /** The partitions that the view could serve if it had their segments. */
  final List<List<Value>> matchedPartitions = new ArrayList<>();

  private final Set<List<Value>> servedPartitions = new HashSet<>();
  private final List<Batch> output = new ArrayList<>();

  /** Null until {@link #readOutput}. */
  private @Nullable StateMemory memory;

  private String mismatch = "it has a filter that the query lacks";
  private int coveredCount;

  private long groupCount;
  private long rowCount;

  ViewReader(View view, Aggregation aggregation, ViewStatement statement) {
    this.view = view;
    this.aggregation = aggregation;
    this.statement = statement;
    aggregation
        .partitionsByConjuncts()
        .forEach(
            (conjuncts, partitions) -> {
              ViewMatch match =
                  ViewMatch.tryCreate(
                      view, aggregation.shape(), conjuncts, reason -> mismatch = reason);
              if (match != null) {
                addPartitions(match, partitions);
              }
            });
  }

  /** Orders the better reader first. */
  static int compareCosts(ViewReader left, ViewReader right) {
    return left.coveredCount != right.coveredCount
        ? Integer.compare(right.coveredCount, left.coveredCount)
        : Long.compare(left.groupCount, right.groupCount);
  }

  /** Returns null if the view is worth reading, and else why not. */
  @Nullable String findObstacle(int workerCount) {
    if (matchedPartitions.isEmpty()) {
      return mismatch;
    }
    if (coveredCount * MAX_PARTITIONS_PER_COVERED_PARTITION < aggregation.countPartitions()) {
      return "it covers only %d of %d partitions"
          .formatted(coveredCount, aggregation.countPartitions());
    }
    return isTooLarge(workerCount)
        ? "a scan is cheaper than merging its %d groups".formatted(groupCount)
        : null;
  }

  /** Returns whether the view would be worth reading if it covered its partitions. */
  boolean suitsQuery(int workerCount) {
    return matchedPartitions.size() * MAX_PARTITIONS_PER_COVERED_PARTITION
            >= aggregation.countPartitions()
        && !(view.isDeclared() && isTooLarge(workerCount));
  }

  private boolean isTooLarge(int workerCount) {
    return groupCount
        > Math.max(
            FEW_GROUP_COUNT, rowCount / MIN_ROWS_PER_GROUP_AND_WORKER / Math.max(1, workerCount));
  }

  String describePlan() {
    return "materialized view %s covers %d of %d partitions"
        .formatted(view.getName(), coveredCount, aggregation.countPartitions());
  }

  /** Requires {@link #readOutput}. */
  String describeRun() {
    long deltaCount =
        matchedSegments.stream()
            .flatMap(part -> part.segments.entrySet().stream())
            .filter(segment -> servedPartitions.contains(segment.getKey()))
            .flatMap(segment -> segment.getValue().changes().stream())
            .filter(change -> change.sequence() <= statement.snapshot().getSequence())
            .count();
    return "materialized view %s: %d partitions with %d deltas, scanned: %d"
        .formatted(view.getName(), servedPartitions.size(), deltaCount, countScannedPartitions());
  }

  int countScannedPartitions() {
    return aggregation.countPartitions() - servedPartitions.size();
  }

  /**
   * Returns the output of the fragment, or null if the fragment itself must run. The caller must
   * call {@link #releaseOutput}, also after a failure.
   */
  @Nullable List<Batch> readOutput(ViewRuntime runtime) {
    memory = runtime.pools().createReadMemory();
    if (!computeOutput(runtime)) {
      servedPartitions.clear();
      output.clear();
      releaseOutput();
      return null;
    }
    return output;
  }

  void releaseOutput() {
    if (memory != null) {
      memory.close();
    }
  }

  private StateMemory getMemory() {
    return requireNonNull(memory);
  }

  private boolean computeOutput(ViewRuntime runtime) {
    Consumer<Segment.Change> waiter =
        change ->
            runtime.awaitCompletion(
                change.delta(),
                change.commitNanos() + DELTA_TIMEOUT.toNanos(),
                statement.cancellation());
    try {
      matchedSegments.forEach(part -> readSegments(part.match, part.segments, waiter));
      // The hash tables are garbage now.
      getMemory().resize(output.stream().mapToLong(Batches::getRetainedBytes).sum());
    } catch (WharfException e) {
      if (!e.getSqlState().isExpressionFailure() && e.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      // The group that failed may be removed, or hidden by a join of a policy or a view. So only
      // the query's own plan can tell.
      return false;
    }
    return !servedPartitions.isEmpty() && (countScannedPartitions() == 0 || scanOtherPartitions());
  }

  private void addPartitions(ViewMatch match, List<Partition> partitions) {
    ScanFilter viewFilter =
        match.unprovenConjuncts().isEmpty()
            ? null
            : new ScanFilter(
                ShapePlanner.describeScan(view.shape.table(), match.unprovenConjuncts()), Map.of());
    Map<List<Value>, Segment> segments = new HashMap<>();
    for (Partition partition : partitions) {
      if (viewFilter == null || viewFilter.listUnprovenConjuncts(partition, 1).isEmpty()) {
        matchedPartitions.add(partition.values);
        Segment segment = view.segments.get(partition.values);
        if (segment != null && segment.covers(statement.snapshot().getSequence())) {
          segments.put(partition.values, segment);
          coveredCount++;
          groupCount += requireNonNull(segment.findBase()).groupCount();
          rowCount += requireNonNull(segment.findBase()).rowCount();
        }
      }
    }
    if (!segments.isEmpty()) {
      matchedSegments.add(new MatchedSegments(match, segments));
    }
  }

  private void readSegments(
      ViewMatch match, Map<List<Value>, Segment> segments, Consumer<Segment.Change> waiter) {
    List<GroupStates> viewGroups = new ArrayList<>();
    Map<List<Value>, List<StateDelta>> partsByPartition = new HashMap<>();
    KeyFilter keyFilter = match.createKeyFilter();
    segments.forEach(
        (partition, segment) -> {
          List<StateDelta> parts =
              segment.selectParts(
                  view.states, keyFilter, statement.snapshot().getSequence(), waiter);
          if (parts != null && !keyFilter.equals(KeyFilter.ALL)) {
            reserveSelections(segment, parts);
          }
          if (parts != null && parts.stream().allMatch(part -> part.removed().groupCount() == 0)) {
            parts.forEach(part -> viewGroups.add(part.added()));
            servedPartitions.add(partition);
          } else if (parts != null && match.hasDerivedState()) {
            GroupStates sum =
                StateDelta.sum(
                    view.states,
                    parts,
                    (states, sink) -> states.batches().forEach(sink::accept),
                    this::mergeStates);
            if (sum != null) {
              viewGroups.add(sum);
              servedPartitions.add(partition);
            }
          } else if (parts != null) {
            partsByPartition.put(partition, parts);
          }
        });
    List<Expression> keys =
        match.joins().isEmpty() ? match.keys() : List.copyOf(listJoinInputs(match));
    PlanNode.Aggregate partial = ShapePlanner.describeStates(keys, aggregation.shape().calls());
    PlanNode.Aggregate extended = GroupStates.extendAggregate(partial);
    GroupSelector selector =
        new GroupSelector(match, keys, extended.outputs(), statement.evaluation());
    List<Batch> groups =
        new GroupMerger(partial, selector, getMemory())
            .mergeGroups(viewGroups, subtractRemovals(partsByPartition, extended, selector));
    if (match.joins().isEmpty()) {
      output.addAll(groups);
    } else {
      joinStates(
          match,
          partial,
          new MorselSource(1, () -> (_, sink) -> groups.stream().allMatch(sink::accept)));
    }
  }

  @SuppressWarnings("ReferenceEquality") // The base itself is no copy.
  private void reserveSelections(Segment segment, List<StateDelta> parts) {
    for (StateDelta part : parts) {
      if (part.added() != segment.findBase()) {
        getMemory().addBytes(part.getRetainedBytes());
      }
    }
  }

  /** Returns the sums in the query's groups, of those partitions for which they are exact. */
  private List<GroupStates> subtractRemovals(
      Map<List<Value>, List<StateDelta>> partsByPartition,
      PlanNode.Aggregate extended,
      GroupSelector selector) {
    if (partsByPartition.isEmpty()) {
      return List.of();
    }
    GroupStates total =
        StateDelta.sum(
            extended,
            partsByPartition.values().stream().flatMap(List::stream).toList(),
            selector,
            this::mergeStates);
    if (total != null) {
      servedPartitions.addAll(partsByPartition.keySet());
      return List.of(total);
    }
    List<GroupStates> sums = new ArrayList<>();
    partsByPartition.forEach(
        (partition, parts) -> {
          GroupStates states = StateDelta.sum(extended, parts, selector, this::mergeStates);
          if (states != null) {
            sums.add(states);
            servedPartitions.add(partition);
          }
        });
    return sums;
  }

  private void mergeStates(GroupedAggregator aggregator, Batch states) {
    // A minimum or maximum is verified on further copies of the groups.
    int copyCount = view.isInvertible ? 0 : 2;
    getMemory().addBytes(copyCount * getMemory().addStates(aggregator, states));
  }

  /** Returns the keys of the view that the further joins, or the expressions above them, read. */
  private List<Variable> listJoinInputs(ViewMatch match) {
    List<Expression> conjuncts = new ArrayList<>(match.conjuncts());
    conjuncts.removeAll(match.listKeyConjuncts());
    Set<Variable> used =
        ShapeExtractor.collectColumns(
            new ViewShape(
                    view.shape.table(), match.joins(), conjuncts, match.keys(), List.of(), null)
                .listExpressions());
    return view.states.keys().stream().filter(used::contains).toList();
  }

  /** A group that matches several rows counts once for each, as its rows would. */
  private void joinStates(ViewMatch match, PlanNode.Aggregate partial, BatchSource groups) {
    ShapePlanner planner = new ShapePlanner();
    List<Variable> states =
        Lists.mapAll(partial.calls(), call -> planner.allocateVariable(call.output().type()));
    List<Expression> conjuncts = new ArrayList<>(match.conjuncts());
    conjuncts.removeAll(match.listKeyConjuncts());
    PlanNode joined =
        planner.planJoins(
            ShapePlanner.createInput("groups", Lists.concatenate(listJoinInputs(match), states)),
            match.joins(),
            view.shape.joins().size() + 1,
            conjuncts);
    PlanNode root =
        new PlanNode.Project(
            joined,
            Lists.mapAll(
                Lists.concatenate(match.keys(), states),
                value -> new Assignment(planner.allocateVariable(value.type()), value)));
    statement
        .runner()
        .runPlan(
            List.of(StateRunner.createLocalFragment(0, root)),
            PlanInputs.ofFiles(
                (scan, _) ->
                    requireNonNull(statement.snapshot().findTable(scan.tableId())).getFiles(),
                (_, _) -> groups,
                null),
            batch -> output.add(getMemory().retainBatch(Batches.copy(batch))));
  }

  /**
   * Runs the query's own fragment on the other partitions. Returns false if its output is large.
   */
  private boolean scanOtherPartitions() {
    List<Fragment> fragments = new ArrayList<>();
    PlanNode states =
        PlanRunner.addProducer(
            fragments, aggregation.fragment().root(), Fragment.Distribution.SOURCE, List.of());
    fragments.add(StateRunner.createLocalFragment(fragments.size(), states));
    ViewPartitioning partitioning = aggregation.table().partitioning;
    AtomicLong scannedBytes = new AtomicLong();
    AtomicBoolean isComplete = new AtomicBoolean(true);
    statement
        .runner()
        .runPlan(
            fragments,
            PlanInputs.ofFiles(
                (scan, keySets) ->
                    statement.inputs().fileLister().apply(scan, keySets).stream()
                        .filter(
                            version ->
                                scan.replicated()
                                    || !servedPartitions.contains(
                                        partitioning.getValues(version.file())))
                        .toList(),
                LocalInputs.NONE,
                null),
            batch -> {
              output.add(Batches.copy(batch));
              long bytes = Batches.getRetainedBytes(output.getLast());
              isComplete.set(
                  scannedBytes.addAndGet(bytes) <= MAX_SCANNED_BYTES
                      && getMemory().tryAddBytes(bytes));
              return isComplete.get();
            });
    return isComplete.get();
  }
}
