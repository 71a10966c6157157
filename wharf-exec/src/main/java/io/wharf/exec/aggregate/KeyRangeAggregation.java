package io.wharf.exec.aggregate;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.OperatorProfiler;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.scan.KeyRangeScan;
import io.wharf.exec.scan.TableScan;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A SINGLE step that groups by a scan's bucket key, or a DISJOINT step that counts it. It
 * aggregates one range of a {@link KeyRangeScan} at a time, so that no table leaves the CPU cache
 * and none is merged.
 *
 * <p>Invariant: a range is either aggregated and emitted whole by one thread, or deferred before
 * anything of it is emitted. {@link CompleteAggregation}, which is parallel and spills, then takes
 * the deferred ranges, or all rows if too few of them are sorted.
 */
public final class KeyRangeAggregation implements Producer {
  /** A thread joins ranges until about this many of their rows pass the filters. */
  private static final int ROWS_PER_TABLE = 1 << 14;

  /** A range with more rows, which a frequent key causes, may be worth all threads. */
  private static final int MAX_RANGE_ROW_COUNT = 1 << 20;

  private final TaskRuntime runtime;
  private final PlanNode.Aggregate node;
  private final PlanNode.UnionAll union;
  private final Function<PlanNode, Producer> compiler;
  private final Queue<KeyRangeScan.Span> deferredSpans = new ConcurrentLinkedQueue<>();

  private KeyRangeAggregation(
      TaskRuntime runtime,
      PlanNode.Aggregate node,
      PlanNode.UnionAll union,
      Function<PlanNode, Producer> compiler) {
    this.runtime = runtime;
    this.node = node;
    this.union = union;
    this.compiler = compiler;
  }

  /** Returns null unless only filters and projections separate {@code node} from such a scan. */
  public static @Nullable Producer tryCreate(
      TaskRuntime runtime, PlanNode.Aggregate node, Function<PlanNode, Producer> compiler) {
    PlanNode leaf = node.input();
    while (leaf instanceof PlanNode.Filter || leaf instanceof PlanNode.Project) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    if (!(FastPath.KEY_RANGE_AGGREGATION.isEnabled()
        && leaf instanceof PlanNode.UnionAll union
        && union.inputs().getFirst() instanceof PlanNode.Scan scan
        && scan.buckets() instanceof PlanNode.ScanBuckets(Variable key, _, _, boolean isSliced)
        && !isSliced
        && key.type().getPhysicalType() == PhysicalType.LONG)) {
      return null;
    }
    return node.step() == PlanNode.Step.DISJOINT
            || (node.step() == PlanNode.Step.SINGLE
                && node.keys().stream()
                    .anyMatch(column -> key.equals(findSource(node.input(), column))))
        ? new KeyRangeAggregation(runtime, node, union, compiler)
        : null;
  }

