package io.wharf.exec.sort;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.PartitionedRun;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * A parallel distribution sort of any number of rows. Rows are collected unsorted, and divided into
 * partitions that fit the CPU cache: by key range, or by the hash of the bucket columns. Each
 * partition is then sorted once.
 *
 * <p>Rows that exceed memory are first divided into a few partitions on disk, each of which is
 * sorted in the same way.
 */
public final class ExternalSorter {
  private static final int ROWS_PER_PARTITION = 1 << 14;
  private static final int BYTES_PER_PARTITION = 2 << 20;
  private static final int MAX_PARTITION_COUNT = 512;

  /**
   * A spilled partition should fill at most one in this many bytes of the memory that was granted.
   */
  private static final int SPILLED_PARTITION_MEMORY_RATIO = 4;

  private final TaskRuntime runtime;
  private final List<Type> types;
  private final List<SortColumn> keys;

  /** What the consumer requires of the order. */
  private sealed interface Order {}

  /**
   * One sink receives the rows [rowOffset, rowLimit) in order, after the others that precede them.
   */
  private record TotalOrder(long rowOffset, long rowLimit) implements Order {}

  /** Each sink receives whole buckets. {@code level} counts the divisions by hash so far. */
  private record BucketOrder(List<SortColumn> columns, int level) implements Order {}

  private interface RunConsumer {
    void accept(int runIndex, Batch rows, Partitioning partitioning);
  }

  /** Creates a sorter of rows with columns of {@code types}. */
  public ExternalSorter(TaskRuntime runtime, List<Type> types, List<SortColumn> keys) {
    this.runtime = runtime;
    this.types = types;
    this.keys = keys;
  }

  /**
   * Returns the rows of {@code input} in order, for one sink.
   *
   * @param rowOffset the number of leading rows that the consumer skips, and that may be in any
   *     order
   * @param rowLimit the number of leading rows that the consumer needs; more may be emitted
   */
  public Producer sortAll(Producer input, long rowOffset, long rowLimit) {
    return sinks -> {
      BatchSink sink = new LazySink(sinks);
      // A pipeline finishes its sink, but this one must outlive many pipelines.
      BatchSink unfinishedSink = batch -> sink.accept(batch);
      return sort(input, new TotalOrder(rowOffset, rowLimit), () -> unfinishedSink)
          .thenRun(sink::finish);
    };
  }

  /**
   * Returns the rows of {@code input} in buckets, each of which is ordered and goes whole to one
   * sink. Rows that are equal in {@code bucketColumns}, with which the keys start, are in one
   * bucket.
   */
  public Producer sortBuckets(Producer input, List<SortColumn> bucketColumns) {
    return sinks -> sort(input, new BucketOrder(bucketColumns, 0), sinks);
  }

  private CompletableFuture<Void> sort(Producer input, Order order, Supplier<BatchSink> sinks) {
    RunCollector collector =
        new RunCollector(
            runtime,
            types,
            keys,
            order instanceof TotalOrder total ? total.rowLimit() : Long.MAX_VALUE);
    return input
        .produce(collector::createSink)
        .thenCompose(_ -> new Pass(collector, order, sinks).run())
        .thenRun(collector::close);
  }

  /** Divides and emits the rows of one collector. */
  private final class Pass {
    private static final UnsortedRun RELEASED_RUN = new UnsortedRun(_ -> {}, 0, 0);

    private final RunCollector collector;
    private final Order order;
    private final Supplier<BatchSink> sinks;
    private final UnsortedRun[] runs;
    private final long rowCount;
    private final long byteCount;

    Pass(RunCollector collector, Order order, Supplier<BatchSink> sinks) {
      this.collector = collector;
      this.order = order;
      this.sinks = sinks;
      runs = collector.takeRuns();
      rowCount = Arrays.stream(runs).mapToLong(UnsortedRun::rowCount).sum();
      byteCount = Arrays.stream(runs).mapToLong(UnsortedRun::byteCount).sum();
    }

    CompletableFuture<Void> run() {
      long partitionCount =
          Math.max(rowCount / ROWS_PER_PARTITION, byteCount / BYTES_PER_PARTITION);
      if (partitionCount <= 1 || rowCount <= 1) {
        return sortOnePartition();
      }
      return collector.getSpilledBytes() > 0
          ? sortOnDisk()
          : sortInMemory((int) Math.min(partitionCount, MAX_PARTITION_COUNT));
    }

    private CompletableFuture<Void> sortOnePartition() {
      BatchSource.Reader reader =
          (_, sink) -> {
            BatchBuilder rows = new BatchBuilder(types);
            Arrays.stream(runs).forEach(run -> run.reader().accept(rows));
            return PartitionSorter.emitRows(
                rows.getView(), RowSorter.sort(rows.getView(), keys), sink);
          };
      return runtime.run(new MorselSource(1, () -> reader), sinks);
    }

