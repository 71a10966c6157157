package io.wharf.statistics;

import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.DecimalWidths;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one column in a set of rows. Bounds exclude NULL and NaN, and need not be
 * attained (string bounds are truncated).
 *
 * @param minimum a lower bound, or NULL if there is none
 * @param maximum an upper bound, or NULL if there is none
 * @param nullCount the number of NULLs, or {@link #UNKNOWN_COUNT}
 * @param nanCount the number of NaNs (0 for other than floating-point types), or {@link
 *     #UNKNOWN_COUNT}
 * @param distinctSketch null unless the column holds strings and a writer has sketched all of them
 */
public record ColumnStatistics(
    int fieldId,
    Value minimum,
    Value maximum,
    long nullCount,
    long nanCount,
    @Nullable DistinctSketch distinctSketch) {
  public static final long UNKNOWN_COUNT = -1;

  public ColumnStatistics withDistinctSketch(@Nullable DistinctSketch sketch) {
    return new ColumnStatistics(fieldId, minimum, maximum, nullCount, nanCount, sketch);
  }

  /** Returns these statistics with bounds of {@code target}: see {@link DecimalWidths}. */
  public ColumnStatistics convertTo(PhysicalType target) {
    return DecimalWidths.needsConversion(minimum, target)
            || DecimalWidths.needsConversion(maximum, target)
        ? new ColumnStatistics(
            fieldId,
            DecimalWidths.convertValue(minimum, target),
            DecimalWidths.convertValue(maximum, target),
            nullCount,
            nanCount,
            distinctSketch)
        : this;
  }

  /** Returns whether every row has the same 64-bit value, so that the column need not be read. */
  public boolean isConstantLong() {
    return nullCount == 0 && minimum instanceof Value.LongValue && minimum.equals(maximum);
  }

  /** Describes {@code rowCount} rows that all have {@code value}, which may be NULL. */
  public static ColumnStatistics ofConstant(int fieldId, Value value, long rowCount) {
    return value instanceof Value.DoubleValue(double number) && Double.isNaN(number)
        ? new ColumnStatistics(fieldId, Value.NULL, Value.NULL, 0, rowCount, null)
        : new ColumnStatistics(fieldId, value, value, value.isNull() ? rowCount : 0, 0, null);
  }
}
