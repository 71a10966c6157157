package io.wharf.statistics;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the number of distinct values in 64 bytes, with a standard error of about 10%. The
 * state is never modified. It is stored, so its precision and the hash function never change.
 */
@SuppressWarnings("ArrayRecordComponent")
public record DistinctSketch(byte[] state) {
  private static final int PRECISION = 6;

  /** Returns null unless {@code state} has the right length. */
  public static @Nullable DistinctSketch tryDecode(byte[] state) {
    return state.length == 1 << PRECISION ? new DistinctSketch(state) : null;
  }

  /** Returns the sketch of the values of both, or null if either is unknown. */
  public static @Nullable DistinctSketch unite(
      @Nullable DistinctSketch left, @Nullable DistinctSketch right) {
    return left == null || right == null
        ? null
        : new DistinctSketch(
            UltraLogLog.wrap(left.state.clone()).add(UltraLogLog.wrap(right.state)).getState());
  }

  public double estimateDistinctCount() {
    return UltraLogLog.wrap(state).getDistinctCountEstimate();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DistinctSketch sketch && Arrays.equals(state, sketch.state);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(state);
  }

  /** Collects values. Not thread-safe. */
  public static final class Builder {
    private final UltraLogLog sketch = UltraLogLog.create(PRECISION);

    /** Adds the value {@code data[start, end)}. */
    public void add(byte[] data, int start, int end) {
      sketch.add(Hashing.hashBytes(data, start, end));
    }

    public DistinctSketch build() {
      return new DistinctSketch(sketch.getState().clone());
    }
  }
}
