package io.wharf.exec.operator;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes a Series node. Short series are expanded as their rows arrive. A long one is deferred
 * until the input ends, and then becomes a source of many morsels.
 */
public final class SeriesOperator implements Producer {
  private static final long MIN_MORSEL_LENGTH = 1 << 16;
  private static final long MAX_MORSEL_COUNT = 1 << 30;
  private static final int MAX_DEFERRED_COUNT = 64;

  private final TaskRuntime runtime;
  private final PlanNode.Series node;
  private final Producer input;
  private final @Nullable SeriesThreshold threshold;
  private final int[] argumentColumns;
  private final int[] copiedColumns;
  private final BlockingQueue<Segment> deferred = new ArrayBlockingQueue<>(MAX_DEFERRED_COUNT);

  /** The values at indexes [start, end) of the series of the only row of {@code row}. */
  private record Segment(Batch row, Progression progression, long start, long end) {}

  /**
   * Consumers do not copy {@code indexedColumns}, so their repeated values do not shorten the
   * batches. {@code threshold} is null unless a top-N consumes a series in its order.
   */
  public SeriesOperator(
      TaskRuntime runtime,
      PlanNode.Series node,
      Producer input,
      Set<Variable> indexedColumns,
      @Nullable SeriesThreshold threshold) {
    this.threshold =
        threshold != null && threshold.getSeries().value().equals(node.value()) ? threshold : null;
    copiedColumns =
        Batches.findIndexes(
            node.outputs().stream().filter(column -> !indexedColumns.contains(column)).toList(),
            node.outputs());
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    argumentColumns =
        Batches.findIndexes(
            List.of(node.start(), node.stop(), node.step()), node.input().outputs());
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    Producer shortSeries = outputs -> input.produce(() -> new SeriesSink(outputs.get()));
    Producer longSeries =
        outputs ->
            Producer.concatenate(deferred.stream().map(this::createProducer).toList())
                .produce(outputs);
    return Producer.concatenate(List.of(shortSeries, longSeries)).produce(sinks);
  }

  private Producer createProducer(Segment segment) {
    long length = segment.end() - segment.start();
    long morselLength = Math.max(MIN_MORSEL_LENGTH, Math.ceilDiv(length, MAX_MORSEL_COUNT));
    Supplier<BatchSource.Reader> readers =
        () -> {
          Batch repeated =
              Batches.gather(segment.row(), new int[Batch.MAX_ROWS], 0, Batch.MAX_ROWS);
          long[] buffer = new long[Batch.MAX_ROWS];
          return (morsel, sink) -> {
            long start = segment.start() + morsel * morselLength;
            long end = start + Math.min(morselLength, segment.end() - start);
            while (start < end && isNeeded(segment.row(), 0, segment.progression(), start, end)) {
              int count = (int) Math.min(Batch.MAX_ROWS, end - start);
              ColumnVector values = segment.progression().read(start, count, buffer);
              if (!sink.accept(Batches.appendColumns(Batches.slice(repeated, 0, count), values))) {
                return false;
              }
              start += count;
            }
            return true;
          };
        };
    BatchSource source = new MorselSource((int) Math.ceilDiv(length, morselLength), readers);
    return sinks -> node.ordered() ? runtime.runInOrder(source, sinks) : runtime.run(source, sinks);
  }

  private boolean isNeeded(Batch inputs, int row, Progression progression, long start, long end) {
    return threshold == null || !threshold.excludes(inputs, row, progression, start, end);
  }

  /** Returns the first index of a task's share of {@code count} values. */
  private long findShareStart(long count, int taskIndex) {
    int taskCount = runtime.getContext().getTaskCount();
    return count / taskCount * taskIndex + Math.min(taskIndex, count % taskCount);
  }

  private final class SeriesSink extends StreamingSink {
    private final Gatherer[] gatherers = Gatherer.createArray(node.outputs().size() - 1);
    private final ColumnBuilder values = new ColumnBuilder(node.value().type());
    private final int[] inputRows = new int[Batch.MAX_ROWS];
    private long[] buffer = {};

