package io.wharf.exec.sort;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.Partitioning;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Divides unsorted runs into key ranges of similar sizes, by splitters from a sample. Immutable.
 *
 * <p>Invariant: rows are ordered by key, then run, then position, so equal keys cannot enlarge a
 * range.
 */
final class RangePartitioner implements RunPartitioner {
  private static final long MAX_SAMPLE_BYTES = 8 << 20;
  private static final int SAMPLES_PER_RANGE = 16;
  private static final int DIRECTORY_BITS = 12;

  /** So many adjacent rows with one prefix are assigned together if their keys are close. */
  private static final int BLOCK_ROW_COUNT = 128;

  private final List<SortColumn> sampleKeys = new ArrayList<>();
  private final RowComparator comparator;
  private final int rangeCount;
  private final int[] keyIndexes;

  /** The keys of the first row of each range but the first. */
  private final Batch splitters;

  /** For each splitter, its run in the high half and its row in the low half. */
  private final long[] splitterPositions;

  /** Padded with the greatest value, so that a search needs no bounds. */
  private final long[] splitterPrefixes;

  /** For each {@link #getDigit}, the number of splitters with a smaller one. */
  private final int[] directory = new int[(1 << DIRECTORY_BITS) + 1];

  private final int digitShift;

  /** The first step of a binary search among the splitters of one digit. */
  private final int firstStep;

