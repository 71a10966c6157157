package io.wharf.vector;

import org.jspecify.annotations.Nullable;

/**
 * Values of {@link io.wharf.type.PhysicalType#LONG}. Every non-null value lies in [minimum,
 * maximum]; tight bounds let consumers index arrays by value and omit overflow checks.
 */
public record LongColumn(long[] values, boolean @Nullable [] nulls, long minimum, long maximum)
    implements ColumnVector {
  public static LongColumn ofUnbounded(long[] values, boolean @Nullable [] nulls) {
    return new LongColumn(values, nulls, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
