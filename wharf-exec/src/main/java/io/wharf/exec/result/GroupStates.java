package io.wharf.exec.result;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one file or partition: their keys, a state for each call, and last their row
 * counts. Immutable.
 *
 * @param rowCount the aggregated rows of all groups
 */
public record GroupStates(List<Batch> batches, int groupCount, long rowCount, long retainedBytes) {
  public static final GroupStates EMPTY = new GroupStates(List.of(), 0, 0, 0);

  private static final int BYTES_PER_COLUMN = 100;

  /** Beyond this many groups, merging an entry saves time only if its groups have several rows. */
  private static final int FEW_GROUP_COUNT = 64;

  private static final int MIN_ROWS_PER_GROUP = 4;

  /** Returns whether merging {@code groupCount} states is faster than aggregating their rows. */
  public static boolean reducesRows(long groupCount, long rowCount) {
    return groupCount <= Math.max(FEW_GROUP_COUNT, rowCount / MIN_ROWS_PER_GROUP);
  }

  /**
   * Returns {@code node} with the states that allow removing rows. A last call counts each group's
   * rows. An exact sum becomes an average, whose state also tells when no value is left, and which
   * the sum's accumulator merges like its own. Extending a node again does not change it.
   */
  public static PlanNode.Aggregate extendAggregate(PlanNode.Aggregate node) {
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : node.calls()) {
      boolean isExactSum =
          call.function() == AggregateFunction.SUM
              && !call.distinct()
              && (call.argumentTypes().getFirst().isInteger()
                  || call.argumentTypes().getFirst().kind() == TypeKind.DECIMAL);
      calls.add(
          isExactSum
              ? new AggregateCall(
                  call.output(),
                  AggregateFunction.AVG,
                  call.arguments(),
                  call.argumentTypes(),
                  false,
                  call.filter(),
                  call.ordering())
              : call);
    }
    Variable rowCount = new Variable(-1, "row_count", Type.BIGINT);
    if (!node.outputs().contains(rowCount)) {
      calls.add(
          new AggregateCall(
              rowCount, AggregateFunction.COUNT, List.of(), List.of(), false, null, List.of()));
    }
    return new PlanNode.Aggregate(node.input(), node.keys(), calls, node.step());
  }

  /** Copies the groups that have rows from an aggregator of {@link #extendAggregate}. */
  public static GroupStates copyOf(GroupedAggregator aggregator) {
    aggregator.prepareOutput();
    return collect(sink -> aggregator.openStates().emitAll(sink));
  }

  /** Copies the groups that have rows from the batches that {@code producer} emits. */
  public static GroupStates collect(Consumer<BatchSink> producer) {
    List<Batch> batches = new ArrayList<>();
    producer.accept(
        states -> {
          long[] rowCounts = getRowCounts(states);
          int[] groups =
              IntStream.range(0, states.rowCount()).filter(group -> rowCounts[group] > 0).toArray();
          if (groups.length > 0) {
            batches.add(
                Batches.copyWithoutDictionaries(Batches.gather(states, groups, 0, groups.length)));
          }
          return true;
        });
    int groupCount = 0;
    long rowCount = 0;
    long bytes = 0;
    for (Batch batch : batches) {
      groupCount += batch.rowCount();
      rowCount += Arrays.stream(getRowCounts(batch)).sum();
      bytes += Batches.getRetainedBytes(batch) + (long) BYTES_PER_COLUMN * batch.columns().length;
    }
    return new GroupStates(List.copyOf(batches), groupCount, rowCount, bytes);
  }

  /**
   * Returns these states without the rows of {@code removed} and with those of {@code added}, or
   * null if that would be inexact. It consumes both aggregators; null stands for no rows.
   */
  public @Nullable GroupStates applyChanges(
      @Nullable GroupedAggregator removed, @Nullable GroupedAggregator added) {
    GroupedAggregator total = removed != null ? removed : added;
    if (total == null) {
      return this;
    }
    if (removed != null) {
      if (!removed.isInvertible()) {
        return null;
      }
      total.negateStates();
      if (added != null) {
        total.addStatesOf(added);
      }
    }
    batches.forEach(total::addStates);
    return copyOf(total);
  }

  /** Returns false if {@code sink} needs no more input. */
  boolean emit(BatchSink sink) {
    for (Batch batch : batches) {
      if (!sink.accept(batch)) {
        return false;
      }
    }
    return true;
  }

  private static long[] getRowCounts(Batch states) {
    return ((LongColumn) states.getColumn(states.columns().length - 1)).values();
  }
}
