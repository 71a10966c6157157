package io.wharf.exec.result;

import io.wharf.exec.aggregate.PartialAggregation;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.join.CachedBuild;
import io.wharf.exec.pipeline.MorselSource;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.RowOperators;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.expression.EvaluationContext;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.FileVersion;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.time.ZoneId;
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
 * <p>Invariant: each file's rows are emitted by exactly one step.
 */
public final class CachedAggregation implements Producer {
  /** A smaller file is scanned faster than its entry is found and merged. */
  private static final int MIN_FILE_ROW_COUNT = 1024;

  private static final int FILES_PER_MORSEL = 32;

  private record Candidate(FileVersion version, CachedPipeline pipeline) {}

  private record BuildMorsel(TableScan.Morsel morsel, FileStatesBuilder builder) {}

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final PlanNode.Aggregate extendedNode;
  private final TableScan scan;

  /** From the aggregation down to the scan. */
  private final List<UnaryOperator<BatchSink>> operators;

  private final List<Candidate> candidates = new ArrayList<>();
  private final Queue<Candidate> misses = new ConcurrentLinkedQueue<>();
  private final Queue<FileVersion> uncachedFiles = new ConcurrentLinkedQueue<>();

  private CachedAggregation(
      TaskRuntime runtime,
      PlanNode.Aggregate node,
      TableScan scan,
      List<UnaryOperator<BatchSink>> operators) {
    this.runtime = runtime;
    this.node = node;
    this.extendedNode = FileStates.extendAggregate(node);
    this.scan = scan;
    this.operators = operators;
  }

  /**
   * Returns null if the cache is off or does not apply to {@code node}, or if one of its join
   * tables is not cached yet.
   */
  public static @Nullable CachedAggregation tryCreate(
      TaskRuntime runtime, PlanNode.Aggregate node) {
    if (!runtime.getContext().usesResultCache() || !PlanKeys.isReproducible(node)) {
      return null;
    }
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
        removeScanFilter(node, scanNode), joinTableIds, evaluation.timeZone());
    return aggregation.candidates.isEmpty() ? null : aggregation;
  }

  private static PlanNode removeScanFilter(PlanNode plan, PlanNode.Scan scan) {
    return plan instanceof PlanNode.Scan leaf && leaf.scanId() == scan.scanId()
        ? leaf.withFilter(Expression.TRUE)
        : PlanNodes.mapChildren(plan, child -> removeScanFilter(child, scan));
  }

  private void findCandidates(PlanNode plan, List<Long> joinTableIds, ZoneId timeZone) {
    Map<List<Expression>, CachedPipeline> pipelines = new HashMap<>();
    for (FileVersion version : scan.getFiles()) {
      if (version.committed() && version.file().rowCount() >= MIN_FILE_ROW_COUNT) {
        CachedPipeline pipeline =
            pipelines.computeIfAbsent(
                scan.listUnprovenConjuncts(version.file()),
                conjuncts ->
                    CachedPipeline.acquire(
                        scan.getResultCache(),
                        new CachedPipeline.Key(plan, conjuncts, joinTableIds, timeZone)));
        if (pipeline.usesEntries()) {
          candidates.add(new Candidate(version, pipeline));
          continue;
        }
      }
      uncachedFiles.add(version);
    }
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    BatchSource entries =
        new MorselSource(Math.ceilDiv(candidates.size(), FILES_PER_MORSEL), EntryReader::new);
    Producer states =
        Producer.concatenate(List.of(outputs -> runtime.run(entries, outputs), this::buildEntries));
    Producer rows =
        outputs ->
            runtime.run(
                scan.selectFiles(List.copyOf(uncachedFiles)),
                () -> prependOperators(outputs.get()));
    return Producer.concatenate(
            List.of(
                PartialAggregation.createMerger(runtime, node, states),
                new PartialAggregation(runtime, node, rows)))
        .produce(sinks);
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
          return (index, sink) ->
              aggregator.aggregateMorsel(
                  morsels.get(index).morsel(), morsels.get(index).builder(), sink);
        };
    return runtime.run(new MorselSource(morsels.size(), readers), sinks);
  }

  /** Emits the candidates that have entries, and leaves the others to the later steps. */
  private final class EntryReader implements BatchSource.Reader {
    /** Null until an entry needs an update. */
    private @Nullable FileAggregator aggregator;

    @Override
    public boolean read(int morselIndex, BatchSink sink) {
      int start = morselIndex * FILES_PER_MORSEL;
      for (Candidate candidate :
          candidates.subList(start, Math.min(candidates.size(), start + FILES_PER_MORSEL))) {
        FileStates states = findStates(candidate);
        if (states != null && !states.emit(sink)) {
          return false;
        }
      }
      return true;
    }

    /** Returns null after queuing the file for a later step. */
    private @Nullable FileStates findStates(Candidate candidate) {
      FileVersion version = candidate.version();
      CachedPipeline.Entry entry = candidate.pipeline().findEntry(version.file());
      if (entry == null) {
        misses.add(candidate);
        return null;
      }
      FileStates states = entry.states();
      int newlyDeletedCount = version.deleted().cardinality() - entry.deleted().cardinality();
      if (states == null || newlyDeletedCount < 0) {
        uncachedFiles.add(version);
        return null;
      }
      if (newlyDeletedCount > 0) {
        aggregator = aggregator == null ? createFileAggregator() : aggregator;
        states = aggregator.subtractDeletedRows(states, entry.deleted(), version);
        if (states != null) {
          candidate.pipeline().putEntry(version, states);
        }
      }
      if (states == null) {
        misses.add(candidate);
      } else {
        scan.recordCacheHit(newlyDeletedCount > 0);
      }
      return states;
    }
  }
}
