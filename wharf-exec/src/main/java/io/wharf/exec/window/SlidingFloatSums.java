package io.wharf.exec.window;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.type.Type;
import io.wharf.vector.DoubleColumn;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code sum} and {@code avg} of double precision values over frames that never move
 * backward, in constant time for each. A frame is a suffix of the rows before a pivot and a prefix
 * of those after it. Nothing is subtracted, so a large value cannot cancel the digits of frames
 * that exclude it.
 */
final class SlidingFloatSums {
  private SlidingFloatSums() {}

  /** Returns null if the call or its frames are not supported, or if a sum is not finite. */
  static @Nullable DoubleColumn tryEvaluate(
      WindowChunk chunk, AggregateCall call, WindowChunk.Frames frames) {
    boolean isAverage = call.function() == AggregateFunction.AVG;
    if (!(isAverage || call.function() == AggregateFunction.SUM)
        || !call.output().type().equals(Type.DOUBLE)
        || call.distinct()
        || call.filter() != null
        || frames.getRangeCount() > 1) {
      return null;
    }
    DoubleColumn column = (DoubleColumn) chunk.getColumn(call.arguments().getFirst());
    int rowCount = chunk.rows.rowCount();
    // Only -0 is the identity of addition. PostgreSQL starts a mean from 0.
    double zero = isAverage ? 0.0 : -0.0;
    // Before the pivot, an entry is the sum from its row to the pivot.
    double[] addends = new double[rowCount];
    int[] counts = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = column.isNull(row);
      addends[row] = isNull ? zero : column.values()[row];
      counts[row + 1] = counts[row] + (isNull ? 0 : 1);
    }
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    double[] results = new double[rowCount];
    boolean[] nulls = new boolean[rowCount];
    double prefixSum = zero;
    for (int row = 0, pivot = 0, prefixEnd = 0; row < rowCount; row++) {
      if (ends[row] < prefixEnd || (row > 0 && starts[row] < starts[row - 1])) {
        return null;
      }
      if (starts[row] > pivot) {
        pivot = ends[row];
        prefixEnd = pivot;
        prefixSum = zero;
        for (int index = pivot - 2; index >= starts[row]; index--) {
          addends[index] += addends[index + 1];
        }
      }
      while (prefixEnd < ends[row]) {
        prefixSum += addends[prefixEnd++];
      }
      double sum = starts[row] < pivot ? addends[starts[row]] + prefixSum : prefixSum;
      if (!Double.isFinite(sum)) {
        return null;
      }
      int count = counts[ends[row]] - counts[starts[row]];
      nulls[row] = count == 0;
      results[row] = isAverage ? sum / Math.max(1, count) : sum;
    }
    return new DoubleColumn(results, nulls);
  }
}
