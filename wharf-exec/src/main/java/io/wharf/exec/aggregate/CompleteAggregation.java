package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.MorselSource;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SINGLE and FINAL steps. Drivers aggregate separately. If more than one result remains, or any
 * was spilled, the results' states are merged in parallel by hash partition; a partition that does
 * not fit in memory is partitioned again. The state of one group must fit.
 */
public final class CompleteAggregation implements Producer {
  private static final int GROUPS_PER_MORSEL = 4 * Batch.MAX_ROWS;

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final Producer input;
  private final MemoryBudget budget;
  private final SpilledPartitions spilled;
  private final Queue<Resident> residents = new ConcurrentLinkedQueue<>();
  private volatile boolean hasSpilled;

  private record Resident(GroupedAggregator aggregator, MemoryBudget.Lease lease) {}

  public CompleteAggregation(TaskRuntime runtime, PlanNode.Aggregate node, Producer input) {
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    budget = runtime.createMemoryBudget("aggregation");
    spilled = new SpilledPartitions(runtime.createSpillFile());
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    AtomicReference<@Nullable AggregatingSink> mergeSlot = new AtomicReference<>();
    return input
        .produce(() -> new CollectingSink(mergeSlot))
        .thenCompose(
            _ -> {
              AggregatingSink merged = mergeSlot.get();
              if (merged != null) {
                merged.finishAlone();
              }
              List<Resident> results = List.copyOf(residents);
              residents.clear();
              return hasSpilled || results.size() > 1
                  ? mergeAndEmit(results, sinks)
                  : emitOnlyResult(results, sinks);
            })
        .thenRun(
            () -> {
              budget.close();
              spilled.close();
            });
  }

  private CompletableFuture<Void> emitOnlyResult(
      List<Resident> results, Supplier<BatchSink> sinks) {
    GroupedAggregator aggregator =
        results.isEmpty() ? new GroupedAggregator(node) : results.getFirst().aggregator();
    if (node.keys().isEmpty()) {
      aggregator.addGlobalGroup();
    }
    aggregator.prepareOutput();
    int groupCount = aggregator.getGroupCount();
    Supplier<BatchSource.Reader> readers =
        () -> {
          GroupedAggregator.Output output = aggregator.openResults();
          return (morsel, sink) -> {
            int start = morsel * GROUPS_PER_MORSEL;
            int[] groups =
                Buffers.createRange(start, Math.min(groupCount, start + GROUPS_PER_MORSEL));
            return output.emit(groups, 0, groups.length, sink);
          };
        };
    return runtime.run(
        new MorselSource(Math.ceilDiv(groupCount, GROUPS_PER_MORSEL), readers), sinks);
  }

  private CompletableFuture<Void> mergeAndEmit(List<Resident> results, Supplier<BatchSink> sinks) {
    if (hasSpilled) {
      return runtime
          .runForEach(
              results.size(),
              i -> {
                spillGroups(results.get(i).aggregator(), spilled, 0);
                results.get(i).lease().release();
              })
          .thenCompose(_ -> emitPartitions(p -> spilled.openPartition(p), sinks));
    }
    Partitioning[] partitionings = new Partitioning[results.size()];
    return runtime
        .runForEach(
            results.size(),
            i -> {
              results.get(i).aggregator().prepareOutput();
              partitionings[i] = results.get(i).aggregator().partitionGroups(0);
            })
        .thenCompose(_ -> emitPartitions(p -> openResidents(results, partitionings, p), sinks));
  }

  private static BatchSource openResidents(
      List<Resident> results, Partitioning[] partitionings, int partition) {
    BatchSource.Reader reader =
        (i, sink) ->
            emitPartition(
                results.get(i).aggregator().openStates(), partitionings[i], partition, sink);
    return new MorselSource(results.size(), () -> reader);
  }

  private static boolean emitPartition(
      GroupedAggregator.Output output, Partitioning partitioning, int partition, BatchSink sink) {
    return output.emit(
        partitioning.rows(),
        partitioning.getStart(partition),
        partitioning.getEnd(partition),
        sink);
  }

