package io.wharf.statistics;

import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.List;

/**
 * A set of values of one column: a superset of those that a predicate accepts.
 *
 * @param ranges disjoint and ascending
 */
public record Domain(Type type, List<Range> ranges, boolean nullAllowed) {
  private static final Value NAN = new Value.DoubleValue(Double.NaN);

  /** A range of non-null values. A NULL bound means unbounded. */
  public record Range(Value low, boolean lowInclusive, Value high, boolean highInclusive) {
    public static final Range ALL = new Range(Value.NULL, false, Value.NULL, false);

    public static Range between(Value low, Value high) {
      return new Range(low, true, high, true);
    }
  }

  /**
   * Returns false only if none of the {@code rowCount} rows described by {@code statistics} is in
   * this domain.
   */
  public boolean mayOverlap(ColumnStatistics statistics, long rowCount) {
    if (nullAllowed && statistics.nullCount() != 0) {
      return true;
    }
    if (statistics.nullCount() == rowCount) {
      return false;
    }
    if (type.getPhysicalType() == PhysicalType.DOUBLE
        && statistics.nanCount() != 0
        && overlaps(NAN, NAN)) {
      return true;
    }
    return overlaps(statistics.minimum(), statistics.maximum());
  }

  /** Returns whether a range intersects [minimum, maximum], where a NULL bound means unbounded. */
  public boolean overlaps(Value minimum, Value maximum) {
    int first = 0;
    int end = ranges.size();
    while (first < end) {
      int middle = (first + end) >>> 1;
      Range range = ranges.get(middle);
      if (precedes(range.high(), minimum, range.highInclusive())) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    return first < ranges.size()
        && !precedes(maximum, ranges.get(first).low(), ranges.get(first).lowInclusive());
  }

  private boolean precedes(Value upperBound, Value lowerBound, boolean inclusive) {
    if (upperBound.isNull() || lowerBound.isNull()) {
      return false;
    }
    int order = Ordering.compare(type, upperBound, lowerBound);
    return order < 0 || (order == 0 && !inclusive);
  }
}
