package io.wharf.exec.result;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.aggregate.PartialAggregation;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.join.CachedBuild;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A PARTIAL aggregation that takes the states of files from the cache. It runs in three steps: it
 * emits and updates the entries that exist, builds those that are admitted, and aggregates the
 * remaining files together.
 *
 * <p>Invariant: each row is emitted by exactly one step.
 */
public final class CachedAggregation implements Producer {

  /** The work of one morsel, in entries that are emitted as they are. */
  private static final int MORSEL_WEIGHT = 32;

  /** Updating an entry takes as long as this many, and one more for each so many deleted rows. */
  private static final int UPDATE_WEIGHT = 6;

  private static final int DELETED_ROWS_PER_WEIGHT = 200;

  private record Candidate(FileVersion version, CachedPipeline pipeline) {}

  /** The states of a file without the rows of {@code deleted}, a subset of its deleted rows. */
  private record Hit(Candidate candidate, DeletionVector deleted, GroupStates states) {
    int getNewlyDeletedCount() {
      return candidate.version().deleted().cardinality() - deleted.cardinality();
    }
  }

  private record BuildMorsel(TableScan.Morsel morsel, FileStatesBuilder builder) {}

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final PlanNode.Aggregate extendedNode;
  private final TableScan scan;

  /** From the aggregation down to the scan. */
  private final List<UnaryOperator<BatchSink>> operators;

  private final List<Candidate> candidates = new ArrayList<>();
  private final Queue<Candidate> misses = new ConcurrentLinkedQueue<>();
  private final List<FileVersion> uncachedFiles = new ArrayList<>();
  private final Queue<TableScan.Morsel> uncachedMorsels = new ConcurrentLinkedQueue<>();

  private CachedAggregation(
      TaskRuntime runtime,
      PlanNode.Aggregate node,
      TableScan scan,
      List<UnaryOperator<BatchSink>> operators) {
    this.runtime = runtime;
    this.node = node;
    this.extendedNode = GroupStates.extendAggregate(node);
    this.scan = scan;
    this.operators = operators;
  }

  /**
   * Returns null if the cache is off or does not apply to {@code node}, or if one of its join
   * tables is not cached yet.
   */
  public static @Nullable CachedAggregation tryCreate(
      TaskRuntime runtime, PlanNode.Aggregate node) {
    return isCacheable(runtime, node)
        ? tryCreate(runtime, node, /* admitsFirstUse= */ false)
        : null;
  }

  /**
   * Returns null unless {@code node} probes a large join table that must be packed first. Its files
   * then get entries at once, because probing such a table costs far more than an entry does.
   *
   * @param uncached compiles the aggregation, for the case that the cache does not apply after all
   */
  public static @Nullable Producer tryCreateAfterPacking(
      TaskRuntime runtime, PlanNode.Aggregate node, Supplier<Producer> uncached) {
    List<PlanNode.Join> joins = new ArrayList<>();
    PlanNode input = node.input();
    while (input instanceof PlanNode.Join || RowOperators.isRowOperator(input)) {
      if (input instanceof PlanNode.Join join) {
        joins.add(join);
      }
      input = PlanNodes.getChildren(input).getFirst();
    }
    if (joins.isEmpty()
        || !(input instanceof PlanNode.Scan scan)
        || !isCacheable(runtime, node)
        || runtime.openScan(scan).getMorselCount() == 0) {
      return null;
    }
    List<Runnable> packings = new ArrayList<>();
    for (PlanNode.Join join : joins) {
      Runnable packing = CachedBuild.findLargePacking(runtime, join);
      if (packing != null) {
        packings.add(packing);
      } else if (CachedBuild.findProbe(runtime, join) == null) {
        return null;
      }
    }
    if (packings.isEmpty()) {
      return null;
    }
    return sinks ->
        runtime
            .runForEach(packings.size(), index -> packings.get(index).run())
            .thenCompose(
                _ -> {
                  Producer cached = tryCreate(runtime, node, /* admitsFirstUse= */ true);
                  return (cached != null ? cached : uncached.get()).produce(sinks);
                });
  }

