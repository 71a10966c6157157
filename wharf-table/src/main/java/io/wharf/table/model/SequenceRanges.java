package io.wharf.table.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A superset of some log sequences. Above {@link #MAX_RANGE_COUNT} ranges, the nearest two merge.
 *
 * @param bounds the first and the last sequence of each range, in ascending order
 */
public record SequenceRanges(List<Long> bounds) {
  public static final SequenceRanges EMPTY = new SequenceRanges(List.of());
  static final int MAX_RANGE_COUNT = 4096;

  /** Adds a range that ends no earlier than the last one. */
  public SequenceRanges addRange(long firstSequence, long lastSequence) {
    List<Long> next = new ArrayList<>(bounds);
    long mergedFirst = firstSequence;
    while (!next.isEmpty() && firstSequence <= next.getLast() + 1) {
      next.removeLast();
      mergedFirst = Math.min(mergedFirst, next.removeLast());
    }
    next.add(mergedFirst);
    next.add(lastSequence);
    if (next.size() > 2 * MAX_RANGE_COUNT) {
      int nearest = 1;
      for (int index = 3; index + 1 < next.size(); index += 2) {
        if (next.get(index + 1) - next.get(index) < next.get(nearest + 1) - next.get(nearest)) {
          nearest = index;
        }
      }
      next.subList(nearest, nearest + 2).clear();
    }
    return new SequenceRanges(List.copyOf(next));
  }

  public SequenceRanges removeUpTo(long sequence) {
    List<Long> next = new ArrayList<>();
    for (int index = 0; index < bounds.size(); index += 2) {
      if (bounds.get(index + 1) > sequence) {
        next.addAll(bounds.subList(index, bounds.size()));
        next.set(0, Math.max(bounds.get(index), sequence + 1));
        break;
      }
    }
    return new SequenceRanges(List.copyOf(next));
  }

  public LongStream streamSequences() {
    return LongStream.range(0, bounds.size() / 2)
        .flatMap(
            range ->
                LongStream.rangeClosed(
                    bounds.get(2 * (int) range), bounds.get(2 * (int) range + 1)));
  }
}
