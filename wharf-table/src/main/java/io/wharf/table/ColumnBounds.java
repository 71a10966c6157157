package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.DataFile;
import io.wharf.storage.FileVersion;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.ColumnStatistics;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;

/**
 * The bounds of one column in the 64 files of a chunk, as keys of {@link KeyRanges}. Bit i of each
 * mask stands for slot i. It is modified only before its index is published.
 */
final class ColumnBounds {
  private static final Value NAN = new Value.DoubleValue(Double.NaN);

  private final long[] minima;
  private final long[] maxima;
  private long knownMask;
  private long hasNullMask;
  private long hasValueMask;
  private long lowest = Long.MAX_VALUE;
  private long highest = Long.MIN_VALUE;

  ColumnBounds() {
    minima = new long[Long.SIZE];
    maxima = new long[Long.SIZE];
  }

  ColumnBounds(ColumnBounds source) {
    minima = source.minima.clone();
    maxima = source.maxima.clone();
    knownMask = source.knownMask;
    hasNullMask = source.hasNullMask;
    hasValueMask = source.hasValueMask;
    lowest = source.lowest;
    highest = source.highest;
  }

  void clear(int slot) {
    knownMask &= ~(1L << slot);
    hasNullMask &= knownMask;
    hasValueMask &= knownMask;
  }

  void set(int slot, Type type, ColumnStatistics statistics, int rowCount) {
    knownMask |= 1L << slot;
    if (statistics.nullCount() != 0) {
      hasNullMask |= 1L << slot;
    }
    if (statistics.nullCount() != rowCount) {
      boolean mayHaveNan =
          type.getPhysicalType() == PhysicalType.DOUBLE && statistics.nanCount() != 0;
      hasValueMask |= 1L << slot;
      minima[slot] = KeyRanges.toKey(type, statistics.minimum(), Long.MIN_VALUE);
      maxima[slot] = KeyRanges.toKey(type, mayHaveNan ? NAN : statistics.maximum(), Long.MAX_VALUE);
      lowest = Math.min(lowest, minima[slot]);
      highest = Math.max(highest, maxima[slot]);
    }
  }

  /** Returns the slots of {@code candidates} whose files may hold a value of {@code ranges}. */
  long filter(long candidates, KeyRanges ranges, FileVersion[] files) {
    long matches = candidates & (~knownMask | (ranges.domain().nullAllowed() ? hasNullMask : 0));
    long[] lows = ranges.lows();
    int first = ranges.findRange(lowest, 0, lows.length);
    if (first == lows.length || lows[first] > highest) {
      return matches;
    }
    long undecided = candidates & hasValueMask & ~matches;
    int end = Math.min(ranges.findRange(highest, first, lows.length) + 1, lows.length);
    if (ranges.exact() && end == first + 1) {
      return matches | (undecided & findOverlaps(lows[first], ranges.highs()[first]));
    }
    for (; undecided != 0; undecided &= undecided - 1) {
      int slot = Long.numberOfTrailingZeros(undecided);
      int index = ranges.findRange(minima[slot], first, end);
      if (index < end
          && lows[index] <= maxima[slot]
          && (ranges.exact()
              || (lows[index] < maxima[slot] && ranges.highs()[index] > minima[slot])
              || overlapsByFullValues(ranges, files[slot].file()))) {
        matches |= 1L << slot;
      }
    }
    return matches;
  }

  private long findOverlaps(long low, long high) {
    if (low <= lowest && high >= highest) {
      return -1L;
    }
    long overlaps = 0;
    for (int slot = 0; slot < Long.SIZE; slot++) {
      if (minima[slot] <= high && maxima[slot] >= low) {
        overlaps |= 1L << slot;
      }
    }
    return overlaps;
  }

  private static boolean overlapsByFullValues(KeyRanges ranges, DataFile file) {
    return ranges
        .domain()
        .mayOverlap(
            requireNonNull(PackedStatistics.find(file.statistics(), ranges.fieldId())),
            file.rowCount());
  }
}
