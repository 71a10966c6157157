package io.wharf.exec.aggregate;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.Partitioning;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The PARTIAL step. It never spills: a driver emits its groups when they outgrow their memory, or
 * outgrow the CPU cache while the input does not return to them, and if they hardly reduced the
 * input, bypasses its table for a while.
 *
 * <p>A table reduces little until it has seen about as many rows as there are groups. So a driver
 * whose first batch has mostly distinct keys passes that many rows through: this at most doubles
 * its output, and saves all of the hashing if the input ends there.
 */
public final class PartialAggregation implements Producer {
  private static final int MAX_GROUP_COUNT = 1 << 21;
  private static final int CACHED_GROUP_COUNT = 1 << 15;
  private static final int CLUSTERED_GROUP_COUNT = Batch.MAX_ROWS;
  private static final int REVISIT_SAMPLE_ROW_COUNT = 4 * Batch.MAX_ROWS;
  private static final double MIN_REVISIT_FRACTION = 0.005;
  private static final double MIN_REDUCTION = 1.1;
  private static final int BYPASSED_ROWS_PER_GROUP = 16;
  private static final int MIN_SAMPLE_ROW_COUNT = Batch.MAX_ROWS / 4;
  private static final int MIN_INITIAL_BYPASS_ROW_COUNT = 1 << 14;
  private static final int MAX_INITIAL_BYPASS_ROW_COUNT = 1 << 17;

  private static final int SAMPLE_COUNT = 2;
  private static final int SAMPLED_GROUP_COUNT = CACHED_GROUP_COUNT / 2;

  /** A group in a table that exceeds the CPU cache costs as much as passing this many rows on. */
  private static final int UNCACHED_GROUP_COST_IN_ROWS = 3;

  /** The states of percentiles grow with their rows, and are emitted at this size. */
  private static final long MAX_KEPT_VALUE_BYTES = 8 << 20;

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final Producer input;

  private final boolean mergesStates;
  private final boolean keepsValues;
  private final boolean countsDistinctValues;

  public PartialAggregation(TaskRuntime runtime, PlanNode.Aggregate node, Producer input) {
    this(runtime, node, input, false);
  }

  private PartialAggregation(
      TaskRuntime runtime, PlanNode.Aggregate node, Producer input, boolean mergesStates) {
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    this.mergesStates = mergesStates;
    this.keepsValues = node.keepsValues();
    this.countsDistinctValues = node.calls().stream().anyMatch(AggregateCall::isDistinctCount);
  }

  /** Returns a step whose input is keys and states of {@code node}, instead of its rows. */
  public static PartialAggregation createMerger(
      TaskRuntime runtime, PlanNode.Aggregate node, Producer states) {
    return new PartialAggregation(runtime, node, states, true);
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    MemoryBudget budget = runtime.createMemoryBudget("aggregation");
    AtomicReference<@Nullable AggregatingSink> mergeSlot = new AtomicReference<>();
    Queue<DividedSets> largeSets = new ConcurrentLinkedQueue<>();
    return input
        .produce(() -> new PartialSink(budget, mergeSlot, largeSets, new LazySink(sinks)))
        .thenCompose(
            _ -> {
              AggregatingSink merged = mergeSlot.get();
              if (merged != null) {
                merged.finishAlone();
              }
              return FastPath.PARTITIONED_SET_MERGE.recordUseIf(!largeSets.isEmpty())
                  ? mergeLargeSets(List.copyOf(largeSets), sinks)
                  : TaskRuntime.complete();
            });
  }

  /** Merges and emits one partition of the groups at a time, on all threads. */
  private CompletableFuture<Void> mergeLargeSets(
      List<DividedSets> parts, Supplier<BatchSink> sinks) {
    BatchSource.Reader merger =
        (partition, sink) -> {
          GroupedAggregator total = new GroupedAggregator(node);
          for (DividedSets part : parts) {
            runtime.checkpoint();
            Partitioning groups = part.groups();
            total.addStatesOf(
                part.driver().aggregator,
                groups.rows(),
                groups.getStart(partition),
                groups.getEnd(partition));
          }
          total.prepareOutput();
          return total.openStates().emitAll(sink);
        };
    return runtime
        .run(new MorselSource(Partitioning.PARTITION_COUNT, () -> merger), sinks)
        .thenRun(() -> parts.forEach(part -> part.driver().finishMerged()));
  }

  /** A finished driver with few groups and large sets, which one thread would merge too slowly. */
  private record DividedSets(PartialSink driver, Partitioning groups) {}

  private final class PartialSink extends AggregatingSink {
    private final Queue<DividedSets> largeSets;
    private final BatchSink downstream;
    private long bufferedRowCount;
    private long bypassRowCount;
    private int sampledRowCount;
    private int revisitCount;
    private boolean needsInput = true;
    private int sampleCount;

    /**
     * The rows for each group at the last flush of a full table, or 0 once a small table did worse.
     */
    private double clusteredReduction;

    private GroupCountEstimator estimator = new GroupCountEstimator();

    /** Null until a bypass starts, or if rows cannot be states, so that each batch is grouped. */
    private @Nullable RowStates rowStates;

    PartialSink(
        MemoryBudget budget,
        AtomicReference<@Nullable AggregatingSink> mergeSlot,
        Queue<DividedSets> largeSets,
        BatchSink downstream) {
      super(new GroupedAggregator(node), budget, mergeSlot);
      this.largeSets = largeSets;
      this.downstream = downstream;
    }

