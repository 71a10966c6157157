package io.wharf.exec.aggregate;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SINGLE and FINAL steps. Drivers aggregate separately, but defer input with many distinct keys
 * to the merge. If more than one result remains, or any was spilled, the results' states are merged
 * in parallel by hash partition; a partition that does not fit in memory is partitioned again. The
 * state of one group must fit, except for the values of percentiles.
 */
public final class CompleteAggregation implements Producer {

  /** Input is deferred beyond this many groups, or a quarter of them if rows are hardly reduced. */
  private static final int MAX_DRIVER_GROUP_COUNT = 1 << 17;

  /** The same for groups that keep their values, which are expensive to merge. */
  private static final int MAX_DRIVER_LARGE_GROUP_COUNT = 32;

  private static final double MIN_REDUCTION = 1.3;

  /** The rows that are merged together, so that their table fits the CPU cache. */
  private static final int ROWS_PER_MERGE = 1 << 13;

  /**
   * Beyond this, a driver aggregates again, so that memory follows the groups instead of the rows.
   */
  private static final long MAX_DEFERRED_BYTES = 128 << 20;

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final Producer input;
  private final MemoryBudget budget;
  private final SpilledPartitions spilled;

  /** Takes the values of percentiles, to which states in this operator then refer. */
  private final SpillFile valueFile;

  private final Queue<Resident> residents = new ConcurrentLinkedQueue<>();
  private volatile boolean hasSpilled;

  /** {@code deferred} is null if the driver aggregated all of its input. */
  private record Resident(
      GroupedAggregator aggregator,
      @Nullable PartitionedInput deferred,
      MemoryBudget.Lease lease) {}

