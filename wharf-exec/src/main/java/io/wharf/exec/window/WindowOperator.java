package io.wharf.exec.window;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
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
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes a Window node: sorts its input, and numbers or evaluates the rows of each partition. */
public final class WindowOperator implements Producer {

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
    Supplier<BatchSink> windowSinks =
        () ->
            numbersRows
                ? new RowNumberSink(
                    partitioning.isEmpty() ? rowCount : new AtomicLong(), sinks.get())
                : new PartitionSink(runtime, node, budget.createLease(), sinks.get());
    if (numbersRows && keys.isEmpty()) {
      return input.produce(windowSinks);
    }
    return new ExternalSorter(
            runtime, Expressions.getTypes(columns), partitioning, keys, Long.MAX_VALUE)
        .sort(input, windowSinks);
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