    SeriesSink(BatchSink downstream) {
      super(downstream);
    }

    @Override
    public boolean accept(Batch batch) {
      for (int row = appendCounters(batch, 0);
          row < batch.rowCount();
          row = appendCounters(batch, row + 1)) {
        if (!expandRow(batch, row)) {
          return false;
        }
      }
      return flushValues(batch);
    }

    /**
     * Appends series of step 1, such as arrays' subscripts, from {@code startRow} on while they do
     * not fill the batch. Returns the first row that remains.
     */
    private int appendCounters(Batch batch, int startRow) {
      if (node.partitioned()
          || !(batch.getColumn(argumentColumns[0]) instanceof LongColumn firsts
              && batch.getColumn(argumentColumns[1]) instanceof LongColumn stops
              && batch.getColumn(argumentColumns[2]) instanceof LongColumn steps)) {
        return startRow;
      }
      buffer = Buffers.reserve(buffer, Batch.MAX_ROWS);
      long[] counters = buffer;
      int[] rows = inputRows;
      long[] firstValues = firsts.values();
      long[] stopValues = stops.values();
      long[] stepValues = steps.values();
      boolean isNullable = firsts.nulls() != null || stops.nulls() != null || steps.nulls() != null;
      int offset = values.getRowCount();
      int row = startRow;
      for (; row < batch.rowCount(); row++) {
        long first = firstValues[row];
        if (stepValues[row] != 1
            || stopValues[row] < first
            || Long.compareUnsigned(stopValues[row] - first, Batch.MAX_ROWS - offset - 1) >= 0
            || (isNullable && (firsts.isNull(row) || stops.isNull(row) || steps.isNull(row)))) {
          break;
        }
        // The compiler unrolls a counted loop, which costs more than these few iterations.
        do {
          counters[offset] = first;
          rows[offset++] = row;
        } while (first++ != stopValues[row]);
      }
      values.appendRange(
          LongColumn.ofUnbounded(counters, null),
          values.getRowCount(),
          offset - values.getRowCount());
      return row;
    }

    private boolean expandRow(Batch batch, int row) {
      Value first = batch.getColumn(argumentColumns[0]).getValue(row);
      Value stop = batch.getColumn(argumentColumns[1]).getValue(row);
      Value step = batch.getColumn(argumentColumns[2]).getValue(row);
      if (first.isNull() || stop.isNull() || step.isNull()) {
        return true;
      }
      TaskContext context = runtime.getContext();
      Progression progression =
          Progression.create(
              node.value().type(), first, stop, step, context.getEvaluationContext().timeZone());
      long start = 0;
      long end = progression.count();
      if (node.partitioned()) {
        start = findShareStart(progression.count(), context.getTaskIndex());
        end = findShareStart(progression.count(), context.getTaskIndex() + 1);
      }
      // A source slices its batches by the bytes of all columns.
      if (end - start > MIN_MORSEL_LENGTH
          && copiedColumns.length == node.outputs().size()
          && deferred.offer(
              new Segment(
                  Batches.copy(Batches.slice(batch, row, row + 1)), progression, start, end))) {
        return true;
      }
      while (start < end && isNeeded(batch, row, progression, start, end)) {
        int offset = values.getRowCount();
        int count = (int) Math.min(Batch.MAX_ROWS - offset, end - start);
        buffer = Buffers.reserve(buffer, count);
        values.appendRange(progression.read(start, count, buffer), 0, count);
        Arrays.fill(inputRows, offset, offset + count, row);
        start += count;
        if (values.getRowCount() == Batch.MAX_ROWS && !flushValues(batch)) {
          return false;
        }
      }
      return true;
    }

    private boolean flushValues(Batch batch) {
      if (values.getRowCount() == 0) {
        return true;
      }
      runtime.checkpoint();
      Batch inputs = Gatherer.gatherBatch(gatherers, batch, inputRows, 0, values.getRowCount());
      boolean needsInput =
          BatchSplitter.emitSlices(
              Batches.appendColumns(inputs, values.getView()), copiedColumns, downstream);
      values.reset();
      return needsInput;
    }
  }
}