  private static boolean isCacheable(TaskRuntime runtime, PlanNode.Aggregate node) {
    return runtime.getContext().usesResultCache()
        && PlanKeys.isReproducible(node)
        && !node.keepsValues();
  }

  private static @Nullable CachedAggregation tryCreate(
      TaskRuntime runtime, PlanNode.Aggregate node, boolean admitsFirstUse) {
    EvaluationContext evaluation = runtime.getContext().getEvaluationContext();
    List<UnaryOperator<BatchSink>> operators = new ArrayList<>();
    List<Long> joinTableIds = new ArrayList<>();
    PlanNode input = node.input();
    while (!(input instanceof PlanNode.Scan scanNode)) {
      CachedBuild.Probe probe =
          input instanceof PlanNode.Join join ? CachedBuild.findProbe(runtime, join) : null;
      if (probe != null) {
        operators.add(probe.operator());
        joinTableIds.add(probe.tableId());
      } else if (RowOperators.isRowOperator(input)) {
        operators.add(RowOperators.compile(input, evaluation));
      } else {
        return null;
      }
      input = PlanNodes.getChildren(input).getFirst();
    }
    if (!(runtime.openScan(scanNode) instanceof TableScan scan)) {
      return null;
    }
    CachedAggregation aggregation = new CachedAggregation(runtime, node, scan, operators);
    aggregation.findCandidates(
        removeScanFilter(node, scanNode),
        joinTableIds,
        evaluation.getConventions(),
        admitsFirstUse);
    return aggregation.candidates.isEmpty() ? null : aggregation;
  }

  /** Returns {@code plan} in which {@code scan} has no filter. */
  public static PlanNode removeScanFilter(PlanNode plan, PlanNode.Scan scan) {
    return plan instanceof PlanNode.Scan leaf && leaf.scanId() == scan.scanId()
        ? leaf.withFilter(Expression.TRUE)
        : PlanNodes.mapChildren(plan, child -> removeScanFilter(child, scan));
  }

  private void findCandidates(
      PlanNode plan,
      List<Long> joinTableIds,
      EvaluationContext.Conventions conventions,
      boolean admitsFirstUse) {
    Map<List<Expression>, CachedPipeline> pipelines = new HashMap<>();
    for (FileVersion version : scan.getFiles()) {
      if (version.committed()
          && scan.readsWholeFile(version.file())
          && FastPath.FILE_AGGREGATE_CACHE.admits(version.file().rowCount())) {
        CachedPipeline pipeline =
            pipelines.computeIfAbsent(
                scan.listUnprovenConjuncts(version.file()),
                conjuncts ->
                    CachedPipeline.acquire(
                        scan.getResultCache(),
                        new CachedPipeline.Key(plan, conjuncts, joinTableIds, conventions),
                        admitsFirstUse));
        if (pipeline.usesEntries()) {
          FastPath.FILE_AGGREGATE_CACHE.recordUse();
          candidates.add(new Candidate(version, pipeline));
          continue;
        }
      }
      uncachedFiles.add(version);
    }
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    List<List<Hit>> morsels = planEntryMorsels();
    BatchSource entries = new MorselSource(morsels.size(), () -> new EntryReader(morsels));
    Producer states =
        Producer.concatenate(List.of(outputs -> runtime.run(entries, outputs), this::buildEntries));
    Producer rows =
        outputs -> {
          uncachedMorsels.addAll(scan.planMorsels(List.copyOf(uncachedFiles)));
          return runtime.run(
              scan.selectMorsels(List.copyOf(uncachedMorsels)),
              () -> prependOperators(outputs.get()));
        };
    return Producer.concatenate(
            List.of(
                PartialAggregation.createMerger(runtime, node, states),
                new PartialAggregation(runtime, node, rows)))
        .produce(sinks);
  }

