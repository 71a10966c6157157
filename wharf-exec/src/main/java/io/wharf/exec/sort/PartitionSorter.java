package io.wharf.exec.sort;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.PartitionedRun;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Gatherer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sorts the partitions of runs that are in memory, in parallel. */
final class PartitionSorter {
  private static final int PARTITIONS_PER_DRIVER_AND_ROUND = 2;

  private final TaskRuntime runtime;
  private final PartitionedRun[] runs;
  private final List<Type> types;
  private final List<SortColumn> keys;
  private final long[] rowCounts;
  private volatile boolean needsInput = true;

  PartitionSorter(
      TaskRuntime runtime, PartitionedRun[] runs, List<Type> types, List<SortColumn> keys) {
    this.runtime = runtime;
    this.runs = runs;
    this.types = types;
    this.keys = keys;
    rowCounts = new long[runs[0].offsets().length - 1];
    for (PartitionedRun run : runs) {
      for (int partition = 0; partition < rowCounts.length; partition++) {
        rowCounts[partition] += run.countRows(partition);
      }
    }
  }

  /** Returns the memory that sorting takes beside that of the runs. */
  long estimateScratchBytes(long bytesPerRow, boolean emitsInOrder) {
    long[] sortedCounts = Arrays.stream(rowCounts).sorted().toArray();
    int concurrentCount = emitsInOrder ? getRoundLength() : runtime.getMaxDriverCount();
    long concurrentRowCount =
        Arrays.stream(sortedCounts).skip(Math.max(0, sortedCounts.length - concurrentCount)).sum();

    return concurrentRowCount
        * ((emitsInOrder ? 2 : 1) * bytesPerRow + RowSorter.SCRATCH_BYTES_PER_ROW);
  }

  /** Passes each partition, sorted, to any one of {@code sinks}. */
  CompletableFuture<Void> emitPartitions(Supplier<BatchSink> sinks) {
    Supplier<BatchSource.Reader> readers =
        () -> {
          Workspace workspace = new Workspace();
          return (partition, sink) -> {
            Batch rows = workspace.loadPartition(partition);
            return emitRows(rows, workspace.sorter.sortRows(rows), sink);
          };
        };
    return runtime.run(new MorselSource(rowCounts.length, readers), sinks);
  }

  /** Passes all of {@code rows} to {@code sink}, in the given {@code order}. */
  static boolean emitRows(Batch rows, int[] order, BatchSink sink) {
    Gatherer[] gatherers = Gatherer.createArray(rows.columns().length);
    for (int start = 0; start < rows.rowCount(); start += Batch.MAX_ROWS) {
      int count = Math.min(Batch.MAX_ROWS, rows.rowCount() - start);
      if (!sink.accept(Gatherer.gatherBatch(gatherers, rows, order, start, count))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Passes the partitions to {@code sink} in order. A round sorts a few at once, and then emits
   * them and finishes the sink. Only the rows [rowOffset, rowLimit) need to be emitted in their
   * final order.
   */
  CompletableFuture<Void> emitInOrder(long rowOffset, long rowLimit, BatchSink sink) {
    int unsortedCount = 0;
    int emittedCount = 0;
    for (long end = 0; emittedCount < rowCounts.length && end < rowLimit; ) {
      end += rowCounts[emittedCount++];
      unsortedCount += end <= rowOffset ? 1 : 0;
    }
    List<Workspace> workspaces = Stream.generate(Workspace::new).limit(getRoundLength()).toList();
    CompletableFuture<Void> completion = TaskRuntime.complete();
    for (int partition = 0; partition < emittedCount; partition += workspaces.size()) {
      int first = partition;
      int firstSorted = unsortedCount;
      List<Workspace> round =
          workspaces.subList(0, Math.min(workspaces.size(), emittedCount - first));
      completion =
          completion.thenCompose(
              _ -> needsInput ? runRound(round, first, firstSorted, sink) : TaskRuntime.complete());
    }
    return completion;
  }

  private int getRoundLength() {
    return PARTITIONS_PER_DRIVER_AND_ROUND * runtime.getMaxDriverCount();
  }

  private CompletableFuture<Void> runRound(
      List<Workspace> workspaces, int firstPartition, int firstSortedPartition, BatchSink sink) {
    Batch[][] pages = new Batch[workspaces.size()][];
    BatchSource.Reader reader =
        (index, output) -> {
          for (int page = 0; needsInput && page < pages[index].length; page++) {
            needsInput = output.accept(pages[index][page]);
          }
          return needsInput;
        };
    return runtime
        .runForEach(
            pages.length,
            index -> {
              int partition = firstPartition + index;
              pages[index] =
                  workspaces.get(index).createPages(partition, partition >= firstSortedPartition);
            })
        .thenCompose(
            _ -> runtime.runInOrder(new MorselSource(pages.length, () -> reader), () -> sink));
  }

  /** Arrays that are reused for one partition after another, so that they stay in the CPU cache. */
  private final class Workspace {
    private final BatchBuilder buffer = BatchBuilder.createKeepingDictionaries(types);
    private final RowSorter sorter = new RowSorter(keys);

    Batch loadPartition(int partition) {
      buffer.reset();
      for (PartitionedRun run : runs) {
        run.appendPartition(partition, buffer);
      }
      return buffer.getView();
    }

    /** Returns pages that are valid until the next use of this workspace. */
    Batch[] createPages(int partition, boolean isSorted) {
      Batch rows = loadPartition(partition);
      int[] order = isSorted ? sorter.sortRows(rows) : Buffers.createRange(0, rows.rowCount());
      Batch[] pages = new Batch[Math.ceilDiv(rows.rowCount(), Batch.MAX_ROWS)];
      for (int page = 0; page < pages.length; page++) {
        int start = page * Batch.MAX_ROWS;
        pages[page] =
            Batches.gather(rows, order, start, Math.min(Batch.MAX_ROWS, rows.rowCount() - start));
      }
      return pages;
    }
  }
}