    private CompletableFuture<Void> sortInMemory(int partitionCount) {
      PartitionedRun[] partitioned = new PartitionedRun[runs.length];
      return partitionRuns(
              partitionCount,
              (index, rows, partitioning) -> {
                partitioned[index] = PartitionedRun.create(rows, partitioning);
                runs[index] = UnsortedRun.of(partitioned[index].rows(), runs[index].byteCount());
              })
          .thenCompose(
              _ -> {
                PartitionSorter sorter = new PartitionSorter(runtime, partitioned, types, keys);
                if (!collector.tryReserve(
                    sorter.estimateScratchBytes(
                        byteCount / rowCount, order instanceof TotalOrder))) {
                  Arrays.fill(partitioned, null);
                  return sortOnDisk();
                }
                return switch (order) {
                  case TotalOrder(long rowOffset, long rowLimit) ->
                      sorter.emitInOrder(rowOffset, rowLimit, sinks.get());
                  case BucketOrder _ -> sorter.emitPartitions(sinks);
                };
              });
    }

    private CompletableFuture<Void> sortOnDisk() {
      long grantedBytes = Math.max(1, byteCount - collector.getSpilledBytes());
      int partitionCount =
          Math.clamp(
              SPILLED_PARTITION_MEMORY_RATIO * byteCount / grantedBytes,
              2,
              Partitioning.PARTITION_COUNT);
      SpilledPartitions partitions = new SpilledPartitions(runtime.createSpillFile());
      AtomicLongArray rowCounts = new AtomicLongArray(partitionCount);
      return partitionRuns(
              partitionCount,
              (index, rows, partitioning) -> {
                runs[index] = RELEASED_RUN;
                spillRun(rows, partitioning, partitions, rowCounts);
              })
          .thenRun(collector::close)
          .thenCompose(_ -> sortPartitions(partitions, rowCounts).produce(sinks))
          .thenRun(partitions::close);
    }

    private CompletableFuture<Void> partitionRuns(int partitionCount, RunConsumer consumer) {
      return createPartitioner(partitionCount)
          .thenCompose(
              partitioner ->
                  UnsortedRun.readAll(
                      runtime,
                      runs,
                      types,
                      _ -> true,
                      (rows, index) ->
                          consumer.accept(index, rows, partitioner.partitionRun(rows, index))));
    }

    private void spillRun(
        Batch rows,
        Partitioning partitioning,
        SpilledPartitions partitions,
        AtomicLongArray rowCounts) {
      Gatherer[] gatherers = Gatherer.createArray(types.size());
      BatchCodec codec = new BatchCodec();
      for (int partition = 0; partition < partitioning.offsets().length - 1; partition++) {
        int end = partitioning.getEnd(partition);
        for (int start = partitioning.getStart(partition); start < end; start += Batch.MAX_ROWS) {
          int count = Math.min(Batch.MAX_ROWS, end - start);
          partitions.write(
              partition,
              codec,
              Gatherer.gatherBatch(gatherers, rows, partitioning.rows(), start, count));
          rowCounts.addAndGet(partition, count);
        }
      }
    }

    private Producer sortPartitions(SpilledPartitions partitions, AtomicLongArray rowCounts) {
      List<Producer> sorted = new ArrayList<>();
      long firstRow = 0;
      for (int partition = 0; partition < rowCounts.length(); partition++) {
        BatchSource source = partitions.openPartition(partition);
        sorted.add(
            sortPartition(
                outputs -> runtime.run(source, outputs), firstRow, rowCounts.get(partition)));
        firstRow += rowCounts.get(partition);
      }
      return Producer.concatenate(sorted);
    }

    private Producer sortPartition(Producer rows, long firstRow, long partitionRowCount) {
      return switch (order) {
        case TotalOrder(long rowOffset, long rowLimit) ->
            outputs ->
                firstRow >= rowLimit
                    ? TaskRuntime.complete()
                    : sort(
                        rows, new TotalOrder(rowOffset - firstRow, rowLimit - firstRow), outputs);
        // Hashing cannot divide the rows of one frequent value, but a total order can.
        case BucketOrder _ when partitionRowCount > rowCount * 9 / 10 ->
            sortAll(rows, 0, Long.MAX_VALUE);
        case BucketOrder(var columns, int level) ->
            outputs -> sort(rows, new BucketOrder(columns, level + 1), outputs);
      };
    }

    private CompletableFuture<? extends RunPartitioner> createPartitioner(int partitionCount) {
      if (!(order instanceof BucketOrder(var columns, int level))) {
        return RangePartitioner.create(runtime, runs, types, keys, partitionCount);
      }
      List<Type> columnTypes = columns.stream().map(SortColumn::type).toList();
      int[] indexes = columns.stream().mapToInt(SortColumn::index).toArray();
      RunPartitioner partitioner =
          (rows, _) -> {
            long[] hashes = new long[rows.rowCount()];
            Hashing.hashRows(columnTypes, rows.selectColumns(indexes), hashes);
            return Partitioning.compute(hashes, hashes.length, level, partitionCount);
          };
      return CompletableFuture.completedFuture(partitioner);
    }
  }
}
