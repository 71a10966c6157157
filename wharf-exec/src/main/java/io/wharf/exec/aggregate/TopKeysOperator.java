package io.wharf.exec.aggregate;

import static io.wharf.sql.collection.Lists.concatenate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Executes a TopKeys node on {@link KeySummary} objects. */
public final class TopKeysOperator implements Producer {
  private static final int MIN_CAPACITY = 1024;
  private static final int CAPACITY_PER_RESULT_ROW = 8;

  private final TaskRuntime runtime;
  private final PlanNode.TopKeys node;
  private final Producer input;
  private final boolean readsSummaries;
  private final List<Type> keyTypes;
  private final int[] keyIndexes;
  private final int capacity;

  /**
   * The columns of {@code input} are the keys and the measure, unless it {@code readsSummaries}.
   */
  public TopKeysOperator(
      TaskRuntime runtime, PlanNode.TopKeys node, Producer input, boolean readsSummaries) {
    this.runtime = runtime;
    this.node = node;
    this.input = input;
    this.readsSummaries = readsSummaries;
    keyTypes = Expressions.getTypes(node.keys());
    keyIndexes = Buffers.createRange(0, keyTypes.size());
    capacity = Math.max(MIN_CAPACITY, CAPACITY_PER_RESULT_ROW * node.count());
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    Collector collector = readsSummaries ? new SummaryMerger() : new MeasureCollector();
    BatchSource.Reader reader =
        (_, sink) -> {
          BatchBuilder output = new BatchBuilder(Expressions.getTypes(node.outputs()));
          if (node.step() == PlanNode.Step.PARTIAL) {
            collector.summarize().appendRows(output);
          } else {
            collector.summarize().appendCandidates(node.count(), output);
          }
          return sink.accept(output.getView());
        };
    return input
        .produce(() -> collector)
        .thenCompose(_ -> runtime.run(new MorselSource(1, () -> reader), sinks));
  }

  /** The one sink of all drivers. */
  private interface Collector extends BatchSink {
    KeySummary summarize();
  }

  private final class MeasureCollector implements Collector {
    @GuardedBy("this")
    private final KeySummary summary = new KeySummary(keyTypes, capacity, 0, 0);

    @Override
    public synchronized boolean accept(Batch batch) {
      Batch keys = batch.selectColumns(keyIndexes);
      ColumnVector measures = batch.getColumn(keyIndexes.length);
      // A sum that is NULL here adds nothing, but if it is NULL everywhere it may sort first.
      double nullUpper = node.measure().nullsFirst() ? Double.POSITIVE_INFINITY : 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        if (measures.isNull(row)) {
          summary.addKey(keys, row, 0, nullUpper);
        } else {
          double value = approximateValue(measures, row);
          double error = Math.abs(value) * 0x1p-50;
          summary.addKey(keys, row, value - error, value + error);
        }
      }
      return true;
    }

    /** Returns the unscaled value, with a relative error below 2^-51. */
    private static double approximateValue(ColumnVector measures, int row) {
      if (measures instanceof Int128Column wide) {
        long low = wide.low()[row];
        return (double) (wide.high()[row] + (low >>> 63)) * 0x1p64 + (double) low;
      }
      return (double) ((LongColumn) measures).values()[row];
    }

    @Override
    public synchronized KeySummary summarize() {
      return summary;
    }
  }

  private final class SummaryMerger implements Collector {
    private final int[] groupIndexes = Buffers.createRange(0, keyIndexes.length + 1);

    @GuardedBy("this")
    private final GroupTable groups = new GroupTable(concatenate(keyTypes, List.of(Type.BOOLEAN)));

    @GuardedBy("this")
    private double[] lowers = {};

    @GuardedBy("this")
    private double[] uppers = {};

    @GuardedBy("this")
    private int restGroup;

    @Override
    public synchronized boolean accept(Batch batch) {
      int[] ids = groups.assignGroups(batch.selectColumns(groupIndexes)).getIds();
      if (groups.getGroupCount() > lowers.length) {
        lowers = Arrays.copyOf(lowers, 2 * groups.getGroupCount());
        uppers = Arrays.copyOf(uppers, lowers.length);
      }
      long[] isRest = ((LongColumn) batch.getColumn(keyIndexes.length)).values();
      ColumnVector addedLowers = batch.getColumn(keyIndexes.length + 1);
      ColumnVector addedUppers = batch.getColumn(keyIndexes.length + 2);
      for (int row = 0; row < batch.rowCount(); row++) {
        lowers[ids[row]] = Math.nextDown(lowers[ids[row]] + KeySummary.readBound(addedLowers, row));
        uppers[ids[row]] = Math.nextUp(uppers[ids[row]] + KeySummary.readBound(addedUppers, row));
        restGroup = isRest[row] != 0 ? ids[row] : restGroup;
      }
      return true;
    }

    /** Every summary has a row for the rest, and a stage has at least one task. */
    @Override
    public synchronized KeySummary summarize() {
      KeySummary summary = new KeySummary(keyTypes, capacity, lowers[restGroup], uppers[restGroup]);
      Batch keys = groups.getKeys().selectColumns(keyIndexes);
      for (int group = 0; group < keys.rowCount(); group++) {
        if (group != restGroup) {
          summary.addKey(
              keys,
              group,
              Math.nextDown(lowers[group] + lowers[restGroup]),
              Math.nextUp(uppers[group] + uppers[restGroup]));
        }
      }
      return summary;
    }
  }
}
