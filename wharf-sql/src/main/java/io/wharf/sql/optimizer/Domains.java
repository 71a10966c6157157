package io.wharf.sql.optimizer;

import io.wharf.statistics.Domain;
import io.wharf.statistics.Domain.Range;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.List;

/** Set operations on the domains of one column. */
final class Domains {
  private Domains() {}

  /** Returns the domain of {@code ranges}, which may overlap and be in any order. */
  static Domain normalize(Type type, List<Range> ranges, boolean nullAllowed) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.sort((left, right) -> compareLows(type, left, right));
    List<Range> merged = new ArrayList<>();
    for (Range range : sorted) {
      if (merged.isEmpty() || isEmpty(type, span(range, merged.getLast()))) {
        merged.add(range);
      } else if (compareHighs(type, range, merged.getLast()) > 0) {
        merged.add(span(merged.removeLast(), range));
      }
    }
    return new Domain(type, merged, nullAllowed);
  }

  static Domain intersect(Domain first, Domain second) {
    Type type = first.type();
    List<Range> ranges = new ArrayList<>();
    int firstIndex = 0;
    int secondIndex = 0;
    while (firstIndex < first.ranges().size() && secondIndex < second.ranges().size()) {
      Range left = first.ranges().get(firstIndex);
      Range right = second.ranges().get(secondIndex);
      boolean leftEndsFirst = compareHighs(type, left, right) <= 0;
      Range common =
          span(compareLows(type, left, right) >= 0 ? left : right, leftEndsFirst ? left : right);
      if (!isEmpty(type, common)) {
        ranges.add(common);
      }
      if (leftEndsFirst) {
        firstIndex++;
      } else {
        secondIndex++;
      }
    }
    return new Domain(type, ranges, first.nullAllowed() && second.nullAllowed());
  }

  /** Returns the non-null values that are none of the single-value ranges of {@code points}. */
  static Domain excludePoints(Domain points) {
    List<Range> ranges = new ArrayList<>();
    Value low = Value.NULL;
    for (Range point : points.ranges()) {
      ranges.add(new Range(low, false, point.low(), false));
      low = point.high();
    }
    ranges.add(new Range(low, false, Value.NULL, false));
    return new Domain(points.type(), ranges, false);
  }

  private static Range span(Range start, Range end) {
    return new Range(start.low(), start.lowInclusive(), end.high(), end.highInclusive());
  }

  private static boolean isEmpty(Type type, Range range) {
    if (range.low().isNull() || range.high().isNull()) {
      return false;
    }
    int order = Ordering.compare(type, range.low(), range.high());
    return order > 0 || (order == 0 && !(range.lowInclusive() && range.highInclusive()));
  }

  private static int compareLows(Type type, Range left, Range right) {
    if (left.low().isNull() || right.low().isNull()) {
      return Boolean.compare(right.low().isNull(), left.low().isNull());
    }
    int order = Ordering.compare(type, left.low(), right.low());
    return order != 0 ? order : Boolean.compare(right.lowInclusive(), left.lowInclusive());
  }

  private static int compareHighs(Type type, Range left, Range right) {
    if (left.high().isNull() || right.high().isNull()) {
      return Boolean.compare(left.high().isNull(), right.high().isNull());
    }
    int order = Ordering.compare(type, left.high(), right.high());
    return order != 0 ? order : Boolean.compare(left.highInclusive(), right.highInclusive());
  }
}
