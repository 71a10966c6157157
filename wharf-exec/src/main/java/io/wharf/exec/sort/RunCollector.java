package io.wharf.exec.sort;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.PartitionedRun;
import io.wharf.exec.spill.SpillFile;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.CompactBatch;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects a sort's input as runs, and spills those that exceed its memory. With a row limit, each
 * driver keeps only that many rows, and drops input that cannot precede the last of them.
 * Thread-safe.
 */
final class RunCollector {
  private static final int MIN_ROWS_BETWEEN_TRUNCATIONS = 128;

  /** A small limit takes its first threshold from one in this many rows of a batch. */
  private static final int SAMPLE_RATIO = 8;

  private static final int CUTOFF_SAMPLE_COUNT = 1024;

  /**
   * A large limit is applied once the drivers hold one in this many bytes of the task's memory.
   * Until then, partitioning the surplus rows costs less than sorting them.
   */
  private static final int TRUNCATION_MEMORY_RATIO = 16;

  private final List<Type> types;
  private final List<SortColumn> keys;
  private final long rowLimit;
  private final long minTruncatedBytes;
  private final RowComparator comparator;
  private final MemoryBudget budget;
  private final SpillFile file;
  private final Queue<UnsortedRun> runs = new ConcurrentLinkedQueue<>();
  private final AtomicLong spilledBytes = new AtomicLong();

  RunCollector(TaskRuntime runtime, List<Type> types, List<SortColumn> keys, long rowLimit) {
    this.types = types;
    this.keys = keys;
    this.rowLimit = rowLimit;
    minTruncatedBytes =
        runtime.getContext().getMemoryPool().getLimitBytes()
            / TRUNCATION_MEMORY_RATIO
            / runtime.getMaxDriverCount();
    comparator = new RowComparator(keys);
    budget = runtime.createMemoryBudget("sort");
    file = runtime.createSpillFile();
  }

  BatchSink createSink() {
    return new RunBuilder();
  }

  /** Returns the runs, after all sinks have finished, and keeps no reference to them. */
  UnsortedRun[] takeRuns() {
    UnsortedRun[] result = runs.toArray(UnsortedRun[]::new);
    runs.clear();
    return result;
  }

  /** Returns the size in memory of the runs that were spilled. */
  long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Reserves memory beside that of the runs, until {@link #close}. */
  boolean tryReserve(long bytes) {
    return budget.createLease().tryResize(bytes);
  }

  void close() {
    budget.close();
    file.close();
  }

  private final class RunBuilder implements BatchSink {
    private final MemoryBudget.Lease lease = budget.createLease();
    private final List<UnsortedRun> residentRuns = new ArrayList<>();
    private final BatchCodec codec = new BatchCodec();
    private BatchBuilder buffer = BatchBuilder.createKeepingDictionaries(types);
    private long residentRowCount;
    private long residentBytes;
    private long expandedBytes;
    private long[] prefixes = {};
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
        prefixes = Buffers.reserve(prefixes, batch.rowCount());
        selectedRows = Buffers.reserve(selectedRows, batch.rowCount());
        int count = comparator.selectRowsBefore(batch, threshold, prefixes, selectedRows);
        buffer.appendSelected(batch, selectedRows, 0, count);
      }
      if (tryReserveTruncation()) {
        truncateRows();
      }
      if (!lease.tryResize(residentBytes + buffer.getRetainedBytes())) {
        finishRun(true);
        buffer = BatchBuilder.createKeepingDictionaries(types);
      } else if (PartitionedRun.isFull(buffer)) {
        finishRun(false);
      }
      return true;
    }

    @Override
    public void finish() {
      if (buffer.getRowCount() > rowLimit && residentRuns.isEmpty()) {
        truncateRows();
      }
      finishRun(false);
      boolean _ = lease.tryResize(residentBytes);
      runs.addAll(residentRuns);
      residentRuns.clear();
    }

    private boolean tryReserveTruncation() {
      long rowCount = residentRowCount + buffer.getRowCount();
      return rowCount - rowLimit >= Math.max(rowLimit, MIN_ROWS_BETWEEN_TRUNCATIONS)
          && (residentRuns.isEmpty()
              || ((rowLimit <= Batch.MAX_ROWS || expandedBytes >= minTruncatedBytes)
                  && lease.tryResize(
                      2 * expandedBytes + RowSorter.SCRATCH_BYTES_PER_ROW * rowCount)));
    }

    private void truncateRows() {
      residentRuns.forEach(run -> run.reader().accept(buffer));
      residentRuns.clear();
      residentRowCount = 0;
      residentBytes = 0;
      expandedBytes = 0;
      Batch rows = selectCandidates(buffer.getView());
      int[] order = RowSorter.sort(rows, keys);
      buffer = BatchBuilder.createKeepingDictionaries(types);
      buffer.appendSelected(rows, order, 0, (int) rowLimit);
      threshold = Batches.copy(Batches.gather(rows, order, (int) rowLimit - 1, 1));
    }

    /**
     * Drops most of the rows beyond the limit by a sample of their prefixes, to save sorting them.
     */
    private Batch selectCandidates(Batch rows) {
      int rowCount = rows.rowCount();
      if (rowCount < Math.max(4 * rowLimit, 4 * Batch.MAX_ROWS)) {
        return rows;
      }
      long[] allPrefixes = new long[rowCount];
      comparator.computePrefixes(rows, allPrefixes);
      long[] sample = new long[CUTOFF_SAMPLE_COUNT];
      Arrays.setAll(sample, i -> allPrefixes[Hashing.toBucket(Hashing.mix(i), rowCount)]);
      Arrays.sort(sample);
      long cutoff = sample[(int) (sample.length * rowLimit / rowCount) + sample.length / 32];
      int[] candidates =
          IntStream.range(0, rowCount).filter(row -> allPrefixes[row] <= cutoff).toArray();
      return candidates.length < rowLimit
          ? rows
          : Batches.gather(rows, candidates, 0, candidates.length);
    }

    private void finishRun(boolean mustSpill) {
      if (buffer.getRowCount() == 0) {
        return;
      }
      Batch rows = buffer.getView();
      long bytes = buffer.getUsedBytes();
      if (mustSpill || !lease.tryResize(residentBytes + bytes + buffer.getRetainedBytes())) {
        SpillFile.Block block = file.write(codec, rows);
        runs.add(
            new UnsortedRun(target -> target.append(file.read(block)), rows.rowCount(), bytes));
        spilledBytes.addAndGet(bytes);
      } else {
        CompactBatch copy = new CompactBatch(rows, Buffers.createRange(0, rows.rowCount()));
        residentRuns.add(UnsortedRun.of(copy, bytes));
        residentRowCount += rows.rowCount();
        residentBytes += copy.getRetainedBytes();
        expandedBytes += bytes;
      }
      buffer.reset();
    }
  }
}