  private CompletableFuture<Void> emitPartitions(
      IntFunction<BatchSource> partitions, Supplier<BatchSink> sinks) {
    MemoryBudget mergeBudget = runtime.createMemoryBudget("aggregation");
    BatchSource.Reader reader =
        (partition, sink) ->
            new PartitionMerger(mergeBudget, 1).mergeAndEmit(partitions.apply(partition), sink);
    return runtime.run(new MorselSource(Partitioning.PARTITION_COUNT, () -> reader), sinks);
  }

  private void spillGroups(GroupedAggregator aggregator, SpilledPartitions target, int level) {
    aggregator.prepareOutput();
    Partitioning partitioning = aggregator.partitionGroups(level);
    GroupedAggregator.Output output = aggregator.openStates();
    BatchCodec codec = new BatchCodec();
    for (int i = 0; i < Partitioning.PARTITION_COUNT; i++) {
      int partition = i;
      emitPartition(
          output,
          partitioning,
          partition,
          states -> {
            runtime.checkpoint();
            target.write(partition, codec, states);
            return true;
          });
    }
  }

  private final class CollectingSink extends AggregatingSink {
    CollectingSink(AtomicReference<@Nullable AggregatingSink> mergeSlot) {
      super(node, budget, mergeSlot);
    }

    @Override
    public boolean accept(Batch batch) {
      aggregator.addInput(batch);
      spillIfRefused();
      return true;
    }

    @Override
    void finishAlone() {
      spillIfRefused();
      residents.add(new Resident(aggregator, lease));
    }

    private void spillIfRefused() {
      if (!lease.tryResize(aggregator.getRetainedBytes())) {
        hasSpilled = true;
        spillGroups(aggregator, spilled, 0);
        aggregator = new GroupedAggregator(node);
        lease.release();
      }
    }
  }

  /** Merges the states of one partition on one thread. */
  private final class PartitionMerger implements BatchSink {
    private final MemoryBudget mergeBudget;
    private final MemoryBudget.Lease lease;
    private final int level;
    private GroupedAggregator aggregator = new GroupedAggregator(node);

    /** Null unless the partition has exceeded its memory. */
    private @Nullable SpilledPartitions subpartitions;

    PartitionMerger(MemoryBudget mergeBudget, int level) {
      this.mergeBudget = mergeBudget;
      this.lease = mergeBudget.createLease();
      this.level = level;
    }

    @Override
    public boolean accept(Batch states) {
      runtime.checkpoint();
      aggregator.addStates(states);
      long bytes = aggregator.getRetainedBytes();
      if (!lease.tryResize(bytes)) {
        if (aggregator.getGroupCount() == 1 || level > Partitioning.MAX_LEVEL) {
          lease.resize(bytes);
        } else {
          if (subpartitions == null) {
            subpartitions = new SpilledPartitions(runtime.createSpillFile());
          }
          spillTo(subpartitions);
        }
      }
      return true;
    }

    boolean mergeAndEmit(BatchSource states, BatchSink sink) {
      BatchSource.Reader reader = states.openReader();
      for (int morsel = 0; morsel < states.getMorselCount(); morsel++) {
        reader.read(morsel, this);
      }
      boolean needsInput = true;
      if (subpartitions == null) {
        aggregator.prepareOutput();
        needsInput = aggregator.openResults().emitAll(sink);
        lease.release();
      } else {
        spillTo(subpartitions);
        for (int i = 0; needsInput && i < Partitioning.PARTITION_COUNT; i++) {
          needsInput =
              new PartitionMerger(mergeBudget, level + 1)
                  .mergeAndEmit(subpartitions.openPartition(i), sink);
        }
        subpartitions.close();
      }
      return needsInput;
    }

    private void spillTo(SpilledPartitions target) {
      spillGroups(aggregator, target, level);
      aggregator = new GroupedAggregator(node);
      lease.release();
    }
  }
}
