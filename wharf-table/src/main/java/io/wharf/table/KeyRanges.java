package io.wharf.table;

import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.statistics.Domain;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.PrefixKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A {@link Domain} as closed ranges of {@link PrefixKeys}. */
record KeyRanges(BoundsSource source, Domain domain, long[] lows, long[] highs, boolean exact) {
  /**
   * Returns the filters of {@code domains}, which is keyed by field id, and of the buckets that
   * they select.
   */
  static List<KeyRanges> listFilters(Map<Integer, Domain> domains, PartitionSpecs specs) {
    List<KeyRanges> filters = new ArrayList<>(domains.size());
    domains.forEach(
        (fieldId, domain) ->
            filters.add(
                of(new BoundsSource.Column(fieldId, domain.type().getPhysicalType()), domain)));
    for (int specId = 0; specId < specs.specs().size(); specId++) {
      List<PartitionField> spec = specs.getSpec(specId);
      for (int index = 0; index < spec.size(); index++) {
        PartitionField field = spec.get(index);
        Domain domain =
            field.transform() == PartitionField.Transform.BUCKET
                ? domains.get(field.fieldId())
                : null;
        if (domain != null
            && domain.ranges().stream()
                .allMatch(range -> !range.low().isNull() && range.low().equals(range.high()))) {
          filters.add(
              of(new BoundsSource.PartitionValue(specId, index), computeBuckets(field, domain)));
        }
      }
    }
    return filters;
  }

  /** Returns a filter that rejects the files whose spec has a bucket at {@code index}. */
  static KeyRanges excludeSpec(int specId, int index) {
    return of(
        new BoundsSource.PartitionValue(specId, index), new Domain(Type.INTEGER, List.of(), false));
  }

  private static Domain computeBuckets(PartitionField field, Domain points) {
    return new Domain(
        Type.INTEGER,
        points.ranges().stream()
            .mapToInt(
                point ->
                    PartitionField.computeBucket(points.type(), point.low(), field.bucketCount()))
            .sorted()
            .distinct()
            .mapToObj(bucket -> Domain.Range.between(Value.of(bucket), Value.of(bucket)))
            .toList(),
        points.nullAllowed());
  }

  private static KeyRanges of(BoundsSource source, Domain domain) {
    Type type = domain.type();
    boolean exact = PrefixKeys.isExact(type);
    long[] lows = new long[domain.ranges().size()];
    long[] highs = new long[lows.length];
    for (int i = 0; i < lows.length; i++) {
      Domain.Range range = domain.ranges().get(i);
      lows[i] = PrefixKeys.computeKey(type, range.low(), Long.MIN_VALUE);
      highs[i] = PrefixKeys.computeKey(type, range.high(), Long.MAX_VALUE);
      if (exact && !range.lowInclusive() && !range.low().isNull() && lows[i] < Long.MAX_VALUE) {
        lows[i]++;
      }
      if (exact && !range.highInclusive() && !range.high().isNull() && highs[i] > Long.MIN_VALUE) {
        highs[i]--;
      }
    }
    return new KeyRanges(source, domain, lows, highs, exact);
  }

  /**
   * Returns the first index in [start, end) of a range that reaches {@code key}, or {@code end}.
   */
  int findRange(long key, int start, int end) {
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (highs[middle] < key) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }
}
