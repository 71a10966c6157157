package io.wharf.exec.sort;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Merges sorted runs that are in memory, in parallel. First rows of pages divide the runs into key
 * ranges; a round sorts a few ranges at once, and then emits them in order.
 *
 * <p>Invariant: rows are ordered by key, then run, then position, so equal keys cannot enlarge a
 * range.
 */
final class RangeMerger {
  static final int PAGES_PER_RANGE = 16;
  private static final int RANGES_PER_ROUND = 16;

  private final TaskRuntime runtime;
  private final List<List<Batch>> runs;
  private final List<Type> types;
  private final List<SortColumn> keys;
  private final RowComparator comparator;

  /** The first row of each range. */
  private final List<PageStart> splitters;

  private volatile boolean needsInput = true;

  private record PageStart(int run, int page) {}

  private record Position(int page, int row) {}

  /** No run or page is empty. */
  RangeMerger(
      TaskRuntime runtime, List<List<Batch>> runs, List<Type> types, List<SortColumn> keys) {
    this.runtime = runtime;
    this.runs = runs;
    this.types = types;
    this.keys = keys;
    comparator = new RowComparator(keys);
    List<PageStart> starts = new ArrayList<>();
    for (int run = 0; run < runs.size(); run++) {
      for (int page = 0; page < runs.get(run).size(); page++) {
        starts.add(new PageStart(run, page));
      }
    }
    starts.sort((left, right) -> comparator.compare(getPage(left), 0, getPage(right), 0));
    splitters =
        IntStream.range(0, Math.ceilDiv(starts.size(), PAGES_PER_RANGE))
            .mapToObj(range -> starts.get(range * PAGES_PER_RANGE))
            .toList();
  }

  /** Returns the memory of one round beside that of {@code runs}. */
  static long estimateMemoryBytes(List<List<Batch>> runs) {
    long pageBytes =
        runs.stream()
            .mapToLong(run -> Batches.getRetainedBytes(run.getFirst()))
            .max()
            .orElseThrow();
    return 3L * RANGES_PER_ROUND * PAGES_PER_RANGE * pageBytes;
  }

  /** Passes all rows to {@code sink} in order, and finishes it. */
  CompletableFuture<Void> merge(BatchSink sink) {
    CompletableFuture<Void> completion = TaskRuntime.complete();
    for (int range = 0; range < splitters.size(); range += RANGES_PER_ROUND) {
      int firstRange = range;
      completion =
          completion.thenCompose(
              _ -> needsInput ? runRound(firstRange, sink) : TaskRuntime.complete());
    }
    return completion.thenRun(sink::finish);
  }

  private CompletableFuture<Void> runRound(int firstRange, BatchSink sink) {
    int rangeCount = Math.min(RANGES_PER_ROUND, splitters.size() - firstRange);
    // A pipeline finishes its sink, but this one must outlive the round.
    BatchSink unfinishedSink = batch -> sink.accept(batch);
    Batch[][] pagesByRange = new Batch[rangeCount][];
    BatchSource.Reader reader =
        (index, output) -> {
          for (int page = 0; needsInput && page < pagesByRange[index].length; page++) {
            needsInput = output.accept(pagesByRange[index][page]);
          }
          return needsInput;
        };
    return runtime
        .runForEach(rangeCount, index -> pagesByRange[index] = sortRange(firstRange + index))
        .thenCompose(
            _ ->
                runtime.runInOrder(
                    new MorselSource(rangeCount, () -> reader), () -> unfinishedSink));
  }

  private Batch[] sortRange(int range) {
    BatchBuilder builder = new BatchBuilder(types);
    for (int run = 0; run < runs.size(); run++) {
      Position start = findRangeStart(range, run);
      Position end = findRangeStart(range + 1, run);
      for (int page = start.page(); page <= end.page(); page++) {
        Batch rows = runs.get(run).get(page);
        int firstRow = page == start.page() ? start.row() : 0;
        builder.appendRange(
            rows, firstRow, (page == end.page() ? end.row() : rows.rowCount()) - firstRow);
      }
    }
    Batch rows = builder.getView();
    int[] order = RowSorter.sort(rows, keys);
    Batch[] pages = new Batch[Math.ceilDiv(order.length, Batch.MAX_ROWS)];
    Arrays.setAll(
        pages,
        page ->
            Batches.gather(
                rows,
                order,
                page * Batch.MAX_ROWS,
                Math.min(Batch.MAX_ROWS, order.length - page * Batch.MAX_ROWS)));
    return pages;
  }

  /** Returns where {@code range} starts in {@code run}, which may be the end of a page. */
  private Position findRangeStart(int range, int run) {
    List<Batch> pages = runs.get(run);
    if (range == splitters.size()) {
      return new Position(pages.size() - 1, pages.getLast().rowCount());
    }
    PageStart splitter = splitters.get(range);
    if (run == splitter.run()) {
      return new Position(splitter.page(), 0);
    }
    int orderLimit = run < splitter.run() ? 1 : 0;
    int page =
        Math.max(
            0,
            countLeading(
                    pages.size(),
                    i -> comparator.compare(pages.get(i), 0, getPage(splitter), 0) < orderLimit)
                - 1);
    Batch rows = pages.get(page);
    return new Position(
        page,
        countLeading(
            rows.rowCount(),
            row -> comparator.compare(rows, row, getPage(splitter), 0) < orderLimit));
  }

  /** Returns the length of the prefix of [0, count) on which {@code predicate} holds. */
  private static int countLeading(int count, IntPredicate predicate) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Batch getPage(PageStart start) {
    return runs.get(start.run()).get(start.page());
  }
}
