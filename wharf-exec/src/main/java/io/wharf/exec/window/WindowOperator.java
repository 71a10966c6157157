package io.wharf.exec.window;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.sort.ExternalSorter;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.SortColumn;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes a Window node: sorts its input, and numbers or evaluates the rows of each partition. */
public final class WindowOperator implements Producer {

  private static final int BLOCKS_PER_MORSEL = 32;
  private static final int MAX_PARALLEL_MARGIN = 2;

  private final TaskRuntime runtime;
  private final PlanNode.Window node;
  private final Producer input;
  private final List<Variable> columns;
  private final List<SortColumn> partitioning;

  public WindowOperator(TaskRuntime runtime, PlanNode.Window node, Producer input) {
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    columns = node.input().outputs();
    partitioning = WindowChunk.resolvePartitioning(node);
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    MemoryBudget budget = runtime.createMemoryBudget("window");
    if (node.rankLimit() > 0) {
      return input.produce(() -> new RankFilterSink(node, budget.createLease(), sinks.get()));
    }
    List<SortColumn> keys =
        Stream.concat(
                partitioning.stream(), SortColumn.resolve(node.getRowOrder(), columns).stream())
            .toList();
    boolean numbersRows = node.calls().stream().allMatch(WindowOperator::isRowNumber);
    AtomicLong rowCount = new AtomicLong();
    AtomicReference<@Nullable SpilledPartition> largePartition = new AtomicReference<>();
    boolean isDivisible = partitioning.isEmpty() && SlidingEvaluator.isDivisible(node);
    Supplier<BatchSink> windowSinks =
        () ->
            numbersRows
                ? new RowNumberSink(
                    partitioning.isEmpty() ? rowCount : new AtomicLong(), sinks.get())
                : new PartitionSink(
                    runtime,
                    node,
                    budget,
                    isDivisible ? largePartition::set : null,
                    new LazySink(sinks));
    if (numbersRows && keys.isEmpty()) {
      return input.produce(windowSinks);
    }
    ExternalSorter sorter = new ExternalSorter(runtime, Expressions.getTypes(columns), keys);
    return (partitioning.isEmpty()
            ? sorter.sortAll(input, 0, Long.MAX_VALUE)
            : sorter.sortBuckets(input, partitioning))
        .produce(windowSinks)
        .thenCompose(
            _ -> {
              SpilledPartition partition = largePartition.get();
              return partition == null
                  ? TaskRuntime.complete()
                  : evaluateInParallel(partition, budget, sinks);
            });
  }

  /**
   * Evaluates ranges of blocks on all drivers. One driver then takes those that need a wide margin,
   * so that only one copy of it is in memory.
   */
  private CompletableFuture<Void> evaluateInParallel(
      SpilledPartition partition, MemoryBudget budget, Supplier<BatchSink> sinks) {
    SlidingEvaluator evaluator = new SlidingEvaluator(node, partition, budget.createLease());
    int blockCount = partition.getBlockCount();
    boolean[] isPending = new boolean[blockCount];
    Supplier<BatchSource.Reader> narrowReaders =
        () -> {
          ChunkEmitter emitter = new ChunkEmitter(runtime, node, budget);
          return (morsel, sink) -> {
            int start = morsel * BLOCKS_PER_MORSEL;
            int end = Math.min(blockCount, start + BLOCKS_PER_MORSEL);
            int next = evaluator.evaluate(start, end, MAX_PARALLEL_MARGIN, emitter, sink);
            if (next != SlidingEvaluator.STOPPED) {
              Arrays.fill(isPending, next, end, true);
            }
            return next != SlidingEvaluator.STOPPED;
          };
        };
    BatchSource.Reader wideReader =
        (_, sink) -> {
          ChunkEmitter emitter = new ChunkEmitter(runtime, node, budget);
          for (int start = 0, end = 0; start < blockCount; start = ++end) {
            while (end < blockCount && isPending[end]) {
              end++;
            }
            if (start < end
                && evaluator.evaluate(start, end, Integer.MAX_VALUE, emitter, sink)
                    == SlidingEvaluator.STOPPED) {
              return false;
            }
          }
          return true;
        };
    return Producer.concatenate(
            List.of(
                outputs ->
                    runtime.run(
                        new MorselSource(
                            Math.ceilDiv(blockCount, BLOCKS_PER_MORSEL), narrowReaders),
                        outputs),
                outputs -> runtime.run(new MorselSource(1, () -> wideReader), outputs)))
        .produce(sinks)
        .thenRun(
            () -> {
              partition.close();
              budget.close();
            });
  }

  private static boolean isRowNumber(WindowCall call) {
    return call instanceof WindowCall.Builtin builtin
        && builtin.function() == WindowFunction.ROW_NUMBER;
  }

  /**
   * Numbers rows without buffering them. Only the sinks of an unpartitioned window share their
   * {@code rowCount}.
   */
  private final class RowNumberSink extends StreamingSink {
    private final AtomicLong rowCount;
    private final RowComparator partitionComparator = new RowComparator(partitioning);
    private long[] numbers = {};

    /** The last row of the previous batch; null before the first. */
    private @Nullable Batch previousRow;

    RowNumberSink(AtomicLong rowCount, BatchSink downstream) {
      super(downstream);
      this.rowCount = rowCount;
    }

    @Override
    public boolean accept(Batch batch) {
      long first = rowCount.getAndAdd(batch.rowCount()) + 1;
      numbers = Buffers.reserve(numbers, batch.rowCount());
      for (int row = 0; row < batch.rowCount(); row++) {
        numbers[row] = first + row;
      }
      if (!partitioning.isEmpty()) {
        restartAtPartitions(batch);
      }
      ColumnVector[] results = new ColumnVector[node.calls().size()];
      Arrays.fill(results, new LongColumn(numbers, null, 1, first + batch.rowCount() - 1));
      return downstream.accept(Batches.appendColumns(batch, results));
    }

    private void restartAtPartitions(Batch batch) {
      if (previousRow != null && partitionComparator.compare(previousRow, 0, batch, 0) != 0) {
        numbers[0] = 1;
      }
      int[] changes = new int[batch.rowCount()];
      for (SortColumn key : partitioning) {
        WindowChunk.markChanges(key, batch.getColumn(key.index()), changes);
      }
      for (int row = 1; row < batch.rowCount(); row++) {
        numbers[row] = numbers[row - 1] * (1 - changes[row]) + 1;
      }
      rowCount.set(numbers[batch.rowCount() - 1]);
      BatchBuilder copy = new BatchBuilder(Expressions.getTypes(columns));
      copy.appendRange(batch, batch.rowCount() - 1, 1);
      previousRow = copy.getView();
    }
  }
}
