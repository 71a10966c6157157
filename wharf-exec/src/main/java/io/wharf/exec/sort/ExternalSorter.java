package io.wharf.exec.sort;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpillFile;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parallel sort of any number of rows, for one use. Each driver sorts runs, which stay in memory
 * or are spilled, and a merge streams them out.
 *
 * <p>With bucket columns, rows are divided by their hash, and each bucket is ordered separately, in
 * parallel; runs are then sorted only when they spill. With a row limit, drivers keep only that
 * many rows and drop input that cannot precede the last of them.
 */
public final class ExternalSorter {
  private static final int BUCKET_COUNT = 64;
  private static final int MAX_MERGE_WIDTH = 64;
  private static final long MAX_RUN_BYTES = 64 << 20;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MIN_ROWS_BETWEEN_TRUNCATIONS = 128;

  /** A small limit takes its first threshold from one in this many rows of a batch. */
  private static final int SAMPLE_RATIO = 8;

  /**
   * All buffers take at most one in this many bytes of memory, so that they alone cause no spill.
   */
  private static final int BUFFER_SHARE_RATIO = 6;

  private static final long MIN_RUN_BYTES = 4 << 20;

  private final TaskRuntime runtime;
  private final List<Type> types;
  private final List<SortColumn> bucketColumns;
  private final List<SortColumn> keys;
  private final long rowLimit;
  private final long maxRunBytes;
  private final RowComparator comparator;
  private final MemoryBudget budget;
  private final SpillFile file;
  private volatile boolean hasSpilled;

  /** For each bucket its runs, each a non-empty list of pages. */
  private final List<Queue<List<Supplier<Batch>>>> runsByBucket = new ArrayList<>();

  /** With bucket columns, the rows that finished drivers hold in memory. */
  private final Queue<UnsortedRun> unsortedRuns = new ConcurrentLinkedQueue<>();

  /** The rows of bucket b are [offsets[b], offsets[b + 1]), in any order. */
  private record UnsortedRun(Batch rows, int[] offsets) {
    void appendBucket(int bucket, BatchBuilder target) {
      target.appendRange(rows, offsets[bucket], offsets[bucket + 1] - offsets[bucket]);
    }
  }

  /**
   * Creates a sorter of rows with columns of {@code types}.
   *
   * @param bucketColumns empty for one total order; else each sink receives whole buckets, each
   *     ordered, and rows that are equal in these columns are in one bucket
   * @param rowLimit the number of leading rows that the consumer needs; more may be emitted
   */
  public ExternalSorter(
      TaskRuntime runtime,
      List<Type> types,
      List<SortColumn> bucketColumns,
      List<SortColumn> keys,
      long rowLimit) {
    this.runtime = runtime;
    this.types = types;
    this.bucketColumns = bucketColumns;
    this.keys = keys;
    this.rowLimit = rowLimit;
    maxRunBytes =
        Math.clamp(
            runtime.getContext().getMemoryPool().getLimitBytes()
                / BUFFER_SHARE_RATIO
                / runtime.getMaxDriverCount(),
            MIN_RUN_BYTES,
            MAX_RUN_BYTES);
    comparator = new RowComparator(keys);
    budget = runtime.createMemoryBudget("sort");
    file = runtime.createSpillFile();
    for (int bucket = 0; bucket < (bucketColumns.isEmpty() ? 1 : BUCKET_COUNT); bucket++) {
      runsByBucket.add(new ConcurrentLinkedQueue<>());
    }
  }

  public CompletableFuture<Void> sort(Producer input, Supplier<BatchSink> sinks) {
    return input
        .produce(RunBuilder::new)
        .thenCompose(_ -> mergeRuns(sinks))
        .thenRun(
            () -> {
              unsortedRuns.clear();
              budget.close();
              file.close();
            });
  }

  private CompletableFuture<Void> mergeRuns(Supplier<BatchSink> sinks) {
    Queue<List<Supplier<Batch>>> runs = runsByBucket.getFirst();
    if (bucketColumns.isEmpty() && !hasSpilled && runs.size() > 1) {
      List<List<Batch>> pages =
          runs.stream().map(run -> run.stream().map(Supplier::get).toList()).toList();
      if (pages.stream().mapToInt(List::size).sum() > 2 * RangeMerger.PAGES_PER_RANGE
          && budget.createLease().tryResize(RangeMerger.estimateMemoryBytes(pages))) {
        runs.clear();
        return new RangeMerger(runtime, pages, types, keys).merge(sinks.get());
      }
    }
    return runtime.run(new MorselSource(runsByBucket.size(), () -> this::mergeBucket), sinks);
  }

