package io.wharf.exec.scan;

import io.wharf.exec.scan.ChunkDirectory.Chunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Plans the union of stored, nonempty key sets from their directories alone. */
public final class KeyRuns {
  /**
   * The keys in [low, high], of which there is at least one, and the parts of the runs with them.
   */
  public record Range(long low, long high, List<KeySet> runs) {}

  /** The runs of a group, of which a range reads each with at least one store request. */
  private static final int GROUP_RUN_COUNT = 64;

  /** Every scanning node holds the directory, so more chunks are merged into larger ones. */
  private static final int MAX_UNMERGED_CHUNK_COUNT = 1 << 16;

  private KeyRuns() {}

  /**
   * Returns the union of {@code runs}. {@code merger} stores the union of each of its ranges, which
   * have about {@code rangeKeyCount} keys.
   *
   * <p>Invariant: a range overlaps a bounded number of runs at any key. Otherwise the store
   * requests would be the product of ranges and runs, and grow with the square of the keys.
   */
  public static KeySet unite(
      List<KeySet> runs, int rangeKeyCount, Function<List<Range>, List<KeySet>> merger) {
    List<Chunk> chunks = sortChunks(runs);
    int overlap = computeMaxOverlap(chunks);
    if (overlap > 2 * GROUP_RUN_COUNT) {
      return unite(mergeGroups(runs, rangeKeyCount, merger), rangeKeyCount, merger);
    }
    return concatenate(
        overlap == 1 && chunks.size() <= MAX_UNMERGED_CHUNK_COUNT
            ? runs
            : merger.apply(divide(runs, rangeKeyCount)));
  }

  /** Returns one run for each group of {@code runs}. All groups are merged concurrently. */
  private static List<KeySet> mergeGroups(
      List<KeySet> runs, int rangeKeyCount, Function<List<Range>, List<KeySet>> merger) {
    List<List<Range>> groups =
        runs.stream()
            .gather(Gatherers.windowFixed(GROUP_RUN_COUNT))
            .map(group -> divide(group, rangeKeyCount))
            .toList();
    List<KeySet> parts = merger.apply(groups.stream().flatMap(List::stream).toList());
    List<KeySet> mergedRuns = new ArrayList<>();
    int start = 0;
    for (List<Range> group : groups) {
      mergedRuns.add(concatenate(parts.subList(start, start + group.size())));
      start += group.size();
    }
    return mergedRuns;
  }

  /** Returns the largest number of {@code sortedChunks} whose ranges share a key. */
  private static int computeMaxOverlap(List<Chunk> sortedChunks) {
    long[] lastKeys = sortedChunks.stream().mapToLong(Chunk::lastKey).sorted().toArray();
    int maxOverlap = 0;
    int endedCount = 0;
    for (int i = 0; i < lastKeys.length; i++) {
      while (lastKeys[endedCount] < sortedChunks.get(i).firstKey()) {
        endedCount++;
      }
      maxOverlap = Math.max(maxOverlap, i + 1 - endedCount);
    }
    return maxOverlap;
  }

  /** Returns the union of {@code runs}, of which no two chunks overlap. */
  static KeySet concatenate(List<KeySet> runs) {
    return new KeySet(
        runs.getFirst().getTypes(), new ChunkDirectory(sortChunks(runs)), KeySet.spanBounds(runs));
  }

  /**
   * Divides all keys into ranges. Each has about {@code targetKeyCount} keys of the runs, and at
   * most one more chunk of each run.
   */
  static List<Range> divide(List<KeySet> runs, int targetKeyCount) {
    List<Range> ranges = new ArrayList<>();
    List<Chunk> chunks = sortChunks(runs);
    long low = chunks.getFirst().firstKey();
    long keyCount = 0;
    for (Chunk chunk : chunks) {
      if (keyCount >= targetKeyCount && chunk.firstKey() > low) {
        ranges.add(selectRange(runs, low, chunk.firstKey() - 1));
        low = chunk.firstKey();
        keyCount = 0;
      }
      keyCount += chunk.keyCount();
    }
    ranges.add(selectRange(runs, low, Long.MAX_VALUE));
    return ranges;
  }

  private static Range selectRange(List<KeySet> runs, long low, long high) {
    return new Range(
        low,
        high,
        runs.stream()
            .filter(run -> run.getDirectory().mayContainBetween(low, high))
            .map(
                run -> run.withKeys(new ChunkDirectory(run.getDirectory().selectChunks(low, high))))
            .toList());
  }

  private static List<Chunk> sortChunks(List<KeySet> runs) {
    return runs.stream()
        .flatMap(run -> run.getDirectory().getChunks().stream())
        .sorted(Comparator.comparingLong(Chunk::firstKey))
        .toList();
  }
}
