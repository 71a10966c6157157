package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import io.wharf.vector.PrefixKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of one column in up to 64 slots, as keys of {@link KeyRanges}. A slot is a file of a
 * chunk, or a chunk of a group. Bit i of each mask stands for slot i. Immutable once it is built.
 */
final class ColumnBounds {
  private static final Value NAN = new Value.DoubleValue(Double.NaN);

  final BoundsSource source;

  /** Empty if the slots are chunks. A free slot is null. */
  private final @Nullable DataFile[] files;

  private final long[] minima = new long[Long.SIZE];
  private final long[] maxima = new long[Long.SIZE];
  private long unknownMask;
  private long hasNullMask;
  private long hasValueMask;
  private long lowest = Long.MAX_VALUE;
  private long highest = Long.MIN_VALUE;

  /**
   * Values that lie within the bounds of every file, so that equal keys rarely need the files' own
   * statistics. Null if there are none, or if keys are exact.
   */
  private @Nullable ColumnStatistics sharedRange;

  private ColumnBounds(BoundsSource source, @Nullable DataFile[] files) {
    this.source = source;
    this.files = files;
  }

  static ColumnBounds ofFiles(KeyRanges column, @Nullable DataFile[] files) {
    ColumnBounds bounds = new ColumnBounds(column.source(), files);
    Type type = column.domain().type();
    List<ColumnStatistics> ranges = new ArrayList<>(files.length);
    for (int slot = 0; slot < files.length; slot++) {
      DataFile file = files[slot];
      if (file == null) {
        continue;
      }
      ColumnStatistics statistics = column.source().findStatistics(file);
      if (statistics == null) {
        bounds.unknownMask |= 1L << slot;
        continue;
      }
      bounds.hasNullMask |= (statistics.nullCount() != 0 ? 1L : 0L) << slot;
      if (statistics.nullCount() != file.rowCount()) {
        boolean mayHaveNan =
            type.getPhysicalType() == PhysicalType.DOUBLE && statistics.nanCount() != 0;
        bounds.setRange(
            slot,
            PrefixKeys.computeKey(type, statistics.minimum(), Long.MIN_VALUE),
            PrefixKeys.computeKey(type, mayHaveNan ? NAN : statistics.maximum(), Long.MAX_VALUE));
        ranges.add(statistics);
      }
    }
    bounds.sharedRange = column.exact() ? null : intersectRanges(type, ranges);
    return bounds;
  }

  static ColumnBounds ofChunks(BoundsSource source, List<ColumnBounds> chunks) {
    ColumnBounds bounds = new ColumnBounds(source, new DataFile[0]);
    for (int slot = 0; slot < chunks.size(); slot++) {
      ColumnBounds chunk = chunks.get(slot);
      bounds.unknownMask |= (chunk.unknownMask != 0 ? 1L : 0L) << slot;
      bounds.hasNullMask |= (chunk.hasNullMask != 0 ? 1L : 0L) << slot;
      if (chunk.hasValueMask != 0) {
        bounds.setRange(slot, chunk.lowest, chunk.highest);
      }
    }
    return bounds;
  }

  /** Returns the slots of {@code candidates} that may hold a value of {@code ranges}. */
  long filter(long candidates, KeyRanges ranges) {
    long matches = candidates & (unknownMask | (ranges.domain().nullAllowed() ? hasNullMask : 0));
    long[] lows = ranges.lows();
    int first = ranges.findRange(lowest, 0, lows.length);
    if (first == lows.length || lows[first] > highest) {
      return matches;
    }
    long undecided = candidates & hasValueMask & ~matches;
    int end = Math.min(ranges.findRange(highest, first, lows.length) + 1, lows.length);
    boolean keysDecide = ranges.exact() || files.length == 0;
    if (keysDecide && end == first + 1) {
      return matches | (undecided & findOverlaps(lows[first], ranges.highs()[first]));
    }
    if (sharedRange != null && ranges.domain().mayOverlap(sharedRange, 1)) {
      return matches | undecided;
    }
    for (; undecided != 0; undecided &= undecided - 1) {
      int slot = Long.numberOfTrailingZeros(undecided);
      int index = ranges.findRange(minima[slot], first, end);
      if (index < end
          && lows[index] <= maxima[slot]
          && (keysDecide
              || (lows[index] < maxima[slot] && ranges.highs()[index] > minima[slot])
              || overlapsByFullValues(ranges, requireNonNull(files[slot])))) {
        matches |= 1L << slot;
      }
    }
    return matches;
  }

  private void setRange(int slot, long minimum, long maximum) {
    hasValueMask |= 1L << slot;
    minima[slot] = minimum;
    maxima[slot] = maximum;
    lowest = Math.min(lowest, minimum);
    highest = Math.max(highest, maximum);
  }

  /** Returns null if the ranges share no value, or one of them is unbounded. */
  private static @Nullable ColumnStatistics intersectRanges(
      Type type, List<ColumnStatistics> ranges) {
    if (ranges.isEmpty()
        || ranges.stream()
            .anyMatch(range -> range.minimum().isNull() || range.maximum().isNull())) {
      return null;
    }
    Comparator<Value> order = (left, right) -> Ordering.compare(type, left, right);
    Value minimum = ranges.stream().map(ColumnStatistics::minimum).max(order).orElseThrow();
    Value maximum = ranges.stream().map(ColumnStatistics::maximum).min(order).orElseThrow();
    return order.compare(minimum, maximum) > 0
        ? null
        : new ColumnStatistics(ranges.getFirst().fieldId(), minimum, maximum, 0, 0, null);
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
        .mayOverlap(requireNonNull(ranges.source().findStatistics(file)), file.rowCount());
  }
}