  /** Sorts the rows of {@code bucket} in {@code sources}, and returns them as pages. */
  private List<Supplier<Batch>> sortBucket(Collection<UnsortedRun> sources, int bucket) {
    BatchBuilder builder = new BatchBuilder(types);
    sources.forEach(run -> run.appendBucket(bucket, builder));
    Batch rows = builder.getView();
    int[] order = RowSorter.sort(rows, keys);
    int pageRowCount = computePageRowCount(builder);
    List<Supplier<Batch>> pages = new ArrayList<>();
    for (int offset = 0; offset < order.length; offset += pageRowCount) {
      int start = offset;
      pages.add(
          () -> Batches.gather(rows, order, start, Math.min(pageRowCount, order.length - start)));
    }
    return pages;
  }

  private static int computePageRowCount(BatchBuilder rows) {
    return Math.clamp(
        (long) MAX_PAGE_BYTES * rows.getRowCount() / Math.max(1, rows.getRetainedBytes()),
        1,
        Batch.MAX_ROWS);
  }

  private boolean mergeBucket(int bucket, BatchSink sink) {
    Queue<List<Supplier<Batch>>> runs = runsByBucket.get(bucket);
    List<Supplier<Batch>> residentRun =
        unsortedRuns.isEmpty() ? List.of() : sortBucket(unsortedRuns, bucket);
    if (!residentRun.isEmpty()) {
      runs.add(residentRun);
    }
    while (runs.size() > MAX_MERGE_WIDTH) {
      int width = Math.min(MAX_MERGE_WIDTH, runs.size() - MAX_MERGE_WIDTH + 1);
      List<Supplier<Batch>> merged = new ArrayList<>();
      BatchCodec codec = new BatchCodec();
      RunMerger.merge(
          removeRuns(runs, width),
          types,
          comparator,
          page -> {
            runtime.checkpoint();
            merged.add(spillPage(codec, page));
            return true;
          });
      runs.add(merged);
    }
    return RunMerger.merge(removeRuns(runs, runs.size()), types, comparator, sink);
  }

  private static <T> List<T> removeRuns(Queue<T> runs, int count) {
    return Stream.generate(runs::remove).limit(count).toList();
  }

  private Supplier<Batch> spillPage(BatchCodec codec, Batch page) {
    hasSpilled = true;
    SpillFile.Block block = file.write(codec, page);
    return () -> file.read(block);
  }

  private final class RunBuilder implements BatchSink {
    private final MemoryBudget.Lease lease = budget.createLease();
    private final Gatherer[] gatherers = Gatherer.createArray(types.size());
    private BatchBuilder buffer = new BatchBuilder(types);
    private final List<List<Supplier<Batch>>> residentRuns = new ArrayList<>();
    private final List<UnsortedRun> ownUnsortedRuns = new ArrayList<>();
    private long residentRunBytes;
    private int[] selectedRows = {};

    /** One row that at least {@code rowLimit} kept rows do not follow; null until there is one. */
    private @Nullable Batch threshold;

    @Override
    public boolean accept(Batch batch) {
      if (threshold == null && rowLimit <= batch.rowCount() / SAMPLE_RATIO / 2) {
        int[] order =
            RowSorter.sort(Batches.slice(batch, 0, batch.rowCount() / SAMPLE_RATIO), keys);
        threshold = Batches.copy(Batches.gather(batch, order, (int) rowLimit - 1, 1));
        buffer.appendSelected(batch, order, 0, (int) rowLimit);
        return accept(Batches.slice(batch, order.length, batch.rowCount()));
      }
      if (threshold == null) {
        buffer.append(batch);
      } else {
        selectedRows = Buffers.reserve(selectedRows, batch.rowCount());
        int count = comparator.selectRowsBefore(batch, threshold, selectedRows);
        buffer.appendSelected(batch, selectedRows, 0, count);
      }
      if (buffer.getRowCount() - rowLimit >= Math.max(rowLimit, MIN_ROWS_BETWEEN_TRUNCATIONS)) {
        truncateBuffer();
      }
      long bufferBytes =
          buffer.getRetainedBytes() + (long) RowSorter.SCRATCH_BYTES_PER_ROW * buffer.getRowCount();
      if (!lease.tryResize(residentRunBytes + bufferBytes)) {
        spillResidentRuns();
        finishRun(true);
      } else if (bufferBytes >= maxRunBytes) {
        finishRun(false);
      }
      return true;
    }