  /** Groups the candidates that have usable entries, and leaves the others to the later steps. */
  private List<List<Hit>> planEntryMorsels() {
    List<List<Hit>> morsels = new ArrayList<>();
    int weight = MORSEL_WEIGHT;
    for (Candidate candidate : candidates) {
      FileVersion version = candidate.version();
      CachedPipeline.Entry entry = candidate.pipeline().findEntry(version.file());
      GroupStates states = entry == null ? null : entry.states();
      if (entry == null) {
        misses.add(candidate);
      } else if (states == null
          || entry.deleted().cardinality() > version.deleted().cardinality()) {
        uncachedFiles.add(version);
      } else {
        if (weight >= MORSEL_WEIGHT) {
          morsels.add(new ArrayList<>());
          weight = 0;
        }
        Hit hit = new Hit(candidate, entry.deleted(), states);
        morsels.getLast().add(hit);
        int deletedCount = hit.getNewlyDeletedCount();
        weight += deletedCount == 0 ? 1 : UPDATE_WEIGHT + deletedCount / DELETED_ROWS_PER_WEIGHT;
      }
    }
    return morsels;
  }

  private BatchSink prependOperators(BatchSink sink) {
    BatchSink first = sink;
    for (UnaryOperator<BatchSink> operator : operators) {
      first = operator.apply(first);
    }
    return first;
  }

  private FileAggregator createFileAggregator() {
    return new FileAggregator(extendedNode, scan, this::prependOperators);
  }

  private CompletableFuture<Void> buildEntries(Supplier<BatchSink> sinks) {
    List<BuildMorsel> morsels = new ArrayList<>();
    for (Candidate miss : misses) {
      List<TableScan.Morsel> fileMorsels = scan.planMorsels(List.of(miss.version()));
      FileStatesBuilder builder =
          new FileStatesBuilder(miss.pipeline(), miss.version(), fileMorsels.size());
      fileMorsels.forEach(morsel -> morsels.add(new BuildMorsel(morsel, builder)));
    }
    Supplier<BatchSource.Reader> readers =
        () -> {
          FileAggregator aggregator = createFileAggregator();
          return (index, sink) -> buildMorsel(morsels.get(index), aggregator, sink);
        };
    return runtime.run(new MorselSource(morsels.size(), readers), sinks);
  }

  /** Emits the morsel's states, or leaves it to the last step if its file gets no entry. */
  private boolean buildMorsel(BuildMorsel build, FileAggregator aggregator, BatchSink sink) {
    FileStatesBuilder builder = build.builder();
    if (!builder.isAbandoned()) {
      GroupedAggregator groups = aggregator.aggregateMorsel(build.morsel());
      if (groups != null) {
        groups.prepareOutput();
        boolean needsInput = groups.openStates().emitAll(sink);
        builder.addMorsel(groups);
        return needsInput;
      }
      builder.reject();
    }
    uncachedMorsels.add(build.morsel());
    return true;
  }

  /** Updates and emits entries, and leaves those that must be recomputed to the next step. */
  private final class EntryReader implements BatchSource.Reader {
    private final List<List<Hit>> morsels;

    /** Null until an entry needs an update. */
    private @Nullable FileAggregator aggregator;

    EntryReader(List<List<Hit>> morsels) {
      this.morsels = morsels;
    }

    @Override
    public boolean read(int morselIndex, BatchSink sink) {
      for (Hit hit : morsels.get(morselIndex)) {
        boolean isOutdated = hit.getNewlyDeletedCount() > 0;
        GroupStates states = isOutdated ? updateEntry(hit) : hit.states();
        if (states == null) {
          misses.add(hit.candidate());
          continue;
        }
        scan.recordCacheHit(hit.candidate().version(), isOutdated);
        if (!states.emit(sink)) {
          return false;
        }
      }
      return true;
    }

    /** Returns null if the states must be recomputed. */
    private @Nullable GroupStates updateEntry(Hit hit) {
      FileVersion version = hit.candidate().version();
      aggregator = aggregator == null ? createFileAggregator() : aggregator;
      GroupStates states = aggregator.subtractDeletedRows(hit.states(), hit.deleted(), version);
      if (states != null) {
        hit.candidate().pipeline().putEntry(version, states);
      }
      return states;
    }
  }
}