  private RangePartitioner(
      Batch sample, long[] positions, List<SortColumn> keys, int maxRangeCount) {
    rangeCount = Math.min(maxRangeCount, positions.length);
    keyIndexes = keys.stream().mapToInt(SortColumn::index).toArray();
    for (SortColumn key : keys) {
      sampleKeys.add(
          new SortColumn(sampleKeys.size(), key.type(), key.descending(), key.nullsFirst()));
    }
    comparator = new RowComparator(sampleKeys);
    int[] order = RowSorter.sort(sample, sampleKeys);
    int[] rows = new int[rangeCount - 1];
    Arrays.setAll(rows, i -> order[(int) ((i + 1L) * order.length / rangeCount)]);
    splitters = Batches.gather(sample, rows, 0, rows.length);
    splitterPositions = Arrays.stream(rows).mapToLong(row -> positions[row]).toArray();
    splitterPrefixes = new long[2 * rangeCount];
    Arrays.fill(splitterPrefixes, Long.MAX_VALUE);
    comparator.computePrefixes(splitters, splitterPrefixes);
    long minimum = splitterPrefixes[0];
    long maximum = splitterPrefixes[rows.length - 1];
    digitShift =
        Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - DIRECTORY_BITS);
    for (int splitter = 0; splitter < rows.length; splitter++) {
      directory[getDigit(splitterPrefixes[splitter], minimum, maximum, digitShift) + 1]++;
    }
    firstStep = Integer.highestOneBit(Arrays.stream(directory).max().orElseThrow());
    for (int digit = 1; digit < directory.length; digit++) {
      directory[digit] += directory[digit - 1];
    }
  }

  private static int getDigit(long prefix, long minimum, long maximum, int shift) {
    return (int) ((Math.min(Math.max(prefix, minimum), maximum) - minimum) >>> shift);
  }

  /**
   * Samples {@code runs}, which have at least two rows, in parallel. The result has from two to
   * {@code maxRangeCount} ranges, none of which is empty.
   */
  static CompletableFuture<RangePartitioner> create(
      TaskRuntime runtime,
      UnsortedRun[] runs,
      List<Type> types,
      List<SortColumn> keys,
      int maxRangeCount) {
    long rowCount = Arrays.stream(runs).mapToLong(UnsortedRun::rowCount).sum();
    long byteCount = Arrays.stream(runs).mapToLong(UnsortedRun::byteCount).sum();
    long stride =
        Math.clamp(
            Math.max(rowCount / maxRangeCount / SAMPLES_PER_RANGE, byteCount / MAX_SAMPLE_BYTES),
            1,
            rowCount / 2);
    long[] positions = new long[(int) (rowCount / stride)];
    int[] rows = new int[positions.length];
    int[] offsets = new int[runs.length + 1];
    long firstIndex = 0;
    for (int run = 0, i = 0; run < runs.length; firstIndex += runs[run++].rowCount()) {
      for (;
          i < rows.length && getSampleIndex(i, stride) - firstIndex < runs[run].rowCount();
          i++) {
        rows[i] = (int) (getSampleIndex(i, stride) - firstIndex);
        positions[i] = toPosition(run, rows[i]);
      }
      offsets[run + 1] = i;
    }
    List<Type> keyTypes = keys.stream().map(SortColumn::type).toList();
    int[] keyIndexes = keys.stream().mapToInt(SortColumn::index).toArray();
    BatchBuilder[] samples = new BatchBuilder[runs.length];
    Arrays.setAll(samples, _ -> new BatchBuilder(keyTypes));
    return UnsortedRun.readAll(
            runtime,
            runs,
            types,
            run -> offsets[run] < offsets[run + 1],
            (batch, run) ->
                samples[run].appendSelected(
                    batch.selectColumns(keyIndexes),
                    rows,
                    offsets[run],
                    offsets[run + 1] - offsets[run]))
        .thenApply(
            _ -> {
              BatchBuilder sample = new BatchBuilder(keyTypes);
              Arrays.stream(samples).forEach(part -> sample.append(part.getView()));
              return new RangePartitioner(sample.getView(), positions, keys, maxRangeCount);
            });
  }

  /** The jitter keeps periodic input from biasing the sample. */
  private static long getSampleIndex(int sampleNumber, long stride) {
    return sampleNumber * stride + Math.floorMod(Hashing.mix(sampleNumber), stride);
  }

  @Override
  public Partitioning partitionRun(Batch run, int runIndex) {
    Batch rows = run.selectColumns(keyIndexes);
    long[] prefixes = new long[rows.rowCount()];
    comparator.computePrefixes(rows, prefixes);
    long[] bounds = splitterPrefixes;
    int[] ranges = new int[prefixes.length];
    long minimum = bounds[0];
    long maximum = bounds[rangeCount - 2];
    int[] firstRanges = directory;
    for (int row = 0; row < ranges.length; row++) {
      ranges[row] = firstRanges[getDigit(prefixes[row], minimum, maximum, digitShift)];
    }
    for (int step = firstStep; step > 0; step /= 2) {
      advanceRanges(bounds, step, prefixes, ranges);
    }
    for (int start = 0; start < ranges.length; start += BLOCK_ROW_COUNT) {
      int end = Math.min(ranges.length, start + BLOCK_ROW_COUNT);
      boolean startsWithTie =
          bounds[ranges[start]] == prefixes[start] && prefixes[start] == prefixes[end - 1];
      int commonRange =
          startsWithTie ? findCommonRange(rows, start, end, runIndex, ranges[start]) : -1;
      if (commonRange >= 0) {
        Arrays.fill(ranges, start, end, commonRange);
        continue;
      }
      for (int row = start; row < end; row++) {
        if (bounds[ranges[row]] == prefixes[row]) {
          ranges[row] = searchTiedSplitters(rows, row, toPosition(runIndex, row), ranges[row]);
        }
      }
    }
    return Partitioning.groupRows(ranges, rangeCount);
  }

  /**
   * Returns the range of all rows in [start, end), or -1 unless the bounds of their keys prove one.
   * The first row has the prefix of the splitter {@code firstTied}. Rows that arrive nearly in
   * order, such as those of a file or of a branch of UNION ALL, then need no search each.
   */
  private int findCommonRange(Batch rows, int start, int end, int runIndex, int firstTied) {
    ColumnVector[] extremes = new ColumnVector[sampleKeys.size()];
    for (SortColumn key : sampleKeys) {
      if (!(rows.getColumn(key.index()) instanceof LongColumn column) || column.nulls() != null) {
        return -1;
      }
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      for (int row = start; row < end; row++) {
        minimum = Math.min(minimum, column.values()[row]);
        maximum = Math.max(maximum, column.values()[row]);
      }
      if (key.index() == 0 && minimum != maximum) {
        return -1;
      }
      extremes[key.index()] =
          LongColumn.ofUnbounded(
              key.descending() ? new long[] {maximum, minimum} : new long[] {minimum, maximum},
              null);
    }
    Batch limits = new Batch(2, extremes);
    int first = searchTiedSplitters(limits, 0, toPosition(runIndex, start), firstTied);
    int last = searchTiedSplitters(limits, 1, toPosition(runIndex, end - 1), firstTied);
    return first == last ? first : -1;
  }

  /** Takes one step of each row's binary search, without a branch. */
  private static void advanceRanges(long[] bounds, int step, long[] prefixes, int[] ranges) {
    for (int row = 0; row < ranges.length; row++) {
      long bound = bounds[ranges[row] + step - 1];
      long difference = bound - prefixes[row];
      long lessThanMask = (difference ^ ((bound ^ prefixes[row]) & (difference ^ bound))) >> 63;
      ranges[row] += step & (int) lessThanMask;
    }
  }

  /** Returns the range of a row whose prefix equals that of the splitter {@code firstTied}. */
  private int searchTiedSplitters(Batch rows, int row, long position, int firstTied) {
    int low = firstTied;
    int high = rangeCount - 1;
    if (low < high && splitterPrefixes[low + 1] != splitterPrefixes[low]) {
      high = low + 1;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          splitterPrefixes[middle] == splitterPrefixes[firstTied]
              ? comparator.compare(splitters, middle, rows, row)
              : 1;
      if (order < 0 || (order == 0 && splitterPositions[middle] <= position)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long toPosition(int runIndex, int row) {
    return (long) runIndex << Integer.SIZE | row;
  }
}