    @Override
    public void finish() {
      finishRun(false);
      unsortedRuns.addAll(ownUnsortedRuns);
    }

    private void spillResidentRuns() {
      BatchCodec codec = new BatchCodec();
      for (List<Supplier<Batch>> run : residentRuns) {
        run.replaceAll(page -> spillPage(codec, page.get()));
      }
      residentRuns.clear();
      spillUnsortedRuns();
      residentRunBytes = 0;
    }

    private void spillUnsortedRuns() {
      BatchCodec codec = new BatchCodec();
      for (int bucket = 0; !ownUnsortedRuns.isEmpty() && bucket < BUCKET_COUNT; bucket++) {
        runtime.checkpoint();
        List<Supplier<Batch>> run = sortBucket(ownUnsortedRuns, bucket);
        run.replaceAll(page -> spillPage(codec, page.get()));
        if (!run.isEmpty()) {
          runsByBucket.get(bucket).add(run);
        }
      }
      ownUnsortedRuns.clear();
    }

    private void truncateBuffer() {
      Batch rows = buffer.getView();
      int[] order = RowSorter.sort(rows, keys);
      buffer = new BatchBuilder(types);
      buffer.appendSelected(rows, order, 0, (int) rowLimit);
      threshold = Batches.copy(Batches.gather(rows, order, (int) rowLimit - 1, 1));
    }

    private void finishRun(boolean mustSpill) {
      Batch rows = buffer.getView();
      if (rows.rowCount() == 0) {
        return;
      }
      long bufferBytes = buffer.getRetainedBytes();
      // The sorted pages exist beside the buffer until the run is complete.
      boolean spill = mustSpill || !lease.tryResize(residentRunBytes + 2 * bufferBytes);
      if (bucketColumns.isEmpty()) {
        addSortedRun(rows, spill);
      } else {
        addUnsortedRun(rows);
        if (spill) {
          spillResidentRuns();
        }
      }
      buffer = new BatchBuilder(types);
      boolean _ = lease.tryResize(residentRunBytes);
    }

    /** Reserves as much again for the copy that sorting a bucket makes. */
    private void addUnsortedRun(Batch rows) {
      long[] hashes = new long[rows.rowCount()];
      Hashing.hashRows(
          bucketColumns.stream().map(SortColumn::type).toList(),
          rows.selectColumns(bucketColumns.stream().mapToInt(SortColumn::index).toArray()),
          hashes);
      Partitioning buckets = Partitioning.compute(hashes, hashes.length, 0, BUCKET_COUNT);
      BatchBuilder grouped = new BatchBuilder(types);
      grouped.appendSelected(rows, buckets.rows(), 0, rows.rowCount());
      ownUnsortedRuns.add(new UnsortedRun(grouped.getView(), buckets.offsets()));
      residentRunBytes += 2 * grouped.getRetainedBytes();
    }

    private void addSortedRun(Batch rows, boolean spill) {
      int[] order = RowSorter.sort(rows, keys);
      int end = (int) Math.min(rowLimit, order.length);
      int pageRowCount = computePageRowCount(buffer);
      List<Supplier<Batch>> run = new ArrayList<>();
      BatchCodec codec = new BatchCodec();
      for (int offset = 0; offset < end; offset += pageRowCount) {
        runtime.checkpoint();
        int count = Math.min(pageRowCount, end - offset);
        Batch page = Gatherer.gatherBatch(gatherers, rows, order, offset, count);
        if (spill) {
          run.add(spillPage(codec, page));
        } else {
          Batch copy = Batches.copy(page);
          residentRunBytes += Batches.getRetainedBytes(copy);
          run.add(() -> copy);
        }
      }
      if (!spill) {
        residentRuns.add(run);
      }
      runsByBucket.getFirst().add(run);
    }
  }
}