  /** Returns the column of the union that {@code column} copies, or null if it is computed. */
  private static @Nullable Variable findSource(PlanNode input, Variable column) {
    if (input instanceof PlanNode.Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.variable().equals(column)
            && assignment.expression() instanceof Variable source) {
          return findSource(project.input(), source);
        }
      }
      return null;
    }
    return input instanceof PlanNode.Filter filter ? findSource(filter.input(), column) : column;
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    PlanNode.Scan scan = (PlanNode.Scan) union.inputs().getFirst();
    KeyRangeScan ranges = new KeyRangeScan(runtime, scan, (TableScan) runtime.openScan(scan));
    MemoryBudget budget = runtime.createMemoryBudget("aggregation");
    return ranges
        .tryOpen(compiler.apply(union.inputs().getLast()), budget)
        .thenCompose(
            isOpen -> {
              if (!FastPath.KEY_RANGE_AGGREGATION.recordUseIf(isOpen)) {
                budget.close();
                return new CompleteAggregation(runtime, node, compiler.apply(node.input()))
                    .produce(sinks);
              }
              BatchSource spans =
                  new MorselSource(
                      ranges.getSpans().size(),
                      () -> new SpanAggregator(ranges, budget.createLease()));
              return Producer.concatenate(
                      List.of(
                          outputs -> runtime.run(spans, outputs),
                          outputs -> aggregateDeferredRows(ranges, outputs)))
                  .produce(sinks);
            })
        .thenRun(budget::close);
  }

  private CompletableFuture<Void> aggregateDeferredRows(
      KeyRangeScan ranges, Supplier<BatchSink> sinks) {
    BatchSource rows = ranges.selectWithNullKeys(deferredSpans);
    return rows.getMorselCount() == 0
        ? TaskRuntime.complete()
        : new CompleteAggregation(
                runtime, node, inputs -> runtime.run(rows, () -> prependOperators(inputs.get())))
            .produce(sinks);
  }

  /** Returns a sink of the union's rows that passes the aggregation's input to {@code last}. */
  private BatchSink prependOperators(BatchSink last) {
    OperatorProfiler profiler = runtime.getContext().getProfiler();
    BatchSink sink = last;
    for (PlanNode input = node.input(); ; input = PlanNodes.getChildren(input).getFirst()) {
      sink = profiler == null ? sink : profiler.measureSink(input, sink);
      if (input instanceof PlanNode.Scan) {
        return sink;
      }
      if (RowOperators.isRowOperator(input)) {
        sink = RowOperators.compile(input, runtime.getContext().getEvaluationContext()).apply(sink);
      }
    }
  }

  /** Aggregates spans on one thread. */
  private final class SpanAggregator implements BatchSource.Reader {
    private final KeyRangeScan ranges;
    private final KeyRangeScan.Reader reader;
    private final MemoryBudget.Lease lease;
    private final long maxRangeRowCount;
    private final BatchSink input = prependOperators(this::addRows);
    private GroupedAggregator aggregator = new GroupedAggregator(node);
    private GroupedAggregator.Output output = aggregator.openResults();
    private int rangesPerTable = 1;
    private long rowCount;

    SpanAggregator(KeyRangeScan ranges, MemoryBudget.Lease lease) {
      this.ranges = ranges;
      this.reader = ranges.openReader();
      this.lease = lease;
      this.maxRangeRowCount =
          Math.max(
              FastPath.KEY_RANGE_AGGREGATION.scaleLimit(MAX_RANGE_ROW_COUNT),
              ranges.getSortedRowCount() / runtime.getMaxDriverCount() / 2);
    }

    @Override
    public boolean read(int spanIndex, BatchSink sink) {
      KeyRangeScan.Span span = ranges.getSpans().get(spanIndex);
      for (int offset = 0; offset < span.getRangeCount(); ) {
        KeyRangeScan.Span part = span.selectRanges(offset, rangesPerTable);
        offset += part.getRangeCount();
        rowCount = 0;
        if (part.estimateRowCount() > maxRangeRowCount || !reader.readSpan(part, input)) {
          deferredSpans.add(part);
          replaceAggregator(new GroupedAggregator(node));
          lease.release();
          continue;
        }
        aggregator.prepareOutput();
        if (!output.emitAll(sink)) {
          return false;
        }
        replaceAggregator(aggregator.recycle());
        rangesPerTable =
            Math.clamp(
                (long) ROWS_PER_TABLE * part.getRangeCount() / Math.max(1, rowCount),
                1,
                span.getRangeCount());
      }
      return true;
    }

    private void replaceAggregator(GroupedAggregator empty) {
      if (!empty.equals(aggregator)) {
        aggregator = empty;
        output = empty.openResults();
      }
    }

    /** Returns false if the groups exceed their memory. */
    private boolean addRows(Batch batch) {
      runtime.checkpoint();
      aggregator.addInput(batch);
      rowCount += batch.rowCount();
      return lease.tryResize(aggregator.getRetainedBytes());
    }
  }
}