  public CompleteAggregation(TaskRuntime runtime, PlanNode.Aggregate node, Producer input) {
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    budget = runtime.createMemoryBudget("aggregation");
    spilled = new SpilledPartitions(runtime.createSpillFile());
    valueFile = runtime.createSpillFile();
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
              return hasSpilled
                      || results.size() > 1
                      || (results.size() == 1 && results.getFirst().deferred() != null)
                  ? mergeAndEmit(results, sinks)
                  : emitOnlyResult(results, sinks);
            })
        .thenRun(
            () -> {
              budget.close();
              spilled.close();
              valueFile.close();
            });
  }

  private CompletableFuture<Void> emitOnlyResult(
      List<Resident> results, Supplier<BatchSink> sinks) {
    GroupedAggregator aggregator =
        results.isEmpty()
            ? new GroupedAggregator(node, valueFile)
            : results.getFirst().aggregator();
    if (node.keys().isEmpty()) {
      aggregator.addGlobalGroup();
    }
    aggregator.prepareOutput();
    return runtime.run(aggregator.divideOutput(aggregator::openResults), sinks);
  }

  private CompletableFuture<Void> mergeAndEmit(List<Resident> results, Supplier<BatchSink> sinks) {
    if (hasSpilled) {
      return runtime
          .runForEach(
              results.size(),
              i -> {
                spillResident(results.get(i));
              })
          .thenCompose(
              _ ->
                  emitPartitions(
                      Partitioning.PARTITION_COUNT,
                      () ->
                          (merger, partition) -> merger.addStates(spilled.openPartition(partition)),
                      sinks));
    }
    long rowCount = 0;
    for (Resident result : results) {
      rowCount += result.aggregator().getGroupCount();
      rowCount += result.deferred() == null ? 0 : result.deferred().getRowCount();
    }
    // Groups with large states are few, and still need every thread.
    int mergeCount =
        Math.clamp(
            Math.max(rowCount / ROWS_PER_MERGE, 2L * results.size()),
            1,
            PartitionedInput.PARTITION_COUNT);
    Partitioning[] partitionings = new Partitioning[results.size()];
    return runtime
        .runForEach(
            results.size(),
            i -> {
              results.get(i).aggregator().prepareOutput();
              partitionings[i] =
                  results.get(i).aggregator().partitionGroups(0, PartitionedInput.PARTITION_COUNT);
            })
        .thenCompose(
            _ ->
                emitPartitions(
                    mergeCount,
                    () -> createResidentLoader(results, partitionings, mergeCount),
                    sinks));
  }

  /** Returns one thread's loader of {@code mergeCount} equal ranges of partitions. */
  private ObjIntConsumer<PartitionMerger> createResidentLoader(
      List<Resident> results, Partitioning[] partitionings, int mergeCount) {
    List<GroupedAggregator.Output> outputs =
        results.stream().map(result -> result.aggregator().openStates()).toList();
    BatchBuilder buffer = createInputBuffer();
    return (merger, mergeIndex) -> {
      int first = mergeIndex * PartitionedInput.PARTITION_COUNT / mergeCount;
      int end = (mergeIndex + 1) * PartitionedInput.PARTITION_COUNT / mergeCount;
      for (int i = 0; i < results.size(); i++) {
        emitGroups(outputs.get(i), partitionings[i], first, end, merger);
        PartitionedInput deferred = results.get(i).deferred();
        if (deferred != null) {
          deferred.readPartitions(first, end, buffer, merger::addInput);
        }
      }
    };
  }

  private BatchBuilder createInputBuffer() {
    return BatchBuilder.createKeepingDictionaries(Expressions.getTypes(node.input().outputs()));
  }

  private static boolean emitGroups(
      GroupedAggregator.Output output,
      Partitioning partitioning,
      int firstPartition,
      int endPartition,
      BatchSink sink) {
    return output.emit(
        partitioning.rows(),
        partitioning.getStart(firstPartition),
        partitioning.getEnd(endPartition - 1),
        sink);
  }

  private CompletableFuture<Void> emitPartitions(
      int partitionCount,
      Supplier<ObjIntConsumer<PartitionMerger>> partitionLoaders,
      Supplier<BatchSink> sinks) {
    MemoryBudget mergeBudget = runtime.createMemoryBudget("aggregation");
    Supplier<BatchSource.Reader> readers =
        () -> {
          ObjIntConsumer<PartitionMerger> loader = partitionLoaders.get();
          PartitionMerger merger = new PartitionMerger(mergeBudget, 1);
          return (partition, sink) -> {
            loader.accept(merger, partition);
            return merger.emitResults(sink);
          };
        };
    return runtime.run(new MorselSource(partitionCount, readers), sinks);
  }

  private void spillResident(Resident resident) {
    spillGroups(resident.aggregator(), spilled, 0);
    PartitionedInput deferred = resident.deferred();
    for (int partition = 0;
        deferred != null && partition < PartitionedInput.PARTITION_COUNT;
        partition++) {
      GroupedAggregator aggregator = new GroupedAggregator(node, valueFile);
      deferred.readPartitions(partition, partition + 1, createInputBuffer(), aggregator::addInput);
      spillGroups(aggregator, spilled, 0);
    }
    resident.lease().release();
  }

  private void spillGroups(GroupedAggregator aggregator, SpilledPartitions target, int level) {
    aggregator.prepareOutput();
    Partitioning partitioning = aggregator.partitionGroups(level, Partitioning.PARTITION_COUNT);
    GroupedAggregator.Output output = aggregator.openStates();
    BatchCodec codec = new BatchCodec();
    for (int i = 0; i < Partitioning.PARTITION_COUNT; i++) {
      int partition = i;
      emitGroups(
          output,
          partitioning,
          partition,
          partition + 1,
          states -> {
            runtime.checkpoint();
            target.write(partition, codec, states);
            return true;
          });
    }
  }

  /** Returns false if the groups must be spilled, even without the values of percentiles. */
  private static boolean tryReserve(
      MemoryBudget.Lease lease, GroupedAggregator aggregator, long otherBytes) {
    return lease.tryResize(aggregator.getRetainedBytes() + otherBytes)
        || (aggregator.trySpillValues()
            && lease.tryResize(aggregator.getRetainedBytes() + otherBytes));
  }

  private final class CollectingSink extends AggregatingSink {
    private long aggregatedRowCount;

    /** Null until input is deferred. */
    private @Nullable PartitionedInput deferred;

    CollectingSink(AtomicReference<@Nullable AggregatingSink> mergeSlot) {
      super(new GroupedAggregator(node, valueFile), budget, mergeSlot);
    }

    @Override
    public boolean accept(Batch batch) {
      if (deferred == null && !hasSpilled && hasManyGroups()) {
        deferred = new PartitionedInput(node);
      }
      if (deferred != null && deferred.getRetainedBytes() < MAX_DEFERRED_BYTES) {
        deferred.append(batch);
      } else {
        aggregator.addInput(batch);
        aggregatedRowCount += batch.rowCount();
      }
      spillIfRefused();
      return true;
    }

    @Override
    void finishAlone() {
      spillIfRefused();
      residents.add(takeResident());
    }

    @Override
    boolean canMerge() {
      return deferred == null;
    }

    private boolean hasManyGroups() {
      int groupCount = aggregator.getGroupCount();
      if (node.step() != PlanNode.Step.FINAL
          && node.calls().stream().anyMatch(AggregateCall::keepsValues)) {
        return groupCount > MAX_DRIVER_LARGE_GROUP_COUNT && aggregatedRowCount >= Batch.MAX_ROWS;
      }
      if (aggregatedRowCount >= MIN_REDUCTION * groupCount) {
        return groupCount > MAX_DRIVER_GROUP_COUNT;
      }
      // The PARTIAL step has already reduced what it could.
      return groupCount
          > (node.step() == PlanNode.Step.FINAL
              ? MAX_MERGED_GROUP_COUNT
              : MAX_DRIVER_GROUP_COUNT / 4);
    }

    private void spillIfRefused() {
      long deferredBytes = deferred == null ? 0 : deferred.getRetainedBytes();
      if (!tryReserve(lease, aggregator, deferredBytes)) {
        hasSpilled = true;
        spillResident(takeResident());
        aggregator = new GroupedAggregator(node, valueFile);
      }
    }

    private Resident takeResident() {
      if (deferred != null) {
        deferred.finishRun();
      }
      Resident resident = new Resident(aggregator, deferred, lease);
      deferred = null;
      return resident;
    }
  }

  /** Merges the states of one partition after another, on one thread. */
  private final class PartitionMerger implements BatchSink {
    private final MemoryBudget mergeBudget;
    private final MemoryBudget.Lease lease;
    private final int level;
    private GroupedAggregator aggregator = new GroupedAggregator(node, valueFile);
    private GroupedAggregator.Output output = aggregator.openResults();

    /** Null unless the partition has exceeded its memory. */
    private @Nullable SpilledPartitions subpartitions;

    PartitionMerger(MemoryBudget mergeBudget, int level) {
      this.mergeBudget = mergeBudget;
      this.lease = mergeBudget.createLease();
      this.level = level;
    }

    @Override
    public boolean accept(Batch states) {
      aggregator.addStates(states);
      spillIfRefused();
      return true;
    }

    void addInput(Batch batch) {
      aggregator.addInput(batch);
      spillIfRefused();
    }

    private void spillIfRefused() {
      runtime.checkpoint();
      if (!tryReserve(lease, aggregator, 0)) {
        if (aggregator.getGroupCount() == 1 || level > Partitioning.MAX_LEVEL) {
          lease.resize(aggregator.getRetainedBytes());
        } else {
          if (subpartitions == null) {
            subpartitions = new SpilledPartitions(runtime.createSpillFile());
          }
          spillTo(subpartitions);
        }
      }
    }

    void addStates(BatchSource states) {
      BatchSource.Reader reader = states.openReader();
      for (int morsel = 0; morsel < states.getMorselCount(); morsel++) {
        reader.read(morsel, this);
      }
    }

    boolean emitResults(BatchSink sink) {
      boolean needsInput = true;
      if (subpartitions == null) {
        aggregator.prepareOutput();
        needsInput = output.emitAll(sink);
        clearAggregator();
      } else {
        spillTo(subpartitions);
        for (int i = 0; needsInput && i < Partitioning.PARTITION_COUNT; i++) {
          PartitionMerger merger = new PartitionMerger(mergeBudget, level + 1);
          merger.addStates(subpartitions.openPartition(i));
          needsInput = merger.emitResults(sink);
        }
        subpartitions.close();
        subpartitions = null;
      }
      return needsInput;
    }

    private void spillTo(SpilledPartitions target) {
      spillGroups(aggregator, target, level);
      replaceAggregator(new GroupedAggregator(node, valueFile));
    }

    /** A recycled aggregator keeps its size, which a small memory limit may refuse again. */
    private void clearAggregator() {
      boolean hasRoom = !hasSpilled && lease.tryResize(2 * aggregator.getRetainedBytes());
      replaceAggregator(hasRoom ? aggregator.recycle() : new GroupedAggregator(node, valueFile));
    }

    private void replaceAggregator(GroupedAggregator empty) {
      if (!empty.equals(aggregator)) {
        aggregator = empty;
        output = empty.openResults();
      }
      lease.release();
    }
  }
}
