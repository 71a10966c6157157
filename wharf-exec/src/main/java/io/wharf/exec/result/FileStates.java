package io.wharf.exec.result;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The groups of one file: their keys, a state for each call, and last their row counts. Immutable.
 *
 * @param rowCount the aggregated rows of all groups
 */
record FileStates(List<Batch> batches, int groupCount, long rowCount, long retainedBytes) {
  private static final int BYTES_PER_COLUMN = 100;

  /**
   * Returns {@code node} with the states that allow removing rows. A last call counts each group's
   * rows. An exact sum becomes an average, whose state also tells when no value is left, and which
   * the sum's accumulator merges like its own.
   */
  static PlanNode.Aggregate extendAggregate(PlanNode.Aggregate node) {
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
    calls.add(
        new AggregateCall(
            rowCount, AggregateFunction.COUNT, List.of(), List.of(), false, null, List.of()));
    return new PlanNode.Aggregate(node.input(), node.keys(), calls, node.step());
  }

  /** Copies the groups that have rows from an aggregator of {@link #extendAggregate}. */
  static FileStates copyOf(GroupedAggregator aggregator) {
    List<Batch> batches = new ArrayList<>();
    aggregator.prepareOutput();
    aggregator
        .openStates()
        .emitAll(
            states -> {
              long[] rowCounts = getRowCounts(states);
              int[] groups =
                  IntStream.range(0, states.rowCount())
                      .filter(group -> rowCounts[group] > 0)
                      .toArray();
              if (groups.length > 0) {
                batches.add(Batches.copy(Batches.gather(states, groups, 0, groups.length)));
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
    return new FileStates(List.copyOf(batches), groupCount, rowCount, bytes);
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
