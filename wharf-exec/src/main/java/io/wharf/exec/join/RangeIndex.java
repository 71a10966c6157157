package io.wharf.exec.join;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.RowSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of each chain of a join table, as intervals in the order of their starts. A search finds
 * a superset of the rows that satisfy a {@link RangeCondition}. Immutable.
 */
final class RangeIndex {
  /** The memory for each row id, including that of sorting. */
  static final int BYTES_PER_ROW = 56 + RowSorter.SCRATCH_BYTES_PER_ROW;

  private static final int BLOCK_BITS = 6;

  /** By the id of a chain's first row, its positions [chainStarts, chainEnds). */
  private final int[] chainStarts;

  private final int[] chainEnds;

  // By position.
  private final int[] ids;
  private final long[] starts;
  private final long[] ends;

  /** The greatest end in the chain up to each position. */
  private final long[] runningEnds;

  /** The greatest end of each block, which skips the short intervals after a long one. */
  private final long[] blockEnds;

  RangeIndex(TaskRuntime runtime, JoinLayout layout, RangeCondition condition, JoinTable table) {
    BuildPages pages = table.pages();
    int idLimit = pages.getIdLimit();
    long[] startsById =
        computeWords(pages, createBuildOperand(runtime, layout, condition.start(), true));
    long[] endsById =
        computeWords(pages, createBuildOperand(runtime, layout, condition.end(), false));
    long[] chainsById = findChains(table);
    // Without starts, the order of the ends lets a search skip the smaller ones.
    long[] sortKeys = condition.start() == null ? endsById : startsById;
    ids =
        RowSorter.sort(
            new Batch(
                idLimit,
                LongColumn.ofUnbounded(chainsById, null),
                LongColumn.ofUnbounded(sortKeys, null)),
            List.of(SortColumn.ascending(0, Type.BIGINT), SortColumn.ascending(1, Type.BIGINT)));
    chainStarts = new int[idLimit];
    chainEnds = new int[idLimit];
    starts = new long[idLimit];
    ends = new long[idLimit];
    runningEnds = new long[idLimit];
    blockEnds = new long[(idLimit >> BLOCK_BITS) + 1];
    Arrays.fill(blockEnds, Long.MIN_VALUE);
    for (int position = 0; position < idLimit; position++) {
      int id = ids[position];
      int chain = (int) chainsById[id];
      long end = endsById[id];
      boolean isFirst = chainEnds[chain] == 0;
      chainStarts[chain] = isFirst ? position : chainStarts[chain];
      chainEnds[chain] = position + 1;
      starts[position] = startsById[id];
      ends[position] = end;
      runningEnds[position] = isFirst ? end : Math.max(end, runningEnds[position - 1]);
      blockEnds[position >> BLOCK_BITS] = Math.max(end, blockEnds[position >> BLOCK_BITS]);
    }
  }

  /** Returns a searcher for one thread. */
  Searcher openSearcher(TaskRuntime runtime, JoinLayout layout, RangeCondition condition) {

    return new Searcher(
        createProbeOperand(runtime, layout, condition.start(), false),
        createProbeOperand(runtime, layout, condition.end(), true));
  }

  private static RangeOperand createBuildOperand(
      TaskRuntime runtime,
      JoinLayout layout,
      RangeCondition.@Nullable Bound bound,
      boolean isLesser) {
    return new RangeOperand(
        bound == null ? null : bound.build(),
        isLesser,
        bound != null && bound.isBuildOpen(),
        layout.buildColumns,
        runtime);
  }

  private static RangeOperand createProbeOperand(
      TaskRuntime runtime,
      JoinLayout layout,
      RangeCondition.@Nullable Bound bound,
      boolean isLesser) {
    return new RangeOperand(
        bound == null ? null : bound.probe(),
        isLesser,
        bound != null && bound.isProbeOpen(),
        layout.probeColumns,
        runtime);
  }

  private static long[] computeWords(BuildPages pages, RangeOperand operand) {
    long[] wordsById = new long[pages.getIdLimit()];
    for (int index = 0; index < pages.getPageCount(); index++) {
      Batch page = pages.getPage(index);
      System.arraycopy(
          operand.computeWords(page), 0, wordsById, BuildPages.getFirstId(index), page.rowCount());
    }
    return wordsById;
  }

  /** Returns for each id the first of its chain. An id in no chain forms its own. */
  private static long[] findChains(JoinTable table) {
    int idLimit = table.pages().getIdLimit();
    JoinIndex index = table.index();
    boolean[] hasPredecessor = new boolean[idLimit];
    for (int id = 0; id < idLimit; id++) {
      if (index.getNextRow(id) != BuildPages.NO_ROW) {
        hasPredecessor[index.getNextRow(id)] = true;
      }
    }
    long[] chainsById = new long[idLimit];
    for (int first = 0; first < idLimit; first++) {
      if (!hasPredecessor[first]) {
        for (int id = first; id != BuildPages.NO_ROW; id = index.getNextRow(id)) {
          chainsById[id] = first;
        }
      }
    }
    return chainsById;
  }

  /** Iterates over the candidates of one probe row at a time. Not thread-safe. */
  final class Searcher {
    private final RangeOperand maxStartOperand;
    private final RangeOperand minEndOperand;
    private long[] maxStarts = {};
    private long[] minEnds = {};
    private long maxStart;
    private long minEnd;
    private int position;
    private int endPosition;

    private Searcher(RangeOperand maxStartOperand, RangeOperand minEndOperand) {
      this.maxStartOperand = maxStartOperand;
      this.minEndOperand = minEndOperand;
    }

    void startBatch(Batch probe) {
      maxStarts = maxStartOperand.computeWords(probe);
      minEnds = minEndOperand.computeWords(probe);
    }

    /** Returns the first candidate of the probe row in the chain that begins at {@code firstId}. */
    int findFirstRow(int row, int firstId) {
      maxStart = maxStarts[row];
      minEnd = minEnds[row];
      position = chainStarts[firstId];
      endPosition = chainEnds[firstId];
      for (int length = endPosition - position; length > 1; length -= length >>> 1) {
        position += runningEnds[position + (length >>> 1) - 1] < minEnd ? length >>> 1 : 0;
      }
      return findNextRow();
    }

    /** Returns {@link BuildPages#NO_ROW} after the last candidate. */
    int findNextRow() {
      while (position < endPosition && starts[position] <= maxStart) {
        if (ends[position] >= minEnd) {
          return ids[position++];
        }
        int block = position >> BLOCK_BITS;
        position = blockEnds[block] < minEnd ? (block + 1) << BLOCK_BITS : position + 1;
      }
      return BuildPages.NO_ROW;
    }
  }
}
