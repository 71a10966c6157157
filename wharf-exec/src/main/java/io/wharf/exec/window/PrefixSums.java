package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulators;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;

/**
 * Evaluates {@code count}, and {@code sum} and {@code avg} of 64-bit numbers, as differences of
 * prefix sums.
 */
final class PrefixSums {
  private final AggregateCall call;
  private final Int128 outerSum = new Int128();
  private long outerCount;

  // Entry i covers the rows before row i that count.
  private final long[] sums;
  private final int[] counts;

  private PrefixSums(AggregateCall call, int rowCount) {
    this.call = call;
    sums = new long[rowCount + 1];
    counts = new int[rowCount + 1];
  }

  /**
   * Appends the result of each frame, or nothing and returns false if the call is not supported or
   * a prefix sum overflows.
   *
   * @param outerStates the states that belong to every frame
   */
  static boolean tryEvaluate(
      WindowChunk chunk,
      AggregateCall call,
      WindowChunk.Frames frames,
      Batch outerStates,
      ColumnBuilder output) {
    boolean sumsValues =
        call.function() == AggregateFunction.SUM
            || (call.function() == AggregateFunction.AVG && outerStates.rowCount() == 0);
    boolean isSupported =
        call.function() == AggregateFunction.COUNT
            || (sumsValues
                && call.argumentTypes().getFirst().getPhysicalType() == PhysicalType.LONG);
    if (!isSupported || call.distinct() || frames.getRangeCount() > 1) {
      return false;
    }
    PrefixSums prefixSums = new PrefixSums(call, chunk.rows.rowCount());
    if (!prefixSums.tryAddRows(chunk, sumsValues)) {
      return false;
    }
    prefixSums.addOuterStates(outerStates);
    prefixSums.appendResults(frames, output);
    return true;
  }

  private boolean tryAddRows(WindowChunk chunk, boolean sumsValues) {
    ColumnVector argument =
        call.arguments().isEmpty() ? null : chunk.getColumn(call.arguments().getFirst());
    boolean[] nulls = argument == null ? null : argument.nulls();
    long[] values = sumsValues && argument instanceof LongColumn column ? column.values() : null;
    LongColumn filter = call.filter() == null ? null : (LongColumn) chunk.getColumn(call.filter());
    long sum = 0;
    int count = 0;
    long overflowSigns = 0;
    for (int row = 0; row < chunk.rows.rowCount(); row++) {
      if ((nulls == null || !nulls[row])
          && (filter == null || (!filter.isNull(row) && filter.values()[row] != 0))) {
        long value = values == null ? 0 : values[row];
        overflowSigns |= (sum ^ (sum + value)) & (value ^ (sum + value));
        sum += value;
        count++;
      }
      sums[row + 1] = sum;
      counts[row + 1] = count;
    }
    return overflowSigns >= 0;
  }

  private void addOuterStates(Batch states) {
    for (int row = 0; row < states.rowCount(); row++) {
      Value state = states.getColumn(0).getValue(row);
      if (state instanceof Value.LongValue(long count)) {
        outerCount += count;
      } else if (state instanceof Value.Int128Value(long high, long low)) {
        // A sum depends only on whether its count is zero.
        outerSum.add(high, low);
        outerCount++;
      }
    }
  }

  private void appendResults(WindowChunk.Frames frames, ColumnBuilder output) {
    Type type = call.output().type();
    if (call.function() == AggregateFunction.SUM
        && type.kind() == TypeKind.DECIMAL
        && tryAppendNarrowSums(frames, output)) {
      return;
    }
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    int inputScale = call.arguments().isEmpty() ? 0 : call.argumentTypes().getFirst().scale();
    Int128 sum = new Int128();
    for (int row = 0; row < starts.length; row++) {
      long count = outerCount + counts[ends[row]] - counts[starts[row]];
      if (call.function() == AggregateFunction.COUNT) {
        output.appendLong(count);
      } else if (count == 0) {
        output.appendNull();
      } else {
        long excluded = sums[starts[row]];
        sum.set(sums[ends[row]])
            .subtract(excluded >> 63, excluded)
            .add(outerSum.getHigh(), outerSum.getLow());
        if (call.function() == AggregateFunction.AVG) {
          sum.divideSum(inputScale, count, type);
        }
        Accumulators.appendExactResult(sum, type, output);
      }
    }
  }

  /** Appends decimal sums, or nothing and returns false if one exceeds 64 bits. */
  private boolean tryAppendNarrowSums(WindowChunk.Frames frames, ColumnBuilder output) {
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    long[] highs = new long[starts.length];
    long[] lows = new long[starts.length];
    boolean[] nulls = new boolean[starts.length];
    long outer = outerSum.getLow();
    long overflowSigns = outerSum.fitsLong() ? 0 : -1;
    for (int row = 0; row < starts.length; row++) {
      long included = sums[ends[row]];
      long excluded = sums[starts[row]];
      long inner = included - excluded;
      long sum = inner + outer;
      overflowSigns |=
          ((included ^ excluded) & (included ^ inner)) | ((inner ^ sum) & (outer ^ sum));
      lows[row] = sum;
      highs[row] = sum >> 63;
      nulls[row] = counts[ends[row]] == counts[starts[row]];
    }
    if (overflowSigns >= 0) {
      output.appendRange(
          new Int128Column(highs, lows, outerCount == 0 ? nulls : null), 0, lows.length);
    }
    return overflowSigns >= 0;
  }
}
