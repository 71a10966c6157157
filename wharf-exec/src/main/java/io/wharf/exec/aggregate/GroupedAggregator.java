package io.wharf.exec.aggregate;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpillFile;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The groups and accumulators of one Aggregate node, in memory.
 *
 * <p>Not thread-safe, but after {@link #prepareOutput} and until the next addition, threads may
 * read it concurrently, each through its own {@link Output}.
 */
public final class GroupedAggregator {
  private static final long MAX_RECYCLED_BYTES = 8 << 20;
  private static final long BYTES_PER_MORSEL = 1 << 20;
  private static final int MAX_GROUPS_PER_MORSEL = 4 * Batch.MAX_ROWS;

  private final PlanNode.Aggregate node;
  private final List<Type> keyTypes;
  private final int[] inputKeyColumns;
  private final int[] stateKeyColumns;
  private final GroupTable table;
  private final CallInput[] inputs;
  private final Accumulator[] accumulators;

  /** For a FINAL step, the input column of each call's state; else empty. */
  private final int[] inputStateColumns;

  /** Null unless percentiles may spill their values. */
  private final @Nullable SpillFile valueFile;

  public GroupedAggregator(PlanNode.Aggregate node) {
    this(node, null);
  }

  /** Creates an aggregator whose states only aggregators with the same {@code valueFile} read. */
  GroupedAggregator(PlanNode.Aggregate node, @Nullable SpillFile valueFile) {
    this.valueFile = node.step() == PlanNode.Step.DISJOINT ? null : valueFile;
    this.node = node;
    List<Variable> columns = node.input().outputs();
    List<AggregateCall> calls = node.calls();
    keyTypes = Expressions.getTypes(node.keys());
    inputKeyColumns = Batches.findIndexes(node.keys(), columns);
    stateKeyColumns = Buffers.createRange(0, keyTypes.size());
    table = GroupTable.createKeepingDictionaries(keyTypes);
    inputs = new CallInput[calls.size()];
    Arrays.setAll(inputs, i -> new CallInput(calls.get(i), columns));
    accumulators = new Accumulator[calls.size()];
    Arrays.setAll(accumulators, this::createAccumulator);
    inputStateColumns = new int[node.step() == PlanNode.Step.FINAL ? calls.size() : 0];
    Arrays.setAll(inputStateColumns, i -> columns.indexOf(calls.get(i).arguments().getFirst()));
  }

  /** The accumulators of the earlier calls must exist. */
  private Accumulator createAccumulator(int callIndex) {
    Accumulator accumulator = Accumulators.create(node.calls().get(callIndex));
    if (accumulator instanceof PercentileAccumulator percentile) {
      percentile.shareWords(node, callIndex, accumulators);
      if (valueFile != null) {
        percentile.setSpillFile(valueFile);
      }
    }
    return accumulator;
  }

  /** Spills the values of large percentiles, and returns whether that freed half of the memory. */
  boolean trySpillValues() {
    long bytes = getRetainedBytes();
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof PercentileAccumulator percentile) {
        percentile.spillWords();
      }
    }
    return getRetainedBytes() <= bytes / 2;
  }

  public int getGroupCount() {
    return table.getGroupCount();
  }

  public long getRetainedBytes() {
    long bytes = table.getRetainedBytes();
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.getRetainedBytes();
    }
    return bytes;
  }

  /** Adds a batch of the node's input. */
  public void addInput(Batch batch) {
    GroupIds groups = table.assignGroups(batch.selectColumns(inputKeyColumns));
    for (int i = 0; i < accumulators.length; i++) {
      if (node.step() == PlanNode.Step.FINAL) {
        inputs[i].addStates(accumulators[i], groups, batch.getColumn(inputStateColumns[i]));
      } else {
        inputs[i].addInput(accumulators[i], groups, batch);
      }
    }
  }

  /**
   * Returns an empty aggregator. That is this one if it is small, because filling arrays that are
   * in the CPU cache is several times faster than filling new ones.
   */
  GroupedAggregator recycle() {
    if (getRetainedBytes() > MAX_RECYCLED_BYTES) {
      return new GroupedAggregator(node, valueFile);
    }
    table.clear();
    for (int i = 0; i < accumulators.length; i++) {
      if (!accumulators[i].tryClear()) {
        accumulators[i] = createAccumulator(i);
      }
    }
    return this;
  }

  /** Returns the group of each row of the last batch. */
  GroupIds getLastGroups() {
    return table.getLastGroups();
  }

  /** Returns how many rows of the last batch went to the first {@code groupCount} groups. */
  int countLastRowsInFirstGroups(int groupCount) {
    GroupIds groups = table.getLastGroups();
    int[] ids = groups.getIds();
    int count = 0;
    for (int row = 0; row < groups.getRowCount(); row++) {
      count += ids[row] < groupCount ? 1 : 0;
    }
    return count;
  }

  /** Merges a batch of keys followed by states, as {@link #openStates} emits them. */
  public void addStates(Batch batch) {
    GroupIds groups = table.assignGroups(batch.selectColumns(stateKeyColumns));
    for (int i = 0; i < accumulators.length; i++) {
      inputs[i].addStates(accumulators[i], groups, batch.getColumn(keyTypes.size() + i));
    }
  }

  /**
   * Merges the groups of another aggregator of the same node. Sets are merged without being
   * serialized.
   */
  public void addStatesOf(GroupedAggregator other) {
    other.prepareOutput();
    int groupCount = other.getGroupCount();
    addStatesOf(other, Buffers.createRange(0, groupCount), 0, groupCount);
  }

  /**
   * Merges {@code otherGroups[startIndex, endIndex)} of {@code other}, whose output is prepared.
   */
  void addStatesOf(GroupedAggregator other, int[] otherGroups, int startIndex, int endIndex) {
    Gatherer[] gatherers = Gatherer.createArray(keyTypes.size());
    for (int start = startIndex; start < endIndex; start += Batch.MAX_ROWS) {
      int end = Math.min(endIndex, start + Batch.MAX_ROWS);
      GroupIds groups =
          table.assignGroups(
              Gatherer.gatherBatch(
                  gatherers, other.table.getKeys(), otherGroups, start, end - start));
      for (int i = 0; i < accumulators.length; i++) {
        if (accumulators[i] instanceof DistinctCountAccumulator sets) {
          sets.addSets(
              groups, (DistinctCountAccumulator) other.accumulators[i], otherGroups, start);
        } else if (accumulators[i] instanceof PercentileAccumulator values) {
          values.addWordsOf(
              groups, (PercentileAccumulator) other.accumulators[i], otherGroups, start);
        } else {
          ColumnBuilder states = new ColumnBuilder(Accumulators.getStateType(node.calls().get(i)));
          for (int index = start; index < end; index++) {
            other.accumulators[i].appendState(otherGroups[index], states);
          }
          inputs[i].addStates(accumulators[i], groups, states.getView());
        }
      }
    }
  }

  /**
   * Returns whether {@link #negateStates} removes rows exactly. A group whose key has several
   * forms, such as 0 and -0, would keep the form of a removed row.
   */
  public boolean isInvertible() {
    return Arrays.stream(accumulators)
            .allMatch(
                accumulator ->
                    accumulator instanceof InvertibleAccumulator states && states.isInvertible())
        && keyTypes.stream().noneMatch(Type::hasUnequalEquivalents);
  }

  /**
   * Makes the rows that were added so far cancel the same rows in states that are merged later. The
   * states of calls that are not invertible keep those rows.
   */
  public void negateStates() {
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof InvertibleAccumulator invertible) {
        invertible.negateStates();
      }
    }
  }

  /** Creates the one group of an aggregation without keys, which exists even without input. */
  public void addGlobalGroup() {
    GroupIds _ = table.assignGroups(new Batch(1));
    for (Accumulator accumulator : accumulators) {
      accumulator.reserveGroups(1);
    }
  }

  public void prepareOutput() {
    for (Accumulator accumulator : accumulators) {
      accumulator.prepareOutput();
    }
  }

  /** Divides the groups by the hash of their keys. */
  public Partitioning partitionGroups(int level, int partitionCount) {
    long[] hashes = new long[getGroupCount()];
    Hashing.hashRows(keyTypes, table.getKeys(), hashes);
    return Partitioning.compute(hashes, hashes.length, level, partitionCount);
  }

  /** Returns a reader of keys followed by states. */
  public Output openStates() {
    return new Output(node.calls().stream().map(Accumulators::getStateType).toList(), false);
  }

  /** Returns a reader of the node's outputs, unless it is a PARTIAL or INTERMEDIATE step. */
  public Output openResults() {
    return new Output(node.calls().stream().map(call -> call.output().type()).toList(), true);
  }

  /**
   * Returns all groups in morsels of about equal bytes, so that even a few large states are emitted
   * by several threads. {@code outputs} opens the reader of each thread.
   */
  BatchSource divideOutput(Supplier<Output> outputs) {
    int groupCount = getGroupCount();
    int groupsPerMorsel =
        Math.clamp(
            BYTES_PER_MORSEL * groupCount / Math.max(1, getRetainedBytes()),
            1,
            MAX_GROUPS_PER_MORSEL);
    return new MorselSource(
        Math.ceilDiv(groupCount, groupsPerMorsel),
        () -> {
          Output output = outputs.get();
          return (morsel, sink) -> {
            int start = morsel * groupsPerMorsel;
            int[] groups =
                Buffers.createRange(start, Math.min(groupCount, start + groupsPerMorsel));
            return output.emit(groups, 0, groups.length, sink);
          };
        });
  }

  /** Emits groups in reused buffers. Each method returns false if the sink needs no more input. */
  public final class Output {
    private final Gatherer[] gatherers = Gatherer.createArray(keyTypes.size());
    private final BatchBuilder values;
    private final boolean results;

    private Output(List<Type> valueTypes, boolean results) {
      this.values = new BatchBuilder(valueTypes);
      this.results = results;
    }

    public boolean emitAll(BatchSink sink) {
      return emit(Buffers.createRange(0, getGroupCount()), 0, getGroupCount(), sink);
    }

    /** Emits the groups {@code groups[start, end)}. */
    public boolean emit(int[] groups, int start, int end, BatchSink sink) {
      for (int offset = start; offset < end; offset += Batch.MAX_ROWS) {
        int count = Math.min(Batch.MAX_ROWS, end - offset);
        values.reset();
        for (int i = 0; i < accumulators.length; i++) {
          appendValues(i, groups, offset, count, values.getColumn(i));
        }
        Batch keys = Gatherer.gatherBatch(gatherers, table.getKeys(), groups, offset, count);
        if (!sink.accept(Batches.appendColumns(keys, values.getView().columns()))) {
          return false;
        }
      }
      return true;
    }

    private void appendValues(
        int callIndex, int[] groups, int offset, int count, ColumnBuilder column) {
      Accumulator accumulator = accumulators[callIndex];
      if (results
          && (node.step() != PlanNode.Step.DISJOINT
              || node.calls().get(callIndex).isDistinctCount())) {
        accumulator.appendResults(groups, offset, offset + count, column);
      } else {
        accumulator.appendStates(groups, offset, offset + count, column);
      }
    }
  }
}