    @Override
    public boolean accept(Batch batch) {
      if (bypassRowCount > 0 && rowStates != null) {
        bypassRowCount -= batch.rowCount();
        needsInput = needsInput && downstream.accept(rowStates.convertRows(batch));
        return needsInput;
      }
      if (mergesStates) {
        aggregator.addStates(batch);
      } else {
        aggregator.addInput(batch);
      }
      bufferedRowCount += batch.rowCount();
      int groupCount = aggregator.getGroupCount();
      if (bypassRowCount > 0) {
        bypassRowCount -= batch.rowCount();
        flushGroups();
      } else if (groupCount > MAX_GROUP_COUNT
          || (keepsValues && aggregator.getRetainedBytes() > MAX_KEPT_VALUE_BYTES)
          || areGroupsAbandoned(batch)
          || !lease.tryResize(aggregator.getRetainedBytes())) {
        if (bufferedRowCount < MIN_REDUCTION * groupCount) {
          startBypass((long) BYPASSED_ROWS_PER_GROUP * groupCount);
        } else {
          clusteredReduction = (double) bufferedRowCount / groupCount;
        }
        flushGroups();
        aggregator = new GroupedAggregator(node);
      } else if (clusteredReduction > 0 && groupCount >= CLUSTERED_GROUP_COUNT) {
        // A smaller table is faster, as long as it reduces the rows as much.
        clusteredReduction =
            MIN_REDUCTION * bufferedRowCount >= clusteredReduction * groupCount
                ? clusteredReduction
                : 0;
        flushGroups();
      } else if (sampleCount < SAMPLE_COUNT) {
        sampleGroups(groupCount);
      }
      return needsInput;
    }

    /**
     * The first sample is one batch. The second fills the CPU cache, which skewed keys mislead
     * less.
     */
    private void sampleGroups(int groupCount) {
      if (groupCount < bufferedRowCount / 2 || !canPassRows()) {
        sampleCount = SAMPLE_COUNT;
        return;
      }
      estimator.addRows(aggregator.getLastGroups());
      boolean isFirst = sampleCount == 0;
      if (isFirst ? bufferedRowCount < MIN_SAMPLE_ROW_COUNT : groupCount < SAMPLED_GROUP_COUNT) {
        return;
      }
      sampleCount++;
      long estimate = estimator.estimateGroupCount();
      if (estimate >= (isFirst ? MIN_INITIAL_BYPASS_ROW_COUNT : 2L * CACHED_GROUP_COUNT)) {
        startBypass(
            isFirst
                ? Math.min(estimate, MAX_INITIAL_BYPASS_ROW_COUNT)
                : Math.min(UNCACHED_GROUP_COST_IN_ROWS * estimate, MAX_GROUP_COUNT));
        flushGroups();
      }
    }

    private boolean canPassRows() {
      return !mergesStates && RowStates.isSupported(node);
    }

    private void startBypass(long rowCount) {
      bypassRowCount = rowCount;
      if (rowStates == null && canPassRows()) {
        rowStates = new RowStates(node);
      }
    }

    @Override
    boolean canMerge() {
      return !hasLargeSets();
    }

    private boolean hasLargeSets() {
      return countsDistinctValues
          && aggregator.getGroupCount() > 1
          && aggregator.getGroupCount() <= MAX_MERGED_GROUP_COUNT
          && FastPath.PARTITIONED_SET_MERGE.admits(aggregator.getRetainedBytes());
    }

    @Override
    void finishAlone() {
      aggregator.prepareOutput();
      // The merge copies the sets.
      if (needsInput && hasLargeSets() && lease.tryResize(2 * aggregator.getRetainedBytes())) {
        largeSets.add(
            new DividedSets(this, aggregator.partitionGroups(0, Partitioning.PARTITION_COUNT)));
      } else {
        emitGroups();
        finishMerged();
      }
    }

    @Override
    void finishMerged() {
      super.finishMerged();
      downstream.finish();
    }

    /**
     * Samples the rows after the table has outgrown the cache: sorted or nearly unique keys skip
     * the older groups.
     */
    private boolean areGroupsAbandoned(Batch lastBatch) {
      if (aggregator.getGroupCount() < CACHED_GROUP_COUNT
          || sampledRowCount >= REVISIT_SAMPLE_ROW_COUNT) {
        return false;
      }
      sampledRowCount += lastBatch.rowCount();
      revisitCount +=
          aggregator.countLastRowsInFirstGroups(CACHED_GROUP_COUNT - 2 * Batch.MAX_ROWS);
      return sampledRowCount >= REVISIT_SAMPLE_ROW_COUNT
          && revisitCount < MIN_REVISIT_FRACTION * sampledRowCount;
    }

    private void flushGroups() {
      sampledRowCount = 0;
      revisitCount = 0;
      emitGroups();
      // A recycled aggregator keeps its size, which a bypass would not use.
      boolean recycles = bypassRowCount <= 0 && lease.tryResize(2 * aggregator.getRetainedBytes());
      aggregator = recycles ? aggregator.recycle() : new GroupedAggregator(node);
      estimator = new GroupCountEstimator();
      bufferedRowCount = 0;
      boolean _ = lease.tryResize(aggregator.getRetainedBytes());
    }

    private void emitGroups() {
      aggregator.prepareOutput();
      needsInput = needsInput && aggregator.openStates().emitAll(this::emitBatch);
    }

    private boolean emitBatch(Batch states) {
      runtime.checkpoint();
      return downstream.accept(states);
    }
  }
}
