package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts input rows to the output of a PARTIAL step in which each row is a group of its own. It
 * neither hashes nor copies them. Not thread-safe.
 */
final class RowStates {
  private final PlanNode.Aggregate node;
  private final int[] keyIndexes;
  private final int[][] argumentIndexes;
  private final long[][] buffers;
  private final boolean[][] nullBuffers;

  RowStates(PlanNode.Aggregate node) {
    this.node = node;
    List<Variable> columns = node.input().outputs();
    keyIndexes = Batches.findIndexes(node.keys(), columns);
    argumentIndexes = new int[node.calls().size()][];
    Arrays.setAll(
        argumentIndexes, i -> Batches.findIndexes(node.calls().get(i).arguments(), columns));
    buffers = new long[argumentIndexes.length][0];
    nullBuffers = new boolean[argumentIndexes.length][0];
  }

  static boolean isSupported(PlanNode.Aggregate node) {
    return node.calls().stream().allMatch(RowStates::isSupported);
  }

  private static boolean isSupported(AggregateCall call) {
    return !call.distinct()
        && switch (call.function()) {
          case COUNT, SUM, MIN, MAX, ANY_VALUE, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, BIT_XOR -> true;
          default -> false;
        };
  }

  /** Returns keys followed by states, which are valid as long as {@code rows} is. */
  Batch convertRows(Batch rows) {
    ColumnVector[] states = new ColumnVector[argumentIndexes.length];
    Arrays.setAll(states, i -> convertArgument(i, rows));
    return Batches.appendColumns(rows.selectColumns(keyIndexes), states);
  }

  private ColumnVector convertArgument(int callIndex, Batch rows) {
    AggregateCall call = node.calls().get(callIndex);
    int[] indexes = argumentIndexes[callIndex];
    int rowCount = rows.rowCount();
    boolean[] nulls = findIgnoredRows(callIndex, rows);
    if (call.function() == AggregateFunction.COUNT) {
      long[] counts = reserveBuffer(callIndex, rowCount);
      Arrays.fill(counts, 0, rowCount, 1);

      for (int row = 0; nulls != null && row < rowCount; row++) {
        counts[row] = nulls[row] ? 0 : 1;
      }
      return new LongColumn(counts, null, 0, 1);
    }
    ColumnVector argument = rows.getColumn(indexes[0]);
    if (call.function() == AggregateFunction.SUM
        && call.argumentTypes().getFirst().isDecimalFloat()) {
      argument = DecimalFloatSumAccumulator.convertToStates((Int128Column) argument, rowCount);
    }
    if (argument instanceof LongColumn narrow
        && Accumulators.getStateType(call).getPhysicalType() == PhysicalType.INT128) {
      long[] signs = reserveBuffer(callIndex, rowCount);
      long[] values = narrow.values();
      for (int row = 0; row < rowCount; row++) {
        signs[row] = values[row] >> 63;
      }
      return new Int128Column(signs, values, nulls);
    }
    return Batches.replaceNulls(argument, nulls);
  }

  /** Flags the rows that have a NULL argument or that FILTER rejects, or returns null for none. */
  private boolean @Nullable [] findIgnoredRows(int callIndex, Batch rows) {
    int[] indexes = argumentIndexes[callIndex];
    boolean[] nulls = indexes.length == 0 ? null : rows.getColumn(indexes[0]).nulls();
    Variable filter = node.calls().get(callIndex).filter();
    if (filter == null) {
      return nulls;
    }
    LongColumn accepted = (LongColumn) rows.getColumn(node.input().outputs().indexOf(filter));
    long[] values = accepted.values();
    boolean[] ignored = Buffers.reserve(nullBuffers[callIndex], rows.rowCount());
    nullBuffers[callIndex] = ignored;
    for (int row = 0; row < rows.rowCount(); row++) {
      ignored[row] = values[row] == 0;
    }
    addFlags(accepted.nulls(), rows.rowCount(), ignored);
    addFlags(nulls, rows.rowCount(), ignored);
    return ignored;
  }

  private static void addFlags(boolean @Nullable [] source, int rowCount, boolean[] target) {
    for (int row = 0; source != null && row < rowCount; row++) {
      target[row] |= source[row];
    }
  }

  private long[] reserveBuffer(int callIndex, int rowCount) {
    buffers[callIndex] = Buffers.reserve(buffers[callIndex], rowCount);
    return buffers[callIndex];
  }
}
