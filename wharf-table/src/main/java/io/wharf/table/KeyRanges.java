package io.wharf.table;

import io.wharf.statistics.Domain;
import io.wharf.type.Type;
import io.wharf.vector.PrefixKeys;

/** A {@link Domain} as closed ranges of {@link PrefixKeys}. */
record KeyRanges(int fieldId, Domain domain, long[] lows, long[] highs, boolean exact) {
  static KeyRanges of(int fieldId, Domain domain) {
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
    return new KeyRanges(fieldId, domain, lows, highs, exact);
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
